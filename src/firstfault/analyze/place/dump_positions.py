"""Positions from all of a job's dumps, which check each other.

A dump's own word is not enough in two cases. Gloo counts a timed-out collective as completed,
and so does an aborted NCCL communicator: one that some member never entered, or entered under
another name, is still pending. So is one of Gloo's that a member is in and nobody went on from.
And `pg_status` mixes the counts of sends with those of collectives, so it is believed only
where entries show that it can be right.
"""

from collections import defaultdict
from collections.abc import Mapping

from firstfault.analyze.read.dumps import (
    DEFAULT_GROUP,
    Count,
    Dump,
    Pending,
    group_label,
    operation_name,
)
from firstfault.attribution.bundle import UNTIMED_S
from firstfault.attribution.postmortem import needs_every_member
from firstfault.evidence.positions import Op, Position, RankState
from firstfault.job import channels

MAX_ABSENT_MEMBERS = 64  # ranks with no dump that a group of unknown members is taken to hold
MAX_PEERS_COMPARED = 8  # in each of a rank's groups


class _Groups:
    def __init__(self, dumps: Mapping[int, Dump], world_size: int) -> None:
        self.all_entered: dict[str, int] = {}  # the last collective that every member entered
        self.mixed: set[str] = set()
        unlisted: dict[str, list[int]] = {}
        names: dict[tuple[str, int], set[str]] = defaultdict(set)  # of each last collective
        for rank, dump in dumps.items():
            for count in dump.counts:
                group = count.group
                if count.has_p2p:
                    self.mixed.add(group)
                if count.name and count.entered < self.all_entered.get(group, count.entered + 1):
                    self.all_entered[group] = count.entered
                if count.name and not dump.records_p2p:
                    names[group, count.entered].add(count.name)
                if not count.channel:
                    unlisted.setdefault(group, []).append(rank)
        self.disputed = {g for g, seq in self.all_entered.items() if len(names[g, seq]) > 1}
        for group in self.disputed:
            self.all_entered[group] -= 1
        # A member of Gloo's that is still in the last collective shows that the rest gave it up.
        waits = (op for dump in dumps.values() if not dump.records_p2p for op in dump.pending)
        for group, seq in {(op.group, op.seq) for op in waits} - _gone_on_from(dumps):
            if self.all_entered.get(group) == seq:
                self.all_entered[group] -= 1
        world = range(world_size)
        absent = [rank for rank in world if rank not in dumps][:MAX_ABSENT_MEMBERS]
        self.inferred = {
            group: channels.group_channel(
                group_label(group), world if group == DEFAULT_GROUP else sorted(ranks + absent)
            )
            for group, ranks in unlisted.items()
        }


def _gone_on_from(dumps: Mapping[int, Dump]) -> set[tuple[str, int]]:
    """The collectives after which some member began another, so that they really were completed."""
    found: set[tuple[str, int]] = set()
    for dump in dumps.values():
        last = max((count.order for count in dump.counts), default=0)
        found.update((c.group, c.done if c.order < last else c.entered - 1) for c in dump.counts)
    return found


def positions(dumps: Mapping[int, Dump], world_size: int) -> dict[int, Position]:
    groups = _Groups(dumps, world_size)
    started = {
        (op.group, op.seq)
        for dump in dumps.values()
        for op in dump.pending
        if op.started and op.pair is None
    }
    return {
        rank: _position(dump, groups, _awaited(dump, dumps, started))
        for rank, dump in dumps.items()
    }


def _awaited(dump: Dump, dumps: Mapping[int, Dump], started: set[tuple[str, int]]) -> list[Pending]:
    """The operations that hold the rank up, the one that its device is in first.

    A device that has begun none of them, though its peers have begun the oldest, waits on nobody.
    """
    if dump.timed and dump.pending:
        if any(op.started for op in dump.pending):
            return sorted(dump.pending, key=lambda op: not op.started)
        if (oldest := dump.pending[0]).pair is None and (oldest.group, oldest.seq) in started:
            return []
    return [] if _is_only_background(dump, dumps) else dump.pending


def _is_only_background(dump: Dump, dumps: Mapping[int, Dump]) -> bool:
    """Whether all that the rank has pending is asynchronous, so that it is not what stopped it.

    The proof is a peer that has the very same operations pending, finished later ones all the
    same, and went on to a collective of theirs that this rank never entered.
    """
    if not dump.pending:
        return False
    last = dump.pending[-1].record
    if dump.last_finished < last and len(dump.pending) == 1 and dump.pending[0].pair is None:
        return False  # the usual waiter, spared the search
    ours = [(op.record, op.name, op.pair) for op in dump.pending]
    for count in dump.counts:
        members = channels.members(count.channel) if count.channel and not count.has_p2p else ()
        for rank in members[:MAX_PEERS_COMPARED]:
            peer = dumps.get(rank)
            if peer is None or peer.last_finished < last or len(peer.pending) <= len(ours):
                continue
            alike = ours == [(op.record, op.name, op.pair) for op in peer.pending[: len(ours)]]
            if alike and any(
                op.group == count.group and op.seq > count.entered for op in peer.pending
            ):
                return True
    return False


def _position(dump: Dump, groups: _Groups, queued: list[Pending]) -> Position:
    done: dict[str, int] = {}
    channel_of: dict[str, str] = {}
    given_up: list[Count] = []
    for count in dump.counts:
        channel = channel_of[count.group] = count.channel or groups.inferred[count.group]
        all_entered = groups.all_entered.get(count.group)
        if all_entered is None:
            continue  # no entry anywhere, so nothing to compare with
        if count.done <= all_entered:
            if count.name or count.group not in groups.mixed:
                done[channel] = count.done
        elif count.name and (
            count.group in groups.disputed or needs_every_member(operation_name(count.name))
        ):
            done[channel] = all_entered
            given_up.append(count)
        elif count.name:
            done[channel] = count.done
    pending = [
        Op(channel_of[count.group], done[channel_of[count.group]] + 1, operation_name(count.name))
        for count in sorted(given_up, key=lambda count: count.order)
    ]
    pending += [_op(each, channel_of[each.group]) for each in queued]
    state: RankState = "running" if pending or dump.records_p2p else "terminated"
    return Position(dump.rank, 0, 0, 0, 0, state, tuple(pending), done, UNTIMED_S)


def _op(pending: Pending, channel: str) -> Op:
    if pending.pair is None:
        return Op(channel, pending.seq, pending.name)
    members = channels.members(channel)
    sender, receiver = pending.pair
    if max(sender, receiver) >= len(members):  # its peer may be any member
        return Op(f"p2p of {channel}", 1, "send or recv")
    # A dump counts a group's sends together, not by peer, so each pair starts again from 1.
    pair = channels.pair_channel(channels.label(channel), members[sender], members[receiver])
    return Op(pair, 1, pending.name)
