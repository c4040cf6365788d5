"""Obligations: a rank waits in its oldest pending operation, which its other members owe it.

A member has *reached* an operation only if that is its own oldest pending one, or done. Having
enqueued it is not enough, because the CPU runs ahead of a device that may be dead. An operation
inside a replica is owed until it is met, whatever views come. One across replicas ends with its
view, and a rank that was dropped from it goes on to *check* the peers that it lacked.

Waiting ends at a rank that waits on nobody, at a rank that nobody reports, in a cycle, or at a
*sink*: an operation that every member has reached and some have not finished.
"""

from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import cached_property
from operator import attrgetter

from firstfault.attribution.bundle import PER_VIEW
from firstfault.attribution.facts import Facts
from firstfault.evidence.positions import Op, Position
from firstfault.job import channels


@dataclass(eq=False, slots=True)
class Node:
    """One operation that at least one rank holds still in."""

    view: int
    op: Op  # as its lowest waiter has it
    in_view: bool  # False for an operation of a replica that heals or sits out
    lowest: int  # of the waiters
    longest_s: float = 0.0  # that one of them has held still
    mixed: bool = False  # they give it different names
    unordered: list[Position] = field(default_factory=list)  # the waiters
    finished: list[int] = field(default_factory=list)
    blockers: list[int] = field(default_factory=list)  # not known to have reached it
    _waiters: list[Position] | None = None

    @property
    def waiters(self) -> list[Position]:
        """By rank. Most of a large job's are only ever counted."""
        if self._waiters is None:
            self._waiters = sorted(self.unordered, key=attrgetter("rank"))
        return self._waiters

    @property
    def is_check(self) -> bool:
        """A live peer answers a check at once, whatever it waits on, if the path is open."""
        return channels.label(self.op.channel) == "check"

    @property
    def is_collective(self) -> bool:
        return ">" not in self.op.channel

    def holds(self, position: Position) -> bool:
        return any(
            (op.channel, op.seq) == (self.op.channel, self.op.seq) for op in position.pending[:1]
        )

    @property
    def members(self) -> list[int]:
        return sorted([waiter.rank for waiter in self.unordered] + self.finished + self.blockers)


@dataclass(slots=True)
class Wait:
    """How an operation is held up by a root."""

    node: Node
    on_rank: int | None  # the member nearest to the root; None if the operation is the root's own
    other_ends: int  # members that it also waits on, for reasons that the root may not explain


def _has_finished(last: Position, node: Node, of_one_view: bool) -> bool:
    """Going by an old report, since counts never fall."""
    compares = last.state == "running" and (last.view == node.view or not of_one_view)
    return compares and not node.is_check and last.done.get(node.op.channel, 0) >= node.op.seq


class WaitGraph:
    def __init__(self, facts: Facts) -> None:
        self._facts = facts
        self.idle: list[Position] = []  # hold still, and wait on nobody
        self.node_of: list[Node | None] = [None] * facts.job.ranks  # by waiter
        self.nodes = self._gather_waiters()
        views = {view.number: {*view.healing, *view.parked} for view in facts.bundle.views}
        for node in self.nodes:
            out = views.get(node.view, views[facts.view.number])
            joining = facts.topology.replica(node.lowest) in out
            self._sort_members(node, out if node.in_view and not joining else set())
        self.sinks = [node for node in self.nodes if not node.blockers]
        self.blocking = {rank for node in self.nodes for rank in node.blockers}

    def _gather_waiters(self) -> list[Node]:
        """The one walk over every rank. Whatever else a rule needs of them all is noted here."""
        facts, regroup, node_of = self._facts, self._facts.view.regroup, self.node_of
        nodes: dict[tuple[int, str, int], Node] = {}
        recent: dict[Op, Node] = {}
        for position in facts.unordered:
            if position is None or not facts.held(position):
                continue
            # A healthy rank leaves an old view at once, and with it any wait across replicas.
            is_behind = position.view < regroup and not facts.waits_inside(position)
            if is_behind or position.state not in ("running", "loading", "failed"):
                self.idle.append(position)
            elif position.pending:
                op, rank = position.pending[0], position.rank
                node = recent.get(op)
                if node is None or node.view != position.view:
                    if not channels.is_within(op.channel, facts.job.ranks):
                        continue
                    view = position.view if facts.topology.spans_replicas(op.channel) else regroup
                    new = Node(position.view, op, True, rank)
                    node = recent[op] = nodes.setdefault((view, op.channel, op.seq), new)
                    node.mixed |= op != node.op
                if rank < node.lowest:
                    node.lowest, node.op, node.view = rank, op, position.view
                if position.still_s > node.longest_s:
                    node.longest_s = position.still_s
                node.unordered.append(position)
                node_of[rank] = node
            elif position.state != "failed":
                self.idle.append(position)
        self.idle.sort(key=attrgetter("rank"))
        for node in nodes.values():
            node.in_view = facts.view.trains(facts.topology.replica(node.lowest))
        return sorted(nodes.values(), key=attrgetter("lowest"))

    def _sort_members(self, node: Node, replicas_out: set[int]) -> None:
        facts, node_of = self._facts, self.node_of
        positions, replica = facts.positions, facts.topology.replica
        channel, seq, is_check = node.op.channel, node.op.seq, node.is_check
        of_one_view = facts.topology.spans_replicas(channel)
        of_one_view |= facts.job.elastic and channels.label(channel) in PER_VIEW
        # An unchanged script counts its operations only once its ranks have met.
        is_meeting = not facts.job.elastic and node.unordered[0].state == "loading"
        is_meeting &= node.op.name != "new_group"
        for rank in channels.members(channel):
            if node_of[rank] is node or (replicas_out and replica(rank) in replicas_out):
                continue
            if (position := positions[rank]) is None:
                last = facts.last_seen.get(rank)
                finished = last is not None and _has_finished(last, node, of_one_view)
            elif is_check:
                finished = node_of[rank] is not None or not facts.held(position)
            elif is_meeting and position.state not in ("loading", "crashed"):
                finished = True
            elif of_one_view and position.view != node.view:
                finished = position.view > node.view and position.state not in ("loading", "ready")
            else:
                finished = position.done.get(channel, 0) >= seq
            (node.finished if finished else node.blockers).append(rank)

    def is_winding_down(self) -> bool:
        """Some ranks have finished and nobody waits, so the rest may take as long as they like."""
        return not self.nodes and any(position.state == "finished" for position in self.idle)

    @cached_property
    def owed_by(self) -> dict[int, list[Node]]:
        """For each rank, the operations that wait for it."""
        owed: dict[int, list[Node]] = {}
        for node in self.nodes:
            for rank in node.blockers:
                owed.setdefault(rank, []).append(node)
        return owed

    @cached_property
    def open_ended(self) -> list[Node]:
        """The operations that no rank is known to hold up: sinks, and those owed out of sight."""
        return [node for node in self.nodes if not any(map(self.is_known_still, node.blockers))]

    @cached_property
    def is_starting(self) -> bool:
        """Whether a rank of the view has yet to load, so that no step has been made."""
        facts = self._facts
        loading = (each for each in facts.unordered if each and each.state == "loading")
        return not all(facts.heals(each.rank) for each in loading)

    @cached_property
    def longest_wait_s(self) -> float:
        return max((node.longest_s for node in self.nodes), default=0.0)

    def is_known_still(self, rank: int) -> bool:
        position = self._facts.positions[rank]
        return self.node_of[rank] is not None or bool(position and self._facts.held(position))

    def unknown_ends(self, circle: int) -> set[int]:
        """Ranks that are waited on, and that are not known to hold still."""
        ours = (node for node in self.nodes if self._facts.circle(node.lowest) == circle)
        owing = set[int]().union(*(node.blockers for node in ours))
        return {rank for rank in owing if not self.is_known_still(rank)}

    def behind(self, ranks: Sequence[int], sinks: Sequence[Node]) -> list[Wait]:
        """The operations that wait on these ranks and sinks, directly or not, nearest first."""
        waited_on_by = self.owed_by
        # Only waiters that others wait on lead any further.
        awaited_in: dict[Node | None, list[int]] = {}
        for rank in sorted(waited_on_by):
            awaited_in.setdefault(self.node_of[rank], []).append(rank)
        waits = {sink: Wait(sink, None, 0) for sink in sinks}
        ends = [*ranks, *(rank for sink in sinks for rank in awaited_in.get(sink, ()))]
        queue = list(dict.fromkeys(ends))
        for rank in queue:
            for node in waited_on_by.get(rank, ()):
                if node not in waits:
                    waits[node] = Wait(node, rank, len(node.blockers))
                    queue += awaited_in.get(node, ())
        queue, seen = list(dict.fromkeys(ends)), set(ends)
        for rank in queue:
            for node in waited_on_by.get(rank, ()):
                wait = waits[node]
                wait.other_ends -= 1
                if wait.other_ends == 0:
                    queue += [each for each in awaited_in.get(node, ()) if each not in seen]
        return list(waits.values())

    @cached_property
    def cycles(self) -> list[Node]:
        """The operations that wait on each other, without those that merely wait on them."""
        edges = {
            node: {ahead for rank in node.blockers if (ahead := self.node_of[rank])}
            for node in self.nodes
        }
        alive = set(edges)
        while True:
            targets = {ahead for node in alive for ahead in edges[node]}
            kept = {node for node in alive if node in targets and edges[node] & alive}
            if kept == alive:
                return [node for node in self.nodes if node in alive]
            alive = kept
