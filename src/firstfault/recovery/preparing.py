"""When a replica's successor is prepared, and when it is given up. Neither is a plan.

A successor is *wanted* for a replica that an eviction is to move, and for one that sits out under
a verdict whose plan has yet to come. The second kind may come to nothing, so it is prepared only
while that leaves half the pool unreserved. Either needs a spare for every host of the replica,
since a host has room for only one process of each rank.

A successor is given up once it is not wanted, or has failed: a process ended or stuck, a spare is
lost, or it has taken too long. Nobody is blamed for that, and its spares are tested. A spare that
is merely not heard is not lost: a new successor and those tests would only add to an overload.
"""

from collections.abc import Collection, Iterable, Mapping
from dataclasses import dataclass

from firstfault.attribution.verdict import Trouble
from firstfault.effects import Now
from firstfault.job import hostlist
from firstfault.job.view import Preparation
from firstfault.observe.roster import RECONNECT_S, Roster
from firstfault.records import Prepare, Unprepare
from firstfault.recovery.healing import SLOW_HEALING, deadline_s
from firstfault.recovery.placement import places_of
from firstfault.recovery.planner import Planner
from firstfault.recovery.replicas import State
from firstfault.recovery.state import JobState
from firstfault.recovery.successors import MAX_FAILURES
from firstfault.recovery.supplies import Supplies, readiness_on

# With any other, the plan that is held would restart the replica in place, or is not wanted.
_MOVES_ITS_REPLICA: tuple[Trouble, ...] = ("absent", "cut", "stuck")

Block = tuple[int, ...]  # replicas that can only move together


def blocks_on(state: JobState, hosts: Iterable[str]) -> dict[Block, list[str]]:
    """The replicas that these hosts serve, each with its own of them."""
    found: dict[Block, list[str]] = {}
    for host in hosts:
        if block := tuple(sorted(state.topology.closure(state.replicas_on([host])))):
            found.setdefault(block, []).append(host)
    return found


def can_be_prepared(state: JobState, block: Block) -> bool:
    """Whether it could move to spares whole, and take its state from replicas that stay."""
    topology, job, own = state.topology, state.job, set(block)
    staying = job.dp - len(own.union(state.view.parked))
    shares_no_host = all(topology.replicas_at(p) <= own for p in places_of(topology, block))
    has_a_try = len(state.successors.failures.get(block[0], ())) < MAX_FAILURES
    has_twins = job.elastic and state.has_trained and staying >= job.min_replicas
    return has_twins and shares_no_host and has_a_try and own.isdisjoint(state.view.parked)


def allowed_s(state: JobState) -> float:
    """For a successor to get ready."""
    return SLOW_HEALING * deadline_s(state.job.timing)


@dataclass
class _Watch:
    """Of one successor, on this coordinator's clock."""

    since_s: float
    usable_at_s: float


class Preparing:
    def __init__(self, state: JobState, roster: Roster, supplies: Supplies) -> None:
        self._state, self._roster, self._supplies = state, roster, supplies
        self._watches: dict[int, _Watch] = {}  # by ticket

    def next_record(
        self, moving: Mapping[Block, list[str]], may_prepare: bool, now: Now
    ) -> Prepare | Unprepare | None:
        """`moving` has the evicted hosts that train on until they have successors."""
        state, now_s, known = self._state, now.mono_s, self._watches
        self._watches = {
            each.ticket: known.get(each.ticket) or _Watch(now_s, now_s)
            for each in state.successors.open
        }
        origins = self._origins()
        if not (moving or origins or self._watches) or self._roster.is_deaf(now_s):
            return None
        for each in state.successors.open:
            if each.replicas not in moving and each.replicas not in origins:
                return Unprepare(each.replicas, "it is no longer needed")
            if record := self._if_failed(each, now_s):
                return record
        return self._prepare(moving, origins, now) if may_prepare else None

    def _origins(self) -> dict[Block, list[str]]:
        findings = (each for incident in self._state.held() for each in incident.verdict.findings)
        named = (
            f for f in findings if f.outcome == "attributed" and f.trouble in _MOVES_ITS_REPLICA
        )
        return blocks_on(self._state, (host for each in named for host in each.hosts))

    def _prepare(
        self, moving: Mapping[Block, list[str]], origins: Mapping[Block, list[str]], now: Now
    ) -> Prepare | None:
        state = self._state
        for block, hosts in (*moving.items(), *origins.items()):
            is_due = self._trains(block) if block in moving else self._is_worth_a_guess(block)
            if not is_due or state.view.preparation_of(block[0]):
                continue
            if can_be_prepared(state, block) and (
                moves := Planner(state, self._supplies.at(now), {}).for_a_successor(block)
            ):
                why = "is to leave" if block in moving else "may have to be replaced"
                return Prepare(block, moves, f"{hostlist.brief(hosts)} {why}")
        return None

    def _trains(self, block: Block) -> bool:
        return self._state.replicas[block[0]].state is State.TRAINING

    def _is_worth_a_guess(self, block: Block) -> bool:
        state = self._state
        needed = len(places_of(state.topology, block))
        would_move_whole = state.job.policy.swap == "replica" or needed == 1
        leaves_half = 2 * (len(state.successors.reserved) + needed) <= len(state.pool())
        is_out = state.replicas[block[0]].state is State.OUT
        return is_out and would_move_whole and leaves_half and not state.paused

    def _if_failed(self, each: Preparation, now_s: float) -> Unprepare | None:
        watch, spares = self._watches[each.ticket], each.moves.values()
        how_far = {host: readiness_on(host, each, self._roster) for host in spares}
        if failed := [host for host in spares if how_far[host] == "failed"]:
            told = self._roster.beats[failed[0]].successor
            error = f" ({told.error})" if told and told.error else ""
            return _failure(each, failed, "a process has ended or is stuck on", error)
        if not (unready := self._supplies.lost(spares, now_s)):
            watch.usable_at_s = now_s
        watch.usable_at_s = max(watch.usable_at_s, self._roster.listening_since_s)
        if now_s - watch.usable_at_s > RECONNECT_S + self._roster.timing.settle_s:
            return _failure(each, unready, "no sound spare is heard on")
        late = [host for host in spares if how_far[host] == "loading"]
        is_overdue = late and now_s - watch.since_s > allowed_s(self._state)
        return _failure(each, late, "it takes too long on") if is_overdue else None


def _failure(each: Preparation, hosts: Collection[str], what: str, error: str = "") -> Unprepare:
    return Unprepare(each.replicas, f"{what} {hostlist.brief(hosts)}{error}", tuple(hosts))
