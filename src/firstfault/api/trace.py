"""An incident as a Perfetto trace, in the JSON trace event format.

Each host is a process, and each rank a thread. A pending operation is a slice that lasts as
long as its rank had held still, and each `waits` link of the chain is an arrow. Times are the
hosts' own wall clocks, skew included: trust the arrows.
"""

from collections.abc import Iterator

import msgspec

from firstfault.api.ordering import events_of
from firstfault.attribution.bundle import Bundle
from firstfault.attribution.verdict import Verdict
from firstfault.evidence.events import Event
from firstfault.evidence.positions import Position

_Item = dict[str, object]


def perfetto(verdict: Verdict, bundle: Bundle) -> bytes:
    events = events_of(bundle)
    chain = [link.host for finding in verdict.findings for link in finding.chain if link.host]
    names = dict.fromkeys([*verdict.hosts, *chain, *(event.host for event in events)])
    pids = {host: pid for pid, host in enumerate(names, 1)}
    latest = {
        position.rank: (event, position)
        for event in events
        for position in (event.snapshot.positions if event.snapshot else ())
    }
    begins_ns = [event.wall_ns - int(position.still_s * 1e9) for event, position in latest.values()]
    origin_ns = min([*begins_ns, *(event.wall_ns for event in events)], default=0)
    slices = {rank: _slice(*seen, pids, origin_ns) for rank, seen in sorted(latest.items())}

    items: list[_Item] = []
    for host, pid in pids.items():
        label = f"{host} ({verdict.outcome})" if host in verdict.hosts else host
        items.append({"ph": "M", "name": "process_name", "pid": pid, "args": {"name": label}})
    for rank, span in slices.items():
        where = {"pid": span["pid"], "tid": span["tid"]}
        items.append({"ph": "M", "name": "thread_name", **where, "args": {"name": f"rank {rank}"}})
    items += [_instant(event, pids[event.host], origin_ns) for event in events]
    items += [*slices.values(), *_arrows(verdict, slices)]
    return msgspec.json.encode({"traceEvents": items, "otherData": {"verdict": verdict.summary}})


def _instant(event: Event, pid: int, origin_ns: int) -> _Item:
    return {
        "ph": "i",
        "s": "p",
        "name": event.kind,
        "cat": event.role,
        "pid": pid,
        "ts": (event.wall_ns - origin_ns) / 1e3,
        "args": {"id": event.id, "text": event.text},
    }


def _slice(event: Event, position: Position, pids: dict[str, int], origin_ns: int) -> _Item:
    op = position.pending[0] if position.pending else None
    return {
        "ph": "X",
        "name": f"{op.name} #{op.seq} on {op.channel}" if op else "in no collective",
        "cat": position.state,
        "pid": pids[event.host],
        "tid": len(pids) + 1 + position.rank,  # thread ids share their space with process ids
        "ts": (event.wall_ns - origin_ns) / 1e3 - position.still_s * 1e6,
        "dur": max(position.still_s * 1e6, 1),
        "args": {"step": position.step, "view": position.view, "state": position.state},
    }


def _arrows(verdict: Verdict, slices: dict[int, _Item]) -> Iterator[_Item]:
    links = [link for finding in verdict.findings for link in finding.chain]
    for number, link in enumerate(links, 1):
        if link.rank is None or link.on_rank is None:
            continue
        if link.rank in slices and link.on_rank in slices:
            ends = [slices[link.on_rank], slices[link.rank]]
            # The format has arrows run forwards in time, whichever clock is ahead.
            ends.sort(key=lambda span: float(str(span["ts"])))
            name = f"rank {link.rank} waits on rank {link.on_rank}"
            for phase, span in zip("sf", ends, strict=True):
                where = {key: span[key] for key in ("pid", "tid", "ts")}
                yield {"ph": phase, "bp": "e", "id": number, "name": name, "cat": "waits", **where}
