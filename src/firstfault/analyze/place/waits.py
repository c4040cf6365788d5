"""The operation that each blocked rank's log shows it waiting in.

A log gives a rank's number within its group, never the group's members. The group is the axis
of the job on which those numbers fit. Where none does, a rank may be waiting for any rank that
is not itself blocked, and its operation says so. A time-out in a send or a receive names no
peer: the peer is the neighbouring stage, on the side where the pipeline has stopped.
"""

from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass

from firstfault.analyze.place.lines import TIMED_OUT, missing_ranks
from firstfault.analyze.place.stories import Stories, Story
from firstfault.analyze.read.dumps import DEFAULT_GROUP, group_label
from firstfault.evidence.positions import Op
from firstfault.job.channels import group_channel, pair_channel

MAX_POSSIBLE_MEMBERS = 256  # unblocked ranks that a group of unknown members is taken to hold

_WORLD = "world"
_P2P = frozenset(("SEND", "RECV", "RECVANYSOURCE", "COALESCED"))
_ORDER_FOR_COLLECTIVES = ("dp", "tp", "cp", _WORLD, "pp")


@dataclass(frozen=True)
class _Wait:
    name: str  # as the watchdog prints it; "" if only its counts are known
    seq: int
    group: str
    group_rank: int | None
    pool: str  # equal for groups that play the same part in different ranks
    hint: str  # the group's description, in lower case


def pending(stories: Stories) -> dict[int, Op]:
    layout = stories.layout
    waits = {rank: wait for rank, story in stories.of_rank.items() if (wait := _wait(story))}
    unblocked = [rank for rank in range(layout.ranks) if rank not in waits]
    axes = _axes(stories, waits)
    ops: dict[int, Op] = {}
    unknown: dict[str, list[int]] = defaultdict(list)
    alike: dict[tuple[str, int], dict[str, int]] = {}
    names = {(wait.group, wait.seq): wait.name for wait in waits.values() if wait.name}
    # A stage that has reached a job-wide reduction has sent all that its neighbours need.
    past_pipeline = {
        rank
        for rank, wait in waits.items()
        if axes[rank] in ("pp", "dp", _WORLD) and wait.name and not _peer(stories, rank)
    }
    for rank, wait in sorted(waits.items()):
        axis, name = axes[rank], (wait.name or names.get((wait.group, wait.seq)) or "operation")
        if (op := _named_by_the_rank(stories, rank, wait)) is not None:
            ops[rank] = op
        elif axis == "pp" and wait.name in _P2P:
            ops[rank] = _in_pipeline(rank, wait, layout.group(rank, "pp"), past_pipeline)
        elif axis and wait.name not in _P2P - {"COALESCED"}:
            members = range(layout.ranks) if axis == _WORLD else layout.group(rank, axis)
            # Two groups with the same members count apart, so they need two channels.
            groups = alike.setdefault((axis, members.start), {})
            number = groups.setdefault(wait.group or wait.pool, len(groups) + 1)
            label = axis if number == 1 else f"{axis}{number}"
            ops[rank] = Op(group_channel(label, members), wait.seq, name.lower())
        else:
            unknown[wait.group].append(rank)
    for group, ranks in unknown.items():
        label = group_label(group) if group else "an unknown"
        channel = group_channel(label, sorted(ranks + unblocked[:MAX_POSSIBLE_MEMBERS]))
        counted = group and all(waits[rank].name not in ("", *_P2P) for rank in ranks)
        for rank in ranks:
            wait = waits[rank]
            ops[rank] = Op(
                channel, *((wait.seq, wait.name.lower()) if counted else (1, "operation"))
            )
    return ops


def _wait(story: Story) -> _Wait | None:
    timeout, status = story.first(TIMED_OUT), story.first(frozenset(("pg_status",)))
    if timeout is None and status is None and not story.blocked:
        # A dump signal gives the default group's counts, which matter only if it has work.
        status = story.first(frozenset(("dump_signal",)))
        counts = [(x.number("last_enqueued"), x.number("last_completed")) for x in story.lines]
        behind = [done for entered, done in counts if entered and done and entered > done]
        if status is None or not behind:
            return None
        return _Wait("", max(behind[0], 0) + 1, DEFAULT_GROUP, None, DEFAULT_GROUP, "default_pg")
    lines = [line for line in (timeout, status) if line]
    named = next((line for line in lines if line.text("group")), None)
    name = timeout.text("op") if timeout and timeout.text("group_rank") else ""
    seq = next((seq for line in lines if (seq := line.number("seq"))), 1)
    return _Wait(
        name=name,
        seq=seq,
        group=named.text("group") if named else "",
        group_rank=lines[0].number("group_rank") if lines else None,
        pool=(named.text("group_id") or named.text("group")) if named else f"{name} {seq}",
        hint=named.text("group_name").lower() if named else "",
    )


def _axes(stories: Stories, waits: dict[int, _Wait]) -> dict[int, str]:
    """For each rank, the axis that fits every rank of its pool, or "" if none does."""
    layout = stories.layout
    fitting: dict[str, set[str]] = {}
    seen: dict[tuple[str, str], range] = {}
    for rank, wait in waits.items():
        fits = {_WORLD} if wait.group_rank == rank else set()
        for axis in layout.axes:
            group = layout.group(rank, axis)
            one_group = not wait.group or seen.setdefault((wait.group, axis), group) == group
            if one_group and wait.group_rank == group.index(rank):
                fits.add(axis)
        fitting[wait.pool] = fitting.get(wait.pool, fits) & fits
    return {rank: _axis(wait, fitting[wait.pool], layout.axes) for rank, wait in waits.items()}


def _axis(wait: _Wait, fits: set[str], axes: dict[str, tuple[int, int]]) -> str:
    if "pp" in axes and wait.name in _P2P and ("pp" in fits or wait.name != "COALESCED"):
        return "pp"
    if wait.group == DEFAULT_GROUP:
        return _WORLD
    for word, axis in (("tensor", "tp"), ("pipeline", "pp"), ("context", "cp")):
        if wait.hint.startswith(word) and axis in fits:
            return axis
    return next((axis for axis in _ORDER_FOR_COLLECTIVES if axis in fits), "")


def _peer(stories: Stories, rank: int) -> str:
    """The other host that the rank's first error names, unless it had timed out by then."""
    for line in stories.of_rank[rank].lines:
        if (host := stories.peer(line)) and host != line.who.host and line.kind != "store_lost":
            return host
        if line.kind in TIMED_OUT:
            break
    return ""


def _named_by_the_rank(stories: Stories, rank: int, wait: _Wait) -> Op | None:
    layout = stories.layout
    if missing := [each for x in stories.of_rank[rank].lines for each in missing_ranks(x)]:
        members = sorted({rank, *(each for each in missing if each < layout.ranks)})
        return Op(group_channel("monitored", members), 1, "operation")
    there = layout.ranks_on(_peer(stories, rank))
    if not there:
        return None
    mates = (mate for mate in there for axis in layout.axes if mate in layout.group(rank, axis))
    mate = next(mates, there[rank % len(there)])
    return Op(pair_channel("network", mate, rank), wait.seq, "transfer")


def _in_pipeline(rank: int, wait: _Wait, stages: Sequence[int], not_awaited: set[int]) -> Op:
    at = stages.index(rank)
    sides = [side for side in (stages[:at][::-1], stages[at + 1 :]) if set(side) - not_awaited]
    if len(sides) == 1:
        ends = (rank, sides[0][0]) if wait.name == "SEND" else (sides[0][0], rank)
        return Op(pair_channel("pp", *ends), wait.seq, wait.name.lower())
    members = sorted([rank, *(side[0] for side in sides)]) if sides else stages
    return Op(group_channel("pp", members), 1, "send or recv")
