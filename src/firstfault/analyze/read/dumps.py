"""One Flight Recorder dump, reduced to the rank's counts and what it has pending.

A pickle is read by an unpickler that refuses every global, so it can only build plain data.
"""

import io
import pickle
import re
from codecs import BOM_UTF8
from typing import Any, NoReturn

import msgspec
from msgspec import Struct

from firstfault.job.channels import group_channel

MAX_RANKS = 1 << 20
MAX_CACHED_GROUPS = 1 << 14
MAX_LABEL_CHARS = 80
DEFAULT_GROUP = "0"
UNKNOWN_PAIR = (MAX_RANKS, MAX_RANKS)

_PEERS = re.compile(r"(\d{1,7})(->|<-)(\d{1,7})")
_NOT_IN_LABELS = re.compile(r"[^\w.-]")


class BadDump(ValueError):
    """A file that is not a whole Flight Recorder dump."""


class Count(Struct, array_like=True, gc=False):
    """How far a rank has got in one group's collectives."""

    group: str
    channel: str  # "" if the dump does not list the group's members, as Gloo's never do
    done: int
    entered: int
    name: str = ""  # of the latest; "" if the counts come from `pg_status` alone
    order: int = 0  # the latest's place among the dump's entries
    has_p2p: bool = False  # sends and receives share `pg_status` with the collectives


class Pending(Struct, array_like=True, gc=False):
    group: str
    seq: int
    name: str
    pair: tuple[int, int] | None = None  # sender and receiver, as ranks within the group
    record: int = 0  # counts all of the rank's operations
    started: bool = False  # on the device; known only in a dump that is `timed`


class Dump(Struct, array_like=True, gc=False, tag="dump"):
    path: str
    rank: int
    world_size: int  # as far as its groups show
    created_ns: int  # of its newest entry
    records_p2p: bool  # Gloo leaves out sends and receives, so a rank in one looks idle
    counts: list[Count]
    pending: list[Pending]  # oldest first, and only the oldest of each channel
    last_finished: int  # the latest record known to have finished
    timed: bool = False  # it says when each operation starts, as with TORCH_NCCL_ENABLE_TIMING


class _Entry(Struct, gc=False):
    process_group: tuple[str, str]
    profiling_name: str
    state: str
    record_id: int = 0
    pg_id: int = -1
    collective_seq_id: int = 0
    seq_id: int = 0  # the one counter of PyTorch 2.3
    p2p_seq_id: int = 0
    is_p2p: bool = False
    retired: bool = False
    time_created_ns: int = 0
    time_discovered_started_ns: int | None = None


class _Group(Struct, gc=False):
    desc: str = ""
    ranks: str | list[int] = "[]"


class _Status(Struct, gc=False):
    last_enqueued_collective: int = -1
    last_completed_collective: int = -1


class _Trace(Struct, gc=False):
    pg_config: dict[str, _Group] = {}
    pg_status: dict[str, _Status] = {}
    entries: list[_Entry] = []


class _DataOnly(pickle.Unpickler):
    def find_class(self, module: str, name: str) -> NoReturn:
        raise pickle.UnpicklingError(f"it refers to code, {module}.{name}, which is never run")


_json = msgspec.json.Decoder(_Trace, strict=False)
_known_groups: dict[str, tuple[_Group, str, int]] = {}


def is_pickle(head: bytes) -> bool:
    return head[:2] in (b"\x80\x02", b"\x80\x03", b"\x80\x04", b"\x80\x05")


def parse(data: bytes, path: str, rank: int) -> Dump:
    """Raises BadDump, with the cause."""
    trace = _decode(data)
    if not (trace.pg_config or trace.pg_status or trace.entries):
        raise BadDump("it has no groups and no entries")
    channels, world_size = {}, rank + 1
    for name, group in trace.pg_config.items():
        channels[name], size = _channel(name, group)
        world_size = max(world_size, size)
    entries = trace.entries
    gloo = "" in trace.pg_config or bool(entries and entries[-1].profiling_name[:5] == "gloo:")
    counts, unfinished, batches = _read_entries(entries, channels, gloo)
    in_doubt = batches or any(entry.retired for entry in unfinished)
    unseen = len(counts) < len(trace.pg_status) or not counts.keys() >= channels.keys()
    statuses = _statuses(trace) if in_doubt or unseen else {}
    oldest: dict[tuple[str, tuple[int, int] | None], Pending] = {}
    for entry in unfinished:
        name = entry.process_group[0]
        if op := _pending(entry, counts[name], statuses.get(name), batches.get(name)):
            op.started = entry.state == "started"
            oldest.setdefault((name, op.pair), op)
    pending = list(oldest.values())
    for name, status in statuses.items():
        if name not in counts:
            done = max(status.last_completed_collective, 0)
            entered = max(status.last_enqueued_collective, 0)
            counts[name] = Count(name, channels.get(name, ""), done, entered)
            if entered > done and not entries:
                pending.append(Pending(name, done + 1, "operation"))
    created_ns = min(max(entries[-1].time_created_ns, 0), 1 << 62) if entries else 0
    listed, finished = list(counts.values()), _finished(entries)
    timed = bool(entries and entries[0].time_discovered_started_ns)
    return Dump(path, rank, world_size, created_ns, not gloo, listed, pending, finished, timed)


def _finished(entries: list[_Entry]) -> int:
    """A dump may list only pending entries. Then a gap in their numbers is a finished one."""
    expected = entries[-1].record_id if entries else -1
    for entry in reversed(entries):
        if entry.record_id != expected or entry.state == "completed":
            return expected
        expected -= 1
    return expected


def _decode(data: bytes) -> _Trace:
    try:
        if is_pickle(data):
            # Given a stream with no peek(), the unpickler makes a call for every opcode.
            stream = io.BufferedReader(io.BytesIO(data), len(data))
            return msgspec.convert(_in_todays_form(_DataOnly(stream).load()), _Trace, strict=False)
        return _json.decode(data.removeprefix(BOM_UTF8))
    except Exception as error:  # a damaged pickle can raise almost anything
        raise BadDump(str(error) or type(error).__name__) from error


def _in_todays_form(trace: Any) -> Any:
    """PyTorch 2.2 dumps a bare list of entries. Until format 1.5, groups go by their numbers."""
    if isinstance(trace, list):
        trace = {"version": "1", "entries": trace}
    if str(trace.get("version", "")).startswith("1"):
        trace["pg_config"] = {
            str(name): group if isinstance(group, dict) else {"ranks": group}
            for name, group in trace.get("pg_config", {}).items()
        }
        for entry in trace.get("entries", ()):
            if not isinstance(group := entry.get("process_group"), tuple | list):
                entry["process_group"] = str(entry["pg_id"] if group is None else group), ""
    return trace


def _channel(name: str, group: _Group) -> tuple[str, int]:
    """The group's channel, and its highest rank plus one.

    Every dump repeats the world group, so a list is parsed once and after that only compared.
    """
    known = _known_groups.get(name)
    if known is not None and known[0] == group:
        return known[1], known[2]
    ranks = group.ranks
    try:
        if isinstance(ranks, str):
            ranks = msgspec.json.decode(ranks, type=list[int])
    except (msgspec.DecodeError, UnicodeError) as error:
        raise BadDump(f"group {name} has no list of ranks ({error})") from error
    if not ranks:
        return "", 0
    ranks = sorted(set(ranks))
    if ranks[0] < 0 or ranks[-1] >= MAX_RANKS:
        raise BadDump(f"group {name} lists ranks outside 0 to {MAX_RANKS - 1:,}")
    if len(_known_groups) >= MAX_CACHED_GROUPS:
        _known_groups.clear()
    channel = group_channel(group_label(name, group.desc), ranks)
    _known_groups[name] = group, channel, ranks[-1] + 1
    return channel, ranks[-1] + 1


def group_label(name: str, description: str = "") -> str:
    """Spelled as PyTorch's log lines spell it: 41(TENSOR_MODEL_PARALLEL_GROUP)."""
    name, description = (_NOT_IN_LABELS.sub("_", x[:MAX_LABEL_CHARS]) for x in (name, description))
    return f"group {name}" if description in ("", "undefined") else f"group {name}({description})"


def _statuses(trace: _Trace) -> dict[str, _Status]:
    """`pg_status` by group name, for the ids that can be tied to one.

    Entries tie some. Ids and numeric names both grow in the order that groups were created,
    which ties the rest if the two lists are equally long and no entry disagrees.
    """
    tied = {entry.pg_id: entry.process_group[0] for entry in trace.entries}
    ids, names = trace.pg_status, trace.pg_config
    try:
        in_order = dict(zip(sorted(map(int, ids)), sorted(names, key=int), strict=True))
    except ValueError:
        in_order = {0: DEFAULT_GROUP}
    if tied.items() <= in_order.items():
        tied = in_order
    return {name: status for pg_id, name in tied.items() if (status := ids.get(str(pg_id)))}


def _read_entries(
    entries: list[_Entry], channels: dict[str, str], gloo: bool
) -> tuple[dict[str, Count], list[_Entry], dict[str, set[int]]]:
    """Counts by group, unfinished entries, and the finished batches of each group that has any."""
    counts: dict[str, Count] = {}
    unfinished: list[_Entry] = []
    batches: dict[str, set[int]] = {}
    in_batch = False
    for order, entry in enumerate(entries):
        name, group = entry.profiling_name, entry.process_group[0]
        # Older releases do not mark sends and receives, nor the entry that closes their batch.
        closes = ":coalesced" in name
        is_p2p = entry.is_p2p = entry.is_p2p or "-" in name or (closes and in_batch)
        in_batch, seq = is_p2p and not closes, entry.collective_seq_id or entry.seq_id
        if group not in counts:
            before = seq if is_p2p else seq - 1
            counts[group] = Count(group, channels.get(group, ""), before, before)
        count = counts[group]
        finished = entry.state == "completed" or (gloo and entry.retired)
        if is_p2p or entry.p2p_seq_id:
            count.has_p2p = True
        if not is_p2p:
            count.entered, count.name, count.order = seq, name, order
            if finished:
                count.done = seq
        elif closes:
            closed = batches.setdefault(group, set())
            if finished:
                closed.add(entry.p2p_seq_id or entry.seq_id)
        if not finished:
            unfinished.append(entry)
    return counts, unfinished, batches


def _pending(
    entry: _Entry, count: Count, status: _Status | None, batches: set[int] | None
) -> Pending | None:
    """None if something else shows that it finished, though its own state was never updated."""
    last_completed = status.last_completed_collective if status else -1
    name = operation_name(entry.profiling_name)
    if not entry.is_p2p:
        seq = entry.collective_seq_id or entry.seq_id
        if entry.retired and seq <= last_completed:
            count.done = max(count.done, seq)
        return None if seq <= count.done else Pending(count.group, seq, name, None, entry.record_id)
    seq = entry.p2p_seq_id or entry.seq_id
    # Only the entry that closes a batch changes state. Its sends and receives stay "scheduled".
    if (batches and seq in batches) or (
        (entry.retired or batches is not None) and seq <= last_completed
    ):
        return None
    peers = _PEERS.search(entry.profiling_name)
    if peers is None:
        return Pending(count.group, seq, name, UNKNOWN_PAIR, entry.record_id)
    own, other = int(peers[1]), int(peers[3])
    pair = (own, other) if peers[2] == "->" else (other, own)
    return Pending(count.group, seq, name, pair, entry.record_id)


def operation_name(profiling_name: str) -> str:
    """Without the backend and the peers, as in `nccl:send 0->1`."""
    return profiling_name.rpartition(":")[2].partition(" ")[0][:MAX_LABEL_CHARS]
