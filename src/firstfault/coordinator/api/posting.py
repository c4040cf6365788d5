"""Turns another monitor's log lines into events, which are then stored as an agent's are.

Each post is a stream of its own, named by a digest of all that was posted. A retry, at any
coordinator, therefore has the same event ids and counts once, and an id that is reused for
other lines cannot displace them. So a line's lane and number depend on the post alone, and never on
when it is sent.
"""

import hashlib
import re
from collections import Counter
from datetime import UTC, datetime

import msgspec

from firstfault.coordinator.api.models import Posted
from firstfault.evidence.batch import Batch, seal
from firstfault.evidence.clock import HybridClock
from firstfault.evidence.events import Event, Fault, Lane
from firstfault.evidence.logs import stamps
from firstfault.evidence.logs.classify import classify
from firstfault.evidence.subject import is_about

_NOT_FATAL = ("port_down", "ecc_contained")
_YEAR = re.compile(r"\b([12]\d{3})[-/]?\d\d[-/]?\d\d[T _]\d\d:|:\d\d:\d\d ([12]\d{3})\]")


def events(posted: Posted, epoch: int, slot: int, wall_ns: int) -> list[Event]:
    digest = hashlib.sha256(msgspec.msgpack.encode(posted)).digest()
    incarnation = int.from_bytes(digest[:8]) >> 1
    clock, seqs, made = HybridClock(), Counter[str](), []
    minutes, has_convicted = set[float | None](), False  # in which a fatal line is dated
    for order, line in enumerate(posted.lines, 1):
        reading = classify(line)
        # Only the first fatal record matters. A port's state is for the host's agent to time.
        own = is_about(reading, posted.host, "host" if "host" in reading.fields else "printed_by")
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
    return (dated.second + (_year_began_s(line) or 0.0)) // 60 if dated else None


def _year_began_s(line: str) -> float | None:
    """Of its last date, as any before that says only when it was collected."""
    years = [int(iso or dmesg) for iso, dmesg in _YEAR.findall(line, 0, stamps.MAX_PREFIX_CHARS)]
    return datetime(years[-1], 1, 1, tzinfo=UTC).timestamp() if years else None


def _is_old(line: str, wall_ns: int) -> bool:
    """A monitor that restarts may send a whole log again. A day allows for any time zone."""
    dated = stamps.wall(line)
    now = stamps.wall(datetime.fromtimestamp(wall_ns / 1e9, UTC).isoformat())
    began_s = _year_began_s(line)
    if dated and began_s and abs(wall_ns / 1e9 - began_s - dated.second) > stamps.YEAR_S / 2:
        return True
    return bool(dated and now and abs(now.since(dated)) > stamps.DAY_S)


def batches(made: list[Event]) -> list[Batch]:
    """The urgent one first."""
    lanes = [[event for event in made if event.lane == lane] for lane in ("urgent", "bulk")]
    return [seal(lane) for lane in lanes if lane]
