"""Sees to it that the ledger holds what its readers need to cost incidents and date errors."""

from msgspec.structs import replace

from firstfault import records
from firstfault.coordinator.decider.host_clocks import HostClocks
from firstfault.effects import Now
from firstfault.observe.pace import Pacer
from firstfault.records import Entry, Pace, Record
from firstfault.recovery.state import JobState
from firstfault.report.costs import Costs
from firstfault.wire.messages import Heartbeat

PAUSE_S = 5.0  # between two drafts
JUMP_NS = 5 * 10**8
_MAY_DISTURB = (
    records.Begin | records.Ruling | records.Replan | records.Evict
    | records.SitOut | records.Regroup | records.Close | records.Dismiss | records.Withdraw
)  # fmt: skip


class Bookkeeper:
    def __init__(self, state: JobState) -> None:
        self._state, self.costs = state, Costs(state)
        self.pacer, self.host_clocks = Pacer(), HostClocks()
        self._brief_pacer()
        self._listened_to_s = 0.0  # with no pause of this process since it last heard a trainer
        self._began_at: Now | None = None  # the disturbance that is under way
        self._apart_ns: int | None = None  # this clock, then, from that of its first record

    def hear(self, beat: Heartbeat, now_s: float, host: str = "") -> None:
        state = self._state
        replicas = [duty.replica for duty in beat.duties] or state.replicas_on([host])
        if any(map(state.view.trains, replicas)):
            self.pacer.hear_a_trainer(now_s, self._listened_to_s)
        self.pacer.hear(beat, state.view, self.costs.disturbed, now_s)

    def hear_clock(self, host: str, beat: Heartbeat, now_s: float) -> None:
        """Of a heartbeat that was not held up here."""
        if beat.wall_ns:
            self.host_clocks.hear(host, beat.wall_ns, now_s, beat.incarnation, beat.setting)

    def jumped_ns(self, now: Now) -> int:
        """How far this machine's clock is from the one by which the disturbance began.

        It may have been set since, or that may be another coordinator's. Its records are stamped
        without the difference, since a cost is the time between two of them.
        """
        if self._began_at is None or not self.costs.disturbed:
            return 0
        passed_ns = int((now.mono_s - self._began_at.mono_s) * 1e9)
        apart_ns = self._apart_ns
        if apart_ns is None:  # it had heard no host yet, as when it has just started
            apart_ns = self.host_clocks.apart_ns(self.costs.clocks_s, self._began_at) or 0
        jumped_ns = now.wall_ns - self._began_at.wall_ns - passed_ns + apart_ns
        return jumped_ns if abs(jumped_ns) > JUMP_NS else 0

    def steady(self, now: Now) -> Now:
        return Now(now.mono_s, now.wall_ns - self.jumped_ns(now))

    def pace(self, now: Now) -> Pace | None:
        return self.pacer.pace(self.steady(now), self._state.job.timing.heartbeat_s)

    def stamped(self, draft: Entry, now: Now) -> Entry:
        record, steady = draft.record, self.steady(now)
        if isinstance(record, records.Ruling):
            ahead_s, readings = self.host_clocks.ahead_s(steady), self.host_clocks.readings(steady)
            record = replace(record, ahead_s=ahead_s, readings=readings)
        if not self.costs.disturbed and isinstance(record, _MAY_DISTURB):
            draft = replace(draft, clocks_s=self.host_clocks.sample_s(steady))
        return replace(draft, record=record, wall_ns=steady.wall_ns, pace=self.pace(now))

    def restore(self, costs: Costs, now: Now) -> None:
        vars(self.costs).update(vars(costs), _state=self._state)
        self._began_at, self._apart_ns = now, None
        self.pacer.charged_up_to(self.costs.told_to, now.mono_s)
        self._brief_pacer()

    def apply(self, entry: Entry, now: Now) -> None:
        if self._began_at is None or not self.costs.disturbed:
            self._began_at, self._apart_ns = now, self.host_clocks.apart_ns(entry.clocks_s, now)
        was_disturbed, pace = self.costs.disturbed, entry.pace
        self.costs.apply(entry)
        self.costs.forget_settled()
        if isinstance(entry.record, records.Begin):
            self.pacer = Pacer()
        elif was_disturbed or self.costs.disturbed or (pace and pace.stood_s):
            self.pacer.charged_up_to(self.costs.told_to, now.mono_s)
        elif pace and pace.slow_s:
            self.pacer.delays.told_up_to(self.costs.told_to)
        self._brief_pacer()
        if records.plan_of(entry.record) or isinstance(entry.record, records.Begin):
            self.host_clocks.forget_earlier_settings()
        elif isinstance(entry.record, records.ClockSet):
            self.host_clocks.note_recorded(entry.record, now.mono_s)

    def next_record(self, now: Now) -> Record | None:
        """A rejoin has a record of its own. Other disturbances end with a step, which has none."""
        if now.mono_s - max(self._listened_to_s, self.pacer.heard_at_s) < PAUSE_S:
            self._listened_to_s = now.mono_s
        if self.costs.disturbed and self.costs.is_due(self.pace(now)):
            return records.Note("pace", "the job is moving again")
        if (
            self._state.running
            and self.pacer.delays.is_due(now.mono_s)
            and (pace := self.pace(now))
        ):
            return records.Note("pace", _delays_in_words(pace))
        return self.host_clocks.next_record(self.steady(now))

    def _brief_pacer(self) -> None:
        self.pacer.job, self.pacer.recorded_step_s = self._state.job, self.costs.learned_step_s


def _delays_in_words(pace: Pace) -> str:
    if not pace.stood_s:
        return f"{pace.slow_host} has slowed the job by {pace.slow_s:.1f} s"
    unheard = f", and none of its hosts was heard for {pace.stood_unheard_s:.1f} s"
    return f"the job stood still for {pace.stood_s:.1f} s{unheard * bool(pace.stood_unheard_s)}"
