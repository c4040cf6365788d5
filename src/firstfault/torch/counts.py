"""A place for a loop's own variables that a restart does not lose."""

from types import SimpleNamespace
from typing import Any

from firstfault.torch import in_place

_REBOUND = "__rebound__"


class Counts(SimpleNamespace):
    """Plain values to give to `track`, such as `Counts(best=math.inf, worse=0)`.

    A load goes into the tensors and containers that it was given, since the script may change those
    by other names. That ends once the script has put another in one's place.
    """

    __slots__ = ("_rebound",)

    def __setattr__(self, name: str, value: Any) -> None:
        held = vars(self).get(name, value)
        if held is not value and (in_place.can_be_held(held) or in_place.can_be_held(value)):
            super().__setattr__("_rebound", {*getattr(self, "_rebound", ()), name})
        super().__setattr__(name, value)

    def state_dict(self) -> dict[str, Any]:
        rebound = sorted(getattr(self, "_rebound", ()))
        return vars(self) | ({_REBOUND: rebound} if rebound else {})

    def load_state_dict(self, state: dict[str, Any]) -> None:
        state = dict(state)
        rebound = set(state.pop(_REBOUND, ()))
        theirs = {*rebound, *getattr(self, "_rebound", ())}
        held = {name: value for name, value in vars(self).items() if name not in theirs}
        values = in_place.load(held, state)
        vars(self).clear()
        vars(self).update(values)
        super().__setattr__("_rebound", rebound)
