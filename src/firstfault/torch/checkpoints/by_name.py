"""Loads state through DCP, key by key, however it was sharded and whoever saved it.

An object gets all that is saved under its key, and nothing that is another's. A part that has no
key is an error. Nothing is left as it was built, unless the script says so.
"""

import copy
import re
import warnings
from collections import Counter
from collections.abc import Iterable, Mapping
from pathlib import Path
from typing import Any

import torch
from torch.optim import Optimizer

from firstfault.torch import skeleton
from firstfault.torch.checkpoints import names
from firstfault.torch.state.setup import parameters_of
from firstfault.torch.state.tracked import State

_OR_ELSE = "give StartFrom keys={NAME: None} to leave that object as it is built, or load="
SHARDED = "sharded"  # in an outline, in place of a device


class OtherModel(Exception):
    """Unlike a ValueError, it counts even in `track`, after which a script may export."""


class Named:
    """A DCP folder."""

    def __init__(self, folder: Path, metadata: Any) -> None:
        self._folder, self._metadata = folder, metadata
        saved, first = (
            metadata.state_dict_metadata,
            next(iter(metadata.storage_data.values()), None),
        )
        self.data = (
            (folder / first.relative_path).parent if first else folder
        )  # where its files are
        self.tensors = {key: each for key, each in saved.items() if hasattr(each, "size")}
        self.keys = set(saved)
        self.apart = {_without_a_shard(key) for key in saved if _without_a_shard(key) != key}
        self._stored: dict[str, str] = {}  # the keys that others stand for
        self.later: Mapping[str, Any] = {}  # plain values that take the place of the saved ones

    def prefer(self, prefix: str) -> None:
        """What lies under that takes the place of what has the same key without it."""
        self._stored = {
            key.removeprefix(prefix): key for key in self.keys if key.startswith(prefix)
        }
        own = {key: self.tensors[at] for key, at in self._stored.items() if at in self.tensors}
        self.tensors = {k: v for k, v in self.tensors.items() if _without_a_shard(k) == k} | own
        self.keys = {key for key in self.keys if _without_a_shard(key) == key}
        self.apart = set()

    def take_later(self, values: Mapping[str, Any]) -> None:
        """They are all the plain values that there are now."""
        self.later, self.keys = values, self.tensors.keys() | values.keys() | self.apart

    def under(self, prefix: str, tensors: bool = False) -> set[str]:
        keys = map(_without_a_shard, self.tensors if tensors else self.keys)
        return {key for key in keys if key.startswith(f"{prefix}.")}

    def check_not_apart(self, key: str) -> None:
        if key in self.apart:
            raise ValueError(
                f"its ranks each held another {key}, so it needs their --tp and --pp; or {_OR_ELSE}"
            )

    def fetch(self, wanted: Mapping[str, torch.Tensor | None]) -> dict[str, Any]:
        """Into the tensors that are given, and otherwise into new ones."""
        import torch.distributed.checkpoint as dcp

        later = {key: copy.deepcopy(self.later[key]) for key in wanted.keys() & self.later.keys()}
        stored = {key: self._stored.get(key, key) for key in wanted.keys() - later.keys()}
        into = {
            at: self.empty(key) if wanted[key] is None and key in self.tensors else wanted[key]
            for key, at in stored.items()
        }
        if not into:
            return {key: later[key] for key in wanted}
        reader = dcp.FileSystemReader(self._folder)
        reader.read_metadata = lambda *_, **__: self._metadata
        planner = dcp.DefaultLoadPlanner(flatten_state_dict=False, flatten_sharded_tensors=False)
        try:
            with warnings.catch_warnings(action="ignore"):  # that it runs in one process
                dcp.load(into, storage_reader=reader, planner=planner, no_dist=True)
        except dcp.CheckpointException as failure:
            raise next(iter(failure.failures.values()))[0] from None
        return {key: later[key] if key in later else into[stored[key]] for key in wanted}

    def empty(self, key: str, device: str = "cpu") -> torch.Tensor:
        saved = self.tensors[key]
        return torch.empty(saved.size, dtype=saved.properties.dtype, device=device)

    def prefix_of(self, name: str, keys: Iterable[str]) -> str:
        """Where an object with these keys lies: under its name, or where most of them are."""
        wanted, counts = set(keys), Counter[str]()
        for parts in (key.split(".") for key in self.keys - self.under(names.OURS)):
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
    def __init__(self, saved: Named, state: State, outlines: Mapping[str, Any]) -> None:
        self._saved, self._state, self._outlines = saved, state, outlines
        self._wanted: dict[str, torch.Tensor | None] = {}
        self._taken: dict[str, set[str]] = {}  # by each object
        self.prefixes: dict[str, str] = {}  # of those that it has loaded
        self.misfits: dict[str, ValueError] = {}  # the script may yet add to those objects
        self.unplaced: set[str] = set()  # which another rank may have taken

    @property
    def taken(self) -> set[str]:
        return set().union(*self._taken.values())

    def tree(self, keys: Mapping[str, str | None], takes_models: bool) -> dict[str, Any]:
        """As `State.tree`. Unless it `takes_models` whole, other ranks have their other parts."""
        state, tree = self._state, self._state.tree()
        ours = names.named(state)
        if unknown := keys.keys() - ours.keys():
            raise ValueError(f"{min(unknown)} is none of the tracked objects: {', '.join(ours)}")
        holders = [*state.objects, None]
        for (name, like), each, place in zip(ours.items(), holders, list(tree), strict=False):
            is_a_model = isinstance(each, torch.nn.Module)
            try:
                found = self._of_object(name, each, tree[place], like, keys, takes_models)
            except ValueError as error:
                if is_a_model:
                    raise OtherModel(error) from None
                self.misfits[name] = error
                continue
            if is_a_model:  # in its own `state_dict`, which tells each layer its version
                tree[place].update(zip(list(tree[place]), list(found.values()), strict=True))
            else:
                tree[place] = found
        for name, prefix in self.prefixes.items():
            if prefix != name and name not in keys:
                self._check_is_its_own(name)
        return tree

    def _check_is_its_own(self, name: str) -> None:
        for other, taken in self._taken.items():
            if other != name and not taken.isdisjoint(self._taken[name]):
                raise OtherModel(
                    f"it has no {name}, and its {self.prefixes[name]} fits {other} too; give "
                    f"StartFrom keys={{'{name}': KEY}}, with None to leave that as it is built"
                )

    def _of_object(
        self,
        name: str,
        each: object,
        own: Any,
        like: Any,
        keys: Mapping[str, str | None],
        takes_models: bool,
    ) -> Any:
        is_optimizer = names.goes_by_index(each, own)
        is_a_model = isinstance(each, torch.nn.Module)
        if (prefix := self._prefix(name, like, is_optimizer, keys)) is None:
            return own
        self._wanted, root = {}, (prefix,) * bool(prefix)
        if is_optimizer:
            keyed = self._for_an_optimizer(each, own, root)
            left = self._saved.under(f"{prefix}.state") | self._saved.under(prefix, tensors=True)
        else:
            if is_a_model:
                keyed = {k: self._part(v, (*root, k)) for k, v in like.items()}
            else:
                keyed = self._part(like, root)
            left = self._saved.under(prefix, tensors=True)
        left -= self._wanted.keys()
        if left and is_a_model and takes_models:
            raise no_place(min(left))
        found = _filled(keyed, self._saved.fetch(self._wanted))
        self.prefixes[name], self._taken[name] = prefix, set(self._wanted)
        self.unplaced |= left
        return found

    def _part(self, like: Any, root: names.Path) -> Any:
        """Training may have added to it, so its form is the saved one, and not the built one."""
        if (key := names.key_of(root)) in self._outlines:
            own = names.leaves(like, root)
            return names.mapped(
                self._outlines[key], root, lambda path, at: self._as_saved(path, at, own.get(path))
            )
        keyed = names.mapped(like, root, self._want)
        if root and not isinstance(keyed, _Key):
            for added in sorted(self._saved.under(key) - self._wanted.keys()):
                if added not in self._saved.tensors:
                    self._graft(keyed, added, added.removeprefix(f"{key}."))
        return keyed

    def _as_saved(self, path: names.Path, where: str | None, own: Any) -> Any:
        key = names.key_of(path)
        self._saved.check_not_apart(key)
        if where is None:
            self._wanted[key] = None
            return _Key(key)
        saved = self._saved.tensors[key]
        if isinstance(own, torch.Tensor) and own.shape == saved.size:
            return self._want(path, torch.empty_like(own, dtype=saved.properties.dtype))
        if where == SHARDED:
            raise ValueError(f"nothing shows how its {key} is to be sharded; {_OR_ELSE}")
        return self._want(path, self._saved.empty(key, where))

    def _graft(self, keyed: Any, key: str, rest: str) -> None:
        """DCP makes each key of a dict a string, so only a word is sure to have been one."""
        self._saved.check_not_apart(key)
        *way, last = rest.split(".")
        for word in (*way, last):
            is_sure = word.isidentifier() and word not in ("None", "True", "False")
            if not (isinstance(keyed, dict) and (is_sure or word in keyed)):
                raise no_place(key)
            holder, keyed = keyed, keyed.setdefault(word, {})
        holder[last], self._wanted[key] = _Key(key), None

    def _prefix(
        self, name: str, like: Any, is_optimizer: bool, prefixes: Mapping[str, str | None]
    ) -> str | None:
        if name in prefixes:
            return prefixes[name]
        if name in self._outlines:
            return name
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
        numbers = range(len(own["param_groups"]) + 1)  # training may have added one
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


def outlines_of(state: State, tree: Mapping[str, Any]) -> dict[str, Any]:
    """By their keys, the containers in `names.named`, with the kind of device for each tensor.

    DCP keeps neither a container's class, nor its keys' types, nor one that is empty.
    """
    parts: dict[str, Any] = {}
    built, buffers = state.inventory.as_built(), state.inventory.state().items()
    resized = {skeleton.identity(v) for k, v in buffers if v is not None and k not in built}

    def may_differ(value: Any) -> bool:
        is_resized = skeleton.is_dense(value) and skeleton.identity(value) in resized
        return is_resized or not torch.is_tensor(value)

    for name, each in zip(names.of_objects(state.objects), state.objects, strict=True):
        if isinstance(each, torch.nn.Module):
            parts |= {f"{name}.{k}": v for k, v in tree[name].items() if may_differ(v)}
        elif not (isinstance(each, Optimizer) and "param_groups" in tree[name]):
            parts[name] = tree[name]
    return {key: names.mapped(each, (), _where) for key, each in parts.items()}


def no_place(key: str) -> ValueError:
    return ValueError(f"its {key} has no place here; {_OR_ELSE}")


def _where(_: names.Path, leaf: Any) -> str | None:
    if not isinstance(leaf, torch.Tensor):
        return None
    return leaf.device.type if skeleton.local(leaf) is leaf else SHARDED


class _Key(str):
    pass


def _filled(keyed: Any, found: Mapping[str, Any]) -> Any:
    if isinstance(keyed, dict):
        for key, each in keyed.items():
            keyed[key] = _filled(each, found)
    elif type(keyed) is list:
        return [_filled(each, found) for each in keyed]
    return found[keyed] if isinstance(keyed, _Key) else keyed


def _without_a_shard(key: str) -> str:
    return re.sub(r"^shard_\d+\.", "", key)
