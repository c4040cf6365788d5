"""Tensors that a forward pass has made, and makes again, so that a new process needs no copy.

A `grad_fn` alone does not show that. `weight.clone()` has one, and so has a sum that the script
carries on. So each survey leaves a note in the graph, by which the next one finds such a sum.
"""

from collections import deque
from collections.abc import Iterator
from itertools import islice
from typing import Any

import torch

MAX_NODES = 20_000
_COPIES = (
    *("AccumulateGrad", "Alias", "Cat", "Clone", "Copy", "Expand", "Permute", "Reshape", "Select"),
    *("Slice", "Squeeze", "Stack", "TBackward", "ToCopy", "Transpose", "Unsqueeze", "View"),
    *("UnsafeView", "_ToTorchTensor", "Redistribute"),
)


def is_one(tensor: torch.Tensor) -> bool:
    """And not a mere copy of the weights."""
    return not all(type(each).__name__.startswith(_COPIES) for each in _graph(tensor))


def is_carried_on(tensor: torch.Tensor, name: str, mark: object, survey: object) -> bool:
    """Whether it has been changed in place since an earlier survey, or made from what that saw."""
    base = tensor if tensor._base is None else tensor._base  # a changed view gets a new node
    if (node := base.grad_fn) is None:
        return False
    key, part = (
        f"firstfault {name}",
        (base.output_nr, tensor.storage_offset(), tensor.stride(), tensor.shape),
    )
    if notes := node.metadata.get(key):
        return bool(notes[1].setdefault(part, mark) != mark)
    node.metadata[key] = survey, {part: mark}
    return any(each.metadata.get(key, [survey])[0] is not survey for each in _graph(base))


def _graph(tensor: torch.Tensor) -> Iterator[Any]:
    return islice(_nodes(tensor.grad_fn), MAX_NODES)


def _nodes(last: Any) -> Iterator[Any]:
    todo, seen = deque([last] if last else []), {last}
    while todo:
        yield (node := todo.popleft())
        for each, _ in node.next_functions:
            if each is not None and each not in seen:
                seen.add(each)
                todo.append(each)
