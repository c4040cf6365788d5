"""Tells one rank's trouble from the whole job's, by what its twins did at the same point."""

from collections.abc import Container
from dataclasses import dataclass, field

from firstfault.attribution.case import Case
from firstfault.attribution.verdict import Link
from firstfault.evidence.positions import Position
from firstfault.job import channels
from firstfault.job.spec import STOPPED_FACTOR

TWINS_ASKED = 4  # for fresh positions; one that is ahead is enough


@dataclass(frozen=True)
class Twins:
    ahead: bool  # one got past the point where this rank stopped
    mostly_alike: bool  # more than half stopped in the same way
    all_held: bool  # all have stopped, so none will get any further
    links: list[Link] = field(default_factory=list)
    # That twin has since held still. If a shared stall has only just ended, one twin's report
    # that it moved can arrive before this rank's own.
    settled: bool = False
    all_blocked: bool = False  # and each waits on another rank; an idle one may only be slow
    held_by_it: bool = False  # and one waits on this rank, directly or not
    as_far: bool = False  # and one has come as far as this rank, as nothing else stopped it


def progress(position: Position) -> tuple[int, int, int]:
    return position.view, position.step, position.enqueued


def compare_with_twins(
    case: Case, rank: int, position: Position | None, alike: Container[int]
) -> Twins:
    facts, topology = case.facts, case.facts.topology
    replica = topology.replica(rank)
    twins = _training_twins(case, rank)
    left_behind = position is not None and position.view < facts.view.regroup
    seen = any(facts.positions[twin] or not facts.agent_is_down(facts.host(twin)) for twin in twins)
    by_peers = not twins or (not seen and topology.shards > 1)
    by_peers |= not (facts.view.trains(replica) or left_behind)
    if by_peers:  # it has no twin in sight, or none that runs the same code at the moment
        twins = [peer for peer in topology.ranks_of(replica) if peer != rank]
    host_here = facts.host(rank)
    others = [twin for twin in twins if twin not in alike]
    mostly_alike = len(twins) > 2 * len(others)
    if by_peers:  # ranks that share a host may share its trouble, so they prove nothing
        mostly_alike &= not others or any(t in alike and facts.host(t) != host_here for t in twins)
    others = [twin for twin in others if not _joins(case, facts.positions[twin])]
    mostly_alike |= not others and not by_peers  # no twin is left to show otherwise
    all_held, all_blocked, moving = True, True, None
    for twin in others:
        theirs = facts.positions[twin]
        host = facts.host(twin)
        ahead = theirs and position and _is_ahead(case, theirs, position, by_peers)
        # A twin whose neighbours have just failed may be a moment from failing too.
        if theirs and ahead and (host == host_here or not _has_crashed(case, host)):
            links = _got_past(case, twin)
            if facts.held(theirs) or theirs.state == "ready":
                return Twins(True, mostly_alike, False, links, settled=True)
            moving = moving or Twins(True, mostly_alike, False, links)
        # A crashed twin whose record is still on its way may turn out to be alike.
        all_held &= bool(theirs and facts.held(theirs) and theirs.state != "crashed")
        all_blocked &= bool(theirs and (theirs.pending or theirs.state == "failed"))
    if moving:
        return moving
    if not all_held and not mostly_alike:
        _ask(case, others)
    if not (all_held and all_blocked):
        return Twins(False, mostly_alike, all_held)
    if not twins and facts.view.trains(replica) and facts.job.dp > 1:
        # It trains alone, so every twin needs its state before it can try the same point.
        return Twins(False, mostly_alike, True, all_blocked=True, held_by_it=True)
    held_by_it, as_far = _how_far(case, rank, position, others)
    return Twins(False, mostly_alike, True, all_blocked=True, held_by_it=held_by_it, as_far=as_far)


def group_is_alike(case: Case, position: Position, alike: Container[int]) -> bool:
    """Whether a whole group that it works in, over several hosts, stopped at the same point.

    An unchanged script makes its own groups, which may not be the ones that its layout suggests.
    In a job of one replica, they are the only controls.
    """
    facts = case.facts
    if facts.job.elastic and facts.job.dp > 1:
        return False
    names = (each for each in position.done if ">" not in each)
    groups = (channels.members(each) for each in names if channels.is_within(each, facts.job.ranks))
    return any(
        all(rank in alike for rank in group) and len(facts.hosts(group)) > 1 for group in groups
    )


def shared_pause_s(case: Case, position: Position) -> float:
    """The longest that any twin is known to have paused at the point where this rank is."""
    facts, point = case.facts, (position.step, position.enqueued, bool(position.pending))
    topology = facts.topology
    twins = topology.data_group(position.rank)
    controls = twins if len(twins) > 1 else topology.ranks_of(topology.replica(position.rank))
    return max(
        (
            pause.lasted_s
            for rank in controls
            if rank != position.rank and (theirs := facts.positions[rank])
            for pause in theirs.pauses
            if (pause.step, pause.enqueued, pause.waiting) == point
        ),
        default=0.0,
    )


def has_stopped(case: Case, position: Position) -> bool:
    """Whether it has been still for well over what its own history and its twins needed."""
    twins = _training_twins(case, position.rank)
    if twins and not any(case.facts.positions[twin] for twin in twins):
        _ask(case, twins)
        return False  # nothing shows that they did not need as long
    # A late step of its own shows how uneven its work is. A much longer stillness was a pause.
    late_s = (p.lasted_s for p in position.pauses if p.lasted_s < STOPPED_FACTOR * position.usual_s)
    needed_s = max(position.usual_s, shared_pause_s(case, position), *late_s)
    return position.still_s - position.allowed_s >= case.facts.timing.stopped_after_s(needed_s)


def trained_past(case: Case, rank: int, step: int) -> list[Link]:
    """A link to a twin that has applied a later step, if one is known to have."""
    facts = case.facts
    twins = _training_twins(case, rank)
    for twin in twins:
        if (theirs := facts.positions[twin]) and theirs.step > step:
            return _got_past(case, twin)
    _ask(case, twins)
    return []


def view_has_settled(case: Case, rank: int) -> bool:
    """Whether the view is old enough for a move by this rank to have been passed on."""
    facts = case.facts
    current = (s for s in facts.snapshots.values() if s.view >= facts.view.regroup)
    if any(snapshot.view_age_s >= facts.timing.settle_s / 2 for snapshot in current):
        return True
    _ask(case, _training_twins(case, rank))
    return False


def _training_twins(case: Case, rank: int) -> list[int]:
    view, topology = case.facts.view, case.facts.topology
    same_shard = (twin for twin in topology.data_group(rank) if twin != rank)
    return [twin for twin in same_shard if view.trains(topology.replica(twin))]


def _has_crashed(case: Case, host: str) -> bool:
    """Whether a rank has failed there, even if the record of it is still on its way."""
    facts = case.facts
    return host in facts.faulted or any(p.state == "crashed" for p in facts.positions_on(host))


def _got_past(case: Case, twin: int) -> list[Link]:
    host = case.facts.host(twin)
    text = f"rank {twin} on {host} got past the same point"
    return [Link("twin", host, text, case.facts.cite(host), rank=twin)]


def _ask(case: Case, twins: list[int]) -> None:
    stride = max(1, len(twins) // TWINS_ASKED)
    case.want_report.update(case.facts.hosts(twins[::stride]))


def _how_far(case: Case, rank: int, ours: Position | None, twins: list[int]) -> tuple[bool, bool]:
    """Whether a blocked twin waits on this rank, and whether one has reached the same point."""
    behind = {wait.node for wait in case.graph.behind([rank], [])}
    held_by_it, as_far = False, not twins
    for theirs in filter(None, (case.facts.positions[twin] for twin in twins)):
        waits = case.graph.node_of[theirs.rank] in behind
        held_by_it |= waits
        if ours is None:
            as_far |= waits
        else:
            as_far |= theirs.step >= ours.step if waits else progress(theirs) == progress(ours)
    return held_by_it, as_far


def _joins(case: Case, twin: Position | None) -> bool:
    """Whether it has yet to get its state from a donor, and so runs other code."""
    if twin is None or twin.state not in ("loading", "ready"):
        return False
    view = case.facts.view
    return twin.generation > view.lineage or case.facts.topology.replica(twin.rank) in view.admitted


def _is_ahead(case: Case, theirs: Position, ours: Position, by_peers: bool) -> bool:
    if ours.state == "loading" and (theirs.pending or theirs.state in ("ready", "running")):
        return True
    if not by_peers:
        if progress(theirs) == progress(ours):  # it went on waiting where this one raised
            return ours.state == "crashed" and theirs.state == "failed" and bool(ours.pending)
        # A later view is no further on if it redoes an earlier step.
        further = progress(theirs) > progress(ours) and theirs.step >= ours.step
        return further and theirs.state not in ("loading", "ready")
    # Peers run other code, so counts do not compare. One is ahead if it waits for this rank.
    node = case.graph.node_of[theirs.rank]
    waits_for_ours = node is not None and ours.rank in node.blockers and ours.state != "crashed"
    further = (waits_for_ours or theirs.view > ours.view) and theirs.step >= ours.step
    return further or theirs.state == "ready"
