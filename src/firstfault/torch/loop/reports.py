"""What a rank sends its twins with its gradient, and what it takes from theirs once that counts."""

from collections.abc import Sequence
from enum import IntFlag
from typing import Any

import torch
from msgspec.structs import replace

from firstfault.rank import seats
from firstfault.rank.driver import effects
from firstfault.torch.checkpoints.saving import Checkpoints
from firstfault.torch.checks import division, own_data
from firstfault.torch.checks.clipping import Probes
from firstfault.torch.checks.guards import Guards
from firstfault.torch.checks.same_data import SameData, SameItems
from firstfault.torch.checks.seal import Seal
from firstfault.torch.checks.updates import Update, Updates
from firstfault.torch.loop.attempt import Attempt
from firstfault.torch.loop.commit import CommitPoint
from firstfault.torch.loop.course import FIRST_CHECKS, Ending
from firstfault.torch.loop.dealer import totals_differ
from firstfault.torch.loop.saves import Saves
from firstfault.torch.loop.step import OrEarlier, Step
from firstfault.torch.loop.work import check_is_unscaled
from firstfault.torch.refusal import RefusalError
from firstfault.torch.state import snapshot
from firstfault.torch.state.randomness import Randomness
from firstfault.torch.transport.averaging import Offer, Place
from firstfault.torch.transport.runtime import Runtime

# A script that changes tracked state in just such a step does so twice in each that runs a control.
# Two are healed only if the rest are more.
FEWEST_FOR_A_PAIR = 5


class Ask(IntFlag):
    """What any rank may ask of all, with its vote on a step."""

    STOP = 1
    REFUSE = 2
    CONTROL = 4  # the next step is to begin with a patrol's control batch
    NO_CONTROL = 8  # a stream's items would have to be lent for that
    NO_SHADOW = 16  # none can be counted on to confirm a gradient
    SAVE = 32  # a save in slices has failed, so this step is to be saved
    SAVE_WHOLE = 64  # by one replica
    OWN_DATA = 128  # not any replica can train any batch, which one stage alone may have seen


class Reports:
    """Of one loop."""

    def __init__(
        self,
        runtime: Runtime,
        point: CommitPoint,
        checkpoints: Checkpoints,
        updates: Updates,
        seal: Seal,
        place: Place,
        guards: Guards,
        probes: Probes,
        saves: Saves,
    ) -> None:
        self._runtime, self._point, self._state = runtime, point, point.state
        self._checkpoints, self._updates, self._seal = checkpoints, updates, seal
        self._place, self._guards, self._probes = place, guards, probes
        self._saves, self._first_step = saves, point.course.step
        self._voted = -1, 0  # the steps that this process has just decided, and that vote's flags
        self._by_batch: bool | None = None  # as published in this loop
        self.same_items = SameItems(self._state.own, runtime.topology.shards)

    def draw_as_before_the_restart(self) -> None:
        """Only if all can, since twins may be drawing alike on purpose."""
        then, course, runtime = self._updates.expected, self._point.course, self._runtime
        is_due = then is not None and (then.loop, then.step) == (course.loop, course.step)
        seated = course.seats_now(runtime.job)
        drawn = sorted(then.randomness.items()) if then and is_due else []
        if len(drawn) == (len(seated) or runtime.job.at_size(course.size).dp):
            at = runtime.replica  # seats are dealt afresh, and the states go with the batches
            at = seats.principal(runtime.job, seated, at, course.step) if seated else at
            own = Randomness(*snapshot.unpack(drawn[at][1]))
            own.restore(self._state.devices())

    def end_warm_up(self, step: Step, attempt: Attempt) -> None:
        """It has no twins, so it is given their latest means."""
        means, own = self._point.course.shared_last, self._point.metrics | attempt.metrics
        shared = {name: means.get(name, value) for name, value in own.items()}
        step.shared, step.reduced = OrEarlier(shared, means), True
        self._guards.close_passes(counts=True)

    def asks(self, is_refusing: bool) -> int:
        point, course = self._point, self._point.course
        asks = Ask.STOP * point.is_to_stop | Ask.REFUSE * is_refusing
        if point.numbers.wants_a_control(course.step, course.seats_now(self._runtime.job)):
            asks |= Ask.CONTROL
        asks |= Ask.OWN_DATA * bool(course.own_data)
        asks |= Ask.NO_SHADOW * (not point.numbers.trusts_shadows)
        asks |= (0, Ask.SAVE, Ask.SAVE_WHOLE)[self._checkpoints.slicing.again]
        return asks | Ask.NO_CONTROL * bool(self._state.own.streams)

    def begin_with_a_control(self, attempt: Attempt) -> None:
        """All do in a patrol, and two after a checkpoint. A replica's ranks took the same vote."""
        point, (step, flags), self._voted = self._point, self._voted, (-1, 0)
        course, seated = point.course, point.course.seats_now(self._runtime.job)
        if step != course.step or flags & Ask.NO_CONTROL or not point.numbers.is_verified:
            return
        is_shadowed = 0 < len(seated) < len(course.dealt) and not flags & Ask.NO_SHADOW
        is_paired = (
            self._saves.is_due and len(course.dealt) >= FEWEST_FOR_A_PAIR and not is_shadowed
        )
        if len(course.dealt) < 2 or not (flags & Ask.CONTROL or is_paired):
            return
        # Only their own states are on record. The first is as a rule the checkpoint's writer.
        counted = [
            r for r in seated or course.dealt if course.last_batch.get(r, (-1,))[0] == step - 1
        ]
        chosen = counted if flags & Ask.CONTROL else counted[1:3]
        if chosen and (flags & Ask.CONTROL or self._runtime.replica in chosen):
            inputs = attempt.control_inputs(chosen[0])
            point.numbers.begin_with_a_control(chosen[0], inputs, point.passing_digest)

    def offer(
        self, step: Step, attempt: Attempt, parameters: list[torch.Tensor], own: bytes
    ) -> Offer:
        point, state = self._point, self._state
        is_early = point.course.step < point.course.check_until
        if is_early:  # what a first step adds must be plain too
            state.check_plain()
        place = replace(self._place, waited=tuple(point.metrics), is_left_out=bool(attempt.repeat))
        place = replace(place, total=0 if point.course.total_in_doubt else point.course.total)
        if self._runtime.job.dp > 1 and step.number <= self._first_step + FIRST_CHECKS:
            is_a_seed = attempt.has_seeded and not point.course.samplers
            chooses_data = step.batch_was_asked_for and not is_a_seed
            place = replace(place, items=self.same_items.digest(chooses_data))
        saved = self._first_step, point.course.save_at
        if step.number % point.checkpoint_steps == 0 or step.number in saved:
            place = replace(place, randomness=snapshot.pack(tuple(attempt.randomness)))
        place = replace(place, changed=self._seal.report, values=self._seal.values)
        change, dealer = self._probes.change(), point.dealer
        if dealer and attempt.work is not None:
            place = replace(place, batches=len(dealer.batches), weights=dict(attempt.work.counts))
            place = replace(place, gives_buffers=dealer.has_the_first, kept=attempt.work.kept)
            if not attempt.repeat:  # a witness has zeroed its gradients
                check_is_unscaled(change)
        return Offer(
            parameters,
            state.buffers(),
            change,
            own,
            point.metrics | attempt.metrics,
            place,
            state.unsaved_buffers(),
            not attempt.repeat and self._is_data_in_doubt(step, attempt),
            attempt.batch,
            may_skip=not step.ended and bool(state.optimizers),
            sums=state.sums,
            divisor=dealer.total if dealer else 0,
            lacking=() if attempt.work is None else attempt.work.lacking,
        )

    def _is_data_in_doubt(self, step: Step, attempt: Attempt) -> bool:
        """Only as a loop begins. Later, as after a join, equal batches are a coincidence."""
        if step.number >= self._first_step + FIRST_CHECKS:
            return False
        has_a_source = attempt.has_drawn or bool(self._state.own.objects)
        return SameData.is_in_doubt(step.batch_was_asked_for, has_a_source)

    def take(self, decided: effects.Decided, step: Step, attempt: Attempt) -> Ending | None:
        """The step counts, and so does all that the twins sent with their gradients.

        Returns how the loop ends, if a rank has asked for that.
        """
        point, course, average = self._point, self._point.course, self._point.take_average()
        view, is_saved = self._runtime.driver.view, self._checkpoints.has_begun(step.number)
        if record := point.numbers.decided(is_saved):
            self._checkpoints.note_next(view, step.number, record)
        course.asks_for_size |= division.was_asked_for()
        course.asks_for_batch = course.asks_for_batch or step.batch_was_asked_for
        self._note_trust(decided, step)
        reports = dict(zip(decided.members, average.reports, strict=True))
        left_out = [replica for replica, report in reports.items() if report.place.is_left_out]
        if self._runtime.replica not in left_out:
            self._state.own.count()
        elif not attempt.repeat:  # a shadow
            self._state.own.put_back()
        places = {replica: each.place for replica, each in reports.items() if each.place.counts}
        self.same_items.compare([p.items for p in places.values()], not point.numbers.unverified)
        if totals := {report.place.total for report in average.reports} - {0}:
            course.total = min(totals) if course.total_in_doubt else course.total
            course.total_in_doubt = ""
        elif course.total_in_doubt:
            raise RefusalError(course.total_in_doubt)
        dealer = point.dealer
        if dealer and sum(each.batches for each in places.values()) != dealer.total:
            raise totals_differ()
        if dealer:
            course.deals_homes, course.splits_rounds = dealer.deals_homes, dealer.splits_rounds
            course.seed_places = dealer.seed_places or []
        used: dict[int, Any] = course.use(
            decided.members,
            decided.joined,
            left_out,
            dealer.total if dealer else 0,
            self._runtime.job,
            decided.leaving,
            decided.size,
        )
        if dealer:
            used = {replica: dealer.batches_of(replica) for replica in used}

        def leave_out() -> None:
            counted = {r: batch for r, batch in used.items() if reports[r].place.counts}
            step.list_members(counted, self._runtime.replica)
            step.shared = average.metrics()

        if point.withheld:
            step.list_members(used, self._runtime.replica)
            step.shared = point.withheld.plain.metrics()
            point.withheld.show(average, leave_out)
        else:
            leave_out()
            average.put_back(is_last_use=True)
        self._guards.close_passes(counts=True)
        self._state.settle()
        step.reduced = True
        drawn = {replica: each.randomness for replica, each in places.items() if each.randomness}
        update = Update(loop=course.loop, step=step.number, randomness=drawn, shared=step.shared)
        self._updates.reduced(self._state, average.offer.parameters, update, is_saved)
        if attempt.work is not None:
            attempt.work.add_carried(at for each in places.values() for at in each.kept)
            for batch in attempt.work.left_out:
                self._runtime.say(
                    f"batch {batch} of step {step.number} gives a gradient that is not finite on "
                    "a second host too, so it is the data's"
                )
        course.note_own({replica: reports[replica].own for replica in used})
        course.shared_in = course.shared_in | dict.fromkeys(step.shared, step.number)
        course.shared_last = course.shared_last | step.shared
        waited = {name for report in average.reports for name in report.place.waited}
        means = {name: step.shared[name] for name in waited}
        self._checkpoints.note_shared(view, step.number, means)
        point.has_trained, point.metrics = True, {}
        self._seal.compare(course, [each.place.changed for each in average.reports])
        point.differences.before = {replica: each.place.values for replica, each in reports.items()}
        if decided.flags & (Ask.STOP | Ask.REFUSE):
            point.is_to_stop = False
        if decided.flags & (Ask.SAVE | Ask.SAVE_WHOLE):
            course.save_again(is_whole=bool(decided.flags & Ask.SAVE_WHOLE))
        point.is_stopped, self._voted = decided.stop, (decided.step, decided.flags)
        if decided.flags & Ask.REFUSE:
            return "refused"
        return "asked" if decided.flags & Ask.STOP else None

    def _note_trust(self, decided: effects.Decided, step: Step) -> None:
        course, numbers, job = self._point.course, self._point.numbers, self._runtime.job
        course.is_trusted, own = numbers.is_trusted, self._state.own
        if course.own_data is None or course.matched_in != course.loop:
            script = own_data.Script(
                has_a_global_batch=bool(self._point.dealer),
                # Only a replica's first stage need read it.
                may_read_by_batch=step.batch_was_asked_for or self._runtime.topology.shards > 1,
                has_lost_its_twins=job.at_size(decided.size).dp == 1 < job.dp,
            )
            course.own_data = own_data.judge(course.own_data, numbers, own, script)
        if numbers.is_verified:
            course.matched_in = course.loop
        if decided.flags & Ask.OWN_DATA and not course.own_data:
            course.own_data = own_data.IN_ANOTHER_RANK
        own_data.check(course, own, job, decided.size)
        if self._by_batch != (by_batch := course.own_data == ""):
            self._by_batch = by_batch
            self._runtime.position.publish(by_batch=by_batch)

    def renew_last(self, step: Step | None) -> None:
        """The lines after the loop may read it, and this process may have missed the job's last."""
        course = self._point.course
        last, is_decided = course.step - 1, course.ending in ("total", "asked", "stop")
        if step and is_decided and not (step.committed and step.number == last):
            means = course.shared_last.items()
            step.number = last
            step.shared = {name: mean for name, mean in means if course.shared_in.get(name) == last}


def zero_gradients(parameters: Sequence[torch.Tensor]) -> None:
    for each in parameters:
        if each.grad is None or each.grad.is_sparse:
            each.grad = None
        else:
            each.grad.detach().zero_()  # the script may hold it
