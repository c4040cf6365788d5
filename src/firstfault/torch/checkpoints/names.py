"""What DCP calls each part of the tracked state.

The keys are those that `dcp.save({"model": ..., "optimizer": ...})` would give to the results of
`get_state_dict`: wrappers leave no trace, and an optimizer's state goes by its parameters' names.
"""

import copy
import re
from collections import Counter
from collections.abc import Callable, Iterable, Mapping, Sequence
from itertools import count
from typing import Any

import torch
from torch.optim import Optimizer

from firstfault.torch.state.setup import parameters_of
from firstfault.torch.state.tracked import State

STEP, BATCHES = "step", "batches"
LOOSE = "parameters"  # that are in no module
OURS = "firstfault"  # what an export holds beside the objects' state

_WRAPPERS = re.compile(r"\b(_orig_mod|_checkpoint_wrapped_module|_fsdp_wrapped_module)\.")

Path = tuple[str | int, ...]


def key_of(path: Iterable[str | int]) -> str:
    return ".".join(map(str, path))


def named(state: State) -> dict[str, Any]:
    *parts, loose = state.tree().values()
    found = zip(of_objects(state.objects), state.objects, parts, strict=True)
    objects = {name: renamed(each, part, state.objects) for name, each, part in found}
    return objects | ({LOOSE: loose} if loose else {})


def of_objects(objects: Sequence[object]) -> list[str]:
    """Such as model, optimizer, StepLR, model_2."""
    seen: Counter[str] = Counter()
    found = []
    for each in objects:
        kinds = {"model": torch.nn.Module, "optimizer": Optimizer, type(each).__name__: object}
        seen[kind := next(name for name, of in kinds.items() if isinstance(each, of))] += 1
        found.append(kind if seen[kind] == 1 else f"{kind}_{seen[kind]}")
    return found


def unwrapped(module: torch.nn.Module, key: str) -> str:
    key, inner = _WRAPPERS.sub("", key), getattr(module, "_orig_mod", module)
    is_ddp = isinstance(inner, torch.nn.parallel.DistributedDataParallel)
    return key.removeprefix("module.") if is_ddp else key


def goes_by_index(each: object, state: Any) -> bool:
    """Whether that is an optimizer's state in its usual form."""
    if not (isinstance(each, Optimizer) and isinstance(state, dict)):
        return False
    groups = state.get("param_groups")
    is_usual = isinstance(state.get("state"), dict) and isinstance(groups, list)
    return is_usual and all(type(i) is int for of in groups or () for i in of.get("params", [""]))


def of_parameters(optimizer: Optimizer, state: Any, objects: Sequence[object]) -> dict[int, str]:
    """By their indices. The module's own name is left out if one module holds them all."""
    own = list(parameters_of(optimizer))
    modules = {
        name: {parameter: unwrapped(each, key) for key, parameter in each.named_parameters()}
        for name, each in zip(of_objects(objects), objects, strict=True)
        if isinstance(each, torch.nn.Module)
    }
    keys = {p: f"{name}.{key}" for name, of in reversed(modules.items()) for p, key in of.items()}
    held = keys.keys() & set(own)
    keys = next((each for each in modules.values() if held <= each.keys()), keys)
    indices = (index for group in state["param_groups"] for index in group["params"])
    return {index: keys.get(each, str(index)) for index, each in zip(indices, own, strict=False)}


def of_all_parameters(state: State) -> list[str]:
    """In the order of `State.parameters`."""
    modules = zip(of_objects(state.objects), state.objects, strict=True)
    keys = {
        parameter: f"{name}.{unwrapped(each, key)}"
        for name, each in reversed([*modules])
        if isinstance(each, torch.nn.Module)
        for key, parameter in each.named_parameters()
    }
    loose = (f"{LOOSE}.{at}" for at in count())
    return [keys.get(each) or next(loose) for each in state.parameters()]


def renamed(each: object, state: Any, objects: Sequence[object]) -> Any:
    if isinstance(each, torch.nn.Module) and isinstance(state, Mapping):
        return {unwrapped(each, str(key)): value for key, value in state.items()}
    if not goes_by_index(each, state):
        return state
    keys = of_parameters(each, state, objects)
    return state | {
        "state": {keys.get(index, index): value for index, value in state["state"].items()},
        "param_groups": [
            group | {"params": [keys.get(index, index) for index in group["params"]]}
            for group in state["param_groups"]
        ],
    }


def mapped(value: Any, path: Path, change: Callable[[Path, Any], Any]) -> Any:
    """With each leaf changed. As for DCP, a tuple is one leaf, and so is a list of plain values."""
    if isinstance(value, Mapping):
        changed = copy.copy(value) if isinstance(value, dict) else {}  # a Counter stays one
        for key, each in value.items():
            changed[key] = mapped(each, (*path, str(key)), change)
        return changed
    if _has_parts(value) and not isinstance(value, torch.Tensor):
        return [mapped(each, (*path, at), change) for at, each in enumerate(value)]
    return change(path, value)


def leaves(value: Any, path: Path = ()) -> dict[Path, Any]:
    found: dict[Path, Any] = {}
    mapped(value, path, found.setdefault)
    return found


def _has_parts(value: Any) -> bool:
    if isinstance(value, list):
        return any(map(_has_parts, value))
    return isinstance(value, Mapping | torch.Tensor)
