"""How the tracked state is taken out and put back, for a twin and for a checkpoint."""

from collections import UserDict
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from typing import Any, BinaryIO

import torch
from torch.optim import Optimizer

from firstfault.torch import skeleton
from firstfault.torch.checkpoints import first_format
from firstfault.torch.loop.course import Course
from firstfault.torch.state import digests, snapshot
from firstfault.torch.state.loading import load_object, take_strides
from firstfault.torch.state.objects import LOOSE, Stateful, Uncompared
from firstfault.torch.state.rewinding import Rewindable
from firstfault.torch.state.snapshot import Snapshot

__all__ = ["State", "Stateful", "Uncompared", "read_course"]

SMALL_BYTES = 1024  # a count or a rate, which a loop may change at any line

# Parts of the tree that no tracked object holds.
_CARRIED = "gradients yet to be applied"
_ZEROED = "gradients that are kept as zeros"  # None unless the script keeps any past their step
_UNSAVED = "buffers in no state_dict"
_CHANGING = "those of them that the script changes"
SETUP = "setup"
_HELD = "paths that hold what they were given"
_ATTRIBUTES = "attributes of modules"  # only if there are any. Another sharding does without
BESIDE_A_CHECKPOINT = _CARRIED, _ZEROED, SETUP, _UNSAVED, _HELD


class _Arriving(UserDict[Any, Any]):
    def __init__(self, state: dict[Any, Any], wait: Callable[[], None]) -> None:
        self._state, self._wait = state, wait

    @property
    def data(self) -> dict[Any, Any]:  # type: ignore[override]
        self._wait()
        return self._state

    def __missing__(self, key: Any) -> Any:
        return self._state[key]


class State(Rewindable):
    are_twins_alike = True  # in their passes, as far as the latest loop has shown

    @property
    def has_carriers(self) -> bool:
        """If so, an optimizer may step on copies of the gradients, which nothing could replace."""
        return bool(self._carriers)

    # For a twin.

    def for_a_twin(self) -> dict[str, Any]:
        """With what a twin would build otherwise, or has missed the lines for."""
        more: dict[str, Any] = {_CARRIED: self._marked_gradients, _ZEROED: self._marked_zeroed}
        more |= {_UNSAVED: self._named_buffers(saved=False), _CHANGING: list(self._changing)}
        more |= {SETUP: self.setup.whole(), _HELD: self.given.held()}
        return {**self.tree(), **more}

    def snapshot(self, course: Course) -> Snapshot:
        """It stays as it is through the script's passes, unless those change what they have not."""
        more = self._changed_attributes() if course.ending else {}
        manifest, tensors = Snapshot.of(self.for_a_twin() | more, course.encode())
        changing = *self.changing_buffers().values(), *map(skeleton.local, self._changed_early)
        may_change = set(map(skeleton.identity, changing))
        kept = [
            each.clone()
            if each.nbytes <= SMALL_BYTES or skeleton.identity(each) in may_change
            else each
            for each in tensors
        ]
        self.settle()
        return Snapshot(manifest, kept)

    def reusable(self) -> dict[str, torch.Tensor]:
        """The tensors that a load may write straight into. Others may be aliases of these."""
        tree, kinds = self.tree(), torch.nn.Module | Optimizer
        pairs = zip(self._names, self.objects, strict=True)
        found = snapshot.dense(
            {name: tree[name] for name, each in pairs if isinstance(each, kinds)}
        )
        return {path: each for path, each in found.items() if "['param_groups']" not in path}

    def needed_late(self, with_weights: bool = False) -> set[tuple[object, ...]]:
        """The identities of the optimizers' large tensors, which only the update reads."""
        held = snapshot.dense([list(each.state.values()) for each in self._with_state()]).values()
        weights = list(map(skeleton.local, self.parameters()))
        large = {skeleton.identity(each) for each in (*held, *weights) if each.nbytes > SMALL_BYTES}
        return large if with_weights else large.difference(map(skeleton.identity, weights))

    def digest_for_twins(self, is_whole: bool) -> int:
        """If not whole, it leaves the weights and the optimizers' large tensors to each vote."""
        weights = (skeleton.identity(skeleton.local(each)) for each in self.parameters())
        is_whole |= self.passes_change_weights  # so no vote has a digest of those
        skipped = set() if is_whole else self.needed_late().union(weights)

        def hash_each(tensors: list[torch.Tensor]) -> list[bytes]:
            empty = torch.empty(0)
            kept = [empty if skipped and skeleton.identity(t) in skipped else t for t in tensors]
            return digests.of_tensors(kept)

        return int.from_bytes(digests.of_tree(self.without_buffers(), hash_each)[:8])

    @contextmanager
    def arriving(self, wait: Callable[[], None]) -> Iterator[None]:
        """Meanwhile, a script that does read an optimizer's state first waits for it."""
        held = {optimizer: optimizer.state for optimizer in self._with_state()}
        for optimizer, state in held.items():
            optimizer.state = _Arriving(state, wait)
        try:
            yield
        finally:
            for optimizer, state in held.items():
                if isinstance(optimizer.state, _Arriving):
                    optimizer.state = state

    def _with_state(self) -> list[Optimizer]:
        """A wrapper may have no state of its own."""
        return [each for each in self.optimizers if "state" in vars(each)]

    def load(self, copy: Snapshot, is_at_top: bool = True) -> None:
        """A twin's. In the middle of a step, the rank keeps its own gradients."""
        tree = copy.tree(like=self.tree())
        self.setup.restore(tree.pop(SETUP), may_shrink=True)
        self._load_unsaved(tree.pop(_UNSAVED))
        self._changing |= dict.fromkeys(tree.pop(_CHANGING))
        for each, state in zip(self.objects, tree.values(), strict=False):
            if isinstance(each, torch.nn.Module):
                take_strides(each, state)
        self._load_tree(tree, is_at_top)

    def load_early(self, copy: Snapshot) -> None:
        """The same in `track`, after which the script may yet set up groups and flags itself."""
        tree = copy.tree(like=self.tree())
        del tree[SETUP], tree[_CHANGING]
        self._load_unsaved(tree.pop(_UNSAVED))
        self._load_tree(tree, is_at_top=False)

    # For a checkpoint.

    def for_a_checkpoint(self, course: Course) -> Snapshot:
        self._note_changed_buffers()
        carried, zeroed = self._carried()
        more: dict[str, Any] = {_CARRIED: carried, _ZEROED: zeroed, SETUP: self.setup.changes()}
        more |= {_UNSAVED: self._changing_unsaved(), _HELD: self.given.held()}
        return Snapshot.of(self.tree() | more | self._changed_attributes(), course.encode())

    def _changed_attributes(self) -> dict[str, Any]:
        gradients = [each.grad for each in self.parameters()]
        tensors = snapshot.dense([self.tree(), self._named_buffers(saved=False), gradients])
        found = self.attributes.changes(tensors.values(), self.are_twins_alike)
        return {_ATTRIBUTES: found} if found else {}

    def read(self, file: BinaryIO, is_final: bool = True) -> bool:
        """Returns whether it holds a setup or gradients, which the script's next lines may undo."""
        if _is_first_format(file):
            like = [each.state_dict() for each in self.objects]
            self._load_objects(first_format.arranged(first_format.decode(file.read())[2], like))
            for optimizer in self.optimizers:
                first_format.restore_strides(optimizer)
            return False
        manifest = snapshot.read_manifest(file)
        snapshot.read_tensors(file, tensors := manifest.allocate(self.reusable()))
        return self.take(Snapshot(manifest, tensors).tree(like=self.tree()), is_final)

    def take(self, tree: dict[str, Any], is_final: bool = True) -> bool:
        """The same for a tree. One that another program saved has only the objects."""
        setup = tree.pop(SETUP, {"requires_grad": {}, "groups": []})
        carried = tree.setdefault(_CARRIED, {}) or tree.get(_ZEROED)
        self._changing |= dict.fromkeys(self._load_unsaved(tree.pop(_UNSAVED, {})))
        if is_final:
            self.setup.restore(setup, may_shrink=False)
        self._load_tree(tree, is_at_top=True)
        if not is_final:
            self.setup.restore_early(setup)
        return not is_final and any(
            [carried, setup["requires_grad"], *setup.get("counts", {}).values()]
        )

    def _load_tree(self, tree: dict[str, Any], is_at_top: bool) -> None:
        loose, carried, held = tree.pop(LOOSE), tree.pop(_CARRIED), tree.pop(_HELD, ())
        zeroed = tree.pop(_ZEROED, None)
        self.attributes.load(tree.pop(_ATTRIBUTES, ()))
        self._keeps_gradients |= zeroed is not None
        try:
            self._load_objects(list(tree.values()))
        finally:
            self.given.put_back(held)
        for parameter, value in zip(self._loose(), loose, strict=True):
            parameter.detach().copy_(value)
        if is_at_top:
            self._carry(carried, zeroed)
        self.settle()

    def _load_objects(self, states: list[Any]) -> None:
        if len(states) != len(self.objects):
            raise ValueError(
                f"it holds {len(states)} objects, and track() was given {len(self.objects)}"
            )
        misfits = []  # in `track` one may not fit yet, and the script may go by the others
        for each, state in zip(self.objects, states, strict=True):
            try:
                load_object(each, state)
            except ValueError as error:
                misfits.append(error)
        if misfits:
            raise misfits[0]


def read_course(file: BinaryIO, step: int) -> Course:
    if _is_first_format(file):
        batches, skipped, _ = first_format.decode(file.read())
        return Course(step, batches, skipped, loop=1, total=step, ending="total", format=1)
    return Course.decode(snapshot.read_manifest(file).header)


def _is_first_format(file: BinaryIO) -> bool:
    start = file.tell()
    first = file.read(1)
    file.seek(start)
    return first == bytes([first_format.FORMAT])
