"""Megatron-LM's lines and TensorBoard's events, which every replica's last rank would write."""

from collections.abc import Callable
from functools import cache, partial
from typing import Any

from megatron.training import global_vars, training

from firstfault.integrations.together import Together


class Logs:
    def __init__(self, together: Together, args: Any) -> None:
        self._together, self._is_last = together, args.rank == args.world_size - 1
        self._entry: list[Callable[[], object]] = []
        self._print, self._make_writer = (
            training.print_rank_last,
            global_vars._set_tensorboard_writer,
        )
        self._writer = cache(partial(self._open, args))  # only a lead makes an event file
        self._has_board = bool(args.tensorboard_dir) and self._is_last

    def install(self) -> None:
        training.print_rank_last = lambda text: self._keep(partial(self._print, text))
        global_vars._set_tensorboard_writer = self._stand_in

    def commit(self) -> None:
        """All that was logged since the last call is one entry."""
        entry, self._entry = self._entry, []

        def write() -> None:
            for each in entry:
                each()

        if entry and self._together.log.is_ours(write):
            write()

    def catch_up(self) -> None:
        """The lead may have died before it wrote the latest step's entries."""
        if self._is_last and self._together.job.leads:
            self._together.log.catch_up()

    def flush(self) -> None:
        if self._writer.cache_info().currsize and (writer := self._writer()):
            writer.flush()

    def _keep(self, write: Callable[[], object]) -> None:
        if self._is_last:
            self._entry.append(write)

    def _stand_in(self, _: Any) -> None:
        global_vars._GLOBAL_TENSORBOARD_WRITER = _Board(self._call) if self._has_board else None

    def _call(self, name: str, *arguments: Any, **options: Any) -> None:
        if name != "flush":
            self._keep(lambda: (to := self._writer()) and getattr(to, name)(*arguments, **options))

    def _open(self, args: Any) -> Any:
        board, global_vars._GLOBAL_TENSORBOARD_WRITER = global_vars._GLOBAL_TENSORBOARD_WRITER, None
        self._make_writer(args)
        writer, global_vars._GLOBAL_TENSORBOARD_WRITER = global_vars.get_tensorboard_writer(), board
        return writer


class _Board:
    def __init__(self, call: Callable[..., None]) -> None:
        self._call = call

    def __getattr__(self, name: str) -> Callable[..., None]:
        return partial(self._call, name)
