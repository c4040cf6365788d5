"""What a script does to its gradients between `reduce()` and its update, in one step.

Some of that can be done again to other gradients: `clip_grad_norm_` by any name, and clamps and
factors in place that are numbers. Any other use of their values cannot, such as a branch on a norm.
"""

import sys
import traceback
from collections.abc import Callable, Iterable
from functools import partial
from typing import Any
from unittest.mock import patch

import torch
from torch.nn.utils import clip_grad
from torch.utils._python_dispatch import TorchDispatchMode
from torch.utils._pytree import tree_leaves

from firstfault.torch import skeleton
from firstfault.torch.state import calls

_BY_NUMBERS = {
    *("clamp_", "clip_", "clamp_min_", "clamp_max_", "mul_", "div_"),
    *("_foreach_clamp_min_", "_foreach_clamp_max_", "_foreach_mul_", "_foreach_div_"),
}
_COPIES = {"_to_copy", "clone", "copy_", "_foreach_copy_", "zero_", "_foreach_zero_"}


class AfterReduce(TorchDispatchMode):  # type: ignore[misc]
    """It listens until `repeat` or `end`."""

    supports_higher_order_operators = True

    def __init__(self, gradients: Iterable[torch.Tensor]) -> None:
        super().__init__()
        self.can_be_repeated = True
        self._derived = _memory_of(list(gradients))  # they, their copies and their norm
        self._measure, self._clip = clip_grad._get_total_norm, clip_grad._clip_grads_with_norm_
        self._kind = 2.0
        self._calls: list[tuple[torch.Tensor | None, Callable[[], object]]] = []
        self._listening = calls.overhear(("tolist", "numpy"), lambda part, *_: self._on_use(part))
        self._listening.enter_context(
            patch.multiple(
                clip_grad, _get_total_norm=self._on_norm, _clip_grads_with_norm_=self._on_clip
            )
        )
        self._listening.enter_context(self)

    def repeat(self, gradients: Iterable[torch.Tensor]) -> None:
        """What has been done to those."""
        self.end()
        noted, self._calls, ours = self._calls, [], _memory_of(list(gradients))
        for part, again in noted:
            if part is None or not ours.isdisjoint(_memory_of(part)):
                again()

    def end(self) -> None:
        self._listening.close()

    def __torch_dispatch__(self, call: Any, _: Any, given: Any = (), named: Any = None) -> Any:
        named = named or {}
        result, name = call(*given, **named), call.__name__.partition(".")[0]
        if self._derived.isdisjoint(_memory_of((given, named))) or getattr(call, "is_view", False):
            return result
        if name in _COPIES:
            self._derived |= _memory_of((result, given[0]))
        elif name not in _BY_NUMBERS or _memory_of((given[1:], named)):
            self._on_use((given, named))
        elif _is_the_scripts_call():
            takes_a_list = name.startswith("_foreach_")
            for at, each in enumerate(given[0] if takes_a_list else given[:1]):
                rest = ([x[at]] if type(x) is list else x for x in given[1:])
                again = partial(call, [each] if takes_a_list else each, *rest, **named)
                self._calls.append((each, again))
        return result

    def _on_use(self, tensors: object) -> None:
        if not self._derived.isdisjoint(_memory_of(tensors)) and _is_the_scripts_call():
            self.can_be_repeated = False

    def _on_norm(self, gradients: Any, kind: float = 2.0, *rest: Any) -> Any:
        self._kind, norm = kind, self._measure(gradients, kind, *rest)
        self._derived |= _memory_of(norm)
        return norm

    def _on_clip(self, parameters: list[torch.Tensor], limit: float, *rest: Any) -> None:
        self._calls.append((None, partial(self._clip_again, parameters, limit, self._kind)))
        self._clip(parameters, limit, *rest)

    def _clip_again(self, parameters: list[torch.Tensor], limit: float, kind: float) -> None:
        gradients = [each.grad for each in parameters if each.grad is not None]
        self._clip(parameters, limit, self._measure(gradients, kind))


def _memory_of(tree: object) -> set[object]:
    """All sparse tensors count as one."""
    parts = (skeleton.local(each) for each in tree_leaves(tree) if isinstance(each, torch.Tensor))
    return {each.untyped_storage() if calls.has_memory(each) else None for each in parts}


def _is_the_scripts_call() -> bool:
    """Or a library's. Our own checks read the gradients too, and so does `clip_grad_norm_`."""
    for frame, _ in traceback.walk_stack(sys._getframe()):
        module = str(frame.f_globals.get("__name__"))
        if frame.f_code.co_name in ("_on_norm", "_on_clip") and module == __name__:
            return False
        if module.partition(".")[0] != "torch" and module not in (__name__, calls.__name__):
            return not module.startswith("firstfault.")
    return True
