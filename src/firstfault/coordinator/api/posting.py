"""Turns another monitor's log lines into events, which are then stored as an agent's are.

Each post is a stream of its own, named by a digest of all that was posted. A retry, at any
coordinator, therefore has the same event ids and counts once, and an id that is reused for
other lines cannot displace them. So a line's lane and number depend on the post alone, and never on
when it is sent.
"""

import hashlib
from collections import Counter
from datetime import UTC, datetime

import msgspec

from firstfault.coordinator.api.models import Posted
from firstfault.evidence.batch import Batch, seal
from firstfault.evidence.clock import HybridClock
from firstfault.evidence.events import Event, Fault, Lane
from firstfault.evidence.logs import stamps
from firstfault.evidence.logs.classify import classify

_NOT_FATAL = ("port_down", "ecc_contained")


def events(posted: Posted, epoch: int, slot: int, wall_ns: int) -> list[Event]:
    digest = hashlib.sha256(msgspec.msgpack.encode(posted)).digest()
    incarnation = int.from_bytes(digest[:8]) >> 1
    clock, seqs, made = HybridClock(), Counter[str](), []
    minutes, has_convicted = set[float | None](), False  # in which a fatal line is dated
    for order, line in enumerate(posted.lines, 1):
        reading = classify(line)
        # Only the first fatal record matters. A port's state is for the host's agent to time.
        own = reading.fields.get("host", posted.host) == posted.host
        # A contained error harms only the process that it names, and a rank's exit is seen anyway.
        fatal = own and reading.role == "hardware" and reading.kind not in _NOT_FATAL
        lane: Lane = "bulk"
        if fatal and (minute := _minute(line)) not in minutes:
            lane = "urgent"  # it convicts, unless it is old or an earlier line does
            minutes.add(minute)
        fatal = lane == "urgent" and not has_convicted and not _is_old(line, wall_ns)
        has_convicted |= fatal
        seqs[lane] += 1
        made.append(
            Event(
                host=posted.host,
                incarnation=incarnation,
                lane=lane,
                seq=seqs[lane],
                order=order,
                hlc=clock.stamp(wall_ns),
                wall_ns=wall_ns,
                epoch=epoch,
                slot=slot,
                role=reading.role,
                kind=reading.kind,
                text=line,
                fault=Fault("device") if fatal else None,
            )
        )
    return made


def _minute(line: str) -> float | None:
    dated = stamps.wall(line)
    return dated.second // 60 if dated else None


def _is_old(line: str, wall_ns: int) -> bool:
    """A monitor that restarts may send a whole log again. A day allows for any time zone."""
    dated = stamps.wall(line)
    now = stamps.wall(datetime.fromtimestamp(wall_ns / 1e9, UTC).isoformat())
    return bool(dated and now and abs(now.since(dated)) > stamps.DAY_S)


def batches(made: list[Event]) -> list[Batch]:
    """The urgent one first."""
    lanes = [[event for event in made if event.lane == lane] for lane in ("urgent", "bulk")]
    return [seal(lane) for lane in lanes if lane]
