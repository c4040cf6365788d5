"""Megatron's own checkpoints, which one replica writes into a draft with all of its ranks."""

from collections.abc import Callable
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

from megatron.training.checkpointing import get_checkpoint_name, get_checkpoint_tracker_filename

from firstfault.integrations.megatron.lm.replica import Act, as_a_whole
from firstfault.integrations.together import LONG_S, Together
from firstfault.torch import RefusalError

_OURS = "written-under-firstfault"


class Saves:
    def __init__(self, together: Together, args: Any) -> None:
        self._together, self._args = together, args
        self.iteration: int | None = None  # of the latest that this process came to

    def save(self, iteration: int, plain: Callable[[], object]) -> None:
        """Megatron-LM asks twice when the batch grows just after a save."""
        if iteration == self.iteration:
            return
        self.iteration = iteration
        with self._together.job.long_section(LONG_S):
            as_a_whole(partial(self._lead, iteration), partial(self._save_in, plain))

    def check_none_is_newer(self, iteration: int) -> None:
        """Or a run under torchrun would be lost, and its checkpoints overwritten."""
        folder = self._args.load
        if (latest := latest_in(folder)) > iteration and not _is_ours(folder, latest):
            raise RefusalError(
                f"--load has iteration {latest}, which was trained without firstfault, whose own "
                f"checkpoints end at {iteration}; to go on from {latest}, move "
                f"{self._together.folder} away"
            )

    def _lead(self, iteration: int, save_in: Act) -> None:
        folder, together = self._args.save, self._together
        before = latest_in(together.placed(folder))

        def fill(draft: Path) -> None:
            is_there = _is_ours(together.placed(folder), iteration, together.lineage)
            if not (is_there and before == iteration):
                save_in(str(draft))
                (_folder_of(draft, iteration) / _OURS).write_text(together.lineage)

        together.write(folder, fill)
        interval = getattr(self._args, "save_retain_interval", None)
        old = _folder_of(together.placed(folder), before)
        is_replaced = 0 < before < iteration == latest_in(together.placed(folder))
        if interval and is_replaced and before % interval and not old.is_symlink():
            together.remove(old)

    def _save_in(self, plain: Callable[[], object], draft: str) -> None:
        folder, self._args.save = self._args.save, draft
        try:
            plain()
        finally:
            self._args.save = folder


def latest_in(folder: str | Path) -> int:
    with suppress(FileNotFoundError, ValueError):  # it may say "release"
        return int(Path(get_checkpoint_tracker_filename(folder)).read_text())
    return 0


def _folder_of(folder: str | Path, iteration: int) -> Path:
    return Path(get_checkpoint_name(str(folder), iteration, return_base_dir=True))


def _is_ours(folder: str | Path, iteration: int, lineage: str = "") -> bool:
    with suppress(FileNotFoundError):
        found = (_folder_of(folder, iteration) / _OURS).read_text()
        return lineage in ("", found)
    return False
