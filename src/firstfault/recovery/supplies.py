"""Which hosts a plan could use right now, by the ledger and by what this coordinator hears."""

from collections import Counter
from collections.abc import Collection, Iterable
from functools import partial
from itertools import filterfalse

from firstfault.effects import Now, Send
from firstfault.job.spec import Job
from firstfault.observe.roster import ENDED, Roster
from firstfault.observe.supply import Supply
from firstfault.pool.paths import DeadPaths
from firstfault.recovery.by_slot import by_slot, pool_of
from firstfault.recovery.replicas import State
from firstfault.recovery.state import JobState
from firstfault.recovery.stranded import StrandedSpares
from firstfault.recovery.writers import Lookouts, ended_below


def is_unfit(host: str, job: Job, state: JobState, roster: Roster, now_s: float) -> bool:
    """Whether its own word is that no rank should start there: in any place, old or new."""
    if (beat := roster.beats.get(host)) is None or roster.may_be_heard_elsewhere(host, now_s):
        return False
    if beat.leaving and state.running and state.job.elastic:
        return True  # the others would wait for a joiner that nobody starts
    is_news = beat.slot >= state.released.get(host, 0)
    # A noted record lets a host keep its place, for as long as no spare can take it.
    is_noted = beat.duties and host in state.standings.noted
    is_idle = all(duty.phase in ENDED for duty in beat.duties)
    is_broken = beat.broken and is_news and not is_noted
    is_leaving = beat.leaving and roster.is_heard(host, now_s)  # or else another launcher may come
    return is_idle and (is_broken or is_leaving or not state.is_fit(host, beat, job))


def has_begun(state: JobState, roster: Roster) -> bool:
    """Whether a step has been trained since every rank was last started."""
    restore = state.view.restore
    return state.has_trained or roster.step > (restore.step if restore else 0)


def owes_ranks(host: str, state: JobState, roster: Roster) -> bool:
    """Whether the job waits for ranks that this host is not known to have started."""
    view, beat = state.view, roster.beats.get(host)
    if not (beat or state.job.elastic) and view.lineage <= roster.missed_to:
        return False  # it may run a script that never communicates, and so never trains
    begun = {(duty.replica, duty.generation) for duty in (beat.duties if beat else ())}
    replicas = filter(view.trains, state.replicas_on([host]))
    return any((replica, view.generation(replica)) not in begun for replica in replicas)


def being_checked(state: JobState, roster: Roster, now_s: float) -> list[str]:
    """Holders that the job waits for, and whose ranks start once their health checks end."""
    return [
        host
        for host in sorted(state.places.keys() & (roster.idle & roster.unhealthy))
        if (beat := roster.beats[host]).begun == state.begun and not beat.healthy
        if any(map(state.view.trains, state.replicas_on([host])))
        if roster.is_heard(host, now_s) and not is_unfit(host, state.job, state, roster, now_s)
    ]


@by_slot
def _listed(state: JobState) -> frozenset[str]:
    return frozenset(state.job.hosts)


class Supplies:
    def __init__(self, state: JobState, roster: Roster) -> None:
        self._state, self._roster = state, roster
        self._stranded = StrandedSpares(state, roster)
        self._paths = DeadPaths(roster)
        self.lookouts = Lookouts(state, roster)

    def look(self, doubted: Collection[str], now_s: float) -> list[Send]:
        """Returns the asks that show what a plan could use. `doubted` hosts probe no spare."""
        across = self._paths.look(self._state.hosts.paths, now_s)
        return self._stranded.look(doubted, now_s) + across + self.lookouts.asks(now_s)

    def why_none(self) -> str:
        """For an operator who sees idle hosts, while a replica waits for one."""
        return self._stranded.words()

    def idle(self, now: Now) -> list[str]:
        """The spares that are ready, in no order of preference."""
        pool = filterfalse(self._roster.stranded.__contains__, pool_of(self._state))
        return self._roster.ready_spares(pool, self._state, now.mono_s)

    def apart(self, hosts: list[str], holders: Collection[str] = ()) -> list[str]:
        """Those that may have places beside each other and the `holders`, despite dead paths."""
        return self._paths.usable(hosts, self._state.hosts.paths, holders)

    def spares(self, now: Now, unheard: Collection[str] | None = None) -> list[str]:
        """Those that a plan could use, the best first."""
        state, ready, used = self._state, self.idle(now), _listed(self._state)
        if unheard is None:
            unheard = self._roster.missed_by_all(state, now.mono_s, among=set(ready))
        returned, struck = state.standings.returned_at_ns, state.standings.strikes
        tested = state.hosts.diagnoses.is_testing
        ready.sort(key=lambda h: (h in unheard, h in returned, h in struck, tested(h), h in used))
        return self.apart(ready, state.places)

    def at(self, now: Now) -> Supply:
        state, roster, now_s = self._state, self._roster, now.mono_s
        unheard = roster.missed_by_all(state, now_s)
        # This coordinator may have heard less than the ledger holds, and earlier ones get pruned.
        checkpoint = max(filter(None, (roster.checkpoint, state.checkpoint)), default=None)
        doubted = roster.broken | roster.leaving | roster.failed_a_test
        resting = self._resting(doubted if roster.all_run(state.job, state) else roster.beats)
        awaited = () if state.has_ever_trained or has_begun(state, roster) else unheard
        return Supply(
            self.spares(now, unheard),
            unheard,
            checkpoint,
            lost_together=roster.lost_together(now_s),
            passed_over=roster.passed_over,
            wall_ns=now.wall_ns,
            unfit={host for host in resting if is_unfit(host, state.job, state, roster, now_s)},
            unready=set(self._resting(roster.unhealthy)),
            dead=set(self._parts_that_are("down", "terminated")),
            finished=self.finished(),
            unstarted={host for host in awaited if owes_ranks(host, state, roster)},
            ended=self._ended_writers(now_s),
            unseen=partial(self.lookouts.unseen, now_s),
        )

    def _resting(self, hosts: Iterable[str]) -> list[str]:
        """The holders among them that have no ranks, or one that does not train, or that leave."""
        roster, placed = self._roster, filter(self._state.places.__contains__, hosts)
        return [h for h in placed if h in roster.idle or h in roster.phases or h in roster.leaving]

    def finished(self) -> set[int]:
        """The replicas of which every script has run to its end."""
        hosts, places_of = self._parts_that_are("finished"), self._state.topology.places_of
        heard = {replica for replica, count in hosts.items() if count == len(places_of(replica))}
        return heard | self._state.replicas.that_are(State.FINISHED)

    def _parts_that_are(self, *phases: str) -> Counter[int]:
        """How many hosts of each replica are in one of these phases."""
        roster, view = self._roster, self._state.view
        return Counter(
            duty.replica
            for host in roster.phases
            for duty in roster.beats.standing[host].duties
            if duty.phase in phases and duty.generation == view.generation(duty.replica)
        )

    def _ended_writers(self, now_s: float) -> dict[str, int]:
        state, roster = self._state, self._roster
        heard = sorted(host for host in state.writers if roster.is_heard(host, now_s))
        told = ((host, ended_below(host, roster.beats[host], state)) for host in heard)
        return {host: below for host, below in told if below is not None}
