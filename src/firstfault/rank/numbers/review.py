"""What twins make of each other's gradients, after a sum. It is pure, so all make the same.

| They see | They ask for |
|---|---|
| A loop's first step, or a patrol's | A *look*: each replica repeats a neighbour's batch |
| A new process with no witness to show | A look by that process |
| A gradient that the screen flags, or a look that differs | A *test*: it again, and on two twins |
| A test that the batch's own replica has lost | A twin's result in its place, and another sum |
| One that a new process has lost twice | That process to end |
| Twins that differ among themselves | Nothing more: the loop is *unverified* |
| A gradient that is not finite, and that no test explains | It to be left out |
"""

from collections import defaultdict
from collections.abc import Iterable, Mapping
from typing import NamedTuple

import numpy as np
from msgspec import Struct
from msgspec.structs import replace

from firstfault.rank.driver.doubt import Doubt, Repeat
from firstfault.rank.numbers import comparing, screen
from firstfault.rank.numbers.comparing import Judgement, Outcome, Result
from firstfault.rank.numbers.measures import Array, Measure, from_bytes, to_bytes

PATROL_STEPS = 240
LOOK, TEST, SECOND_TEST = range(3)  # the turns of repeats
MAX_TESTS = 4  # in one step. More suspects than that have one cause
GROSS = 100.0  # times its twins' norm, which no replica has by design

DIFFER = "replicas compute different gradients from the same step.batch, items and random state"
UNSTEADY = "a replica computes different gradients each time that it runs one batch"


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


class Memory(Struct, frozen=True, array_like=True):
    """What all twins keep from step to step of one loop. A joiner is sent it."""

    loop: int = -1
    is_calibrated: bool = False
    unverified: str = ""
    cannot_repeat: bool = False
    noise: bytes = b""
    clean_step: int = -1  # of the latest patrol that found nothing
    history: screen.History = screen.History()

    @property
    def is_verified(self) -> bool:
        return self.is_calibrated and not self.unverified


class Loss(NamedTuple):
    replica: int  # that has lost
    of: int  # whose batch it was
    results: list[Result]
    judgement: Judgement  # with nothing right, if it is undecided


class Review:
    """`doubt` is `known` if the sum may count. `memory` and `proved` hold only once it has."""

    def __init__(
        self, step: int, twins: Mapping[int, Summary], memory: Memory, known: Doubt
    ) -> None:
        self._step, self._twins, self._known = step, twins, known
        self.doubt, self.memory = known, memory
        self.mends: dict[int, int] = {}  # a replica -> the twin whose result it is to take
        self.losses: list[Loss] = []
        self.failed: dict[int, Loss] = {}  # new processes that do not train as their twins do
        self.proved: set[int] = set()
        self.bad_batches: list[int] = []  # by replica: they stand out wherever they are computed
        self._results: dict[int, list[Result]] = defaultdict(list)
        for replica, summary in twins.items():
            for of, data in summary.results:
                self._results[of].append(Result(replica, Measure.decode(data)))
        self._counted = [r for r, s in twins.items() if not (s.is_witness or r in known.left_out)]
        self._tested = {each.of for each in known.repeats if each.turn != LOOK}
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
        self._follow_flags()
        self._remember()

    @property
    def is_scaled(self) -> bool:
        return any(each.is_scaled for each in self._twins.values())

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
        has_looked = any(each.turn == LOOK for each in self._known.repeats)
        return is_due and len(self._counted) > 1 and (has_looked or self._screened.has_content)

    def _screen(self) -> None:
        counted = [self._twins[replica] for replica in self._counted]
        norms = np.array([from_bytes(each.norms) for each in counted])
        peaks = np.array([from_bytes(each.peaks) for each in counted])
        self._screened = screen.screen(norms, peaks, self.memory.history)
        rows = self._screened.flagged(self.memory.history, self._step)
        self._flagged = {self._counted[row]: self._screened.scores[row, 0] for row in rows}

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
        if self._is_patrol and not looked:
            self._ask(map(Repeat, counted, counted[1:] + counted[:1]))
        old = [replica for replica in counted if not self._twins[replica].is_new]
        if old and self.memory.is_calibrated and not self._is_patrol:
            self._ask(Repeat(old[0], new) for new in counted if new not in (*old, *looked))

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
        self.proved -= {loss.replica for loss in self.losses}

    def _test(self, of: int, involved: Iterable[int] = ()) -> None:
        if len({each.of for each in self.doubt.repeats if each.turn != LOOK} - {of}) >= MAX_TESTS:
            return
        at, testers = self._counted.index(of), {of, *involved}
        others = [r for r in self._counted[at:] + self._counted[:at] if r not in testers]
        others.sort(key=lambda replica: replica in self._flagged or self._twins[replica].is_new)
        testers.update(others[: max(3 - len(testers), 0)])
        self._ask(Repeat(of, by, TEST) for by in testers)
        if len(testers) == 2:
            self._ask(Repeat(of, by, SECOND_TEST) for by in testers - {of})

    def _conclude(self, of: int, results: list[Result], judgement: Judgement) -> None:
        replicas = {each.by for each in results}
        new = {r for r in replicas if self._twins[r].is_new and self.memory.is_calibrated}
        wrong = [results[place].by for place in judgement.wrong]
        if judgement.outcome == Outcome.UNDECIDED and (odd := self._likelier(results, new)):
            wrong = [*odd, *odd]
        elif judgement.outcome != Outcome.DECIDED and len(replicas) > 1:
            return self._give_up(DIFFER)
        for replica in sorted(set(wrong)):
            loss, is_lasting = Loss(replica, of, results, judgement), wrong.count(replica) > 1
            if not self.memory.is_calibrated and is_lasting and not self._is_gross(replica):
                return self._give_up(f"{DIFFER}: replica {replica} stands out")
            if replica in new and is_lasting:
                self.failed[replica] = loss
                self._leave_out(replica)
            else:
                self.losses.append(loss)
        self.proved |= replicas - set(wrong)
        latest = max((at for at, each in enumerate(results) if each.by == of), default=None)
        is_wrong = latest in judgement.wrong or (not judgement.right and of in wrong)
        if is_wrong and of not in self.failed and not self._twins[of].is_mended:
            self._mend(of, [r for r in sorted(replicas - set(wrong)) if of in self._twins[r].kept])
        return None

    def _likelier(self, results: list[Result], new: set[int]) -> set[int]:
        """Of two replicas that differ, the one that something else speaks against, if any."""
        not_finite = {each.by for each in results if not each.measure.is_finite}
        flagged = {r for r, _ in results if r in self._flagged or self._twins[r].is_mended}
        return next((each for each in (not_finite, new, flagged) if len(each) == 1), set())

    def _is_gross(self, replica: int) -> bool:
        return self._flagged.get(replica, 0.0) > GROSS or self._twins[replica].is_mended

    def _mend(self, replica: int, holders: list[int]) -> None:
        if holders:
            self.mends[replica] = holders[0]
            self.doubt = replace(self.doubt, sums=self._known.sums + 1)
        else:
            self._leave_out(replica)

    def _follow_flags(self) -> None:
        if len(self._counted) == 1:
            return self._follow_the_only_flag()
        for replica, score in self._flagged.items():
            twin, results = self._twins[replica], self._results[replica]
            if replica in self.mends or replica in self.doubt.left_out:
                continue
            if replica not in self._tested and not self._cannot_repeat:
                before = self.doubt
                self._test(replica) if not self._unverified else self._again(replica)
                if self.doubt != before and np.isinf(score):
                    return  # if its batch is the cause, the sum is not finite whatever the rest are
                if self.doubt != before:
                    continue
            is_shared = len({each.by for each in results}) > 1 and not twin.is_mended
            if is_shared and replica in self._tested and not self._unverified:
                self.bad_batches.append(replica)
                if np.isinf(score):
                    return
            elif np.isinf(score) and not twin.is_scaled:
                self._leave_out(replica)
                undecided = Judgement(Outcome.UNDECIDED, (), (), self.noise)
                self.losses.append(Loss(replica, replica, results, undecided))

    def _follow_the_only_flag(self) -> None:
        """With no twin, a second try can still mend a slip. What comes again counts."""
        if self.memory.is_verified and not self._cannot_repeat and len(self._twins) == 1:
            self._ask(Repeat(replica, replica, TEST) for replica in self._flagged)

    def _again(self, replica: int) -> None:
        if len(self.doubt.repeats) < MAX_TESTS + len(self._twins):
            self._ask([Repeat(replica, replica, TEST)])

    def _remember(self) -> None:
        memory, doubt = self.memory, self.doubt
        cleared = [self._counted.index(replica) for replica in self._flagged]
        is_clean = self._is_patrol and not (self.losses or self._unverified)
        self.memory = replace(
            memory,
            is_calibrated=memory.is_calibrated or self._is_patrol,
            unverified=self._unverified,
            cannot_repeat=memory.cannot_repeat or doubt.cannot_repeat,
            noise=to_bytes(self.noise) if is_clean else memory.noise,
            clean_step=self._step if is_clean else memory.clean_step,
            history=screen.remember(memory.history, self._screened, self._step, cleared),
        )
        if self._unverified or all(self._twins[replica].is_new for replica in self._counted):
            self.proved |= set(self._counted)  # there is nothing to hold them against

    def _ask(self, repeats: Iterable[Repeat]) -> None:
        self.doubt = self.doubt.merge(Doubt(repeats=frozenset(repeats)))

    def _leave_out(self, replica: int) -> None:
        self.doubt = self.doubt.merge(Doubt(left_out=frozenset([replica])))

    def _give_up(self, why: str, cannot_repeat: bool = False) -> None:
        """Every rank of the job must know, so it holds the step once."""
        if not self._unverified or cannot_repeat > self._cannot_repeat:
            self.doubt = self.doubt.merge(Doubt(unverified=why, cannot_repeat=cannot_repeat))
