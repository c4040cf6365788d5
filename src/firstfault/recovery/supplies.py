"""Which hosts a plan could use right now, by the ledger and by what this coordinator hears."""

from collections import Counter
from collections.abc import Collection, Iterator

from firstfault.effects import Now, Send
from firstfault.incident import Incident
from firstfault.job.switches import fabric_of
from firstfault.job.view import Preparation, Readiness, least_ready
from firstfault.observe.roster import ENDED, Roster
from firstfault.observe.supply import Supply
from firstfault.pool.paths import DeadPaths
from firstfault.recovery.replicas import State
from firstfault.recovery.state import JobState
from firstfault.recovery.stranded import StrandedSpares
from firstfault.recovery.writers import ended_below


def is_unfit(host: str, code: str, state: JobState, roster: Roster) -> bool:
    """Whether its own word is that no rank should start there: in any place, old or new."""
    if (beat := roster.beats.get(host)) is None:
        return False
    is_news = beat.slot >= state.released.get(host, 0)
    # A noted record lets a host keep its place, for as long as no spare can take it.
    is_noted = beat.duties and host in state.standings.noted
    is_idle = all(duty.phase in ENDED for duty in beat.duties)
    is_broken = beat.broken and is_news and not is_noted
    return is_idle and (is_broken or code not in ("", beat.code))


def being_checked(state: JobState, roster: Roster, now_s: float) -> list[str]:
    """Holders that the job waits for, and whose ranks start once their health checks end."""
    return [
        host
        for host in sorted(roster.idle.intersection(state.places))
        if (beat := roster.beats[host]).begun == state.begun and not beat.healthy
        if any(map(state.view.trains, state.replicas_on([host])))
        if roster.is_heard(host, now_s) and not is_unfit(host, state.job.code, state, roster)
    ]


def readiness_on(spare: str, preparation: Preparation, roster: Roster) -> Readiness:
    told = beat.successor if (beat := roster.beats.get(spare)) else None
    return told.readiness if told and told.ticket == preparation.ticket else "loading"


def behind_slow_switches(state: JobState) -> Iterator[tuple[Incident, list[str]]]:
    """Each verdict on a slow switch that hosts have left the running job for, with those hosts."""
    for incident in state.laggards() if state.running else ():
        asides = ((host, state.aside.get(host)) for host in incident.verdict.hosts)
        waiting = [host for host, why in asides if why and why.incident == incident.number]
        if waiting and incident.verdict.switches:
            yield incident, waiting


def _slow_switches(state: JobState) -> set[str]:
    kept = (each for each in state.laggards() if not each.closing)
    left = (each for each, _ in behind_slow_switches(state) if each.verdict.outcome == "attributed")
    return {switch for each in (*kept, *left) for switch in each.verdict.switches}


class Supplies:
    def __init__(self, state: JobState, roster: Roster) -> None:
        self._state, self._roster = state, roster
        self._stranded = StrandedSpares(state, roster)
        self._pool_at: tuple[int, list[str]] = -1, []  # a slot, and its pool
        self._paths = DeadPaths(roster)

    @property
    def _pool(self) -> list[str]:
        """Finding it is a walk over the job."""
        if self._pool_at[0] != self._state.slot:
            self._pool_at = self._state.slot, self._state.pool()
        return self._pool_at[1]

    def look(self, doubted: Collection[str], now_s: float) -> list[Send]:
        """Returns the asks that show which spares the job reaches. `doubted` hosts get none."""
        across = self._paths.look(self._state.hosts.paths, now_s)
        return self._stranded.look(self._pool, doubted, now_s) + across

    def why_none(self) -> str:
        """For an operator who sees idle hosts, while a replica waits for one."""
        return self._stranded.words()

    def idle(self, now: Now) -> list[str]:
        """The spares that are ready and not reserved, in no order of preference."""
        return [host for host in self._ready(now) if host not in self._state.successors.reserved]

    def lost(self, spares: Collection[str], now_s: float) -> list[str]:
        """Those that something shows to be of no use. Silence does so only at the stall limit."""
        roster, code, usable = self._roster, self._state.job.code, set(self._usable())
        silent = roster.overdue_s(now_s, roster.timing.stall_limit_s)
        return [
            host
            for host in spares
            if host not in usable
            or (
                (host in silent or roster.says_it_is_unready(host, code))
                and not roster.is_ready_spare(host, code, now_s)
            )
        ]

    def _ready(self, now: Now) -> list[str]:
        is_ready, code = self._roster.is_ready_spare, self._state.job.code
        return [host for host in self._usable() if is_ready(host, code, now.mono_s)]

    def _usable(self) -> Iterator[str]:
        """The spares that the job reaches, at full speed."""
        state = self._state
        slowed = {
            h for each in _slow_switches(state) for h in fabric_of(state.job.switches).under(each)
        }
        return (h for h in self._pool if h not in self._stranded and h not in slowed)

    def at(self, now: Now) -> Supply:
        state, roster, now_s, ready = self._state, self._roster, now.mono_s, self._ready(now)
        unheard = roster.missed_by_all(state, now_s)
        used = set(state.job.hosts)
        returned, struck = state.standings.returned_at_ns, state.standings.strikes
        untested = state.hosts.diagnoses.in_doubt
        failed = {h for each in state.successors.failures.values() for some in each for h in some}
        missed = {h for h in ready if h in unheard and not roster.is_only_late(h, now_s)}
        least_first = (used, struck, returned, untested, missed, failed, state.successors.reserved)
        tiers = {h: sum((h in each) << at for at, each in enumerate(least_first)) for h in ready}
        ready.sort(key=tiers.__getitem__)
        # One that ambiguous verdicts keep naming may be sound, or hide its fault from every test.
        ready = [host for host in ready if len(state.standings.of(host, "origin")) < 2] or ready
        ready = self._paths.usable(ready, state.hosts.paths, state.places)
        # This coordinator may have heard less than the ledger holds, and earlier ones get pruned.
        checkpoint = max(filter(None, (roster.checkpoint, state.checkpoint)), default=None)
        # A host with no ranks is in `idle`, and one with a rank that has ended is in `phases`.
        resting = [host for host in (*roster.idle, *roster.phases) if host in state.places]
        return Supply(
            ready,
            unheard,
            checkpoint,
            wall_ns=now.wall_ns,
            tiers=tiers,
            unfit={host for host in resting if is_unfit(host, state.job.code, state, roster)},
            unready={host for host in resting if not roster.beats[host].healthy},
            dead=set(self._parts_that_are("down", "terminated")),
            finished=self.finished(),
            ended=self._ended_writers(now_s),
            prepared=self._prepared(ready),
        )

    def finished(self) -> set[int]:
        """The replicas of which every script has run to its end."""
        hosts, places_of = self._parts_that_are("finished"), self._state.topology.places_of
        heard = {replica for replica, count in hosts.items() if count == len(places_of(replica))}
        return heard | self._state.replicas.that_are(State.FINISHED)

    def _prepared(self, ready: Collection[str]) -> dict[int, Readiness]:
        how_far = {
            each.ticket: least_ready(
                readiness_on(h, each, self._roster) for h in each.moves.values()
            )
            for each in self._state.successors.open
            if set(each.moves.values()).issubset(ready)
        }
        return {ticket: each for ticket, each in how_far.items() if each != "failed"}

    def _parts_that_are(self, *phases: str) -> Counter[int]:
        """How many hosts of each replica are in one of these phases."""
        roster, view = self._roster, self._state.view
        return Counter(
            duty.replica
            for host in roster.phases
            for duty in roster.beats[host].duties
            if duty.phase in phases and duty.generation == view.generation(duty.replica)
        )

    def _ended_writers(self, now_s: float) -> dict[str, int]:
        state, roster = self._state, self._roster
        heard = sorted(host for host in state.writers if roster.is_heard(host, now_s))
        told = ((host, ended_below(host, roster.beats[host], state)) for host in heard)
        return {host: below for host, below in told if below is not None}
