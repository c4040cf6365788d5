"""Snapshots of the host, and when to send one.

A report is wanted by a change: in a rank's stillness, a port, a probe, or the age of the view.
It goes at once, unless another went within the last 30 ms; then changes share the next one.
Every snapshot is read afresh and is complete, so it answers all wants before it.

In a large job, stillness is reported only while the host is *followed*: from when a coordinator
asks until a report has said that nothing is stalled. Until then its heartbeats say that it has a
stall to tell of. A followed host that is only waiting or moving takes its turn (see `pace`).
"""

from bisect import bisect_left
from collections.abc import Iterator, Sequence
from itertools import islice
from math import inf

from firstfault.agent.core.contract import Inventory, Wait
from firstfault.agent.core.lookups import Lookups
from firstfault.agent.core.pace import Pace
from firstfault.agent.core.partners import holders_after
from firstfault.agent.core.ports import Ports
from firstfault.agent.core.probes import Prober, Purpose
from firstfault.agent.core.process import Process
from firstfault.agent.core.recorder import Recorder
from firstfault.agent.core.stillness import COALESCE_S, LONG_STILL_S, PAST_S, Pauses, Stillness
from firstfault.agent.core.supervisor import Supervisor
from firstfault.agent.core.traffic import Traffic
from firstfault.effects import Now
from firstfault.evidence.events import LAST_POSITIONS
from firstfault.evidence.positions import SHARED_WAITS, NotedRecord, Outage, Snapshot
from firstfault.job import channels
from firstfault.job.spec import MAX_STALL_LIMIT_S, Job, Timing
from firstfault.job.view import View
from firstfault.wire.messages import Untold

MAX_PROBED_MEMBERS = 32
STANDING_PROBES = 3

_TEXTS = {
    "stall": "ranks hold still, or have ended",
    "moving": "positions",
    "probe": "probe results",
}
_NO_WAIT = Wait()
MAX_RAISED_CHARS = 300
MAX_RESENDING = 32
DORMANT_S = MAX_STALL_LIMIT_S - 2 * LONG_STILL_S  # nobody looks at the start of a stillness
MAX_MAIN_STILL_S = 3600.0
LONG_STUCK_S = 0.6  # two time-outs in a row, which congestion alone seldom brings


class Reporter:
    def __init__(
        self,
        supervisor: Supervisor,
        recorder: Recorder,
        prober: Prober,
        ports: Ports,
        pauses: Pauses,
        pace: Pace,
        inventory: Inventory,
        now_s: float,
    ) -> None:
        self._inventory = inventory
        self._supervisor = supervisor
        self._recorder = recorder
        self._prober = prober
        self._ports, self._pauses = ports, pauses
        self._stillness = Stillness(supervisor, pauses)
        self._traffic = Traffic()
        self.lookups = Lookups(inventory, pauses)
        self._own_lookups = Lookups(inventory, pauses)  # which nobody asked for, and are no news
        self._timing = Timing()
        self.view = 0  # the highest number known here, from orders or from a rank
        self._regroup = -1
        self._started_at_s = self._regroup_at_s = now_s
        self._settled_at_s = inf  # when the view is old enough for laggards to stand out
        self._port_was_down = False
        self._port_settles_at_s = inf  # when probes have had time to find that it is back
        self.pace = pace
        self.noted: NotedRecord | None = None
        self.awaits_a_record = False  # of deaths, whose snapshot will tell of every stall here
        self.died_in = -1  # the latest generation with a record of a death
        self._wanted = ""
        self._turn_at_s = inf  # for a routine report
        self._asked = False
        self._watched_until_s = -inf
        self._told: Untold = ""  # the stall that its latest snapshot showed
        self._reported_at_s = -inf
        self._reported_spots: list[object] | None = None
        self._relay_asked_at_s = self._stood_at_s = -inf
        self._steps: tuple[object, float] = ((), -inf)  # as a relay last found them, and since when

    @property
    def look_at(self) -> float:
        settles_at_s = min(self._settled_at_s, self._port_settles_at_s)
        return min(self._stillness.wake_at, self._ports.wake_at, settles_at_s)

    @property
    def report_at(self) -> float:
        blocked = not self._wanted or self._recorder.urgent_is_full
        if blocked:
            return inf
        soonest_s = self._reported_at_s + COALESCE_S
        return max(soonest_s, self._turn_at_s) if self._turn_at_s < inf else soonest_s

    @property
    def untold(self) -> Untold:
        return "" if self.pace.pushes or self._told or self.awaits_a_record else self._stall()

    @property
    def long_stuck(self) -> tuple[str, ...]:
        resending = self._traffic.resending[:MAX_RESENDING] if self._supervisor.current else ()
        return tuple(each.host for each in resending if each.stuck_s >= LONG_STUCK_S)

    def is_followed(self, now_s: float) -> bool:
        return self.pace.pushes or bool(self._told) or now_s < self._watched_until_s

    def set_job(self, job: Job | None) -> None:
        self._stillness.job = job or Job(hosts=())
        self._timing = self._prober.timing = self._stillness.job.timing
        self.pace.set_job(job)
        self._traffic = Traffic()  # another job may use other ports

    def learn(self, view: View, now_s: float) -> None:
        self._stillness.announced = view
        self._learn(view.number, view.regroup, view.epoch, now_s)

    def look(self, now_s: float) -> None:
        kind, is_followed = self._stillness.look(now_s), self.is_followed(now_s)
        if is_followed and (kind or self.untold):
            self._want_unless_dead(kind or "stall", now_s)
        current = self._supervisor.current
        if self._told and current and not self._stillness.any_stalled:
            if self._told_only_of_the_dead():
                self._told = ""
            else:
                self.want("moving")  # also if the ranks that it told of have been replaced
        for process in current:
            at = process.progress
            if at.view > self.view:  # ranks gossip views, so they can be ahead of their agent
                self._learn(at.view, at.regroup, at.epoch, now_s)
        if self._look_at_waits(now_s) and is_followed:
            self.want("stall")
        for process in current:
            could_be = process.wait is not _NO_WAIT
            if process.is_dormant != (could_be and self._is_dormant(process, now_s)):
                process.is_dormant = not process.is_dormant
                self.want("stall")
        self._look_at_traffic(is_followed, now_s)
        self._own_lookups.look(now_s)
        if self.lookups.look(now_s):
            self.want("probe")
        if self._ports.look(current, self._traffic, now_s):
            self.want("stall")
        self._follow_port(now_s)
        self._keep_standing_probes(now_s)
        if self._settled_at_s <= now_s:
            self._settled_at_s = inf
            if is_followed and self._stillness.any_stalled:
                self._want_unless_dead("stall", now_s)

    def _want_unless_dead(self, kind: str, now_s: float) -> None:
        """In a large job, the records of their deaths speak for ranks until a coordinator asks."""
        current = self._supervisor.current
        all_died = all(p.ended == "crashed" and p.generation == self.died_in for p in current)
        is_spoken_for = self.awaits_a_record or (current and all_died and not self.pace.pushes)
        if is_spoken_for and now_s >= self._watched_until_s:
            self._reported_spots = None
        else:
            self.want(kind)

    def want(self, kind: str) -> None:
        if self._wanted != "stall":
            self._wanted = kind

    def watch(self, now_s: float) -> None:
        """A coordinator has a use for this host's next reports, so they take no turn."""
        self._watched_until_s = now_s + 2 * self._timing.settle_s
        if self.untold:
            self.want("stall")

    def want_if_moved(self, now_s: float, older_than_s: float = 0.0) -> None:
        self.look(now_s)
        stale = now_s - self._reported_at_s >= older_than_s
        if self.untold or (stale and self._stillness.spots() != self._reported_spots):
            self._asked = True
            self.want("stall" if self._stillness.any_stalled else "moving")

    def refresh(self, now_s: float) -> None:
        """Reports how long ranks have been still. Every coordinator asks, and one answer serves."""
        self.look(now_s)
        if now_s - self._reported_at_s >= self._timing.heartbeat_s / 2:
            self._asked = True
            self.want("stall" if self._stillness.any_stalled else "moving")

    def want_for_relay(self, now_s: float) -> None:
        """A host that keeps applying steps holds nobody up, so one snapshot in a view says it all.

        Reporting its every move would add to the backlog that may be why coordinators ask.
        """
        self.look(now_s)
        for host in self._awaited_hosts():  # coordinators cannot ask it to probe, either
            self._prober.ask(host, now_s)
        settle_s, latest = self._timing.settle_s, self._recorder.latest
        if (steps := self._stillness.steps()) != self._steps[0]:
            self._steps = (steps, now_s)
        asked_before = now_s - self._relay_asked_at_s < 2 * settle_s
        self._relay_asked_at_s = now_s
        told = asked_before and latest and latest.snapshot and latest.snapshot.view == self.view
        if not told or now_s - self._steps[1] >= settle_s:
            self.want_if_moved(now_s, older_than_s=settle_s / 2 if asked_before else 0.0)
        if self._stillness.any_stalled and now_s - self._reported_at_s >= 2 * settle_s:
            self.refresh(now_s)  # coordinators that are not heard here cannot ask for that

    def ended(self, outage: Outage, now_s: float) -> None:
        """A disturbance is over. It is told only if it outlasted the stall limit."""
        if outage.kind == "paused":
            self._pauses.host_froze(outage.lasted_s)
        if outage.lasted_s >= self._timing.stall_limit_s and self._supervisor.current:
            self.look(now_s)
            self._stillness.note(outage)
            self.want("moving")

    def send_if_due(self, now: Now) -> None:
        if self._wanted and self.pace.gap_s > COALESCE_S:
            turn_s = max(self._reported_at_s + self.pace.gap_s, now.mono_s + self.pace.hold_s)
            self._turn_at_s = min(self._turn_at_s, turn_s) if self._is_routine(now) else inf
        if self._wanted and self.report_at <= now.mono_s:
            self.look(now.mono_s)
            kind, telling = self._wanted, not self._is_routine(now)
            self._recorder.urgent(
                "report", kind, _TEXTS[kind], now, snapshot=self._take(now), telling=telling
            )

    def snapshot(self, now: Now) -> Snapshot:
        """For an urgent event that the caller records next."""
        self.look(now.mono_s)
        return self._take(now)

    def record_last_positions(self, epoch: int, now: Now) -> None:
        """Of ranks that are about to be stopped. No decision waits for it, so it goes as bulk."""
        self.look(now.mono_s)
        age_s, positions = now.mono_s - self._regroup_at_s, self._stillness.positions(now.mono_s)
        snapshot, text = Snapshot(self.view, age_s, positions), "positions before ranks are stopped"
        self._recorder.bulk("report", LAST_POSITIONS, text, -1, epoch, now, snapshot)

    def _keep_standing_probes(self, now_s: float) -> None:
        """Of the next few hosts that its ranks wait with, so each host is probed by as few."""
        if now_s - self._stood_at_s >= self._timing.settle_s and self._stillness.any_stalled:
            self._stood_at_s = now_s
            for host in self._awaited_hosts()[:STANDING_PROBES]:
                self._prober.ask(host, now_s, Purpose.STANDING)

    def _awaited_hosts(self) -> list[str]:
        """Those that its stalled ranks wait with."""
        job, current, ranks = self._stillness.job, self._supervisor.current, set[int]()
        for process in (process for process in current if process.stall):
            at = process.progress
            for op in (op for op in at.pending[:1] if channels.is_within(op.channel, job.ranks)):
                members = channels.members(op.channel)
                if (
                    len(members) > MAX_PROBED_MEMBERS
                ):  # if it cannot tell, as for the next in a ring
                    members = at.awaits or _next_members(members, process.rank, job)
                ranks.update(members)
        places = {rank // job.ranks_per_host for rank in ranks if 0 <= rank < job.ranks}
        own = current[0].rank // job.ranks_per_host if current else 0
        return holders_after(job, self._stillness.announced, own, places)

    def _follow_port(self, now_s: float) -> None:
        was_down, self._port_was_down = self._port_was_down, self._ports.down_s(now_s) is not None
        if was_down and not self._port_was_down:
            self._port_settles_at_s = now_s + self._timing.settle_s
        elif self._port_settles_at_s <= now_s:
            self._port_settles_at_s = inf
            self.want("probe")

    def _told_only_of_the_dead(self) -> bool:
        """Coordinators have dropped such a report, so a large job's hosts need not all amend it."""
        shot = self._recorder.latest.snapshot if self._recorder.latest else None
        if self.pace.pushes or not shot or shot.view >= self._regroup:
            return False
        oldest = min(process.generation for process in self._supervisor.current)
        return (
            not (shot.probes or shot.lookups or shot.ports or shot.port_down_s is not None)
            and any(at.state == "crashed" for at in shot.positions)
            and all(at.generation < oldest and not at.dormant for at in shot.positions)
        )

    def _is_routine(self, now: Now) -> bool:
        """Whether nobody has asked, and waiting cannot end here, nor was last said to."""
        watched = now.mono_s < self._watched_until_s
        if self._asked or watched or self._ports.down_at_s or self._prober.any_silent:
            return False
        return "ends" not in (self._told, self._stall())

    def _stall(self) -> Untold:
        if not self._stillness.any_stalled:
            return ""
        only_waits = all(
            not process.stall
            or (
                process.state in ("running", "failed", "loading")
                and process.progress.pending
                and process.progress.view >= self._regroup
            )
            for process in self._supervisor.current
        )
        return "waits" if only_waits else "ends"

    def _take(self, now: Now) -> Snapshot:
        now_s = now.mono_s
        self._wanted, self._reported_at_s = "", now_s
        self._turn_at_s, self._asked = inf, False
        self._reported_spots = self._stillness.spots()
        self._told = self._stall()
        return Snapshot(
            view=self.view,
            view_age_s=now_s - self._regroup_at_s,
            positions=self._stillness.positions(now_s),
            port_down_s=self._ports.down_s(now_s),
            probes=self._prober.results(now_s),
            outage=self._stillness.outage,
            port_just_back=self._port_settles_at_s < inf,
            noted=self.noted,
            stacks=self._stacks(),
            watched_s=now_s - self._started_at_s,
            raised=self._raised(),
            ports=self._ports.uses(self._traffic, now_s),
            resending=self._traffic.resending[:MAX_RESENDING],
            has_unseen_flows=self._traffic.has_unseen_flows,
            lookups=self.lookups.results(now_s),
        )

    def _look_at_waits(self, now_s: float) -> bool:
        """Whether a stalled rank now waits on something else. Its own word comes first."""
        is_news, idle = False, set(self._idle())
        for process in self._supervisor.current:
            before, at = process.wait, process.progress
            if process not in idle and not self._may_yet_be_judged(process, now_s):
                process.wait = _NO_WAIT
                continue
            moved_at_s = at.main_moved_at_s or at.moved_at_s
            seen = self._inventory.wait(process.rank, process.generation, moved_at_s)
            if at.suspended:  # whatever call it was stopped in, that is not what holds it
                seen = Wait(stack=seen.stack)
            elif at.blocked_on != "unknown":
                seen = Wait(at.blocked_on, at.blocked_name, seen.stack)
            process.wait = seen
            is_busy = seen.on == "device" or seen.manner == "spins"
            if not is_busy and (seen.on != "unknown" or seen.manner or seen.unwoken_s > 0):
                process.waited_at_s = now_s
            if seen.on in SHARED_WAITS or seen.manner == "polls":
                process.excused_at_s = now_s
            if at.allowed_s and not at.is_declared and _is_for_a_path(seen) and not seen.is_served:
                self._own_lookups.ask(seen.name, now_s)  # an allowance is for work
            has_changed = (seen.on, seen.manner) != (before.on, before.manner)
            is_news |= has_changed and (process in idle or now_s < self._watched_until_s)
        return is_news

    def _may_yet_be_judged(self, process: Process, now_s: float) -> bool:
        """It has not stalled, but no allowance or busy thread excuses it once a peer gives up."""
        at, timing = process.progress, self._timing
        if main_still_s := self._stillness.main_still_s(process, now_s):
            # A script that trains in a thread leaves its main one still for good.
            return timing.settle_s < main_still_s < MAX_MAIN_STILL_S
        is_long = now_s - at.moved_at_s >= min(timing.stall_limit_s / 2, LONG_STILL_S)
        is_done = at.state == "finished" and not self._stillness.job.elastic  # or only its loop is
        return is_long and not (process.ended or at.pending or is_done)

    def _is_dormant(self, process: Process, now_s: float) -> bool:
        at = process.progress
        # One that spins waits for no other thread, though within an allowance it may be at work.
        spins = not at.allowed_s and (process.wait.on == "device" or process.wait.manner == "spins")
        is_asleep = process.wait.unwoken_s >= DORMANT_S
        if at.allowed_s and _is_for_a_path(process.wait):
            stuck_s = self._own_lookups.stuck_s(process.wait.name, LONG_STILL_S, now_s)
            is_asleep = stuck_s >= MAX_STALL_LIMIT_S
        if not (is_asleep or spins) or at.is_declared or at.awaits or process.stall:
            return False
        excused_s = self._stillness.still_s(process, now_s) if at.allowed_s else 0.0
        return max(excused_s, self._stillness.main_still_s(process, now_s)) >= MAX_STALL_LIMIT_S

    def _look_at_traffic(self, is_followed: bool, now_s: float) -> None:
        """A stuck connection comes with a stall, and is told like one. Losses may come alone."""
        if (counters := self._inventory.counters(now_s)) is None:
            return
        traffic, current = self._traffic, self._supervisor.current
        lossy, stuck = traffic.lossy, traffic.stuck
        traffic.look(counters, current, self._stillness.job, now_s)
        if current and (traffic.lossy != lossy or (traffic.stuck != stuck and is_followed)):
            self.want("probe")

    def _stacks(self) -> dict[int, tuple[str, ...]]:
        read = (process for process in self._idle() if process.wait.stack)
        return {process.rank: process.wait.stack for process in islice(read, 1)}

    def _raised(self) -> dict[int, str]:
        for process in self._idle():
            if (error := process.words.error(process.progress.moved_at_s)) and error.site:
                return {process.rank: error.line[:MAX_RAISED_CHARS]}
        return {}

    def _idle(self) -> Iterator[Process]:
        for process in self._supervisor.current:
            at = process.progress
            if process.stall and not (process.ended or at.pending or at.state == "finished"):
                yield process

    def _learn(self, number: int, regroup: int, epoch: int, now_s: float) -> None:
        self.view = max(self.view, number)
        self._recorder.epoch = max(self._recorder.epoch, epoch)
        if regroup > self._regroup:
            self._regroup, self._regroup_at_s = regroup, now_s
            self._stillness.regroups.append((regroup, now_s))
            self._settled_at_s = now_s + self._timing.settle_s / 2 + PAST_S


def _next_members(members: Sequence[int], rank: int, job: Job) -> list[int]:
    """The first on each of the next few hosts."""
    found = []
    for _ in range(STANDING_PROBES):
        next_host_from = (rank // job.ranks_per_host + 1) * job.ranks_per_host
        found.append(rank := members[bisect_left(members, next_host_from) % len(members)])
    return found


def _is_for_a_path(wait: Wait) -> bool:
    return wait.on in ("file", "loader") and wait.name.startswith("/")
