"""The objects that a script tracks, and how their state is taken out and put back.

The script may compute on any CUDA streams, so whoever reads or writes the state waits for the
whole device first.
"""

import sys
from collections import Counter, UserDict
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from typing import Any, BinaryIO, Protocol

import torch
from torch.optim import Optimizer

from firstfault.torch import skeleton
from firstfault.torch.checkpoints import first_format
from firstfault.torch.loop.course import Course
from firstfault.torch.refusal import RefusalError
from firstfault.torch.state import digests, memory, snapshot
from firstfault.torch.state.given import Given, is_writable
from firstfault.torch.state.own import Own
from firstfault.torch.state.setup import Setup, parameters_of
from firstfault.torch.state.snapshot import Snapshot
from firstfault.torch.transport.buckets import summed_as

SMALL_BYTES = 1024  # a count or a rate, which a loop may change at any line
MAX_WRAPPERS = 3  # around an optimizer

# Parts of the tree that no tracked object holds.
_LOOSE = "parameters in no module"
_CARRIED = "gradients yet to be applied"
_ZEROED = "gradients that are kept as zeros"  # None unless the script keeps any past their step
_UNSAVED = "buffers in no state_dict"
_CHANGING = "those of them that the script changes"
_SETUP = "setup"
_HELD = "paths that hold what they were given"


class Stateful(Protocol):
    def state_dict(self) -> Any: ...
    def load_state_dict(self, state: Any, /) -> Any: ...


class _Arriving(UserDict[Any, Any]):
    def __init__(self, state: dict[Any, Any], wait: Callable[[], None]) -> None:
        self._state, self._wait = state, wait

    @property
    def data(self) -> dict[Any, Any]:  # type: ignore[override]
        self._wait()
        return self._state

    def __missing__(self, key: Any) -> Any:
        return self._state[key]


class State:
    def __init__(self, shared: Sequence[Stateful], own: Sequence[Any]) -> None:
        self.objects = list({id(each): each for each in shared}.values())
        self.modules = [each for each in self.objects if isinstance(each, torch.nn.Module)]
        self.optimizers = [each for each in self.objects if isinstance(each, Optimizer)]
        self.own, self.given = Own(own), Given(self.objects)
        self._carriers: dict[tuple[object, ...], torch.Tensor] = {}
        self._names = list(_names(self.objects))
        # Parameters whose gradients have been averaged, and that no optimizer has stepped since.
        # A loop that accumulates over several steps carries those, so they are state too.
        self.unapplied: set[torch.Tensor] = set()
        self.setup = Setup(self.parameters, self.objects)
        self._marked_versions: dict[torch.Tensor, int] = {}
        self._marked_digests: dict[torch.Tensor, bytes] = {}
        self._changed_early: set[torch.Tensor] = set()  # parameters, as `max_norm` changes one
        self._marked_buffers: dict[str, torch.Tensor] = {}
        self._marked_unsaved: dict[str, tuple[torch.Tensor, int]] = {}  # with their versions
        self._unsaved_digests: dict[str, bytes] = {}
        self._untouched: dict[str, torch.Tensor] = {}  # as a loop began, until an attempt is kept
        self._has_rewound = False
        self._changing: dict[str, None] = {}  # the names of such buffers, as they were found out
        self._marked_gradients: dict[int, torch.Tensor] = {}
        self._marked_zeroed: list[int] | None = None
        self._keeps_gradients = False  # one that was applied has outlasted the next passes
        self._held = self._held_gradients()
        # What could not be sent must fail now, and not in a recovery.
        self.check_plain()
        self._built_infinite = self._infinite()  # as a mask is

    def parameters(self) -> list[torch.Tensor]:
        """In the same order on all twins."""
        return list(dict.fromkeys([*self._in_modules(), *self._in_optimizers()]))

    def carriers(self, gradients: Sequence[torch.Tensor]) -> list[torch.Tensor]:
        """Stand-ins for parameters, whose `.grad` are these."""
        known, parts = self._carriers, map(skeleton.local, gradients)
        self._carriers = {}
        for part in (each.detach() for each in parts):
            key = skeleton.identity(part)
            self._carriers[key] = carrier = known[key] if key in known else part.detach()
            carrier.grad = part
        return list(self._carriers.values())

    def inner_optimizers(self) -> list[Any]:
        """Those that are tracked, and those that a tracked object wraps."""
        return [holder for each in self.objects for holder in _holders_of_groups(each)]

    def buffers(self) -> list[torch.Tensor]:
        """This rank's part of each one that is in a `state_dict`."""
        found = (module._buffers[name] for module, name in self._holders_of_buffers(True).values())
        parts = map(skeleton.local, dict.fromkeys(found))
        return [part for part in parts if skeleton.is_dense(part)]

    def unsaved_buffers(self) -> dict[str, tuple[torch.Tensor, bool]]:
        """Those in no `state_dict`, each with whether the script has been seen to change it.

        Most are constants or caches. The rest are state, as they are under DDP.
        """
        parts = self._named_buffers(saved=False).items()
        return {name: (part, name in self._changing) for name, part in parts if is_writable(part)}

    def _named_buffers(self, saved: bool) -> dict[str, torch.Tensor]:
        """Any of them may be None for a time, so their places in a list mean nothing."""
        found = self._holders_of_buffers(saved).items()
        parts = {path: skeleton.local(module._buffers[name]) for path, (module, name) in found}
        return {path: part for path, part in parts.items() if skeleton.is_dense(part)}

    def _holders_of_buffers(self, saved: bool) -> dict[str, tuple[torch.nn.Module, str]]:
        return {
            f"{place}.{prefix}.{name}": (module, name)
            for place, root in enumerate(self.modules)
            for prefix, module in root.named_modules()
            for name in sorted(module._buffers.keys())  # TorchScript's is no dict
            if (name not in module._non_persistent_buffers_set) == saved
        }

    def devices(self) -> set[torch.device]:
        return {each.device for each in self.parameters() if each.is_cuda}

    def settle(self, whole: bool = True) -> None:
        """Waits for each device, or only for its current stream."""
        for device in self.devices() if torch.cuda.is_initialized() else ():
            if whole:
                torch.cuda.synchronize(device)
            else:
                torch.cuda.current_stream(device).synchronize()

    def reshard(self) -> None:
        """After a forward pass with no backward pass, FSDP2's root holds gathered parameters."""
        if fsdp := sys.modules.get("torch.distributed.fsdp"):
            for module in (each for root in self.modules for each in root.modules()):
                if isinstance(module, fsdp.FSDPModule):
                    module.reshard()

    def tree(self) -> dict[str, Any]:
        self.settle()
        states = (each.state_dict() for each in self.objects)
        return {**dict(zip(self._names, states, strict=True)), _LOOSE: self._loose()}

    def check_plain(self) -> None:
        for name, part in self.tree().items():
            try:
                Snapshot.of(part).tree(like=part)
            except skeleton.NotPlainError as error:
                raise RefusalError(f"the state of {name} cannot be copied: {error}") from None

    def not_finite(self) -> str:
        """The path of a weight, a buffer or an optimizer's tensor that training has made so."""
        return next((path for path in self._infinite() if path not in self._built_infinite), "")

    def _infinite(self) -> list[str]:
        tree, pairs = self.tree(), zip(self._names, self.objects, strict=True)
        names = [
            n for n, o in pairs if isinstance(o, torch.nn.Module) or any(_holders_of_groups(o))
        ]
        tensors = snapshot.dense({name: tree[name] for name in (*names, _LOOSE)})
        return [path for path, tensor in tensors.items() if not skeleton.are_finite([tensor])]

    def digest(self) -> bytes:
        return digests.of_tree(self.tree())

    def digests_of_weights(self) -> dict[torch.Tensor, bytes]:
        self.settle()
        parts = {each: skeleton.local(each) for each in self.parameters()}
        dense = {each: part for each, part in parts.items() if skeleton.is_dense(part)}
        return dict(zip(dense, digests.of_tensors(list(dense.values())), strict=True))

    # What the passes change: buffers and gradients.

    def mark(self, by_content: bool = False) -> None:
        """At the top of each attempt.

        A change through `.data` leaves a parameter's version as it was. `by_content` finds those
        too, at the cost of two passes over the weights.
        """
        self._marked_digests = self.digests_of_weights() if by_content else {}
        self._marked_versions = {each: each._version for each in self.parameters()}
        self._note_changed_buffers()
        changing = self._changing_buffers().items()
        self._marked_buffers = {name: buffer.detach().clone() for name, buffer in changing}
        unsaved = self.unsaved_buffers().items()
        self._unsaved_digests = {n: digests.of_tree(b) for n, (b, _) in unsaved if by_content}
        if by_content or not self._has_rewound:
            constants = [(n, b) for n, (b, changes) in unsaved if by_content and not changes]
            self._untouched = {name: each.detach().to("cpu", copy=True) for name, each in constants}
        self._has_rewound = False
        self._held = self._held_gradients()
        carried, self._marked_zeroed = self._carried()
        self._marked_gradients = {index: each.clone() for index, each in carried.items()}
        for each in self.parameters():
            if each.grad is not None:
                each.grad.firstfault_was_applied = each not in self.unapplied

    def note_early_changes(self) -> None:
        """In `reduce()`."""
        marked = self._marked_versions.items()
        self._changed_early.update(each for each, version in marked if each._version != version)
        self._note_changed_buffers()
        gradients = (each.grad for each in self.parameters())
        self._keeps_gradients |= any(getattr(g, "firstfault_was_applied", False) for g in gradients)
        if before := self._marked_digests:
            now = self.digests_of_weights().items()
            self._changed_early.update(each for each, digest in now if digest != before.get(each))

    def _note_changed_buffers(self) -> None:
        """Of those in no `state_dict`, since the last look or load."""
        unsaved = {name: buffer for name, (buffer, _) in self.unsaved_buffers().items()}
        for name, buffer in unsaved.items():
            was, version = self._marked_unsaved.get(name, (buffer, buffer._version))
            is_changed = (
                skeleton.identity(was) != skeleton.identity(buffer) or was._version != version
            )
            if digest := self._unsaved_digests.pop(name, None):
                is_changed |= digest != digests.of_tree(buffer)
            if is_changed and was.shape == buffer.shape:
                self._changing[name] = None
        self._marked_unsaved = {name: (each, each._version) for name, each in unsaved.items()}

    @property
    def passes_change_weights(self) -> bool:
        """Which no rewind undoes."""
        return bool(self._changed_early)

    def rewind(self) -> None:
        """A buffer in no `state_dict` that changes only once may be a table that has been filled.

        So its first change is undone only when another attempt has changed it too.
        """
        self.settle()
        self._has_rewound = True
        for name, buffer in self._changing_buffers().items():
            if (
                marked := self._marked_buffers.get(name)
            ) is not None and buffer.shape == marked.shape:
                first = self._untouched.get(name, marked)
                is_once = first is marked or first.shape != marked.shape or buffer.equal(marked)
                buffer.detach().copy_(marked if is_once else first)
        self._carry(self._marked_gradients, self._marked_zeroed)

    @contextmanager
    def as_marked(self) -> Iterator[None]:
        """Rewinds for a moment, and keeps what the passes have done."""
        gradients = [(each, each.grad) for each in self.parameters()]
        buffers = [(each, each.detach().clone()) for each in self._changing_buffers().values()]
        unapplied = self.unapplied
        for parameter, _ in gradients:
            parameter.grad = None
        self.rewind()
        try:
            yield
        finally:
            for buffer, now in buffers:
                buffer.detach().copy_(now)
            for parameter, gradient in gradients:
                parameter.grad = gradient
            self.unapplied = unapplied

    def _changing_buffers(self) -> dict[str, torch.Tensor]:
        return self._named_buffers(saved=True) | self._changing_unsaved()

    def _changing_unsaved(self) -> dict[str, torch.Tensor]:
        unsaved = self.unsaved_buffers() if self._changing else {}
        return {name: unsaved[name][0] for name in self._changing if name in unsaved}

    def without_buffers(self) -> dict[str, Any]:
        """The tree, less what differs between twins until their gradients are averaged."""
        tree, buffers = self.tree(), set(map(skeleton.identity, self.buffers()))

        def is_buffer(value: object) -> bool:
            part = skeleton.local(value)
            return skeleton.is_dense(part) and skeleton.identity(part) in buffers

        for name, each in zip(self._names, self.objects, strict=True):
            if isinstance(each, torch.nn.Module):
                tree[name] = {
                    key: value for key, value in tree[name].items() if not is_buffer(value)
                }
        return tree

    # For a twin.

    def for_a_twin(self) -> dict[str, Any]:
        """With what a twin would build otherwise, or has missed the lines for."""
        more: dict[str, Any] = {_CARRIED: self._marked_gradients, _ZEROED: self._marked_zeroed}
        more |= {_UNSAVED: self._named_buffers(saved=False), _CHANGING: list(self._changing)}
        more |= {_SETUP: self.setup.whole(), _HELD: self.given.held()}
        return {**self.tree(), **more}

    def snapshot(self, course: Course) -> Snapshot:
        """It stays as it is through the script's passes, unless those change what they have not."""
        manifest, tensors = Snapshot.of(self.for_a_twin(), course.encode())
        changing = *self._changing_buffers().values(), *map(skeleton.local, self._changed_early)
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

    def needed_late(self) -> set[tuple[object, ...]]:
        """The identities of the optimizers' large tensors, which only the update reads."""
        held = snapshot.dense([list(each.state.values()) for each in self._with_state()]).values()
        weights = {skeleton.identity(skeleton.local(each)) for each in self.parameters()}
        return {skeleton.identity(each) for each in held if each.nbytes > SMALL_BYTES} - weights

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
        self.setup.restore(tree.pop(_SETUP), may_shrink=True)
        self._load_unsaved(tree.pop(_UNSAVED))
        self._changing |= dict.fromkeys(tree.pop(_CHANGING))
        for each, state in zip(self.objects, tree.values(), strict=False):
            if isinstance(each, torch.nn.Module):
                _take_strides(each, state)
        self._load_tree(tree, is_at_top)

    def load_early(self, copy: Snapshot) -> None:
        """The same in `track`, after which the script may yet set up groups and flags itself."""
        tree = copy.tree(like=self.tree())
        del tree[_SETUP], tree[_CHANGING]
        self._load_unsaved(tree.pop(_UNSAVED))
        self._load_tree(tree, is_at_top=False)

    def _load_unsaved(self, theirs: dict[str, torch.Tensor]) -> list[str]:
        """Returns the names that fit. A cache grows with what its own replica has read."""
        ours, holders = self._named_buffers(saved=False), self._holders_of_buffers(saved=False)
        self._marked_unsaved, self._unsaved_digests, self._untouched = {}, {}, {}
        fitting = [
            path for path in theirs if path in ours and ours[path].shape == theirs[path].shape
        ]
        for path in fitting:
            (module, name), own, value = holders[path], ours[path], theirs[path]
            if is_writable(own):
                own.detach().copy_(value)
            elif own is module._buffers[name] and not own.equal(value := value.to(own, copy=True)):
                module._buffers[name] = value
        return fitting

    # For a checkpoint.

    def for_a_checkpoint(self, course: Course) -> Snapshot:
        self._note_changed_buffers()
        carried, zeroed = self._carried()
        more: dict[str, Any] = {_CARRIED: carried, _ZEROED: zeroed, _SETUP: self.setup.changes()}
        more |= {_UNSAVED: self._changing_unsaved(), _HELD: self.given.held()}
        return Snapshot.of({**self.tree(), **more}, course.encode())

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
        tree = Snapshot(manifest, tensors).tree(like=self.tree())
        setup, carried = tree.pop(_SETUP), tree[_CARRIED] or tree.get(_ZEROED)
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
        loose, carried, held = tree.pop(_LOOSE), tree.pop(_CARRIED), tree.pop(_HELD, ())
        zeroed = tree.pop(_ZEROED, None)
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
                _load_object(each, state)
            except ValueError as error:
                misfits.append(error)
        if misfits:
            raise misfits[0]

    def _carried(self) -> tuple[dict[int, torch.Tensor], list[int] | None]:
        """With the places of the zeros. An optimizer steps on those, and not on None."""
        keeps, carried, zeroed = self._keeps_gradients, {}, []
        for index, each in enumerate(self.parameters() if self.unapplied or keeps else ()):
            if each.grad is None or not (keeps or each in self.unapplied):
                continue
            if each in self.unapplied or each.grad.is_sparse or skeleton.local(each.grad).any():
                carried[index] = each.grad
            else:
                zeroed.append(index)
        return carried, zeroed if keeps else None

    def _carry(self, gradients: dict[int, torch.Tensor], zeroed: list[int] | None) -> None:
        parameters, zeros = self.parameters(), set(zeroed or ())
        for index, parameter in enumerate(parameters):
            held, wanted = parameter.grad, gradients.get(index)
            if index in zeros and not self._is_the_scripts(parameter):
                parameter.grad = torch.zeros_like(parameter, dtype=summed_as(parameter))
            elif not self._is_the_scripts(parameter) or (wanted is not None and wanted.is_sparse):
                parameter.grad = wanted
            elif wanted is None:
                held.zero_()
            else:
                held.copy_(wanted)
        self.unapplied = {parameters[index] for index in gradients}

    def keep_room_for_gradients(self) -> None:
        ours = [each for each in self.parameters() if not self._is_the_scripts(each)]
        memory.keep_room_for_gradients(ours)

    def _is_the_scripts(self, parameter: torch.Tensor) -> bool:
        """Whether it may reach that gradient by another name, or a buffer that it is a view of."""
        if parameter.grad is None or parameter.grad._base is not None:
            return parameter.grad is not None
        return self._held.get(parameter) == id(parameter.grad)

    def _held_gradients(self) -> dict[torch.Tensor, int]:
        """Between steps: those that something else than their parameters refers to."""
        found = [each for each in self.parameters() if type(each.grad) is torch.Tensor]
        if not found:
            return {}
        (plain := torch.zeros(1)).grad = torch.zeros(1)
        held = (p for p in found if sys.getrefcount(p.grad) > sys.getrefcount(plain.grad))
        return {each: id(each.grad) for each in held if not each.grad.is_sparse}

    def _in_modules(self) -> Iterator[torch.Tensor]:
        return (parameter for module in self.modules for parameter in module.parameters())

    def _in_optimizers(self) -> Iterator[torch.Tensor]:
        return (parameter for each in self.optimizers for parameter in parameters_of(each))

    def _loose(self) -> list[torch.Tensor]:
        """Such as a learned temperature, or master weights of a finer type."""
        held = set(self._in_modules())
        return [each for each in dict.fromkeys(self._in_optimizers()) if each not in held]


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


def _names(objects: Sequence[object]) -> Iterator[str]:
    """For people, and for finding a tensor to read into. Objects are matched by their order."""
    seen: Counter[str] = Counter()
    for each in objects:
        seen[kind := type(each).__name__] += 1
        yield kind if seen[kind] == 1 else f"{kind} {seen[kind]}"


def _load_object(each: Stateful, state: Any) -> None:
    if isinstance(each, torch.nn.Module):
        _reshape_buffers(each, state)
    groups = [(holder, holder.param_groups) for holder in _holders_of_groups(each)]
    wanted = snapshot.elements(state)
    each.load_state_dict(state)
    for holder, held in groups:
        _keep_groups(holder, held)
    if isinstance(each, Optimizer):
        _undo_casts(each, state)
    if groups and snapshot.elements(each.state_dict()) < wanted:
        name = type(each).__name__
        raise ValueError(f"{name}.load_state_dict drops tensors that its state_dict gave")


def _reshape_buffers(root: torch.nn.Module, saved: Any) -> None:
    """A buffer may have grown since it was built, as a memory bank does, or have been None."""
    for prefix, module in root.named_modules():
        for name, buffer in module._buffers.items():
            value = saved.get(f"{prefix}.{name}" if prefix else name)
            if skeleton.is_dense(value) and (buffer is None or buffer.shape != value.shape):
                module._buffers[name] = torch.empty_like(value)


def _take_strides(root: torch.nn.Module, theirs: Any) -> None:
    """`load_state_dict` keeps a tensor's own, and digests and rounding depend on them."""
    for name, own in (*root.named_parameters(), *root.named_buffers()):
        value = theirs.get(name)
        is_plain = type(own) in (torch.nn.Parameter, torch.Tensor) and skeleton.is_dense(own)
        fits = is_plain and skeleton.is_dense(value) and own.shape == value.shape
        if fits and snapshot.order_of(own) != snapshot.order_of(value):
            own.data = torch.empty_like(value, dtype=own.dtype, device=own.device)


def _holders_of_groups(each: object, depth: int = MAX_WRAPPERS) -> Iterator[Any]:
    """An optimizer, and those that it wraps and may share its groups with."""
    parts = getattr(each, "__dict__", {})
    if type(parts.get("param_groups")) is list:
        yield each
    for part in list(parts.values()) if depth else ():
        if hasattr(type(part), "zero_grad") and not isinstance(part, torch.nn.Module):
            yield from _holders_of_groups(part, depth - 1)


def _keep_groups(optimizer: Optimizer, held: list[dict[str, Any]]) -> None:
    """`load_state_dict` makes new ones, and the script may set its rates through the old."""
    if held and len(held) == len(optimizer.param_groups):
        for old, loaded in zip(held, list(map(dict, optimizer.param_groups)), strict=True):
            old.clear()
            old.update(loaded)
        optimizer.param_groups = held


def _undo_casts(optimizer: Optimizer, saved: Any) -> None:
    """`load_state_dict` casts all state to its parameter's dtype, which rounds a finer one."""
    if not (isinstance(saved, dict) and {"state", "param_groups"} <= saved.keys()):
        return
    indices = (index for group in saved["param_groups"] for index in group["params"])
    for parameter, index in zip(parameters_of(optimizer), indices, strict=False):
        for name, value in saved["state"].get(index, {}).items():
            if name in (loaded := optimizer.state[parameter]):
                loaded[name] = _as_saved(loaded[name], value)


def _as_saved(loaded: Any, saved: Any) -> Any:
    if isinstance(loaded, torch.Tensor) and isinstance(saved, torch.Tensor):
        return loaded if loaded.dtype == saved.dtype else saved.to(loaded.device)
    if type(loaded) is type(saved) is dict:
        return {key: _as_saved(each, saved.get(key)) for key, each in loaded.items()}
    if type(loaded) is type(saved) in (list, tuple) and len(loaded) == len(saved):
        return type(loaded)(map(_as_saved, loaded, saved))
    return loaded
