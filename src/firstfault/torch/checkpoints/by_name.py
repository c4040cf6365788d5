"""Loads state through DCP, key by key, however it was sharded and whoever saved it.

A tensor that has no key is an error, and so is one that is saved under an object's name and has no
place in it. Nothing is left as it was built, unless the script says so.
"""

import re
import warnings
from collections import Counter
from collections.abc import Iterable, Mapping
from typing import Any

import torch

from firstfault.torch import skeleton
from firstfault.torch.checkpoints import names
from firstfault.torch.state.setup import parameters_of
from firstfault.torch.state.tracked import State

_OR_ELSE = "give StartFrom keys={NAME: None} to leave that object as it is built, or load="


class OtherModel(Exception):
    """Unlike a ValueError, it counts even in `track`, after which a script may export."""


class Named:
    """A DCP folder."""

    def __init__(self, folder: object, metadata: Any) -> None:
        self._folder, self._metadata = folder, metadata
        saved = metadata.state_dict_metadata
        self.tensors = {key: each for key, each in saved.items() if hasattr(each, "size")}
        self.keys = set(saved)
        self.apart = {_without_a_shard(key) for key in saved if _without_a_shard(key) != key}
        self._stored: dict[str, str] = {}  # the keys that others stand for

    def prefer(self, prefix: str) -> None:
        """What lies under that takes the place of what has the same key without it."""
        self._stored = {
            key.removeprefix(prefix): key for key in self.keys if key.startswith(prefix)
        }
        own = {key: self.tensors[at] for key, at in self._stored.items() if at in self.tensors}
        self.tensors = {k: v for k, v in self.tensors.items() if _without_a_shard(k) == k} | own
        self.keys = {key for key in self.keys if _without_a_shard(key) == key}
        self.apart = set()

    def check_not_apart(self, key: str) -> None:
        if key in self.apart:
            raise ValueError(
                f"its ranks each held another {key}, so it needs their --tp and --pp; or {_OR_ELSE}"
            )

    def fetch(self, wanted: Mapping[str, torch.Tensor | None]) -> dict[str, Any]:
        """Into the tensors that are given, and otherwise into new ones."""
        import torch.distributed.checkpoint as dcp

        stored = {key: self._stored.get(key, key) for key in wanted}
        into = {
            stored[key]: self.empty(key) if each is None and key in self.tensors else each
            for key, each in wanted.items()
        }
        reader = dcp.FileSystemReader(self._folder)
        reader.read_metadata = lambda *_, **__: self._metadata
        planner = dcp.DefaultLoadPlanner(flatten_state_dict=False, flatten_sharded_tensors=False)
        try:
            with warnings.catch_warnings(action="ignore"):  # that it runs in one process
                dcp.load(into, storage_reader=reader, planner=planner, no_dist=True)
        except dcp.CheckpointException as failure:
            raise next(iter(failure.failures.values()))[0] from None
        return {key: into[stored[key]] for key in wanted}

    def empty(self, key: str) -> torch.Tensor:
        saved = self.tensors[key]
        return torch.empty(saved.size, dtype=saved.properties.dtype, device="cpu")

    def prefix_of(self, name: str, keys: Iterable[str]) -> str:
        """Where an object with these keys lies: under its name, or where most of them are."""
        wanted, counts = set(keys), Counter[str]()
        for parts in (key.split(".") for key in self.keys):
            ends = (at for at in range(len(parts) + 1) if ".".join(parts[at:]) in wanted)
            counts.update(".".join(parts[:at]) for at in ends)
        best = sorted(prefix for prefix, count in counts.items() if count == max(counts.values()))
        if name in best or not wanted:
            return name
        if len(best) == 1 and 2 * counts[best[0]] > len(wanted):
            return best[0]
        where = f"under any of {', '.join(best[:5])}" if len(best) > 1 else "nowhere in it"
        raise ValueError(
            f"the state of {name} could be {where}; give StartFrom keys={{'{name}': KEY}}, with "
            "None to leave that as it is built"
        )


class Load:
    def __init__(self, saved: Named, state: State, takes_all: bool) -> None:
        """A stage of a pipeline may not take all, since the other stages' keys lie beside its."""
        self._saved, self._state, self._takes_all = saved, state, takes_all
        self._wanted: dict[str, torch.Tensor | None] = {}

    def tree(self, prefixes: Mapping[str, str | None]) -> dict[str, Any]:
        """As `State.tree`."""
        state, tree = self._state, self._state.tree()
        ours = names.named(state)
        if unknown := prefixes.keys() - ours.keys():
            raise ValueError(f"{min(unknown)} is none of the tracked objects: {', '.join(ours)}")
        holders = [*state.objects, None]
        for (name, like), each, place in zip(ours.items(), holders, list(tree), strict=False):
            if isinstance(each, torch.nn.Module):
                try:
                    found = self._of_object(name, each, tree[place], like, prefixes)
                except ValueError as error:
                    raise OtherModel(error) from None
                # In its own `state_dict`, which tells each layer its version.
                tree[place].update(zip(list(tree[place]), list(found.values()), strict=True))
            else:
                tree[place] = self._of_object(name, each, tree[place], like, prefixes)
        return tree

    def _of_object(
        self, name: str, each: object, own: Any, like: Any, prefixes: Mapping[str, str | None]
    ) -> Any:
        is_optimizer = names.goes_by_index(each, own)
        if (prefix := self._prefix(name, like, is_optimizer, prefixes)) is None:
            return own
        self._wanted, root = {}, (prefix,) * bool(prefix)
        if is_optimizer:
            return self._fetched(self._for_an_optimizer(each, own, root), prefix)
        return self._fetched(names.mapped(like, root, self._want), prefix)

    def _prefix(
        self, name: str, like: Any, is_optimizer: bool, prefixes: Mapping[str, str | None]
    ) -> str | None:
        if name in prefixes:
            return prefixes[name]
        if is_optimizer:  # whose groups may go by their numbers, or by their parameters' names
            first = next((key for group in like["param_groups"] for key in group["params"]), 0)
            by_name = f"param_groups.{first}.lr"
            is_flat = any(key.endswith(by_name) for key in self._saved.keys)
            return self._saved.prefix_of(name, [by_name if is_flat else "param_groups.0.lr"])
        return self._saved.prefix_of(name, map(names.key_of, names.leaves(like)))

    def _want(self, path: names.Path, own: Any) -> Any:
        """Returns what stands for that leaf until it is fetched."""
        key, is_tensor = names.key_of(path), isinstance(own, torch.Tensor)
        self._saved.check_not_apart(key)
        if key not in (self._saved.tensors if is_tensor else self._saved.keys):
            if not is_tensor and str(path[-1]).startswith("_"):  # as a later PyTorch has added
                return own
            raise ValueError(f"it has no {key}")
        if is_tensor and (size := self._saved.tensors[key].size) != own.shape:
            raise ValueError(f"its {key} has the shape {list(size)}, and not {list(own.shape)}")
        self._wanted[key] = own.detach() if is_tensor else None
        return _Key(key)

    def _for_an_optimizer(self, optimizer: Any, own: dict[str, Any], root: names.Path) -> Any:
        """A new one has no state yet, so the checkpoint says which there is."""
        called = names.of_parameters(optimizer, own, self._state.objects)
        parameters = dict(zip(called, parameters_of(optimizer), strict=False))
        numbers = range(len(own["param_groups"]))
        listed = [names.key_of([*root, "param_groups", at, "params"]) for at in numbers]
        for key in listed:
            self._saved.check_not_apart(key)
        theirs = list(
            self._saved.fetch({k: None for k in listed if k in self._saved.keys}).values()
        )
        ours = [group["params"] for group in own["param_groups"]]
        if theirs == ours:
            called = {index: str(index) for index in called}
        elif theirs and list(map(set, theirs)) != [set(map(called.get, each)) for each in ours]:
            raise ValueError(
                f"its {names.key_of(root)} has other parameters in its groups; {_OR_ELSE}"
            )
        indices, start = {key: index for index, key in called.items()}, [*root, "state", ""]
        held: dict[int, dict[str, Any]] = {}
        for key in sorted(key for key in self._saved.keys if key.startswith(names.key_of(start))):
            of, _, part = key.removeprefix(names.key_of(start)).rpartition(".")
            if (index := indices.get(of)) is not None:
                like = self._like(key, parameters[index], own["state"].get(index, {}).get(part))
                held.setdefault(index, {})[part] = self._want((key,), like)
        groups = []
        for at, group in enumerate(own["param_groups"]):
            of = str(at) if theirs or not group["params"] else called[group["params"][0]]
            prefix = names.key_of([*root, "param_groups", of, ""])
            keys = sorted(key for key in self._saved.keys if key.startswith(prefix))
            if group["params"] and not keys:
                raise ValueError(f"it has no {prefix}lr")
            settings = {key.removeprefix(prefix): self._want((key,), None) for key in keys}
            groups.append(group | settings | {"params": group["params"]})
        rest = {key: each for key, each in own.items() if key not in ("state", "param_groups")}
        state = dict(sorted(held.items()))
        return {"state": state, "param_groups": groups} | names.mapped(rest, root, self._want)

    def _like(self, key: str, parameter: torch.Tensor, own: Any) -> torch.Tensor | None:
        if (saved := self._saved.tensors.get(key)) is None or not saved.size:
            return None
        if saved.size == parameter.shape:
            return torch.empty_like(parameter, dtype=saved.properties.dtype)
        if not isinstance(own, torch.Tensor) and skeleton.local(parameter) is not parameter:
            raise ValueError(f"nothing shows how its {key} is to be sharded")
        return own if isinstance(own, torch.Tensor) else None

    def _fetched(self, keyed: Any, prefix: str) -> Any:
        left = (key for key in self._saved.tensors.keys() - self._wanted if self._takes_all)
        if extra := sorted(key for key in left if _without_a_shard(key).startswith(f"{prefix}.")):
            raise ValueError(f"its {extra[0]} has no place here")
        found = self._saved.fetch(self._wanted)
        return _filled(keyed, found)


class _Key(str):
    pass


def _filled(keyed: Any, found: Mapping[str, Any]) -> Any:
    if type(keyed) is dict:
        return {key: _filled(each, found) for key, each in keyed.items()}
    if type(keyed) in (list, tuple):
        return type(keyed)(_filled(each, found) for each in keyed)
    return found[keyed] if isinstance(keyed, _Key) else keyed


def _without_a_shard(key: str) -> str:
    return re.sub(r"^shard_\d+\.", "", key)
