"""What to record about a host that stays slow, or that flaps or freezes again and again.

| The host | Gets |
|---|---|
| Is slower than its twins beyond doubt | A note in `status` |
| Stays 1.4 times slower, or has made its replica sit out a fourth time | A verdict, with its cost |
| Drops out together with a neighbour | A note in the ledger, and its count begins again |
| Keeps losing the packets of an unchanged script, which never sits out | A verdict |
| Has such a verdict, a spare is ready, and the swap costs less than keeping it | A partial plan |
| Has such a verdict with no plan, and is up to speed again | Its verdict closes as resumed |
| Has such a verdict with no plan, and has lost its place | A test. Its verdict closes as replaced |

If the host that takes over a slow one's place keeps up, that confirms the verdict. If it is slow
from the start, the work is the cause. Then the first is released, and from then on a host in that
place is held against the pace that the work set.

A shadow that sits out for being slow ends no step, so each of its trials counts as one.

Each coordinator times the hosts itself, and may have missed steps. So it overturns what the ledger
says of a host only with steps that came after that record, and names only a host that it hears.
"""

import dataclasses
from collections import deque
from collections.abc import Iterator
from itertools import chain
from math import inf
from statistics import median

from msgspec.structs import replace

from firstfault import records
from firstfault.attribution import bundle as bundles
from firstfault.attribution.rules import attribute
from firstfault.attribution.slow import MAX_UPSETS, NAMED_RATIO, slowdown
from firstfault.attribution.verdict import Verdict
from firstfault.effects import Now
from firstfault.evidence.laggards import Laggard, Losses, Sample, Slowness, Spell, Upsets
from firstfault.incident import Incident
from firstfault.job.hostlist import brief
from firstfault.observe.lossy_links import REMEMBERED_S, LossyLinks
from firstfault.observe.observed import SlowHost
from firstfault.observe.roster import Roster
from firstfault.observe.speeds import Speeds, Timed
from firstfault.records import Entry, Plan, Record
from firstfault.recovery.planner import Planner
from firstfault.recovery.sanctions import Sanctions
from firstfault.recovery.sit_out.company import Company
from firstfault.recovery.sit_out.core import UNFORMED
from firstfault.recovery.sit_out.shadows import has_lagged
from firstfault.recovery.state import JobState
from firstfault.recovery.supplies import Supplies
from firstfault.wire.messages import Duty

ROUND_EVERY_S = 1.5  # at most; of quicker steps, only some are looked at
ROUND_S_PER_HOST = ROUND_EVERY_S / 8192  # likewise, so that rounds take a fixed share of a core
# A large job is timed in blocks of replicas, so that a fault's record never waits for all of it.
BLOCK_HOSTS, MIN_BLOCK_REPLICAS = 1024, 64
STEPS_UNTIMED = 2  # after a replica has healed, since it runs no passes in the step that it joins
BEATS_TO_HEAR_ALL = 1.5
UPSETS_WITHIN_NS = 6 * 3600 * 10**9
TOGETHER_NS = 10**9  # between the sit-outs of hosts that went away in one moment
# A slow host is taken to stay so for this long, and for as long again as it has been named.
HORIZON_S = 600.0
MAX_NAMED = 16  # more slow hosts than this have one cause, and get only notes
REJOIN_STEPS = 2  # that a restarted replica misses, beyond its resync
MIN_NAMED_SHARE = 0.02  # of a step; a smaller excess of computing is the timer's own noise
SHARED = "shared outage"  # a note's topic
LOST_ITS_PLACE = "it left the job for another reason"


@dataclasses.dataclass
class _Upset:
    slot: int
    record: records.SitOut
    wall_ns: int
    out_ns: int = 0  # until its replica had trained again


_Kept = tuple[dict[str, deque[_Upset]], tuple[records.SitOut | None, int]]


class Laggards:
    def __init__(
        self, state: JobState, roster: Roster, supplies: Supplies, company: Company | None = None
    ) -> None:
        self._state, self._roster, self._supplies = state, roster, supplies
        self._company = company or Company(state, roster)
        self._met: dict[str, tuple[int, float]] = {}  # each host's latest upset: its slot, and when
        self._speeds = Speeds()
        self._links = LossyLinks()
        self._round = (0, -inf)  # the step of the latest, and when it was taken
        self._next: tuple[int, float] | None = None  # a later step, and when it was first seen
        self._blocks: deque[tuple[range, int]] = deque()  # yet to be timed, each with its step
        self._timed_from: dict[int, int] = {}  # a step, by replica
        self._trials: dict[int, list[Timed]] = {}  # by replica, for the next round
        self._on_trial: set[int] = set()  # replicas whose latest times are of one
        self._last_sit_out: tuple[records.SitOut | None, int] = None, 0  # with its stamp
        self.upsets: dict[str, deque[_Upset]] = {}

    @property
    def slow(self) -> tuple[SlowHost, ...]:
        found = ((x, slowdown(x)) for x in map(self._as_it_stands, self._speeds.slow.values()))
        hosts = (SlowHost(seen.host, *each, seen.delay_s) for seen, each in found if each)
        return tuple(sorted(hosts, key=lambda host: (-host.delay_s, -host.ratio)))

    def snapshot(self) -> _Kept:
        return self.upsets, self._last_sit_out

    def restore(self, kept: _Kept) -> None:
        self.upsets, self._last_sit_out = kept

    def apply(self, entry: Entry) -> None:
        state, record = self._state, entry.record
        if isinstance(record, records.Ruling):
            self._speeds.doubt(record.verdict.hosts)
        elif isinstance(record, records.Dismiss):
            verdicts = (state.incidents[number - 1].verdict for number in record.incidents)
            slow = (each for each in verdicts if each.findings[0].trouble == "slow")
            self._speeds.forget(host for verdict in slow for host in verdict.hosts)
        for closing in records.closings_of(record):  # their verdict has answered for these
            self.upsets = {h: each for h, each in self.upsets.items() if h not in closing.aside}
        if (
            isinstance(record, records.SitOut)
            and not self._was_shared(entry, record)
            and record.upset
        ):
            upsets = self.upsets.setdefault(record.upset, deque(maxlen=MAX_UPSETS + 1))
            if not upsets or _is_another(record, upsets[-1]):
                upsets.append(_Upset(state.slot - 1, record, entry.wall_ns))
        elif isinstance(record, records.Admit):
            lagged = (replica for replica in record.replicas if has_lagged(state, replica))
            self._trials |= {replica: list(self._tried(replica)) for replica in lagged}
        elif isinstance(record, records.Healed):
            joined = (replica for replica in record.replicas if state.replicas.since(replica))
            self._timed_from.update(dict.fromkeys(joined, self._roster.step + STEPS_UNTIMED + 1))
            for upset in (each[-1] for each in self.upsets.values() if not each[-1].out_ns):
                if upset.record.replicas[0] in record.replicas:
                    upset.out_ns = entry.wall_ns - upset.wall_ns
        elif (isinstance(record, records.Release) and not (record.incident or record.eviction)) or (
            isinstance(record, records.Note) and record.topic == SHARED
        ):
            self.upsets = {h: each for h, each in self.upsets.items() if h not in record.hosts}
        elif isinstance(record, records.Begin):
            self._speeds, self._round, self._timed_from = Speeds(), (0, -inf), {}
            self._blocks, self._trials, self._on_trial = deque(), {}, set()
            self._links, self.upsets = LossyLinks(), {}
        elif plan := records.plan_of(record):
            self._speeds.keep_only(state.places, plan.replicas)
            self._trials = {r: each for r, each in self._trials.items() if r not in plan.replicas}
            if plan.scope == "full":
                self._speeds.forget_samples()
                self._round, self._next, self._timed_from = (0, -inf), None, {}

    def _was_shared(self, entry: Entry, record: records.SitOut) -> bool:
        """Whether another host had just gone in the same way. Its upset is then taken back."""
        (last, at_ns), self._last_sit_out = self._last_sit_out, (record, entry.wall_ns)
        if last is None or entry.wall_ns - at_ns >= TOGETHER_NS:
            return False
        if {*record.hosts} <= {*last.hosts} or _cause(record) != _cause(last):
            return False
        if (upsets := self.upsets.get(last.upset)) and upsets[-1].record == last:
            upsets.pop()
            self.upsets = {host: each for host, each in self.upsets.items() if each}
        return True

    def look(self, now_s: float) -> None:
        """Takes a round once every host has had time to tell of a new step."""
        roster, timing = self._roster, self._roster.timing
        for host, upsets in self.upsets.items():
            if self._met.get(host, (None,))[0] != upsets[-1].slot:
                self._met[host] = upsets[-1].slot, now_s
                self._company.follow(host)
        if not self._state.job.elastic:
            self._company.look(now_s)
            self._links.look(
                roster.stuck_paths(),
                lambda host: not roster.is_heard(host, now_s) or roster.beats[host].unplugged,
                now_s,
            )
        if self._next is None and roster.step > self._round[0]:
            self._next = roster.step, now_s
        every_s = max(ROUND_EVERY_S, ROUND_S_PER_HOST * len(self._state.places))
        if self._next is None or now_s - self._round[1] < every_s:
            return
        if now_s - self._next[1] >= BEATS_TO_HEAR_ALL * timing.heartbeat_s:
            step, self._next = self._next[0], None
            job = self._state.job
            count = max(1, min(len(job.hosts) // BLOCK_HOSTS, job.dp // MIN_BLOCK_REPLICAS))
            self._blocks = deque((range(first, job.dp, count), step) for first in range(count))
            self._round = roster.step, now_s  # no host's step is taken twice
            self.time_a_block()

    def time_a_block(self) -> bool:
        """Goes on with the round, if one is under way. Returns whether any of it is left."""
        if self._blocks:
            step_s = self._roster.motion.step_s(self._roster.timing)
            self._speeds.take_round(self._times(*self._blocks.popleft()), step_s)
        return bool(self._blocks)

    def next_record(self, now: Now) -> Record | None:
        state = self._state
        if not state.running or state.view.stopping:
            return None
        if shared := self._shared_outage(now.mono_s):
            return shared
        slow = self._speeds.slow if len(self._speeds.slow) <= MAX_NAMED else {}
        found: dict[str, Laggard] = {
            **{host: self._as_it_stands(x) for host, x in slow.items() if self._counts(x, now)},
            **{seen.host: seen for seen in self._flaky(now)},
            **{seen.host: seen for seen in self._lossy(now.mono_s)},
            **{seen.host: seen for seen in self._crawling() if self._counts(seen, now)},
        }
        unswapped = [each for each in self._incidents("slow", "flaky") if not each.closing]
        named = {host for each in (*unswapped, *state.held()) for host in each.verdict.hosts}
        due = chain(
            (self._follow_up(each, found.get(each.verdict.hosts[0]), now) for each in unswapped),
            (self._name(seen, now) for host, seen in found.items() if host not in named),
            map(self._confirmation, self._incidents("slow")),
        )
        return next(filter(None, due), None)

    def _follow_up(self, incident: Incident, seen: Laggard | None, now: Now) -> Record | None:
        state, (host,) = self._state, incident.verdict.hosts
        if host not in state.places:
            sanctions = Sanctions(state, now.wall_ns)
            closing = sanctions.close(incident.number, incident.verdict, "replaced", LOST_ITS_PLACE)
            return records.Close((closing,))
        if seen is None:
            # An unchanged script is not timed, so only a long time with no losses can show it.
            listened_s = now.mono_s - self._roster.listening_since_s
            is_over = self._is_up_to_speed(host) if state.job.elastic else listened_s > REMEMBERED_S
            return records.Dismiss((incident.number,)) if is_over else None
        plan = self._plan(incident.number, incident.verdict, seen, now)
        return records.Replan(plan) if plan and not state.job.policy.observe_only else None

    def _confirmation(self, incident: Incident) -> Record | None:
        state, (host,) = self._state, incident.verdict.hosts
        if not _is_in_doubt(incident):
            return None
        successor = state.view.holder(state.job, state.topology.place(incident.verdict.ranks[0]))
        if successor in ("", host) or not self._is_up_to_speed(successor):
            return None
        reason = f"{successor} keeps up in the same place"
        return records.Close((records.Closing(incident.number, "confirmed", reason),))

    def _counts(self, seen: Slowness, now: Now) -> bool:
        is_heard = self._roster.is_heard(seen.host, now.mono_s)
        return is_heard and slowdown(seen) is not None and not self._is_its_work(seen)

    def _is_its_work(self, seen: Slowness) -> bool:
        """Whether this place has been about as slow before, under two hosts in a row."""
        work = max((each.work_ratio for each in self._swapped_at(seen.host)), default=0.0)
        return (found := slowdown(seen)) is not None and found.ratio < NAMED_RATIO * work

    def _name(self, seen: Laggard, now: Now) -> Record | None:
        if isinstance(seen, Upsets | Losses):
            return self._rule(seen, now)
        if not _is_worth_naming(seen) or (found := slowdown(seen)) is None:
            return None
        earlier = next(self._swapped_at(seen.host), None)
        if earlier is None or not _is_in_doubt(earlier):
            return self._rule(seen, now)
        return records.Release(
            earlier.verdict.hosts, automatic=True, incident=earlier.number, work_ratio=found.ratio
        )

    def _rule(self, seen: Laggard, now: Now) -> Record | None:
        state = self._state
        bundle = bundles.Bundle(
            job=state.job,
            views=(state.view,),
            events=(),
            laggard=seen,
        )
        if (verdict := attribute(bundle)) is None:
            return None
        plan = self._plan(len(state.incidents) + 1, verdict, seen, now)
        if state.job.policy.observe_only:
            return records.Ruling(verdict, bundles.encode(bundle), would_plan=plan)
        return records.Ruling(verdict, bundles.encode(bundle), plan)

    def _plan(self, number: int, verdict: Verdict, seen: Laggard, now: Now) -> Plan | None:
        """One that only swaps, and that costs less than keeping the host."""
        state, timing = self._state, self._roster.timing
        if state.paused:
            return None
        # The job is no quicker until all of the slow hosts have gone.
        going = {seen.host} | (self._very_slow() if seen.host in self._speeds.slow else set())
        supply = dataclasses.replace(self._supplies.at(now), suspected=going)
        if len(supply.spares) < len(going):
            return None
        plan = Planner(state, supply, {number: verdict}).for_failure()
        if not isinstance(plan, Plan) or plan.scope == "full" or plan.parked:
            return None
        if state.places[seen.host] not in plan.moves:
            return None
        step_s = self._roster.motion.step_s(timing)
        swap_s = len(going) * len(plan.replicas) * (timing.resync_s + REJOIN_STEPS * step_s)
        earlier = state.incidents[number - 1 : number]
        named_s = (now.wall_ns - earlier[0].wall_ns) / 1e9 if earlier else 0.0
        return plan if swap_s < self._keeping_s(seen, step_s, HORIZON_S + named_s) else None

    def _very_slow(self) -> set[str]:
        slow = (seen for seen in self._speeds.slow.values() if not self._is_its_work(seen))
        return {seen.host for seen in slow if _is_worth_naming(seen)}

    def _keeping_s(self, seen: Laggard, step_s: float, horizon_s: float) -> float:
        """In seconds of one replica's training, like the cost of a swap."""
        if isinstance(
            seen, Upsets | Losses
        ):  # as many more are to be expected, and each one a risk
            return inf
        if seen.of_passes or seen.sits_out:  # it will train no more
            return inf
        state = self._state
        members = len(state.replicas_on([seen.host]).union(state.view.members(state.job)))
        return members * horizon_s * seen.delay_s / max(step_s, seen.samples[-1].own_s)

    def _times(self, replicas: range, step: int) -> Iterator[Timed]:
        state, topology = self._state, self._state.topology
        out = state.replicas.unproven
        tried = {replica for replica in self._trials if replica in replicas}
        self._on_trial |= tried
        for replica in tried:
            yield from self._trials.pop(replica)
        for replica in (r for r in replicas if r not in out and r not in tried):
            first = max(step, self._timed_from.get(replica, 0))
            for place in topology.places_of(replica):
                host, duty = self._duty(replica, place)
                if duty and duty.computed_s > 0 and duty.step >= first:
                    self._on_trial.discard(replica)
                    yield Timed(host, replica, topology.shard(duty.first_rank), duty.computed_s)

    def _tried(self, replica: int) -> Iterator[Timed]:
        topology = self._state.topology
        for host, duty in (self._duty(replica, place) for place in topology.places_of(replica)):
            if duty and duty.phase == "ready" and duty.attempt_s > 0:
                yield Timed(host, replica, topology.shard(duty.first_rank), duty.attempt_s)

    def _as_it_stands(self, seen: Slowness) -> Slowness:
        is_out = not self._on_trial.isdisjoint(self._state.replicas_on([seen.host]))
        return replace(seen, delay_s=0.0, sits_out=True) if is_out else seen

    def _crawling(self) -> Iterator[Slowness]:
        state, topology = self._state, self._state.topology
        step_s = self._roster.motion.step_s(self._roster.timing) if state.replicas.sitting else 0.0
        for replica in state.replicas.sitting:
            for place in topology.places_of(replica):
                host, duty = self._duty(replica, place)
                if duty is None or not duty.long_passes_s:
                    continue
                shard, members = topology.shard(duty.first_rank), state.view.members(state.job)
                twins = (self._duty(r, topology.place(topology.rank(r, shard)))[1] for r in members)
                longest_s = [_longest_pass_s(twin) for twin in twins if twin and twin.usual_s]
                if longest_s:
                    samples = tuple(Sample(each, median(longest_s)) for each in duty.long_passes_s)
                    yield Slowness(host, samples, 0.0, 0.0, 0.0, step_s, of_passes=True)

    def _duty(self, replica: int, place: int) -> tuple[str, Duty | None]:
        view = self._state.view
        host = view.holder(self._state.job, place)
        duties = self._roster.beats[host].duties if host in self._roster.beats else ()
        ours = (
            d for d in duties if (d.replica, d.generation) == (replica, view.generation(replica))
        )
        return host, next(ours, None)

    def _shared_outage(self, now_s: float) -> records.Note | None:
        """A switch that has flapped once may also be behind those that looked like one host's."""
        for host, (_, at_s) in self._met.items():
            is_new = host in self.upsets and now_s - at_s <= 2 * self._company.hindsight_s
            if is_new and (others := self._company.of(host, at_s)):
                text = f"{host} dropped out with {brief(others)}, so it counts against none of them"
                return records.Note(SHARED, text, hosts=(host, *others))
        return None

    def _lossy(self, now_s: float) -> Iterator[Losses]:
        """Likewise, with only the spells since the last that it shared."""
        company = self._company
        for seen in self._links.seen(now_s):
            own: tuple[Spell, ...] = ()
            for spell in (each for each in seen.spells if each.ago_s >= company.hindsight_s):
                own = () if company.of(seen.host, now_s - spell.ago_s) else (*own, spell)
            if own:
                yield Losses(seen.host, own)

    def _flaky(self, now: Now) -> Iterator[Upsets]:
        for host, upsets in self.upsets.items():
            slot, at_s = self._met.get(host, (None, inf))
            is_in_doubt = slot != upsets[-1].slot or now.mono_s - at_s < self._company.hindsight_s
            if is_in_doubt and not self._is_named(host):
                continue
            is_recent = now.wall_ns - upsets[0].wall_ns < UPSETS_WITHIN_NS
            if len(upsets) > MAX_UPSETS and is_recent and host in self._state.places:
                yield Upsets(
                    host,
                    tuple(each.slot for each in upsets),
                    tuple(each.record.reason for each in upsets),
                    within_s=(upsets[-1].wall_ns - upsets[0].wall_ns) / 1e9,
                    out_s=sum(each.out_ns for each in upsets) / 1e9,
                    wall_ns=tuple(each.wall_ns for each in upsets),
                )

    def _is_named(self, host: str) -> bool:
        return any(host in e.verdict.hosts and not e.closing for e in self._incidents("flaky"))

    def _incidents(self, *troubles: str) -> Iterator[Incident]:
        for incident in reversed(self._state.laggards()):
            if incident.verdict.findings[0].trouble in troubles:
                yield incident

    def _swapped_at(self, host: str) -> Iterator[Incident]:
        """The incidents in which its place lost a slow holder, latest first."""
        rank = self._state.topology.ranks_at(self._state.places[host])[0]
        return (e for e in self._incidents("slow") if e.plan and rank in e.verdict.ranks)

    def _is_up_to_speed(self, host: str) -> bool:
        """A coordinator that has just started has seen nothing against it yet."""
        state = self._state
        if (seen := self._speeds.slow.get(host)) and self._is_its_work(seen):
            return True
        replicas = state.replicas_on([host]).difference(state.view.parked)
        return bool(replicas) and all(
            replica not in state.replicas.unproven and self._speeds.has_kept_up(host, replica)
            for replica in replicas
        )


def _cause(record: records.SitOut) -> str:
    """In words, without its host."""
    return record.reason.split("; ")[0].partition(": ")[2]


def _is_another(record: records.SitOut, last: _Upset) -> bool:
    """It may be the same one, in another of its replicas or in one more try to form a group.

    A link that loses packets can drop a replica again before it has trained.
    """
    came_back = record.replicas == last.record.replicas and UNFORMED not in record.reason
    return bool(last.out_ns) or came_back


def _is_in_doubt(incident: Incident) -> bool:
    """Whether nothing has yet shown if the host that it swapped was slow, or its work."""
    return incident.is_unconfirmed and not incident.work_ratio


def _is_worth_naming(seen: Slowness) -> bool:
    found = slowdown(seen)
    is_material = seen.samples[-1].own_s - seen.samples[-1].twins_s >= MIN_NAMED_SHARE * seen.step_s
    return found is not None and found.ratio >= NAMED_RATIO and is_material


def _longest_pass_s(duty: Duty) -> float:
    return max([duty.usual_s, *(lull.lasted_s for lull in duty.lulls)])
