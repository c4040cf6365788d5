"""Refuses a running average of the weights that is not tracked, which a restart would lose.

Nothing that is tracked depends on one, so no comparison shows it. It is found by what it does: at
each of a job's first steps, its elements all move one fraction of their way to a parameter's.
Tensors are matched by their values, since a script may make its average anew in each step. A copy
of a tracked average does not count.
"""

from itertools import pairwise
from typing import NamedTuple

import numpy as np
import torch
from torch import nn

from firstfault.torch import skeleton
from firstfault.torch.checks.updates import sample
from firstfault.torch.refusal import RefusalError
from firstfault.torch.state import heap, snapshot
from firstfault.torch.state.own import is_a_source
from firstfault.torch.state.tracked import State

STEPS = 5  # that are looked at. A warm-up's first may not move the weights
IN_A_ROW = 2
MIN_ELEMENTS = 16  # fewer could move so by chance
PARAMETERS = 4
MAX_ALIKE = 64  # tensors of one shape
FIT = 0.1  # the part of a move that rounding may leave unexplained
MAX_FRACTION = 0.95  # a copy goes all the way, and holds nothing of its own

# An average as slow as 0.9999 moves by little more than 32 bits round it.
SLOW_FRACTION, ROUNDING = 0.01, float(np.finfo(np.float32).eps)
BEYOND_CHANCE = 4  # standard deviations, by which its way must fit such a move best


class _Look(NamedTuple):
    weight: np.ndarray  # some of its elements
    others: np.ndarray  # the same of each untracked tensor of its shape, in rows
    tracked: np.ndarray


class UntrackedAverages:
    def __init__(self, state: State) -> None:
        self._state = state
        self._looks: dict[torch.Tensor, list[_Look]] = {}
        self._step = 0  # whose top is due

    def at_top(self, step: int) -> None:
        if step != self._step or step > STEPS:
            return
        self._step += 1
        self._looks = self._looks or {each: [] for each in self._choose()}
        if not self._looks:
            return
        with heap.thawed():
            found = self._find()
        for parameter, looks in self._looks.items():
            shape, weight = skeleton.local(parameter).shape, sample([parameter])
            alike = ([each for each in some if each.shape == shape] for some in found)
            others, tracked = (sample(some).reshape(len(some), len(weight)) for some in alike)
            known = {
                row.tobytes() for rows in (tracked, *(e.tracked for e in looks)) for row in rows
            }
            is_own = np.array([row.tobytes() not in known for row in others], bool)
            looks.append(_Look(weight, others[is_own][:MAX_ALIKE], tracked))
            latest = looks[-IN_A_ROW - 2 :]
            if (
                _has_an_average(latest)
                and not _has_an_average([each._replace(others=each.tracked) for each in latest])
                and not self._may_hold_a_copy(shape.numel())
            ):
                raise RefusalError(
                    f"a tensor of shape {tuple(shape)} is a running average of the weights, but is "
                    "not tracked, so a restart would begin it again; give it to track(), in a "
                    "module or a firstfault.torch.Counts"
                )

    def _choose(self) -> list[torch.Tensor]:
        """Of the rarest shapes, which the fewest other tensors have."""
        by_shape: dict[torch.Size, list[torch.Tensor]] = {}
        for each in self._state.parameters():
            part = skeleton.local(each)
            if each.requires_grad and _is_plain(part) and part.numel() >= MIN_ELEMENTS:
                by_shape.setdefault(part.shape, []).append(each)
        return [alike[0] for alike in sorted(by_shape.values(), key=len)[:PARAMETERS]]

    def _find(self) -> tuple[list[torch.Tensor], list[torch.Tensor]]:
        """The tensors that are not tracked, and those that are."""
        shapes = {skeleton.local(each).shape for each in self._looks}
        kinds = {*map(id, (torch.Tensor, nn.Parameter, *map(type, self._looks)))}
        tensors = heap.instances_of(torch.Tensor)
        parts = [skeleton.local(each) for each in tensors if id(type(each)) in kinds]
        found = {skeleton.identity(p): p for p in parts if _is_plain(p) and p.shape in shapes}
        tracked = [self._state.tree(), self._state.inventory.unsaved(), self._state.parameters()]
        held = {skeleton.identity(p): p for p in snapshot.dense(tracked).values() if _is_plain(p)}
        return [each for key, each in found.items() if key not in held], list(held.values())

    def _may_hold_a_copy(self, elements: int) -> bool:
        """An object of the script's may give its average in any form, such as a list or a clone."""
        state = self._state
        moments = [list(getattr(each, "state", {}).values()) for each in state.optimizers]
        known = snapshot.dense([state.parameters(), state.buffers(), moments])
        identities = set(map(skeleton.identity, known.values()))
        own = (each for each in state.own.objects if not is_a_source(each))
        states = [each.state_dict() for each in (*state.objects, *own) if not _is_pytorchs(each)]
        held = 0
        for _, leaf in skeleton.leaves(states):
            if skeleton.is_dense(part := skeleton.local(leaf)):
                held += part.numel() * (skeleton.identity(part) not in identities)
            elif isinstance(leaf, np.ndarray | float | bytes):
                held += len(leaf) if isinstance(leaf, bytes) else np.size(leaf)
        return held >= elements


def _is_pytorchs(each: object) -> bool:
    return type(each).__module__.partition(".")[0] == "torch" and not isinstance(each, nn.Module)


def _is_plain(each: torch.Tensor) -> bool:
    """And safe to read. FSDP frees the storage of tensors that it keeps."""
    if type(each) not in (torch.Tensor, torch.nn.Parameter) or not skeleton.is_dense(each):
        return False
    try:
        has_memory = each.data_ptr() and each.untyped_storage().nbytes() >= each.nbytes
    except RuntimeError:  # a wrapper that a transform has left, as of vmap
        return False
    return bool(has_memory and each.is_floating_point() and not each.is_nested)


def _has_an_average(looks: list[_Look]) -> bool:
    if len(looks) <= IN_A_ROW or len({len(each.weight) for each in looks}) > 1:
        return False
    earliest, looks = looks[0], looks[-IN_A_ROW - 1 :]
    rows = looks[0].others
    # One that lies still is nobody's past. An earlier value that the script keeps was new once.
    rows = rows[~(_are_in(rows, earliest) & _are_in(rows, looks[1]))]
    with np.errstate(all="ignore"):
        for before, after in pairwise(looks):
            follows = np.zeros(len(after.others), bool)
            is_kept = _are_in(after.others, before)
            for row in rows:
                moves = after.others - row
                # A mix with fixed weights moves as the weight does, and holds nothing of its own.
                step = after.weight - before.weight
                is_new = ~is_kept & np.isnan(_fractions(moves, step))
                for target in (after.weight, before.weight):
                    fractions = _fractions(moves, target - row)
                    is_part = (fractions > 0) & (fractions < MAX_FRACTION)
                    follows |= is_new & (is_part | _creep(moves, target - row, row, step))
            rows = after.others[follows]
    return bool(len(rows))


def _creep(moves: np.ndarray, way: np.ndarray, start: np.ndarray, other: np.ndarray) -> np.ndarray:
    """Whether each is a tiny part of that way, and not of the other, but for `start`'s rounding."""
    rests = [moves - np.outer(moves @ each / (each @ each), each) for each in (way, other)]
    own, rival = ((each**2).sum(1) for each in rests)
    fractions = moves @ way / (way @ way)
    is_tiny = (fractions > 0) & (fractions < SLOW_FRACTION) & (own < ROUNDING**2 * (start @ start))
    return np.asarray(is_tiny & (len(way) * (rival - own) > BEYOND_CHANCE**2 * own))


def _are_in(rows: np.ndarray, look: _Look) -> np.ndarray:
    return np.asarray((rows[:, None] == look.others).all(2).any(1))


def _fractions(moves: np.ndarray, way: np.ndarray) -> np.ndarray:
    """How much of that way each move is. NaN if it leads elsewhere."""
    fractions = moves @ way / (way @ way)
    rest = np.linalg.norm(moves - fractions[:, None] * way, axis=1)
    return np.where(rest < FIT * np.linalg.norm(moves, axis=1), fractions, np.nan)
