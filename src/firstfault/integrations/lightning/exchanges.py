"""The strategy's collectives. A script's are real. Lightning's own need only that replicas agree.

Each replica evaluates all the data, and so holds all that there is to gather. But Lightning divides
no stream, so the script may have, and then the twins hold other parts.
"""

import sys
from typing import Any, TypeVar

import torch

from firstfault.integrations import check_settings, collectives, world
from firstfault.integrations.lightning.fitting import Fitting
from firstfault.integrations.lightning.tallies import Tallies
from firstfault.integrations.meetings import Place
from firstfault.integrations.together import Together

T = TypeVar("T")


class Exchanges:
    """A part of `Strategy`."""

    lightning_module: Any
    world_size: int
    _together: Together
    _has_joined = False
    _fitting: Fitting | None = None
    _streams: frozenset[str] = frozenset()  # the stages of evaluation that read one
    _tallies: Tallies | None = None  # of the evaluation that is running

    @property
    def _trainer(self) -> Any:
        return self.lightning_module.trainer

    def broadcast(self, obj: T, src: int = 0) -> T:
        if not self._is_the_scripts():
            return self._agree(obj)
        collectives.check_source(src)
        return self._together.meetings.broadcast(obj)

    def reduce_boolean_decision(self, decision: bool, all: bool = True) -> bool:
        if not self._is_the_scripts():
            return self._agree(bool(decision))
        return (min if all else max)(self._together.meetings.gather(bool(decision)))

    def reduce(self, tensor: Any, group: Any = None, reduce_op: Any = "mean") -> Any:
        if not self._has_joined or not torch.is_tensor(tensor):
            return tensor
        is_logged = world.module_of(sys._getframe(1)).endswith("logger_connector.result")
        is_own = self._reads_a_stream or self._stage in ("train", "")
        if not (self._reads_a_stream if is_logged else is_own and self._is_the_scripts()):
            return tensor
        # A log is reduced in whichever hook first reads it, and only the lead may have that hook.
        hook, number = f"logged in {self._trainer.state.fn}", self._trainer.fit_loop.total_batch_idx
        place = Place(hook, number) if is_logged else None
        how = "sum" if reduce_op is None else getattr(reduce_op, "name", reduce_op).lower()
        tensor.detach().copy_(collectives.reduced(self._gather(tensor, place), how))
        return tensor

    def all_gather(self, tensor: torch.Tensor, *_: Any, **__: Any) -> torch.Tensor:
        check_settings("Lightning", {"all_gather in training": self._trainer.training})
        if self._reads_a_stream:
            return self._gather(tensor)
        return tensor.unsqueeze(0) if self.world_size > 1 else tensor

    def on_test_start(self) -> None:
        if self._fitting and self._trainer.state.fn == "fit":
            self._tallies = self._fitting.tallies
        else:
            gather = self._together.meetings.gather
            self._tallies = Tallies(self.lightning_module, lambda _, part: gather(part))
        if not self._reads_a_stream:
            self._tallies.begin_evaluation()

    def on_test_end(self) -> None:
        if self._tallies:
            self._tallies.end_evaluation()
        self._tallies = None

    on_validation_end = on_test_end

    def _note_a_stream(self) -> None:
        self._streams |= {self._stage}

    @property
    def _stage(self) -> str:
        stage = self._trainer.state.stage
        return "validate" if stage == "sanity_check" else str(stage.value if stage else "")

    @property
    def _reads_a_stream(self) -> bool:
        return self.world_size > 1 and self._stage in self._streams

    def _is_the_scripts(self) -> bool:
        """The call of the method that asks this, if it has other replicas to reach."""
        return self._has_joined and world.job().dp > 1 and world.is_the_scripts(sys._getframe(2))

    def _gather(self, tensor: torch.Tensor, place: Place | None = None) -> torch.Tensor:
        parts = self._together.meetings.gather(tensor.detach().to("cpu", copy=True), place=place)
        return torch.stack(parts).to(tensor.device)

    def _agree(self, value: T) -> T:
        if not (self._fitting and self._fitting.is_level) or self._together.has_failed:
            return value
        return self._together.agree(value, self._trainer.fit_loop.total_batch_idx)
