"""Which twins' gradients are far larger than the others', and than any has lately been.

A gradient has three *scores*, each a ratio to the larger of its twins' median and the recent past:
its whole norm, its worst tensor's norm, and its worst tensor's crest (peak over norm). A flag only
asks for a test, since an odd batch gives one too. journal/wrong-numbers.md has the measurements.
"""

from typing import NamedTuple

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from firstfault.rank.numbers.measures import Array, floored, from_bytes, least_norm, to_bytes

LIMITS = (5.0, 16.0, 4.0)  # of the three scores, up to FEW replicas
FEW = 8
# More replicas give more false alarms in each step, so the limits rise with this power of their
# number. The first stays under 10, which an error of ten times the norm passes.
WIDENING = (0.1, 0.25, 0.25)
SPIKE = 8.0
MOST = (SPIKE, np.inf, np.inf)
PAST_WEIGHT = 0.95  # of a moving geometric mean, over about 20 steps
# One bad batch must not blind the screen, and many must not hold many steps. So a limit rises to a
# multiple of the least score among so many false alarms, if they came within so many steps. An
# alarm is renewed by any later score as high, so a limit stays up while the data needs it.
RAISED_BY, ALARMS, WITHIN_STEPS = 2.0, 3, 10_000
SPIKES = 10  # within those steps, before any goes untested. That many hold 0.1% of them


class Alarm(NamedTuple):
    score: float
    step: int


class History(Struct, frozen=True, array_like=True):
    past: bytes = b""  # each tensor's usual norm, and then each one's crest
    alarms: tuple[tuple[Alarm, ...], ...] = ((),) * len(LIMITS)  # the highest false ones
    overflows: int = 0  # steps in a row in which most twins were not finite
    spikes: tuple[int, ...] = ()  # the latest steps in which one has counted
    last_norm: float = 0.0  # the usual one of the last step alone

    @property
    def usual_norm(self) -> float:
        return float(np.linalg.norm(np.split(from_bytes(self.past), 2)[0]))


class Screened(NamedTuple):
    scores: Array  # a row for each twin. All are infinite if it is not finite and some are
    usual: Array  # the twins' medians, as in `History.past`
    unheard: int = 0  # further twins, none of which stands out

    @property
    def replicas(self) -> int:
        return len(self.scores) + self.unheard

    @property
    def has_content(self) -> bool:
        return bool(self.usual[: len(self.usual) // 2].any())

    def flagged(self, history: History, step: int) -> list[int]:
        """The rows that pass a limit, the worst first."""
        excess = (self.scores / limits(self.replicas, history, step)).max(axis=1)
        return [int(row) for row in np.argsort(-excess, kind="stable") if excess[row] > 1]


def limits(replicas: int, history: History, step: int) -> Array:
    widened = np.minimum(LIMITS * max(replicas / FEW, 1.0) ** np.array(WIDENING), MOST)
    recent = (_recent(each, step) for each in history.alarms)
    raised = [RAISED_BY * min(each).score if len(each) == ALARMS else 0.0 for each in recent]
    if sum(step - each < WITHIN_STEPS for each in history.spikes) < SPIKES:
        raised[0] = min(raised[0], SPIKE)
    return np.asarray(np.maximum(widened, raised))


def leapt(norms: Array, history: History) -> list[int]:
    """The rows that are spikes beside the past, whatever their twins are."""
    usual = max(history.usual_norm, history.last_norm) or np.inf
    return [int(row) for row in np.flatnonzero(np.linalg.norm(norms, axis=1) > SPIKE * usual)]


def screen(
    norms: Array,
    peaks: Array,
    history: History,
    may_overflow: bool = False,
    is_sampled: Array | None = None,
) -> Screened:
    """Each array has a row for each twin. What is usual is taken from those that are sampled."""
    is_finite = np.isfinite(peaks).all(axis=1)
    scores = np.zeros((len(norms), len(LIMITS)))
    is_alone = len(norms) == 1
    is_the_jobs = 2 * is_finite.sum() < len(norms) if may_overflow else not is_finite.any()
    if is_the_jobs or not norms.size:
        return Screened(scores + (np.inf if is_alone and norms.size else 0.0), np.empty(0))
    norms, peaks = norms[is_finite], peaks[is_finite]
    is_partial = is_sampled is not None and is_finite.all()
    crests, sample = _crests(norms, peaks), is_sampled if is_partial else slice(None)
    usual = np.concatenate([_low_median(norms[sample]), _low_median(crests[sample])])
    past = from_bytes(history.past)
    past = past if past.shape == usual.shape else np.zeros_like(usual)
    wholes = np.linalg.norm(norms[sample], axis=1)
    past_whole = np.linalg.norm(np.split(past, 2)[0])
    # With a past, the lower quartile, so that two broken replicas of three stand out too.
    twins_whole = np.sort(wholes)[(len(wholes) - 1) // (4 if past_whole else 2)]
    if whole := max(twins_whole * (len(wholes) > 1), past_whole):
        against = past if is_alone else np.maximum(usual, past)
        scores[is_finite] = _scores(norms, crests, against, float(whole))
        scores[:, 1:] *= not is_alone  # one tensor differs too much from step to step
    scores[~is_finite] = np.inf
    return Screened(scores, usual)


def stands_out(norms: Array, peaks: Array, history: History) -> bool:
    """Of one gradient, beside the past alone. Twins and wider limits can only clear it."""
    past = from_bytes(history.past)
    if len(past) != 2 * len(norms) or not (history.usual_norm and np.isfinite(peaks).all()):
        return True
    scores = _scores(norms[None], _crests(norms, peaks)[None], past, history.usual_norm)
    return bool((scores > LIMITS).any())


def _crests(norms: Array, peaks: Array) -> Array:
    return np.asarray(np.divide(peaks, norms, out=np.ones_like(peaks), where=norms > 0))


def _scores(norms: Array, crests: Array, usual: Array, whole: float) -> Array:
    usual_norms, usual_crests = np.split(usual, 2)
    larger = norms / floored(usual_norms)
    sharper = np.where(norms > least_norm(usual_norms), crests / usual_crests, 0.0)
    wholes = np.linalg.norm(norms, axis=1) / whole
    return np.column_stack([wholes, larger.max(axis=1), sharper.max(axis=1)])


def remember(history: History, screened: Screened, step: int, cleared: list[int]) -> History:
    """Once the step is decided. `cleared` are the flagged rows whose gradients counted."""
    usual, past = screened.usual, from_bytes(history.past)
    if past.shape == usual.shape:
        mean = past**PAST_WEIGHT * usual ** (1 - PAST_WEIGHT)
        usual = np.where(mean > 0, mean, np.maximum(past, usual))  # a tensor may go unused
    scores, alarms = screened.scores[cleared], list(history.alarms)
    highest = np.where(np.isfinite(scores), scores, 0.0).max(axis=0, initial=0.0)
    for kind in np.flatnonzero(highest > limits(screened.replicas, history, step)):
        latest = Alarm(float(highest[kind]), step)
        alarms[kind] = tuple(sorted([*_recent(alarms[kind], step), latest])[-ALARMS:])
    passed = np.delete(screened.scores, cleared, axis=0).max(axis=0, initial=0.0)
    alarms = [
        tuple(Alarm(score, step if score <= most else at) for score, at in _recent(each, step))
        for each, most in zip(alarms, passed, strict=True)
    ]
    if not usual.size:
        return replace(history, alarms=tuple(alarms), overflows=history.overflows + 1)
    spikes = history.spikes + (step,) * int(max(highest[0], passed[0]) > SPIKE)
    last_norm = float(np.linalg.norm(np.split(screened.usual, 2)[0]))
    return History(to_bytes(usual), tuple(alarms), 0, spikes[-SPIKES:], last_norm)


def _recent(alarms: tuple[Alarm, ...], step: int) -> list[Alarm]:
    return [each for each in alarms if step - each.step < WITHIN_STEPS]


def _low_median(rows: Array) -> Array:
    """Of two twins it is the lower, so that each is held against the other."""
    return np.asarray(np.partition(rows, middle := (len(rows) - 1) // 2, axis=0)[middle])
