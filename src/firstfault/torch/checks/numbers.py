"""Checks each step's numbers with twins, on the training thread. docs/numbers.md is its manual.

`review` says what twins make of each other's gradients. This gives it their measures, runs the
repeats that it asks for, and carries out what it finds.
"""

from collections import deque
from collections.abc import Callable, Collection, Iterator, Sequence
from contextlib import contextmanager
from functools import partial
from typing import NamedTuple, Protocol

import msgspec
import torch
from msgspec import Struct
from msgspec.structs import replace

from firstfault.rank.driver import effects
from firstfault.rank.driver.doubt import NO_DOUBT, Doubt
from firstfault.rank.numbers import onsets
from firstfault.rank.numbers.alone import Alone
from firstfault.rank.numbers.comparing import EXACT_NOISE, ROUGH_NOISE
from firstfault.rank.numbers.measures import Measure, to_bytes
from firstfault.rank.numbers.review import COMMON, CONTROL, LOOK, Memory, Review, Summary
from firstfault.rank.watch import observer
from firstfault.torch import skeleton
from firstfault.torch.checks import checksums, gathering, results, sums, untracked
from firstfault.torch.checks.crossings import Crossings
from firstfault.torch.checks.findings import Findings
from firstfault.torch.checks.gathering import Depth, Gathered, Said
from firstfault.torch.checks.resume import NextStep, Resume
from firstfault.torch.checks.sketches import measure
from firstfault.torch.loop.inputs import Inputs, Repeat
from firstfault.torch.state.tracked import State
from firstfault.torch.transport.averaging import Average, Offer
from firstfault.torch.transport.runtime import Runtime
from firstfault.torch.transport.twins import Twins

MAX_WRONG_SUMS = 2  # in one step. After those, summing again is not going to help
ORPHANED = "lost its twins of the old code before its update could be compared with theirs"
WRONG_SUM = "their mean does not fit its parts, however often it is made"


class Loop(Protocol):
    repeats: deque[Repeat]

    @property
    def unrepeatable(self) -> str: ...
    @property
    def shared(self) -> dict[str, float]: ...
    def inputs(self) -> Inputs: ...
    def as_dealt(self, replica: int, earlier: Inputs | None) -> Inputs: ...


class ForAJoiner(Struct, frozen=True, array_like=True):
    memory: Memory
    step: int
    batch: int
    inputs: bytes  # empty if there are none to lend


class Reduced(NamedTuple):
    average: Average
    digest: int
    doubt: Doubt


class _Control(NamedTuple):
    inputs: Inputs
    norm: float


class _Step:
    """What a rank has computed of one step, on the weights that it holds now."""

    def __init__(self, number: int) -> None:
        self.number = number
        self.attempts = self.wrong_sums = 0
        self.is_sum_wrong = False  # the latest
        self.results: list[tuple[int, bytes]] = []  # as in a `Summary`
        self.kept: dict[int, bytes] = {}  # whole results of others' batches
        self.lent: dict[int, bytes] = {}  # the inputs of others' batches
        self.batches: dict[int, int] = {}  # their numbers
        self.witness: tuple[int, bytes] | None = None  # whose batch it is to be, and its inputs
        self.is_blank = False  # its weights were still arriving, so it compares nothing
        self.control: Measure | None = None
        self.common = b""  # as in a `Summary`
        self.next_common: tuple[int, bytes] | None = None  # who has lent its inputs, and those
        self.traces: list[onsets.Trace] | None = None  # once it has a part in a test
        self.has_lent = False  # to a joiner
        self.before: int | None = None  # the state's digest, while repeats run
        self.offer: Offer | None = None  # the latest, and the rest are of that
        self.measure: Measure
        self.mended: dict[str, float] | None = None  # a twin's metrics, if it has taken its result


class Numbers:
    def __init__(self, runtime: Runtime, digest: Callable[[Depth], int]) -> None:
        self._runtime, self._replica, self._digest = runtime, runtime.replica, digest
        self._findings = Findings(runtime, lambda: measure(self._state.parameters()))
        self._memory, self._step = Memory(), _Step(-1)
        self._review: Review | None = None  # of the latest sum
        self._is_new = False
        self._decided_steps = 0  # in a row, until there have been two
        self._was_away = False  # and has yet to match a twin, since untracked state may lag
        self._control: _Control | None = None
        self._common: tuple[int, bytes] | None = None  # for the next top
        self._crossings: Crossings | None = None  # of the attempt under way
        self.resume: Resume | None = None  # until a step has counted
        self._loop: Loop
        self._state: State

    @property
    def unverified(self) -> str:
        """Why this loop's gradients cannot be compared."""
        return self._memory.unverified

    @property
    def is_update_on_trial(self) -> bool:
        """Whether it is a rollout's first replica, and no vote has compared an update of its."""
        runtime = self._runtime
        if self._decided_steps > 1 or runtime.is_single or not runtime.is_updated:
            return False
        return set(runtime.driver.latest.updated) <= {self._replica}

    @property
    def clean_steps(self) -> tuple[int, int]:
        """The job may have to go back to the latest checkpoint up to each."""
        return self._memory.clean_step, self._memory.doubted_step

    # From the loop.

    def at_top(self, loop: Loop, state: State, loop_number: int, step: int) -> None:
        self._loop, self._state = loop, state
        if self._memory.loop != loop_number:
            self._memory, self._step = self._memory.for_loop(loop_number), _Step(step)
            self._control = self._common = None
        if self._step.number != step:
            self._step = _Step(step)
        if self._step.attempts:
            self._runtime.position.count_afresh()
        self._step.attempts += 1
        self._tap(self._step.traces is not None)
        if self._common:
            loop.repeats.append(self._patrol(*self._common))
        if self._step.witness and not loop.repeats:
            of, inputs = self._step.witness
            compare = partial(
                self._note_witness, of if inputs and not self._step.is_blank else None
            )
            loop.repeats.append(Repeat(inputs or loop.inputs().pack(), True, compare))
        if self._runtime.is_single and self.resume and self.resume.expected.step == step:
            self.resume.check_left_no_trace(state)
            if not loop.repeats:  # no calibration will ask for them
                loop.repeats += self.resume.repeats(loop.inputs())

    def _patrol(self, lender: int, lent: bytes) -> Repeat:
        """All ranks of a replica must run it, even if some were lent nothing."""
        inputs = self._loop.as_dealt(lender, Inputs.unpack(lent) if lent else None)
        self._step.batches[COMMON], self._common = inputs.batch, None
        return Repeat(inputs.pack(), False, partial(self._note_common, bool(lent)), is_earlier=True)

    def redo(self, order: effects.Redo) -> None:
        if self._runtime.topology.shards > 1 and any(each.turn != LOOK for each in order.repeats):
            self._step.traces = self._step.traces or []
        if order.probes:  # a stream that is lent nothing gives its own items
            own = self._loop.inputs()
            inputs = own._replace(items=[[] for _ in own.items]).pack()
            self._loop.repeats.append(Repeat(inputs, False, lambda *_: None, is_a_probe=True))
        for of, _, turn in order.repeats:
            if turn == CONTROL:
                self._loop.repeats.append(Repeat(self._step.lent[of], False, self._note_control))
            elif of == self._replica:
                self._step.witness = None
            else:
                compare = partial(self._note_repeat, of, turn != LOOK)
                self._loop.repeats.append(Repeat(self._step.lent[of], False, compare))
        self._step.lent = {}
        if self.resume and self.resume.expected.step == order.step:
            self._loop.repeats += self.resume.repeats(self._loop.inputs())

    def forget(self, replicas: Collection[int]) -> None:
        """They have other batches now than any that were repeated."""
        step = self._step
        step.results = [each for each in step.results if each[0] not in replicas]
        step.kept = {of: each for of, each in step.kept.items() if of not in replicas}
        if step.traces:
            step.traces = [each for each in step.traces if each.of not in replicas]

    def decided(self, is_saved: bool) -> Callable[[], bytes] | None:
        """With `is_saved`, returns a function for any thread that makes a restart's witness."""
        review, step = self._review, self._step
        self._review, self._step, self.resume = None, _Step(-1), None
        if review is None:
            is_kept = is_saved and self._runtime.is_single and not self.why_unrepeatable()
            if not (is_kept and step.offer):
                return None
            return self._record(step.number, self._loop.inputs(), _measure(step.offer.parameters))
        memory = self._memory = review.memory.with_saved(self._runtime.driver.checkpoint)
        self._common, self._decided_steps = step.next_common, self._decided_steps + 1
        self._is_new &= self._replica not in review.proved
        self._was_away &= self._replica not in review.proved
        self._runtime.position.is_on_trial &= self._is_new
        self._findings.note_decided(review, memory, step.number, step.batches)
        for_now = WRONG_SUM if step.is_sum_wrong else review.unverified_for_now
        self._findings.note_unverified(memory.unverified, for_now)
        is_own = not (step.witness or self._replica in review.doubt.left_out)
        is_own &= bool(step.offer and step.offer.place.batches)
        inputs = self._loop.inputs()
        if is_own and not review.was_tested:
            self._control = _Control(inputs, step.measure.norm)
        elif self._control and step.control and review.is_alone:  # so that a slow rise is no leap
            self._control = self._control._replace(norm=step.control.norm)
        if not (is_saved and is_own and memory.is_verified):
            return None
        return self._record(step.number, inputs, step.measure)

    def _record(self, step: int, inputs: Inputs, found: Measure) -> Callable[[], bytes]:
        memory = self._memory
        return lambda: NextStep(
            replica=self._replica, loop=memory.loop, step=step, inputs=_packed(inputs),
            measure=found.encode(), noise=memory.noise,
        ).encode()  # fmt: skip

    def left(self) -> None:
        """A loop has ended, so no witness can come before the next one has been calibrated."""
        self._runtime.position.is_on_trial = False

    # From a checkpoint's writer to a job that has been restarted.

    def for_a_restart(self) -> bytes:
        return msgspec.msgpack.encode(self._memory.for_a_restart())

    def restart_from(self, data: bytes) -> None:
        self._memory = msgspec.msgpack.decode(data, type=Memory)
        self._findings.begin_from(self._memory)

    # From a donor to a joiner.

    def for_a_joiner(self, lends: bool) -> Callable[[], bytes]:
        """What it returns is for any thread."""
        memory, step = self._memory, self._step
        lends = lends and memory.is_verified and step.attempts > 0 and not self.why_unrepeatable()
        inputs = self._loop.inputs() if lends else None

        def pack() -> bytes:
            step.has_lent = True
            given = ForAJoiner(memory, step.number, inputs.batch if inputs else -1, _packed(inputs))
            return msgspec.msgpack.encode(given)

        return pack

    def take_from(
        self, lender: int, data: bytes, step: int, has_trained: bool, is_hidden: bool
    ) -> None:
        """All ranks of a replica must be witnesses, or none, even if some were lent nothing."""
        given = msgspec.msgpack.decode(data, type=ForAJoiner)
        self._decided_steps *= self._decided_steps > 1
        has_missed = step != self._step.number
        self._memory, self._step, self._common = given.memory, _Step(step), None
        self._is_new, self.resume = self._is_new or not has_trained, None
        self._was_away |= has_trained and has_missed and given.memory.is_verified
        if not has_trained:
            self._findings.begin_from(given.memory)
        if is_hidden or ((self._is_new or self._was_away) and given.memory.is_verified):
            self.witness(lender, data, step)
            self._step.is_blank, self._runtime.position.is_on_trial = is_hidden, self._is_new

    def witness(self, lender: int, data: bytes, step: int) -> None:
        """Before that step's first top. With no inputs, it reads its own and compares nothing."""
        given = msgspec.msgpack.decode(data, type=ForAJoiner) if data else None
        self._step = _Step(step)
        self._step.witness = lender, given.inputs if given and given.step == step else b""
        self._step.batches[lender] = given.batch if given else -1

    # At the commit point.

    def lend(self, order: effects.Lend, twins: Twins) -> Doubt:
        step, places = self._step, self._places(twins)
        borrowers = {each.by for each in order.repeats if each.of == self._replica != each.by}
        data = _packed(self._loop.inputs()) if borrowers else b""
        got = twins.swap({places[replica]: data for replica in borrowers})
        step.lent = {replica: got[place] for replica, place in places.items() if got[place]}
        step.batches |= {of: Inputs.unpack(each).batch for of, each in step.lent.items()}
        if is_control := any(each.turn == CONTROL for each in order.repeats):
            data = _packed(self._control.inputs if self._control else None)
            step.lent[self._replica] = data
        if any(each.by == self._replica for each in order.repeats):
            step.before = self._digest(Depth.WHOLE)
        if (borrowers or is_control) and not data:
            return Doubt(
                unverified="a stream gives items that are not plain data", cannot_repeat=True
            )
        return Doubt(probes=self._state.needs_a_probe)

    def reduce(
        self,
        order: effects.Reduce,
        offer: Offer,
        twins: Twins,
        depth: Depth,
        average: Callable[[Offer], Average],
    ) -> Reduced:
        self._review, step = None, self._step
        if self._runtime.is_single and len(twins.group.ranks) == 1:
            step.offer, resume, self.resume = offer, self.resume, None
            if resume:
                resume.conclude_alone(self._runtime, self._state, self._names(offer.parameters))
            self._findings.note_no_twins()
            return Reduced(average(offer), 0, NO_DOUBT)
        self._take(offer)
        is_spoiled = self._replica in order.doubt.left_out
        own_weights = self._digest_of_weights()  # while early sums are on the network
        place = replace(offer.place, is_spoiled=is_spoiled)
        part = sums.part_of(step.measure, offer.parameters) if place.counts else sums.Part()
        metrics = offer.metrics if step.mended is None else step.mended
        with _without_gradients(offer.parameters if is_spoiled else ()):
            summed = average(offer._replace(place=place, metrics=metrics))
        own = self._say(offer, order.doubt, own_weights, depth)  # by now it has lent, if it will
        gathered, review = self._confer(order, own, part, twins)
        whole = self._digest(min(each.depth for each in gathered.said.values()))
        weights = _weights_of(gathered)
        digest = whole ^ weights.get(self._replica, max(weights.values()))  # or all are equal
        again = replace(order.doubt, sums=order.doubt.sums + 1)
        summaries = {replica: each.summary for replica, each in gathered.said.items()}
        if review is None:
            self._findings.note_weights(weights, summaries, order.step)
            return Reduced(summed, digest, again)  # the vote finds who is to heal
        self._review = review
        others = (each for each in summaries.values() if each.code != self._runtime.code)
        if self.is_update_on_trial and all(each.is_new for each in others):
            self._runtime.halt_rollout(ORPHANED)
        if own.summary.is_canary and (why := review.memory.unverified):
            self._runtime.halt_rollout(f"cannot be compared, since {why}")
        if self._state.own.streams:
            untracked.check_nothing_is_in_hand(summaries, self._memory, review.memory)
        if review.was_tested and self._runtime.topology.shards > 1:
            self._find_onsets(review, order.doubt, twins, own.summary.floor)
        self._findings.note(review, order.step, step.batches, self._names(offer.parameters))
        if review.doubt.waits or (review.is_alone and not step.measure.is_finite):
            self._findings.check_weights(weights, {}, order.step)
        if review.mends:
            self._mend(review.mends, offer, twins)
        if review.doubt != order.doubt:
            return Reduced(summed, digest, review.doubt)
        if self.resume and review.memory.is_verified and self._replica in review.proved:
            resume, self.resume = self.resume, None
            line = resume.conclude(review.noise, self._names(offer.parameters))
            if self._runtime.shard == 0 or resume.has_differed:
                self._runtime.say(line)
        if not gathered.sum.gradients:
            raise RuntimeError("no replica has a gradient that can count")
        step.next_common = None
        if review.memory.patrols(order.step + 1) and not review.is_alone:
            self._lend_to_all(gathered, twins)
        step.is_sum_wrong = not sums.adds_up(gathered.sum, summed)
        if step.is_sum_wrong and step.wrong_sums < MAX_WRONG_SUMS:
            step.wrong_sums += 1
            self._runtime.say(f"the sum of step {order.step} came out wrong, and is made again")
            return Reduced(summed, digest, again)
        return Reduced(summed, digest, NO_DOUBT)

    def _confer(
        self, order: effects.Reduce, own: Said, part: sums.Part, twins: Twins
    ) -> tuple[Gathered, Review | None]:
        """There is no review if the twins' weights differ."""
        merge, known = partial(gathering.merge, order.step, self._memory.noise), order.doubt
        for said in own, replace(own, is_notable=True):
            data = twins.combine(Gathered({self._replica: said}, part).encode(), merge)
            gathered, review = gathering.decode(data), None
            summaries = {r: gathered.said[r].summary for r in sorted(gathered.said)}
            if len(set(_weights_of(gathered).values())) == 1:
                memory, crowd = self._memory, gathered.crowd
                review = Review(order.step, summaries, memory, known, self._alone(), crowd)
            is_calm = review and review.doubt == known and not review.memory.history.overflows
            if is_calm or len(summaries) == len(twins.group.ranks):
                break
        return gathered, review

    def _lend_to_all(self, gathered: Gathered, twins: Twins) -> None:
        """The inputs of the next step's common batch."""
        lender = gathered.first
        own = _packed(self._loop.inputs()) if lender == self._replica else b""
        self._step.next_common = lender, twins.broadcast(own, self._places(twins)[lender])

    def _note_common(
        self, is_lent: bool, parameters: Sequence[torch.Tensor], is_exact: bool
    ) -> None:
        self._step.before = self._digest(Depth.WHOLE)
        if is_lent and is_exact:
            self._step.common = _measure(parameters).encode()

    def _find_onsets(self, review: Review, known: Doubt, twins: Twins, floor: float) -> None:
        """A trace is large, so it goes only to the twins that have tested the same batch."""
        own, places = self._step.traces or [], self._places(twins)
        tests = {(each.of, each.by) for each in known.repeats if each.turn != LOOK}
        wanted = {r: [t for t in own if (t.of, r) in tests] for r in places if r != self._replica}
        got = twins.swap({places[r]: msgspec.msgpack.encode(t) for r, t in wanted.items() if t})
        theirs = [
            t for data in got if data for t in msgspec.msgpack.decode(data, type=list[onsets.Trace])
        ]
        review.trace(partial(onsets.find, self._runtime.sender.rank, own, theirs, floor))

    def _tap(self, is_on: bool) -> None:
        if is_on or self._crossings:
            runtime = self._runtime
            self._crossings = Crossings(runtime.topology, runtime.sender.rank) if is_on else None
            observer.set_tap(self._crossings)

    def _note_result(self, of: int, found: Measure) -> None:
        self._step.results.append((of, found.encode()))
        if self._crossings and self._step.traces is not None:
            self._step.traces.append(self._crossings.end(of, found))
        self._tap(False)

    def _alone(self) -> Alone:
        return Alone(
            expects_twin=len(self._runtime.driver.latest.parked) < self._runtime.job.dp - 1,
            is_suspect=self._findings.is_suspect(self._step.number),
            control_norm=self._control.norm if self._control else None,
            control=self._step.control,
            may_skip=bool(self._step.offer and self._step.offer.may_skip),
        )

    def _take(self, offer: Offer) -> None:
        step = self._step
        if step.before is not None and step.before != self._digest(Depth.WHOLE):
            raise untracked.changed_early()
        step.before = None
        if offer is not step.offer:
            step.offer, step.measure, step.mended = offer, _measure(offer.parameters), None
            if offer.place.batches and not offer.place.is_left_out:
                self._note_result(self._replica, step.measure)
                step.batches[self._replica] = offer.batch
        self._tap(False)

    def _digest_of_weights(self) -> int | None:
        dense = filter(skeleton.is_dense, map(skeleton.local, self._state.parameters()))
        return None if self._state.passes_change_weights else checksums.of_all(list(dense))

    def _say(self, offer: Offer, doubt: Doubt, weights: int | None, depth: Depth) -> Said:
        step, state = self._step, self._state
        is_asked = any(self._replica in (each.of, each.by) for each in doubt.repeats)
        parts = [skeleton.local(each) for each in state.parameters()]
        is_exact = all(each.is_cpu and each.element_size() >= 4 for each in parts)
        scalers = (each for each in state.objects if isinstance(each, torch.amp.GradScaler))
        batches = offer.place.batches
        summary = Summary(
            norms=to_bytes(step.measure.norms / max(batches, 1)),
            peaks=to_bytes(step.measure.peaks / max(batches, 1)),
            floor=EXACT_NOISE if is_exact else ROUGH_NOISE,
            results=tuple(step.results) if is_asked or step.has_lent or step.witness else (),
            kept=tuple(step.kept),
            cannot_repeat=self.why_unrepeatable(),
            is_new=self._is_new or self._was_away,
            is_witness=offer.place.is_left_out,
            is_mended=step.mended is not None,
            is_scaled=any(each.is_enabled() for each in scalers)
            or any(getattr(each, "scales_loss", False) for each in state.objects),
            is_idle=not batches,
            since=offer.place.since,
            code=self._runtime.code,
            is_canary=self._is_new and self._runtime.is_canary,
            common=step.common,
        )
        is_notable = doubt != NO_DOUBT or self._memory.finds_notable(self._replica, summary)
        return Said(summary, weights, depth, is_notable)

    def why_unrepeatable(self) -> str:
        if self._state.passes_change_weights:
            return "the passes change weights, as an embedding's max_norm does"
        return self._loop.unrepeatable

    def _note_witness(
        self, of: int | None, parameters: Sequence[torch.Tensor], is_exact: bool
    ) -> None:
        if of is not None and is_exact:
            self._note_repeat(of, False, parameters, is_exact)

    def _note_control(self, parameters: Sequence[torch.Tensor], _: bool) -> None:
        self._step.control = _measure(parameters)

    def _note_repeat(
        self, of: int, keeps: bool, parameters: Sequence[torch.Tensor], _: bool
    ) -> None:
        self._note_result(of, _measure(parameters))
        if keeps:
            self._step.kept[of] = results.pack(parameters, self._state, self._loop.shared)

    def _mend(self, mends: dict[int, int], offer: Offer, twins: Twins) -> None:
        step, places = self._step, self._places(twins)
        got = twins.swap(
            {places[r]: step.kept[r] for r, by in mends.items() if by == self._replica}
        )
        if self._replica in mends:
            step.mended = results.take(got[places[mends[self._replica]]], offer, self._state)
            step.measure = _measure(offer.parameters)

    def _places(self, twins: Twins) -> dict[int, int]:
        return {self._runtime.topology.replica(r): at for at, r in enumerate(twins.group.ranks)}

    def _names(self, parameters: Sequence[torch.Tensor]) -> Callable[[int], str]:
        def name(place: int) -> str:
            named = (each for module in self._state.modules for each in module.named_parameters())
            return next((n for n, p in named if p is parameters[place]), f"parameter {place}")

        return name


def _measure(parameters: Sequence[torch.Tensor]) -> Measure:
    return measure([each.grad for each in parameters])


def _weights_of(gathered: Gathered) -> dict[int, int]:
    has_all = all(each.weights is not None for each in gathered.said.values())
    return {replica: (each.weights or 0) * has_all for replica, each in gathered.said.items()}


def _packed(inputs: Inputs | None) -> bytes:
    try:
        return inputs.pack() if inputs else b""
    except skeleton.NotPlainError:
        return b""


@contextmanager
def _without_gradients(parameters: Sequence[torch.Tensor]) -> Iterator[None]:
    """They are kept, since a regroup forgets that they were to be left out."""
    gradients = [each.grad for each in parameters]
    for each in parameters:
        each.grad = None
    try:
        yield
    finally:
        for each, gradient in zip(parameters, gradients, strict=True):
            each.grad = gradient
