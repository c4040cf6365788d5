"""A plan replaces no replica that could still train with its twins.

No coordinator is on a step's path, so a plan fences nobody until an agent has heard of it, and
every agent may be cut off just as it is sent. So such a replica goes in two records. A `Withdraw`
takes it out of the view, and can be taken back like any sit-out. The plan follows once an agent of
that replica or of one that stays holds that view, which ranks pass on with every message.

A replica with a dead process, or in a mismatch, can finish no step, and gets its plan at once.
Ranks can outlive a fatal record, so its plan goes with its verdict only if agents are heard after
the record was made.
"""

from collections.abc import Iterator
from math import inf

from msgspec.structs import replace

from firstfault import records
from firstfault.attribution.verdict import Finding, Verdict
from firstfault.effects import Now
from firstfault.evidence.events import Event
from firstfault.observe.roster import BEAT_SLACK, Roster
from firstfault.records import Plan, Record
from firstfault.recovery.replicas import IN_VIEW, WITHDRAWN, State
from firstfault.recovery.sanctions import has_record
from firstfault.recovery.state import JobState
from firstfault.recovery.supplies import Supplies

LEAVES_FIRST = "its replica first leaves the steps"
KEPT_OUT_S = 3.0  # after its plan was last due. It is then admitted again


class Withdrawals:
    def __init__(self, state: JobState, roster: Roster, supplies: Supplies) -> None:
        self._state, self._roster, self._supplies = state, roster, supplies
        self._left_at: dict[int, int] = {}  # by replica: the slot at which it last left the view
        self._due_at_s = -inf
        self._posted_at_s = self._told_at_s = -inf  # the latest fatal records: by the API, an agent

    def on_event(self, event: Event, now_s: float) -> None:
        if event.is_fatal_record and event.snapshot:
            self._told_at_s = now_s
        elif event.is_fatal_record:
            self._posted_at_s = now_s

    def on_record(self, record: Record, now_s: float) -> None:
        if isinstance(record, records.SitOut | records.Withdraw):
            self._left_at.update(dict.fromkeys(record.replicas, self._state.slot))
        if isinstance(record, records.Withdraw):
            self._due_at_s = now_s

    def kept_out(self, now_s: float) -> set[str]:
        """The hosts that are not to be admitted, as their plan is about to come."""
        if now_s - self._due_at_s >= KEPT_OUT_S:
            return set()
        out = self._state.replicas.sitting.items()
        return {h for each, why in out if why.reason == WITHDRAWN for h in self._hosts(each)}

    def before(self, record: Record | None, now: Now) -> Record | None:
        """This record if it may go now, and otherwise what must come first, or None to wait."""
        plan = records.plan_of(record) if record else None
        if not (record and plan and (able := self._able(record, plan, now))):
            return record
        self._due_at_s = now.mono_s
        if isinstance(record, records.Ruling):
            is_new = now.mono_s - self._posted_at_s < BEAT_SLACK * self._roster.timing.heartbeat_s
            if is_new and any(each.trouble == "broken" for each in record.verdict.findings):
                return None  # a verdict waits for nothing but the next heartbeat
            is_routine = record.verdict.findings[0].trouble in ("slow", "flaky", "wrong")
            return replace(record, plan=None, held="" if is_routine else LEAVES_FIRST)
        in_view = tuple(each for each in able if self._state.replicas[each].state in IN_VIEW)
        return records.Withdraw(in_view, plan.reason) if in_view else None

    def _able(self, record: Record, plan: Plan, now: Now) -> list[int]:
        """Those of its replicas that could take a step with the others, were nobody to hear."""
        state, replicas = self._state, self._state.replicas
        staying = replicas.that_are(*IN_VIEW).difference(plan.replicas)
        if plan.scope == "full" or not staying:
            return []
        able = {each for each in plan.replicas if replicas[each].state in (*IN_VIEW, State.OUT)}
        findings = (f for verdict in self._verdicts(record, plan) for f in verdict.findings)
        is_told = isinstance(record, records.Ruling) and self._is_in_touch(staying, now.mono_s)
        for finding in (each for each in findings if _ends_its_steps(each, is_told)):
            ranks = map(state.topology.replica, finding.ranks)
            able -= state.topology.closure(state.replicas_on(finding.hosts).union(ranks))
        able -= {each for each in able if self._is_known_to_be_out(each, staying)}
        dead = state.topology.closure(self._supplies.at(now).dead) if able else set()
        return sorted(able - dead)

    def _is_in_touch(self, staying: frozenset[int], now_s: float) -> bool:
        """Whether an agent has just been heard, and since any fatal record was posted."""
        roster = self._roster
        since_s = max(self._posted_at_s, roster.read_s(now_s) - roster.patience_s)
        hosts = (host for each in staying for host in self._hosts(each) if host in roster.beats)
        return self._told_at_s > since_s or any(roster.heard_at_s(h) > since_s for h in hosts)

    def _verdicts(self, record: Record, plan: Plan) -> Iterator[Verdict]:
        if isinstance(record, records.Ruling):
            yield record.verdict
        incidents = self._state.incidents
        yield from (incidents[n - 1].verdict for n in plan.incidents if n <= len(incidents))

    def _is_known_to_be_out(self, replica: int, staying: frozenset[int]) -> bool:
        """A coordinator that has begun from a snapshot has no slot, and goes by the ranks' view."""
        state, roster = self._state, self._roster
        if state.replicas[replica].state is not State.OUT:
            return False
        slot, view = self._left_at.get(replica, inf), state.replicas.since(replica)
        return any(
            roster.beats[host].slot >= slot or duty.view >= view
            for each in (replica, *staying)
            for host in self._hosts(each)
            if (duty := roster.duty(host, each, state)) and duty.phase != "down"
        )

    def _hosts(self, replica: int) -> Iterator[str]:
        state = self._state
        return (state.view.holder(state.job, place) for place in state.topology.places_of(replica))


def _ends_its_steps(finding: Finding, is_told: bool) -> bool:
    """If its plan `is_told` to agents at once, the step in flight is the last."""
    if finding.trouble == "broken" and not is_told:
        return False
    return has_record(finding) or bool(finding.proof and finding.proof.shape == "disagreement")
