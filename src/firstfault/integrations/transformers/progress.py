"""What a trainer and its callbacks have counted, as state that the job can track."""

import copy
import json
from typing import Any

import transformers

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
        self._trainer = trainer
        self.loaded: dict[str, Any] | None = None

    def state_dict(self) -> dict[str, Any]:
        trainer, state = self._trainer, self._trainer.state
        return {
            "state": {name: getattr(state, name) for name in self._OF_STATE},
            "log": json.dumps(state.log_history, default=float),
            "trainer": {name: getattr(trainer, name, 0) for name in self._OF_TRAINER},
            "callbacks": {
                name: each.state().get("attributes", {}) for name, each in self._callbacks().items()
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
            for name, each in self._callbacks().items():
                vars(each).update(saved["callbacks"].get(name, {}))

    def _callbacks(self) -> dict[str, Any]:
        found: dict[str, Any] = {}
        for each in self._trainer.callback_handler.callbacks:
            if isinstance(each, transformers.trainer_callback.ExportableState):
                alike = sum(type(other) is type(each) for other in found.values())
                found[f"{type(each).__name__} {alike}"] = each
        return found
