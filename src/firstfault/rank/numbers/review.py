"""What twins make of each other's gradients, after a sum. It is pure, so all make the same.

| They see | They ask for |
|---|---|
| A loop's first step, or a `patrol` in vain | A *look*: each repeats a neighbour's batch |
| A new process with no witness to show | A look by that process |
| A flagged gradient, or a look or patrol that differs | A *test*: it again, and on two twins |
| A test that the batch's own replica has lost | A twin's result in its place, and another sum |
| One that a new process has lost twice | That process to end |
| Two replicas that differ, and no third | Nothing: a *tie*, which the next new process decides |
| Twins that differ among themselves | Nothing more: the loop is *unverified* |
| A flagged gradient that no twin can test | It to be left out if it is *ruinous*, or else noted |
| One in a replica that is alone | It again, and a control. Then perhaps a twin: see `alone` |

Only *peers* are compared: replicas of the same code, and a rollout's canary until it has matched.
"""

from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Mapping
from typing import NamedTuple

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from firstfault.evidence.comparisons import MAX_KEPT, Onset
from firstfault.job.view import Checkpoint
from firstfault.rank.driver.doubt import Doubt, Repeat
from firstfault.rank.numbers import comparing, patrol, screen
from firstfault.rank.numbers.alone import Alone, Control
from firstfault.rank.numbers.comparing import Judgement, Outcome, Result
from firstfault.rank.numbers.measures import Array, Measure, from_bytes, to_bytes
from firstfault.rank.numbers.screen import SPIKE

PATROL_STEPS = 240
LOOK, TEST, SECOND_TEST, CONTROL = range(4)  # the turns of repeats
COMMON = -1  # in place of a replica, for a patrol's batch
MAX_TESTS = 4  # in one step. More suspects than that have one cause
# Multiples of the usual norm.
USUAL = 2.0
GROSS = 100.0  # which no replica has by design
SWAMPING = 2.0**24  # a sum in 32 bits would keep nothing of its twins' gradients
MAX_OVERFLOWS = 8  # in a row, that a replica which is alone may skip by itself
MAX_TIES = 2  # in a row. By a third both replicas have moved, so they differ by design

DIFFER = "replicas compute different gradients from the same step.batch, items and random state"
UNSTEADY = "a replica computes different gradients each time that it runs one batch"
ALONE = "one replica trains alone, and no twin can repeat its batches"
TIED = "two replicas get different gradients from one batch, and only spare hosts can tell why"


class Summary(Struct, frozen=True, array_like=True):
    """What a rank says of the gradient that it offers."""

    norms: bytes
    peaks: bytes
    floor: float  # of the noise, on its device and in its types
    results: tuple[tuple[int, bytes], ...] = ()  # a replica, and a `Measure` of its batch
    kept: tuple[int, ...] = ()  # the replicas whose gradients it has computed, and still holds
    cannot_repeat: str = ""  # why not
    is_new: bool = False  # it has yet to match a twin
    is_witness: bool = False
    is_mended: bool = False  # its gradient is a twin's result
    is_scaled: bool = False  # by a GradScaler, which skips a step that is not finite
    is_idle: bool = False  # it has none of the step's global batches
    since: int = 0  # its script has run every step from this one on; 0 if it has missed none
    code: int = 0  # that it runs
    is_canary: bool = False  # it is new, and must train as replicas of other code do
    common: bytes = b""  # a `Measure` of a patrol's batch


class Crowd(NamedTuple):
    """In a review of only some twins. It holds only if it asks for nothing."""

    sample: tuple[int, ...]  # the replicas that stand for all
    unheard: int  # gradients, none of which is notable


class Memory(Struct, frozen=True, array_like=True):
    """What all twins keep from step to step of one loop. A joiner is sent it.

    Checkpoints hold it too, so it only ever gains fields at its end.
    """

    loop: int = -1
    is_calibrated: bool = False
    unverified: str = ""
    cannot_repeat: bool = False
    noise: bytes = b""
    clean_step: int = -1  # of the latest patrol that found nothing
    history: screen.History = screen.History()
    spiked: tuple[int, ...] = ()  # the replicas whose last gradient did so, untested
    never_usual: tuple[int, ...] | None = None  # in this loop, so perhaps by design
    clean_checkpoint: int = -1  # the step of the latest that is no later than `clean_step`
    doubted_step: int = -1  # what `clean_step` was when a replica last lost a test
    was_verified: bool = False  # before a restart, so no replica differs by design
    # For each replica, its spikes since its last usual gradient, flagged or not.
    streaks: dict[int, int] = {}
    undecided: tuple[int, ...] = ()  # the replicas that stood out in the last step's tests
    unmatched: tuple[int, ...] = ()  # those that have lost a test, and never matched a twin
    ties: tuple[tuple[int, ...], ...] = ()  # since the last clean patrol, by their twins' `since`

    @property
    def is_verified(self) -> bool:
        return self.is_calibrated and not self.unverified

    def patrols(self, step: int) -> bool:
        """Whether each replica is to compute a common batch at the top of that step."""
        return self.is_verified and step % PATROL_STEPS == 0

    def finds_notable(self, replica: int, own: Summary) -> bool:
        """Whether a review must hear of it."""
        if self.never_usual is None or replica in (
            *self.never_usual,
            *self.streaks,
            *self.undecided,
        ):
            return True
        is_news = own.results or own.is_new or bool(own.cannot_repeat) > self.cannot_repeat
        sizes = from_bytes(own.norms), from_bytes(own.peaks)
        return bool(is_news or own.is_witness or screen.stands_out(*sizes, self.history))

    def for_loop(self, loop: int) -> "Memory":
        """With no history, each short loop would have its own false alarms."""
        return Memory(
            loop, clean_step=self.clean_step, history=self.history,
            clean_checkpoint=self.clean_checkpoint, doubted_step=self.doubted_step,
        )  # fmt: skip

    def for_a_restart(self) -> "Memory":
        return replace(self.for_loop(self.loop), was_verified=self.is_verified)

    def with_saved(self, latest: Checkpoint | None) -> "Memory":
        is_clean = latest and self.clean_checkpoint < latest.step <= self.clean_step
        return replace(self, clean_checkpoint=latest.step) if latest and is_clean else self


class Loss(NamedTuple):
    replica: int  # that has lost
    of: int  # whose batch it was
    results: list[Result]
    judgement: Judgement  # with nothing right, if it is undecided
    times: float = 0.0  # the usual norm, if no twin could test it
    is_tied: bool = False
    may_be_meant: bool = False


class Review:
    """`doubt` is `known` if the sum may count. `memory` and `proved` hold only once it has."""

    def __init__(
        self,
        step: int,
        twins: Mapping[int, Summary],
        memory: Memory,
        known: Doubt,
        alone: Alone | None = None,
        crowd: Crowd | None = None,
    ) -> None:
        self._step, self._twins, self._known, self._crowd = step, twins, known, crowd
        self.doubt, self.memory = known, memory
        self.mends: dict[int, int] = {}  # a replica -> the twin whose result it is to take
        self.losses: list[Loss] = []
        self.failed: dict[int, Loss] = {}  # new processes that do not train as their twins do
        self.proved: set[int] = set()
        self.bad_batches: list[int] = []  # by replica: they stand out wherever they are computed
        self._results: dict[int, list[Result]] = defaultdict(list)
        for replica, summary in twins.items():
            for of, data in summary.results:
                if of not in twins or self._are_peers(of, replica):
                    self._results[of].append(Result(replica, Measure.decode(data)))
        present = [r for r, s in twins.items() if not (s.is_witness or r in known.left_out)]
        self._counted = [replica for replica in present if not twins[replica].is_idle]
        self._idle = [replica for replica in present if twins[replica].is_idle]
        self._tested = {each.of for each in known.repeats if each.turn != LOOK}
        self._suspects = set(memory.undecided)  # to test, since a twin's bad batch could hide them
        self._odd: list[list[Result]] = []  # in a patrol
        self._ages = tuple(sorted(each.since for each in twins.values()))
        if why := max(each.cannot_repeat for each in twins.values()):
            self._give_up(why, cannot_repeat=True)
        if not self._counted:
            self._ask(Repeat(r, r, TEST) for r in twins)  # so that each runs its own batch
            return
        self._screen()
        self.noise = self._measure_noise()
        if not self._unverified:
            self._look()
            self._compare()
        if self.is_alone:
            self._follow_alone(self._counted[0], alone or Alone())
        else:
            self._follow_flags()
        self._remember()

    @property
    def is_alone(self) -> bool:
        return len(self._twins) == 1

    @property
    def unverified_for_now(self) -> str:
        """Why an error that twins would otherwise find may count, in this step or the next."""
        if self.is_alone or self.memory.ties:
            return ALONE if self.is_alone else TIED
        limit = screen.limits(len(self._counted), self.memory.history, self._step)[0]
        untested = f"one of up to {limit:.0f} times the usual norm is not tested"
        return f"so many batches give spikes that {untested}" if limit > SPIKE else ""

    @property
    def is_scaled(self) -> bool:
        return any(each.is_scaled for each in self._twins.values())

    @property
    def was_tested(self) -> bool:
        """All ranks of the job agree on this, so those of a replica keep the same control."""
        return bool(self._tested)

    @property
    def is_traced(self) -> bool:
        """Whether every rank has said where the errors of the tests so far began."""
        return self._known.traced == len(self._known.repeats)

    def since(self, replica: int) -> int:
        return self._twins[replica].since

    def trace(self, find: Callable[[Array], frozenset[Onset]]) -> None:
        """`find` is given the noise, and returns this rank's own onsets."""
        if self._tested and self._counted and (found := find(self.noise)):
            self.doubt = self.doubt.merge(Doubt(onsets=found))

    @property
    def _unverified(self) -> str:
        return self.memory.unverified or self.doubt.unverified

    @property
    def _cannot_repeat(self) -> bool:
        return self.memory.cannot_repeat or self.doubt.cannot_repeat

    @property
    def _is_patrol(self) -> bool:
        """Gradients that are zero or not finite always agree, unless another shard's say more."""
        is_due = not self.memory.is_calibrated or self._step % PATROL_STEPS == 0
        is_due |= bool(self.memory.ties) and self._ages not in self.memory.ties
        has_looked = any(each.turn == LOOK for each in self._known.repeats)
        has_twins = len(self._counted) + len(self._idle) > 1
        return is_due and has_twins and (has_looked or self._screened.has_content)

    def _are_peers(self, replica: int, other: int) -> bool:
        a, b = self._twins[replica], self._twins[other]
        return a.code == b.code or a.is_canary or b.is_canary

    def _peers(self, replica: int, among: Iterable[int]) -> list[int]:
        return [each for each in among if each != replica and self._are_peers(replica, each)]

    def _elders(self, replica: int) -> list[int]:
        """Those that a new process can be held against."""
        return [r for r in self._peers(replica, self._counted) if not self._twins[r].is_new]

    def _screen(self) -> None:
        counted = [self._twins[replica] for replica in self._counted]
        norms = np.array([from_bytes(each.norms) for each in counted])
        peaks = np.array([from_bytes(each.peaks) for each in counted])
        sample, unheard = self._crowd or ((), 0)
        is_sampled = np.isin(self._counted, sample) if sample else None
        screened = screen.screen(norms, peaks, self.memory.history, self.is_scaled, is_sampled)
        self._screened = screened._replace(unheard=unheard)
        rows = self._screened.flagged(self.memory.history, self._step)
        rows += [row for row in self._count_streaks() if row not in rows]
        self._flagged = {self._counted[row]: self._screened.scores[row, 0] for row in rows}
        if len(counted) == 2 and self._screened.scores[:, 0].max() <= SPIKE:
            self._suspects |= {self._counted[at] for at in screen.leapt(norms, self.memory.history)}

    def _count_streaks(self) -> list[int]:
        """The rows to test though odd batches have raised the limit, since errors last longer."""
        wholes, before = self._screened.scores[:, 0], self.memory.streaks
        limit = screen.limits(self._screened.replicas, screen.History(), self._step)[0]
        rows = {self._counted[row]: int(row) for row in np.flatnonzero(wholes >= USUAL)}
        now = {r: before.get(r, 0) + int(wholes[row] > limit) for r, row in rows.items()}
        self.memory = replace(self.memory, streaks={r: count for r, count in now.items() if count})
        return [row for r, row in rows.items() if before.get(r, 0) < MAX_KEPT == now[r]]

    def _measure_noise(self) -> Array:
        """A patrol has every replica run its own batch twice, which shows it afresh."""
        tensors = len(from_bytes(self._twins[self._counted[0]].norms))
        noise = np.full(tensors, max(each.floor for each in self._twins.values()))
        before = from_bytes(self.memory.noise)
        noise = np.maximum(noise, before) if before.shape == noise.shape else noise
        owns = ([r.measure for r in each if r.by == of] for of, each in self._results.items())
        pairs = [(own[0], own[-1]) for own in owns if len(own) > 1]
        if (
            self._is_patrol
            and len(pairs) > 1
            and (found := comparing.usual_noise(pairs)) is not None
        ):
            if comparing.is_too_noisy(found):
                self._give_up(UNSTEADY)
            noise = np.maximum(noise, found)
        return noise

    def _look(self) -> None:
        counted, looked = self._counted, {r.by for r in self._known.repeats if r.turn == LOOK}
        if self._is_patrol and not looked and not self._follow_patrol():
            for code in {self._twins[replica].code for replica in counted}:
                ring = [replica for replica in counted if self._twins[replica].code == code]
                self._ask(map(Repeat, ring, ring[1:] + ring[:1]))
                self._ask(map(Repeat, ring, () if ring[1:] else self._peers(ring[0], self._idle)))
        for suspect in sorted(self._suspects) if len(self._twins) > 1 else ():
            if suspect in counted and suspect not in self._tested:
                self._test(suspect)
        if self.memory.is_calibrated and not self._is_patrol:
            new = (each for each in (*counted, *self._idle) if self._twins[each].is_new)
            self._ask(Repeat(of, r) for r in new if r not in looked for of in self._elders(r)[:1])

    def _follow_patrol(self) -> bool:
        """Returns whether the common batch has shown enough."""
        twins, by_code = self._twins, defaultdict[int, list[Result]](list)
        for replica in sorted((*self._counted, *self._idle), key=self.since):
            if not (data := twins[replica].common):
                return False
            by_code[twins[replica].code].append(Result(replica, Measure.decode(data)))
        found = [patrol.odd_ones(each, self.noise) for each in by_code.values() if each[1:]]
        odd = [results for each in found for results in each or ()]
        if None in found or any(results[0].by in self._idle for results in odd):
            return False
        self._odd = odd
        for replica in (results[0].by for results in odd if results[0].by not in self._tested):
            self._test(replica)
        return True

    def _compare(self) -> None:
        differing = [
            of for of, each in self._results.items() if not comparing.all_agree(each, self.noise)
        ]
        if not self.memory.is_calibrated and len(differing) > 2:  # one replica is in two looks
            return self._give_up(DIFFER)
        for of, results in sorted(self._results.items()):
            if of not in differing:
                replicas = {each.by for each in results}
                self.proved |= replicas if len(replicas) > 1 else set()
            elif of in self._tested:
                self._conclude(of, results, comparing.judge(results, self.noise))
            elif of in self._counted:
                self._test(of, {each.by for each in results})
        cleared = self._tested - {loss.replica for loss in self.losses} - self.failed.keys()
        for results in (each for each in self._odd if each[0].by in cleared):  # so it was a slip
            judgement = comparing.judge(results, self.noise)
            self.losses.append(Loss(results[0].by, COMMON, results, judgement))
            self.doubt = self.doubt.merge(Doubt(traced=len(self._known.repeats)))
        self.proved -= {loss.replica for loss in self.losses}

    def _test(self, of: int, involved: Iterable[int] = ()) -> None:
        if len({each.of for each in self.doubt.repeats if each.turn != LOOK} - {of}) >= MAX_TESTS:
            return
        at, testers = self._counted.index(of), {of, *involved}
        others = [r for r in self._counted[at:] + self._counted[:at] if r not in testers]
        others += [replica for replica in self._idle if replica not in testers]
        others.sort(key=lambda replica: self._twins[replica].since)  # the eldest lack no state
        others.sort(key=lambda replica: replica in self._flagged or self._twins[replica].is_new)
        others += [r for r, twin in self._twins.items() if twin.is_witness and r not in testers]
        testers.update(self._peers(of, others)[: max(3 - len(testers), 0)])
        self._ask(Repeat(of, by, TEST) for by in testers)
        if len(testers) == 2:
            self._ask(Repeat(of, by, SECOND_TEST) for by in testers - {of})

    def _conclude(self, of: int, results: list[Result], judgement: Judgement) -> None:
        replicas = {each.by for each in results}
        new = {r for r in replicas if self._twins[r].is_new and self.memory.is_calibrated}
        if (0, 0) in self.memory.ties and len(replicas) == 2:
            new = set()  # its twin already differed from a process that lacked no state
        wrong = [results[place].by for place in judgement.wrong]
        if not judgement.right and (odd := self._likelier(results, new, judgement.outcome)):
            wrong = [*odd, *odd]
        elif judgement.outcome == Outcome.UNDECIDED and self._may_tie:
            elder = min(replicas, key=lambda replica: (self._twins[replica].since, replica))
            self.losses.append(Loss(elder, of, results, judgement, is_tied=True))
            self.doubt = self.doubt.merge(Doubt(traced=len(self._known.repeats)))
        elif judgement.outcome != Outcome.DECIDED and len(replicas) > 1:
            return self._give_up(DIFFER)
        for replica in sorted(set(wrong)):
            loss, is_lasting = Loss(replica, of, results, judgement), wrong.count(replica) > 1
            if is_lasting and not self._has_matched(replica):
                is_gross = min(self._times_larger(replica), default=0.0) > GROSS
                if not is_gross and (replica in new or not self._is_a_spike(replica)):
                    return self._give_up(f"{DIFFER}: replica {replica} stands out")
                loss = loss._replace(may_be_meant=not is_gross)
            if replica in new and is_lasting:
                self.failed[replica] = loss
                self._leave_out(replica)
            else:
                self.losses.append(loss)
                self.doubt = self.doubt.merge(Doubt(traced=len(self._known.repeats)))
        self.proved |= replicas - set(wrong)
        latest = max((at for at, each in enumerate(results) if each.by == of), default=None)
        is_wrong = latest in judgement.wrong or (not judgement.right and of in wrong)
        if is_wrong and of not in self.failed and not self._twins[of].is_mended:
            self._mend(of, [r for r in sorted(replicas - set(wrong)) if of in self._twins[r].kept])
        return None

    def _likelier(self, results: list[Result], new: set[int], outcome: Outcome) -> set[int]:
        """Of replicas of which no two agree, those that something else speaks against."""
        latest = dict(results)
        flagged = {r for r in latest if r in self._flagged or self._twins[r].is_mended}
        flagged |= latest.keys() & self._suspects
        flagged |= set() if new else set(filter(self._is_a_spike, latest))
        norms = {r: each.norm if each.is_finite else np.inf for r, each in latest.items()}
        most = screen.LIMITS[0] * min(norms.values())
        gross = {r for r, norm in norms.items() if norm > most and (flagged or np.isinf(norm))}
        if gross or outcome != Outcome.UNDECIDED:
            return gross
        spiked = {r for r in flagged if max(self._times_larger(r), default=0.0) > SPIKE}
        return next((each for each in (new, spiked, flagged) if len(each) == 1), set())

    def _has_matched(self, replica: int) -> bool:
        """If not, it may differ from its twins by design."""
        memory = self.memory
        return (memory.is_calibrated or memory.was_verified) and replica not in memory.unmatched

    @property
    def _may_tie(self) -> bool:
        is_open = len({*self.memory.ties, self._ages}) <= MAX_TIES
        return is_open and len(self._twins) == 2 and all(map(self._has_matched, self._twins))

    def _times_larger(self, replica: int) -> Iterator[float]:
        """Its result's norm over the least of its twins', for each batch that they have shared."""
        for results in self._results.values():
            norms = {by: each.norm if each.is_finite else np.inf for by, each in results}
            if (own := norms.pop(replica, None)) and 0 < min(norms.values(), default=0) < np.inf:
                yield own / min(norms.values())

    def _is_a_spike(self, replica: int) -> bool:
        """On every batch. A twin that reads data of its own, whatever it is lent, shows none."""
        theirs = [r for each in self._results.values() for r in each if r.by != replica]
        if min(self._times_larger(replica), default=0.0) <= SPIKE:
            return False
        return len(self._twins) > 2 or not comparing.all_agree(theirs, self.noise)

    def _mend(self, replica: int, holders: list[int]) -> None:
        if holders:
            self.mends[replica] = holders[0]
            self.doubt = replace(self.doubt, sums=self._known.sums + 1)
        else:
            self._leave_out(replica)

    def _follow_flags(self) -> None:
        for replica, score in self._flagged.items():
            twin, results = self._twins[replica], self._results[replica]
            if replica in self.mends or replica in self.doubt.left_out:
                continue
            if replica not in self._tested and not self._cannot_repeat:
                self._test(replica) if not self._unverified else self._again(replica)
                is_due = Repeat(replica, replica, TEST) in self.doubt.repeats
                if is_due and np.isinf(score):
                    return  # if its batch is the cause, the sum is not finite whatever the rest are
                if is_due:
                    continue
            is_shared = len({each.by for each in results}) > 1
            is_shared &= not (np.isinf(score) and any(each.measure.is_finite for each in results))
            if is_shared and replica in self._tested and not self._unverified:
                self.bad_batches.append(replica)
                if np.isinf(score):
                    return
            elif not twin.is_scaled if np.isinf(score) else self._peers(replica, self._twins):
                self._note_untested(replica)
                if self._is_ruinous(replica):
                    self._leave_out(replica)

    def _is_ruinous(self, replica: int) -> bool:
        score = self._flagged[replica]
        return bool(score > (GROSS if replica in self.memory.spiked else SWAMPING))

    def _note_untested(self, replica: int) -> None:
        never_usual, score = self.memory.never_usual, float(self._flagged[replica])
        if score > (GROSS if never_usual is None or replica in never_usual else SPIKE):
            undecided = Judgement(Outcome.UNDECIDED, (), (), self.noise)
            self.losses.append(Loss(replica, replica, self._results[replica], undecided, score))

    def _follow_alone(self, replica: int, alone: Alone) -> None:
        """A second try mends a slip, since only the latest result is screened."""
        if alone.is_suspect:
            return self._wait()
        if replica not in self._flagged:
            return None
        if not self._cannot_repeat:
            has_control = alone.control_norm is not None and not self._unverified
            self._ask(Repeat(replica, replica, turn) for turn in [TEST] + [CONTROL] * has_control)
        history, results = self.memory.history, self._results[replica]
        control = alone.compare(history.usual_norm)
        may_skip = self.is_scaled or alone.leaves_it_to_the_script(control)
        may_overflow = may_skip and (history.overflows < MAX_OVERFLOWS or not history.past)
        if self.doubt != self._known or (may_overflow and np.isinf(self._flagged[replica])):
            return None
        is_erratic = self.memory.is_verified and not comparing.all_agree(results[-2:], self.noise)
        if is_erratic or alone.must_wait(control, self._is_ruinous(replica), not self._unverified):
            return self._wait()
        if control == Control.MISSING:
            self._note_untested(replica)
        elif alone.control and not results[-1].measure.norm < USUAL * alone.control.norm:
            self.bad_batches.append(replica)
        return None

    def _wait(self) -> None:
        self.doubt = replace(self.doubt, waits=True)

    def _again(self, replica: int) -> None:
        if len(self.doubt.repeats) < MAX_TESTS + len(self._twins):
            self._ask([Repeat(replica, replica, TEST)])

    def _remember(self) -> None:
        memory, doubt = self.memory, self.doubt
        cleared = [self._counted.index(replica) for replica in self._flagged]
        usual = {self._counted[row] for row in np.flatnonzero(self._screened.scores[:, 0] < USUAL)}
        unusual = self._twins if memory.never_usual is None else memory.never_usual
        is_clean = self._is_patrol and not (doubt.traced or self._unverified)
        lost = [each for each in self.losses if not each.is_tied]
        ties = {*memory.ties, self._ages} if len(lost) < len(self.losses) else memory.ties
        is_untied = is_clean or (self.proved >= self._twins.keys() and not doubt.traced)
        unmatched = {each.replica for each in lost if each.may_be_meant}.union(memory.unmatched)
        self.memory = replace(
            memory,
            is_calibrated=memory.is_calibrated or self._is_patrol,
            unverified=self._unverified,
            cannot_repeat=memory.cannot_repeat or doubt.cannot_repeat,
            noise=to_bytes(self.noise) if is_clean else memory.noise,
            clean_step=self._step if is_clean else memory.clean_step,
            doubted_step=memory.clean_step if doubt.traced else memory.doubted_step,
            history=screen.remember(memory.history, self._screened, self._step, cleared),
            spiked=(*sorted(doubt.left_out), *(each.replica for each in self.losses if each.times)),
            undecided=tuple(sorted({e.replica for e in lost if not e.judgement.right})),
            unmatched=tuple(sorted(unmatched - self.proved)),
            ties=() if is_untied else tuple(sorted(ties)),
            never_usual=tuple(replica for replica in unusual if replica not in usual),
        )
        new = (r for r in (*self._counted, *self._idle) if self._twins[r].is_new)
        self.proved.update(r for r in new if self._unverified or not self._elders(r))

    def _ask(self, repeats: Iterable[Repeat]) -> None:
        self.doubt = self.doubt.merge(Doubt(repeats=frozenset(repeats)))

    def _leave_out(self, replica: int) -> None:
        self.doubt = self.doubt.merge(Doubt(left_out=frozenset([replica])))

    def _give_up(self, why: str, cannot_repeat: bool = False) -> None:
        """Every rank of the job must know, so it holds the step once."""
        if not self._unverified or cannot_repeat > self._cannot_repeat:
            self.doubt = self.doubt.merge(Doubt(unverified=why, cannot_repeat=cannot_repeat))
