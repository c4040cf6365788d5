"""The gradients that a step begins with, and how an attempt that does not count gives them back.

Passes may reach a gradient by another name, or only by its address, as a CUDA graph does. So one
that outlasts the passes is put back in place. One that must read as None again, but whose memory
something else may know, is *shelved*: if later passes write there, it is the gradient once more.

Unless `track` is given the buffers of `reduce()`, a new process learns where they are only once its
passes have written to them. What they should have held is *owed* until then, and that attempt is
run again. Whatever the script has zeroed meanwhile is not owed. Where that cannot be exact, since
the attempt cannot be run again or the lines after a loop have gone without it, it is refused.
"""

import sys
from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager

import torch

from firstfault.torch import skeleton
from firstfault.torch.refusal import RefusalError
from firstfault.torch.state import memory, unsynced
from firstfault.torch.state.calls import Cleared
from firstfault.torch.transport.buckets import summed_as

LACKS_A_SUM = "this process lacks what the buffers of reduce() held"
TRACK_THEM = "make them once, and give them to job.track(..., gradients=[...]) as well"


class Gradients:
    def __init__(self, parameters: Callable[[], list[torch.Tensor]]) -> None:
        self._parameters = parameters
        # Parameters whose gradients have been averaged, and that no optimizer has stepped since.
        # A loop that accumulates over several steps carries those, so they are state too.
        self.unapplied: set[torch.Tensor] = set()
        self.marked: dict[int, torch.Tensor] = {}
        self.marked_zeroed: list[int] | None = None
        self._carriers: dict[tuple[object, ...], torch.Tensor] = {}
        self._marked_flat: dict[tuple[object, ...], torch.Tensor] = {}  # of those, unless zero
        self._owed: list[torch.Tensor | None] = []  # to carriers that it has yet to be given
        self._cleared: Cleared | None = None  # since then, unless only zeros are owed
        self.began_without_flat = False  # the latest attempt
        self.is_mid_sum = False  # no optimizer has stepped on the latest mean
        self._are_tracked = False  # the carriers, which are then never others
        self._has_left_a_loop = False  # while they were owed
        self._uncleared: dict[torch.Tensor, float] = {}  # the norm of what each one then lacked
        self._without: dict[torch.Tensor, torch.Tensor] = {}  # and what the passes made of that
        self._averaged = 0  # so many parameters, in a step that no top has followed yet
        self._are_kept = False  # one that was applied has outlasted the next passes
        self._is_as_marked = False
        self._shelved: dict[torch.Tensor, torch.Tensor] = {}
        self._held = self._held_by_the_script()

    def track_flat(self, gradients: Sequence[torch.Tensor]) -> None:
        self._are_tracked = bool(self.carriers(gradients))

    def carriers(self, gradients: Sequence[torch.Tensor]) -> list[torch.Tensor]:
        """Stand-ins for parameters, whose `.grad` are these."""
        parts = {skeleton.identity(each): each.detach() for each in map(skeleton.local, gradients)}
        if self._are_tracked:
            if parts and list(parts) != list(self._carriers):
                raise RefusalError(
                    "reduce() was given other buffers than job.track(..., gradients=[...]), or in "
                    "another order; make them once, and give the same list to both"
                )
            return list(map(self._carriers.__getitem__, parts))
        known, self._carriers = self._carriers, {}
        for key, part in parts.items():
            self._carriers[key] = carrier = known[key] if key in known else part.detach()
            carrier.grad = part
        if self._cleared:
            self._cleared.end()
        if self._carriers and self._owed:
            self._take_owed()
        return list(self._carriers.values())

    def _take_owed(self) -> None:
        owed, cleared, self._owed, self._cleared = self._owed, self._cleared, [], None
        marked = (each.grad for at, each in enumerate(self._parameters()) if at in self.marked)
        loaded = set(map(_storage, filter(skeleton.is_dense, map(skeleton.local, marked))))
        for (key, carrier), value in zip(self._carriers.items(), owed, strict=False):
            if cleared and value is not None and value.shape == carrier.shape:
                at_top = cleared.rest_of(value.to(carrier), carrier, at_top=True)
                self._marked_flat[key], self.began_without_flat = at_top, True
                rest = cleared.rest_of(at_top, carrier, at_top=False)
                if rest.any() and _storage(carrier) not in loaded:
                    self._uncleared[carrier] = _norm(rest)

    def leave_loop(self) -> bool:
        """Returns whether the lines after it would lack a sum that no optimizer has applied."""
        self._has_left_a_loop = self._cleared is not None
        return self._has_left_a_loop and self.is_mid_sum

    def check_flat(self, can_repeat: bool) -> None:
        """Of each attempt that may count. The lines after a loop may clear a buffer unheard.

        That cannot matter if the passes give the same with what was owed as without it.
        """
        if self.began_without_flat:
            if self._uncleared and not can_repeat:
                raise RefusalError(f"{LACKS_A_SUM}, and cannot run an attempt again; {TRACK_THEM}")
            in_doubt = self._uncleared if self._has_left_a_loop else ()
            self._without = {each: each.grad.clone() for each in in_doubt}
            return
        without, norms, self._without, self._uncleared = self._without, self._uncleared, {}, {}
        if not all(_norm(each.grad - was) < norms[each] / 2 for each, was in without.items()):
            raise RefusalError(f"{LACKS_A_SUM} after the lines between two loops; {TRACK_THEM}")

    def note_averaged(self, parameters: set[torch.Tensor]) -> None:
        self.unapplied, self.is_mid_sum = parameters, False
        self._averaged = len(parameters)

    def _flat_now(self) -> dict[tuple[object, ...], torch.Tensor]:
        """Between steps."""
        if self._averaged:
            self.is_mid_sum, self._averaged = len(self.unapplied) == self._averaged, 0
        return {key: each.grad for key, each in self._carriers.items() if _is_written(each.grad)}

    def mark(self) -> None:
        self._held = self._held_by_the_script()
        carried, self.marked_zeroed = self.carried()
        self.marked = {index: each.clone() for index, each in carried.items()}
        self._marked_flat = {key: each.clone() for key, each in self._flat_now().items()}
        self.began_without_flat = False
        if self._cleared:
            self._cleared.tops += 1
        for each in self._parameters():
            if each.grad is not None:
                each.grad.firstfault_was_applied = each not in self.unapplied
                each.grad.firstfault_version = each.grad._version

    def note_passes(self) -> None:
        unsynced.average({each for at, each in enumerate(self._parameters()) if at in self.marked})
        shelved, self._shelved = self._shelved, {}
        unset = {each: old for each, old in shelved.items() if each.grad is None}
        is_captured = len(unset) == len(shelved) and any(map(_is_written, unset.values()))
        for each, old in unset.items():
            if is_captured or _is_written(old):
                each.grad = old
                old.firstfault_was_applied = old.firstfault_is_fixed = True
        for index, parameter in enumerate(self._parameters()):
            if (each := parameter.grad) is None:
                continue
            was_applied = getattr(each, "firstfault_was_applied", False)
            is_unnamed = getattr(each, "firstfault_version", None) == each._version
            if is_unnamed and (was_applied or not _is_still(each, self.marked.get(index))):
                each.firstfault_is_fixed = True  # if the passes wrote to it, they did so by address
            self._are_kept |= was_applied

    def carried(self) -> tuple[dict[int, torch.Tensor], list[int] | None]:
        """With the places of the zeros. An optimizer steps on those, and not on None."""
        keeps, carried, zeroed = self._are_kept, {}, []
        for index, each in enumerate(self._parameters() if self.unapplied or keeps else ()):
            if each.grad is None or not (keeps or each in self.unapplied):
                continue
            if each in self.unapplied or each.grad.is_sparse or _is_written(each.grad):
                carried[index] = each.grad
            else:
                zeroed.append(index)
        return carried, zeroed if keeps else None

    def left_over(self) -> dict[int, torch.Tensor]:
        """At a loop's end: applied ones that no later step needs, but the next lines may read."""
        (carried, zeroed), every = self.carried(), enumerate(self._parameters())
        known = {*carried, *(zeroed or ())}
        return {at: each.grad for at, each in every if each.grad is not None and at not in known}

    def load_left_over(self, gradients: dict[int, torch.Tensor]) -> None:
        for at, each in enumerate(self._parameters() if gradients else ()):
            value = gradients.get(at)
            if value is None or (value.shape, value.dtype) != (each.shape, summed_as(each)):
                continue
            if each.grad is None or value.is_sparse:
                each.grad = value.to(each.device, copy=True)
            else:
                each.grad.detach().copy_(value)
            each.grad.firstfault_is_left_over = True

    def drop_left_over(self, spent: set[torch.Tensor]) -> None:
        """Before any passes. A loop that goes on has missed the line that would clear them."""
        self._held = self._held_by_the_script()
        for each in (each for each in self._parameters() if each.grad is not None):
            if not (vars(each.grad).pop("firstfault_is_left_over", False) or each in spent):
                continue
            if self._is_the_scripts(each):
                each.grad.detach().zero_()
            else:
                each.grad = None

    def flat(self) -> list[torch.Tensor | None]:
        """What the buffers that `reduce()` is given held at the top. None stands for zeros."""
        return self._owed or [self._marked_flat.get(key) for key in self._carriers]

    def flat_to_save(self) -> list[torch.Tensor | None]:
        if self._owed or self._is_as_marked:
            return self.flat()
        return list(map(self._flat_now().get, self._carriers))

    def load_flat(self, values: Sequence[torch.Tensor | None], is_mid_sum: bool) -> None:
        self._owed, self.is_mid_sum = [] if self._carriers else list(values), is_mid_sum
        self._has_left_a_loop, self._uncleared, self._without = False, {}, {}
        if self._cleared:
            self._cleared.end()
        self._cleared = Cleared() if any(each is not None for each in self._owed) else None
        self._fill_carriers(values)

    def _fill_carriers(self, values: Sequence[torch.Tensor | None]) -> None:
        self._averaged = 0
        for carrier, value in zip(self._carriers.values(), values, strict=False):
            if value is None:
                carrier.grad.zero_()
            elif value.shape == carrier.shape:
                carrier.grad.copy_(value)

    def rewind(self) -> None:
        self._fill_carriers(self.flat())
        self.load(self.marked, self.marked_zeroed)

    @contextmanager
    def as_marked(self) -> Iterator[None]:
        now = [(each, each.grad) for each in self._parameters()]
        unapplied, shelved, self._shelved = self.unapplied, self._shelved, {}
        for parameter, _ in now:
            parameter.grad = None
        self.load(self.marked, self.marked_zeroed)
        self._is_as_marked = True
        try:
            yield
        finally:
            self._is_as_marked = False
            for parameter, gradient in now:
                parameter.grad = gradient
            self.unapplied, self._shelved = unapplied, shelved

    @torch.no_grad()  # type: ignore[untyped-decorator]
    def load(self, gradients: dict[int, torch.Tensor], zeroed: list[int] | None) -> None:
        parameters, zeros = self._parameters(), set(zeroed or ())
        self._are_kept |= zeroed is not None
        self._shelve(parameters)
        for index, parameter in enumerate(parameters):
            wanted = gradients.get(index)
            if parameter in self._shelved and (wanted is not None or index in zeros):
                parameter.grad = self._shelved.pop(parameter)
            if parameter.grad is None and index in zeros:
                parameter.grad = torch.zeros_like(parameter, dtype=summed_as(parameter))
            elif parameter.grad is None or (wanted is not None and wanted.is_sparse):
                parameter.grad = wanted
            elif wanted is None:
                parameter.grad.zero_()
                if not (zeroed is None or index in zeros or self._has_a_name(parameter)):
                    self._shelved[parameter], parameter.grad = parameter.grad, None
            else:
                parameter.grad.copy_(wanted)
        self.unapplied = {parameters[index] for index in gradients}

    def keep_room(self) -> None:
        self._shelve(parameters := self._parameters())
        memory.keep_room_for_gradients([each for each in parameters if each.grad is None])

    def _shelve(self, parameters: Sequence[torch.Tensor]) -> None:
        """Takes away every gradient but the script's."""
        ours = [p for p in parameters if p.grad is not None and not self._is_the_scripts(p)]
        captured = _memory_of_graphs() if any(each.is_cuda for each in ours) else []
        for parameter in ours:
            old, parameter.grad = parameter.grad, None
            is_plain = type(old) is torch.Tensor and not old.is_sparse
            if is_plain and (has_an_alias(old) or any(old.data_ptr() in s for s in captured)):
                self._shelved[parameter] = old.detach().zero_()

    def _is_the_scripts(self, parameter: torch.Tensor) -> bool:
        """Whether it has another name, or has outlasted passes that never named it."""
        is_fixed = hasattr(parameter.grad, "firstfault_is_fixed")
        return not parameter.grad.is_sparse and (is_fixed or self._has_a_name(parameter))

    def _has_a_name(self, parameter: torch.Tensor) -> bool:
        return parameter.grad._base is not None or self._held.get(parameter) == id(parameter.grad)

    def _held_by_the_script(self) -> dict[torch.Tensor, int]:
        """Between steps: those that something else than their parameters refers to."""
        found = [each for each in self._parameters() if type(each.grad) is torch.Tensor]
        if not found:
            return {}
        (plain := torch.zeros(1, device="cpu")).grad = torch.zeros(1, device="cpu")
        held = (p for p in found if sys.getrefcount(p.grad) > sys.getrefcount(plain.grad))
        return {each: id(each.grad) for each in held}


def _norm(tensor: torch.Tensor) -> float:
    return float(tensor.to(torch.promote_types(tensor.dtype, torch.float32)).norm())


def _is_written(zeros: torch.Tensor) -> bool:
    return skeleton.has_content(skeleton.local(zeros))


def _is_still(gradient: torch.Tensor, marked: torch.Tensor | None) -> bool:
    part = skeleton.local(gradient)
    return marked is not None and skeleton.is_dense(part) and part.equal(skeleton.local(marked))


def _storage(tensor: torch.Tensor) -> int:
    return int(tensor.untyped_storage().data_ptr())


def has_an_alias(tensor: torch.Tensor) -> bool:
    def users(each: torch.Tensor) -> int:
        return int(torch._C._storage_Use_Count(each.untyped_storage()._cdata))

    return users(tensor) > users(torch.zeros(1, device="cpu"))


def _memory_of_graphs() -> list[range]:
    """What was allocated in a capture lies in a pool of its own."""
    if torch.cuda.get_allocator_backend() != "native":
        return []
    private = (each for each in torch.cuda.memory_snapshot() if any(each["segment_pool_id"]))
    return [range(each["address"], each["address"] + each["total_size"]) for each in private]
