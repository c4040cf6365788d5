"""When a job ends: once every rank's script has ended. It fails if any of them did.

A *life* is the job from one start of all its ranks to the next. A life has *failed* once one of
its scripts has, and the rest cannot make up for that. For an unchanged script that is any failure.
An elastic job makes up for a replica that fails or is replaced, unless no step is trained after it.

A failed life is restarted if that is allowed. As a rule a verdict comes first, and its plan does
so. But ending is decided from exits alone, so that a job never idles for want of evidence.
"""

from collections import Counter
from collections.abc import Callable, Container, Iterable
from itertools import takewhile

from firstfault.attribution.recurrence import OF_LIVE_RANKS
from firstfault.job import hostlist
from firstfault.job.view import MASTER_PORTS, PORT_TAKEN
from firstfault.observe.roster import Roster
from firstfault.records import End, Plan, Replan
from firstfault.recovery import finishes
from firstfault.recovery.placement import places_of
from firstfault.recovery.planner import Planner
from firstfault.recovery.replicas import State
from firstfault.recovery.rescue import cannot_stop, waits_in_its_loop
from firstfault.recovery.retries import Hold
from firstfault.recovery.state import JobState
from firstfault.wire.messages import Duty, Heartbeat

VERDICT_WAIT_S = 5.0  # for a verdict on a failed life, when the rules are following nothing up
INQUIRY_WAIT_S = 65.0  # and when they are: every verdict is due within a minute
EXIT_BARRIER_S = 300.0  # for an unheard host, once the rest have finished. torchrun waits as long

_FAILED = ("down", "terminated")


def failed_hosts(state: JobState, roster: Roster) -> list[str]:
    """Those on which a rank that should be running has ended badly."""
    return [
        host
        for host in roster.phases
        for duty in roster.beats[host].duties
        if duty.phase in _FAILED and _is_current(duty, state)
    ]


def stopped(state: JobState, roster: Roster) -> End:
    """It says so if the job was to save first, and has saved less than it trained."""
    if not (state.view.stopping and state.has_ever_trained):  # a rerun's step may be a loaded one
        return End("stopped", roster.checkpoint)
    checkpoint = max(filter(None, (roster.checkpoint, state.checkpoint)), default=None)
    trained, saved = max(state.stop_step, roster.step), checkpoint.step if checkpoint else 0
    if saved >= trained:
        return End("stopped", checkpoint)
    left = f"its last checkpoint is of step {saved:,}" if checkpoint else "it saved no checkpoint"
    return End("stopped", checkpoint, failure=f"step {trained:,} was trained, but {left}")


class JobEnd:
    def __init__(self, state: JobState, roster: Roster) -> None:
        self._state, self._roster = state, roster
        self.begin_life()

    def begin_life(self) -> None:
        self._refusal = ""  # a rank's reason why the job cannot be run at all
        self._has_heard_exits = False
        self._unreplaced: dict[int, tuple[str, int]] = {}  # replica -> where, at which step
        self._ended: dict[tuple[int, int], dict[str, Duty]] = {}  # by replica and generation
        self._failed_at_s: float | None = None
        self.failure = ""  # why `last_resort` last took the life to have failed

    @property
    def _has_exits(self) -> bool:
        return self._has_heard_exits or self._state.replicas.has_finishes

    def hear(self, host: str, beat: Heartbeat) -> None:
        """For a heartbeat in which a phase has changed."""
        state = self._state
        for duty in beat.duties:
            self._has_heard_exits |= duty.phase in ("finished", "terminated")
            if duty.phase in (*_FAILED, "finished") and state.job.elastic:
                self._ended.setdefault((duty.replica, duty.generation), {}).setdefault(host, duty)
            failed = duty.phase in _FAILED and _is_current(duty, state)
            if failed and state.job.elastic and self._had_joined(duty):
                self._unreplaced[duty.replica] = host, duty.step

    def hear_refusal(self, beat: Heartbeat) -> bool:
        """Returns whether it is of a rank that still counts."""
        if counts := any(_is_current(duty, self._state) for duty in beat.duties):
            self._refusal = beat.refusal
        return counts

    def end(self, now_s: float) -> End | Replan | None:
        """The ends that need no verdict. What processes do as they exit from these is no fault."""
        state, roster = self._state, self._roster
        if self._had_a_false_start():
            return None if state.paused else Replan(self._on_the_next_port())
        if self._refusal:
            return End("failed", roster.checkpoint, failure=self._refusal)
        if not self._has_exits and not state.view.stopping:
            return None
        unheard = roster.agreed_unheard_s(state.places, now_s)
        members = self._count_phases(state.view.members(state.job), unheard)
        everyone = members + self._count_those_out(unheard)
        if all(2 * each["terminated"] > each.total() for each in (members, everyone)):
            return End("terminated", roster.checkpoint, failure=stopped(state, roster).failure)
        phases = self._count_phases(self._finishers(now_s), unheard)
        if state.view.stopping:
            # The last checkpoint is all that a stop is for, however the processes then exit.
            saved = roster.checkpoint is not None and roster.checkpoint.step >= roster.step
            if saved and state.paused and self._awaits_only_a_plan(now_s):
                return stopped(state, roster)
            saved = saved and not (phases["unheard"] and self._may_train_on())
            exited = phases["finished"] and phases.keys() <= {"finished", "unheard"}
            if exited or (saved and phases.keys() <= {"finished", "down", "unheard"}):
                return stopped(state, roster)
        elif phases.keys() == {"finished"} and not self._lacks_one():
            return End("finished", roster.checkpoint)
        return None

    def last_resort(
        self, planner: Callable[[], Planner], inquiring: bool, now_s: float
    ) -> Replan | End | None:
        """For a failed life that has had no plan. `inquiring`: a verdict may be on its way."""
        state = self._state
        acts = not (state.paused or state.job.policy.observe_only)
        acts &= not (state.is_rescuing or self._roster.is_shutting_down(state))
        if not (reason := self._why_failed(now_s) if acts else ""):
            self._failed_at_s = None
            return None
        self._failed_at_s = now_s if self._failed_at_s is None else self._failed_at_s
        # An elastic job's other scripts have ended by now, so they have nothing more to show.
        inquiring &= not (state.job.elastic and self._has_exits)
        if now_s - self._failed_at_s < (INQUIRY_WAIT_S if inquiring else VERDICT_WAIT_S):
            return None
        self.failure, plan = reason, planner().for_failed_life(reason)
        if isinstance(plan, Hold):
            return End("failed", self._roster.checkpoint, failure=plan.reason)
        return Replan(plan)

    def _awaits_only_a_plan(self, now_s: float) -> bool:
        state, roster = self._state, self._roster
        return cannot_stop(state, roster, now_s) and waits_in_its_loop(state, roster, now_s)

    def _had_a_false_start(self) -> bool:
        """Whether a restart has found its store's port taken, and there is another to try."""
        view = self._state.view
        is_a_restart = view.lineage > view.first_epoch and not view.stopping
        if not (is_a_restart and self._refusal.startswith(PORT_TAKEN)):
            return False
        tried = takewhile(lambda plan: plan.false_start, reversed(self._state.plans))
        return sum(1 for _ in tried) < MASTER_PORTS

    def _on_the_next_port(self) -> Plan:
        """No rank has met another, so the last plan is carried out again as it was."""
        view, last = self._state.view, self._state.plans[-1]
        return Plan(
            epoch=view.epoch + 1,
            scope="full",
            trigger="failure",
            reason=f"{self._refusal.partition(';')[0]}, so they start again on the next",
            escalation=last.escalation or "no_root",
            replicas=tuple(range(self._state.job.dp)),
            parked=view.parked,
            restore=view.restore,
            false_start=True,
        )

    def _why_failed(self, now_s: float) -> str:
        state, roster = self._state, self._roster
        if not state.job.elastic and (hosts := failed_hosts(state, roster)):
            return f"a rank on {hostlist.brief(hosts)} has failed"
        if not (last := self._failed_last()) and not self._has_exits:
            return ""
        has_finished = self._has_exits or "finished" in roster.phases.values()
        if not has_finished and not state.replicas.holders <= last.keys():
            return ""
        phases = [
            each
            for replica in self._finishers(now_s) - last.keys()
            for each in phases_of(replica, state, roster).items()
        ]
        running = {host for host, phase in phases if phase != "finished"}
        if not running and last:
            return f"a rank on {hostlist.brief(last.values())} failed after the last step"
        if not running and (replaced := self._cut_short()):
            return f"replica {replaced[0]} was lost after the last step, before its script ended"
        # Until some script is seen to have finished, hosts that are not heard may be training.
        is_ending = any(phase == "finished" for _, phase in phases)
        unheard_s = roster.agreed_unheard_s(running, now_s) if is_ending else {}
        if running and all(unheard_s.get(host, 0.0) > EXIT_BARRIER_S for host in running):
            return f"how the ranks on {hostlist.brief(running)} ended was never heard"
        return ""

    def _may_train_on(self) -> bool:
        """Unheard hosts may, unless a rank was seen to end or to stop at the last step."""
        views, step = self._state.views, self._roster.step
        stopping = [view.number for view in views[1:] if view.stopping and not views[0].stopping]
        return not any(
            duty.step >= step and (duty.phase in ("finished", "down") or duty.view in stopping)
            for replica in self._state.replicas.holders
            for duty in self._duties(replica).values()
            if duty
        )

    def _finishers(self, now_s: float) -> set[int]:
        """The replicas whose scripts must end. One admitted after the last vote never joins."""
        state, roster = self._state, self._roster
        holders = set(state.replicas.holders)
        last = (replica for replica, is_gone in self._left_last().items() if not is_gone)
        holders.update(  # one that is out and silent may be in its last lines
            replica
            for replica in self._evaluating().union(last)
            for host in self._duties(replica)
            if not roster.is_heard(host, now_s)
        )
        if not (admitted := set(state.view.members(state.job)) - holders):
            return holders
        acted_in = max((d.view for r in holders for d in self._duties(r).values() if d), default=-1)

        def may_have_joined(replica: int, host: str, duty: Duty | None) -> bool:
            if duty and (duty.phase == "training" or self._ended_with_the_job(duty)):
                return True
            is_silent = not roster.is_heard(host, now_s)
            is_unknown = is_silent or roster.may_be_backlog(host, now_s)
            return is_unknown and acted_in >= state.replicas.since(replica)

        return holders | {
            replica
            for replica in admitted
            if any(may_have_joined(replica, *each) for each in self._duties(replica).items())
        }

    def _ended_with_the_job(self, duty: Duty) -> bool:
        """The ledger may not have heard that its replica had joined."""
        state = self._state
        is_in = state.view.trains(duty.replica) and duty.view >= state.replicas.since(duty.replica)
        return is_in and duty.phase in _FAILED and duty.step >= max(1, self._roster.step)

    def _had_joined(self, duty: Duty) -> bool:
        """One that is still copying the state has not begun its part of the script."""
        is_known = self._state.replicas[duty.replica].state not in (State.STARTING, State.JOINING)
        return is_known or self._ended_with_the_job(duty)

    def _duties(self, replica: int) -> dict[str, Duty | None]:
        return _duties_of(replica, self._state, self._roster)

    def _failed_last(self) -> dict[int, str]:
        """The replicas that failed with no step trained since, each with the host where it did."""
        state, roster = self._state, self._roster
        known = (_replaced_failures(state) if self._has_exits else {}) | self._unreplaced
        self._unreplaced = {
            replica: (host, step)
            for replica, (host, step) in known.items()
            if step >= roster.step and not self._has_finished(replica, host)
        }
        return {replica: host for replica, (host, _) in self._unreplaced.items()}

    def _has_finished(self, replica: int, failed_on: str) -> bool:
        state, roster = self._state, self._roster
        if not self._has_exits and roster.phases.get(failed_on) == "down":
            return False  # spares a look at every host of a job that has died
        return {*phases_of(replica, state, roster).values()} == {"finished"}

    def _lacks_one(self) -> bool:
        """Whether a replica that is out of the view keeps the job from finishing."""
        return bool(self._failed_last() or self._cut_short() or self._evaluating())

    def _left_last(self) -> dict[int, bool]:
        """The unfinished replicas that are out with no step trained since, and if each is gone."""
        state, found = self._state, {}
        for replica, left in state.replicas.departures.items():
            ended = self._ended.get((replica, left.generation), {}).values()
            finished = sum(duty.phase == "finished" for duty in ended)
            # A rank's own word is exact, but one that a reboot took has none.
            step = max((duty.step for duty in ended), default=0) or left.step
            if finished < len(state.topology.places_of(replica)) and step >= self._roster.step:
                is_replaced = state.view.generation(replica) != left.generation
                found[replica] = is_replaced or finished < len(ended)
        return found

    def _cut_short(self) -> list[int]:
        """The replicas that were lost, or replaced for any reason, with no step trained since."""
        return [replica for replica, is_gone in self._left_last().items() if is_gone]

    def _evaluating(self) -> set[int]:
        """The replicas that sit out in their script's own code, which must not be cut."""
        state, beats = self._state, self._roster.beats
        return {
            duty.replica
            for host in (state.places if state.replicas.sitting else ())
            for duty in (beats[host].duties if host in beats else ())
            if duty.between_steps and duty.replica in state.replicas.sitting
            # Once it hears that it is out, it says that it loads.
            if duty.phase == "training"
            or (duty.phase == "loading" and duty.replica in state.replicas.departures)
        }

    def _count_those_out(self, unheard: Container[str]) -> Counter[str]:
        """A scheduler's signal reaches these too. Dead and unheard ones cannot show if it did."""
        state, beats = self._state, self._roster.beats
        hosts = (
            state.view.holder(state.job, p) for p in places_of(state.topology, state.view.healing)
        )
        return Counter(
            duty.phase
            for host in hosts
            for duty in (beats[host].duties if host in beats else ())
            if duty.replica in state.view.healing and _is_current(duty, state)
            if duty.phase == "terminated" or (duty.phase != "down" and host not in unheard)
        )

    def _count_phases(self, replicas: Iterable[int], unheard: Container[str]) -> Counter[str]:
        roster, phases = self._roster, Counter[str]()
        for replica in replicas:
            for host, phase in phases_of(replica, self._state, roster).items():
                exited = phase in ("finished", "terminated")
                phases["unheard" if host in unheard and not exited else phase] += 1
        return phases


def phases_of(replica: int, state: JobState, roster: Roster) -> dict[str, str]:
    """By host. One that has not reported since the replica last changed is "absent"."""
    duties = _duties_of(replica, state, roster)
    return {host: duty.phase if duty else "absent" for host, duty in duties.items()}


def _duties_of(replica: int, state: JobState, roster: Roster) -> dict[str, Duty | None]:
    hosts = [state.view.holder(state.job, place) for place in state.topology.places_of(replica)]
    return {
        host: finishes.recorded(host, replica, state) or roster.duty(host, replica, state)
        for host in hosts
    }


def _replaced_failures(state: JobState) -> dict[int, tuple[str, int]]:
    """Where and at which step replicas failed that have not trained since, by the ledger.

    Heartbeats tell of a failure sooner, but not to a coordinator that starts after its plan.
    """
    found: dict[int, tuple[str, int]] = {}
    out: set[int] = set()  # a later failure of these is a replacement's, which never joined
    for incident in state.unsettled.values():
        if (plan := incident.plan) and plan.epoch > state.view.lineage:
            for failure in incident.failures():
                replica = state.topology.replica(failure.rank)
                exited = failure.signature not in OF_LIVE_RANKS and not failure.healing
                if exited and replica in state.replicas.unproven and replica not in out:
                    found[replica] = failure.host, failure.step
            out.update(plan.replicas)
    return found


def _is_current(duty: Duty, state: JobState) -> bool:
    return duty.generation == state.view.generation(duty.replica)
