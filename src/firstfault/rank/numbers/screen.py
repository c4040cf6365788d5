"""Which twins' gradients are far larger than the others', and than any has lately been.

A gradient has three *scores*, each a ratio to the larger of its twins' median and the recent past:
its whole norm, its worst tensor's norm, and its worst tensor's crest (peak over norm). A flag only
asks for a test, since an odd batch gives one too. journal/wrong-numbers.md has the measurements.
"""

from collections.abc import Mapping
from typing import NamedTuple

import numpy as np
from msgspec import Struct

from firstfault.rank.numbers.measures import Array, floored, from_bytes, least_norm, to_bytes

LIMITS = (5.0, 16.0, 4.0)  # of the three scores, up to FEW replicas
FEW = 8
# More replicas give more false alarms in each step, so the limits rise with this power of their
# number. The first stays under 10, which an error of ten times the norm passes.
WIDENING = (0.1, 0.25, 0.25)
MOST = (8.0, np.inf, np.inf)
PAST_WEIGHT = 0.95  # of a moving geometric mean, over about 20 steps
# One bad batch must not blind the screen, and many must not hold many steps. So a limit rises to a
# multiple of the least score among so many false alarms, if they came within so many steps.
# Where twins can test a gradient, no limit rises past MOST.
RAISED_BY, ALARMS, WITHIN_STEPS = 2.0, 3, 10_000


class Alarm(NamedTuple):
    score: float
    step: int


class History(Struct, frozen=True, array_like=True):
    past: bytes = b""  # each tensor's usual norm, and then each one's crest
    alarms: tuple[tuple[Alarm, ...], ...] = ((),) * len(LIMITS)  # the highest false ones


class Screened(NamedTuple):
    scores: Array  # a row for each twin. All are infinite if it is not finite and stands out
    usual: Array  # the twins' medians, as in `History.past`

    @property
    def has_content(self) -> bool:
        return bool(self.usual[: len(self.usual) // 2].any())

    def flagged(self, history: History, step: int, is_capped: bool = True) -> list[int]:
        """The rows that pass a limit, the worst first."""
        raised = limits(len(self.scores), history, step)
        excess = (self.scores / (np.minimum(raised, MOST) if is_capped else raised)).max(axis=1)
        return [int(row) for row in np.argsort(-excess, kind="stable") if excess[row] > 1]


def limits(replicas: int, history: History, step: int) -> Array:
    widened = np.minimum(LIMITS * max(replicas / FEW, 1.0) ** np.array(WIDENING), MOST)
    recent = (_recent(each, step) for each in history.alarms)
    raised = [RAISED_BY * min(each).score if len(each) == ALARMS else 0.0 for each in recent]
    return np.asarray(np.maximum(widened, raised))


def screen(norms: Array, peaks: Array, history: History, doubts_most: bool = False) -> Screened:
    """Each array has a row for each twin, and a column for each tensor.

    If most twins are not finite, that is the job's own doing, unless it `doubts_most`.
    """
    is_finite = np.isfinite(peaks).all(axis=1)
    scores = np.zeros((len(norms), len(LIMITS)))
    is_alone = len(norms) == 1
    if 2 * is_finite.sum() < (1 if doubts_most else len(norms)) or not norms.size:
        return Screened(scores + (np.inf if is_alone and norms.size else 0.0), np.empty(0))
    norms, peaks = norms[is_finite], peaks[is_finite]
    crests = np.divide(peaks, norms, out=np.ones_like(peaks), where=norms > 0)
    usual = np.concatenate([_low_median(norms), _low_median(crests)])
    past = from_bytes(history.past)
    past = past if past.shape == usual.shape else np.zeros_like(usual)
    usual_norms, usual_crests = np.split(past if is_alone else np.maximum(usual, past), 2)
    wholes = np.linalg.norm(norms, axis=1)
    if whole := max(_low_median(wholes) * (not is_alone), np.linalg.norm(np.split(past, 2)[0])):
        larger = norms / floored(usual_norms)
        sharper = np.where(norms > least_norm(usual_norms), crests / usual_crests, 0.0)
        found = wholes / whole, larger.max(axis=1), sharper.max(axis=1)
        scores[is_finite] = np.column_stack(found)
        scores[:, 1:] *= not is_alone  # one tensor differs too much from step to step
    scores[~is_finite] = np.inf
    if len(norms) == 2 and (small := shrunk(dict(enumerate(wholes)), history)):
        usual = np.concatenate([norms[1 - min(small)], crests[1 - min(small)]])
    return Screened(scores, usual)


def shrunk(norms: Mapping[int, float], history: History) -> set[int]:
    """Of two whole norms that are far apart, the smaller, if it is the one that left the past."""
    past = np.linalg.norm(np.split(from_bytes(history.past), 2)[0])
    small, large = sorted(norms.values())
    is_shrunk = large > LIMITS[0] * small and small * large < past**2
    return {key for key, norm in norms.items() if is_shrunk and norm == small}


def remember(history: History, screened: Screened, step: int, cleared: list[int]) -> History:
    """Once the step is decided. `cleared` are the flagged rows whose gradients counted."""
    usual, past = screened.usual, from_bytes(history.past)
    if past.shape == usual.shape:
        mean = past**PAST_WEIGHT * usual ** (1 - PAST_WEIGHT)
        usual = np.where(mean > 0, mean, np.maximum(past, usual))  # a tensor may go unused
    scores, alarms = screened.scores[cleared], list(history.alarms)
    highest = np.where(np.isfinite(scores), scores, 0.0).max(axis=0, initial=0.0)
    for kind in np.flatnonzero(highest > limits(len(screened.scores), history, step)):
        latest = Alarm(float(highest[kind]), step)
        alarms[kind] = tuple(sorted([*_recent(alarms[kind], step), latest])[-ALARMS:])
    return History(to_bytes(usual) if usual.size else history.past, tuple(alarms))


def _recent(alarms: tuple[Alarm, ...], step: int) -> list[Alarm]:
    return [each for each in alarms if step - each.step < WITHIN_STEPS]


def _low_median(rows: Array) -> Array:
    """Of two twins it is the lower, so that each is held against the other."""
    return np.asarray(np.partition(rows, middle := (len(rows) - 1) // 2, axis=0)[middle])
