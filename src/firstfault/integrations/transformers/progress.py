"""What a trainer and its callbacks have counted, as state that the job can track."""

import copy
import json
from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import torch
import transformers

from firstfault.integrations.moving import Moving
from firstfault.torch import skeleton
from firstfault.torch.state import digests
from firstfault.torch.state.tracked import Uncompared


class Progress(Uncompared):
    _OF_STATE = (
        "epoch", "global_step", "num_input_tokens_seen", "total_flos", "best_metric",
        "best_global_step", "best_model_checkpoint",
    )  # fmt: skip
    _OF_TRAINER = (
        "_tr_loss", "_total_loss_scalar", "_globalstep_last_logged", "_initial_global_step",
        "_initial_num_input_tokens_seen", "current_flos", "_trained_s", "_is_stopping",
    )  # fmt: skip

    def __init__(self, trainer: Any) -> None:
        self._trainer, self.moving = trainer, Moving()
        self.loaded: dict[str, Any] | None = None
        self._given: dict[str, dict[str, Any]] = {}  # each callback's `args`, as it was built

    def note_callbacks(self) -> None:
        """Only `args` that move from these are state. A rerun may change others, as a patience."""
        found = self._callbacks().items()
        self._given = {name: copy.deepcopy(_plain_arguments(each)) for name, each in found}

    def state_dict(self) -> dict[str, Any]:
        trainer, state, callbacks = self._trainer, self._trainer.state, self._callbacks().items()
        return {
            "state": {name: getattr(state, name) for name in self._OF_STATE},
            "log": json.dumps(state.log_history, default=float),
            "trainer": {name: getattr(trainer, name, 0) for name in self._OF_TRAINER},
            "callbacks": {name: each.state().get("attributes", {}) for name, each in callbacks},
            "moving": sorted(self.moving.names),
            "arguments": {
                name: _differing(_plain_arguments(each), self._given.get(name, {}))
                for name, each in callbacks
            },
        }

    def load_state_dict(self, saved: dict[str, Any]) -> None:
        self.loaded = saved
        self.restore()

    def restore(self) -> None:
        """Undoes the hooks that have run since the latest load, as they had run before it too."""
        if saved := copy.deepcopy(self.loaded):
            vars(self._trainer.state).update(saved["state"], log_history=json.loads(saved["log"]))
            vars(self._trainer).update(saved["trainer"])
            self.moving.names.update(saved.get("moving", ()))
            for name, each in self._callbacks().items():
                given = copy.deepcopy(self._given.get(name, {}))
                arguments = given | saved.get("arguments", {}).get(name, {})
                _restore(each, arguments, saved["callbacks"].get(name, {}))

    @contextmanager
    def keeping(self, callback: Any) -> Iterator[None]:
        if callback not in self._callbacks().values():
            yield
            return
        kept = copy.deepcopy([_plain_arguments(callback), callback.state().get("attributes", {})])
        yield
        _restore(callback, *kept)

    def _callbacks(self) -> dict[str, Any]:
        found: dict[str, Any] = {}
        for each in self._trainer.callback_handler.callbacks:
            if isinstance(each, transformers.trainer_callback.ExportableState):
                alike = sum(type(other) is type(each) for other in found.values())
                found[f"{type(each).__name__} {alike}"] = each
        return found


def _restore(callback: Any, arguments: dict[str, Any], attributes: dict[str, Any]) -> None:
    """In place, since the script may hold it. As a rule an argument is kept under its own name."""
    moved = _differing(arguments, _plain_arguments(callback))
    vars(callback).update({name: each for name, each in moved.items() if name in vars(callback)})
    if _differing(arguments, _plain_arguments(callback)):
        built = vars(type(callback)(**callback.state()["args"] | arguments))
        vars(callback).update({name: each for name, each in built.items() if each is not None})
    for name, value in attributes.items():
        setattr(callback, name, value)


def _plain_arguments(callback: Any) -> dict[str, Any]:
    """Less any such as a tokenizer, which the script builds in every process."""
    kinds = str | int | float | torch.Tensor | list | tuple | dict | None
    found = callback.state().get("args", {}).items()
    return {
        name: value
        for name, value in found
        if all(isinstance(leaf, kinds) for _, leaf in skeleton.leaves(value))
    }


def _differing(values: dict[str, Any], others: dict[str, Any]) -> dict[str, Any]:
    return {
        name: value
        for name, value in values.items()
        if name not in others or digests.of_tree([value]) != digests.of_tree([others[name]])
    }
