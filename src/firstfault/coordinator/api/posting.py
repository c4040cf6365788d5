"""Turns another monitor's log lines into events, which are then stored as an agent's are.

Each post is a stream of its own, named by a digest of all that was posted. A retry, at any
coordinator, therefore has the same event ids and counts once, and an id that is reused for
other lines cannot displace them. So a line's lane and number depend on the post alone, and never on
when it is sent.

A fatal line with a date or an uptime is the same record in whichever post it comes. So it is a
stream by itself, and a monitor that sends a log again convicts nobody again.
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
from firstfault.evidence.logs.classify import Reading, classify
from firstfault.evidence.subject import is_about

_NOT_FATAL = ("port_down", "ecc_contained")
_YEAR = re.compile(r"\b([12]\d{3})[-/]?\d\d[-/]?\d\d[T _]\d\d:|:\d\d:\d\d ([12]\d{3})\]")


def events(posted: Posted, epoch: int, slot: int, wall_ns: int) -> list[Event]:
    of_the_post = _stream(posted)
    clock, seqs, made = HybridClock(), Counter[tuple[int, str]](), []
    readings = list(map(classify, posted.lines))
    records = [at for at, reading in enumerate(readings) if _is_fatal(reading, posted.host)]
    # The last of each kind is enough, but for those of earlier days in a log that is sent again.
    recent = (at for at in records if _are_close(posted.lines[at], posted.lines[records[-1]]))
    urgent = set({readings[at].kind: at for at in recent}.values())
    convicts = not all(_is_old(posted.lines[at], wall_ns) for at in records)
    for at, (line, reading) in enumerate(zip(posted.lines, readings, strict=True)):
        lane: Lane = "urgent" if at in urgent else "bulk"
        is_alone = at in urgent and bool(stamps.wall(line) or stamps.uptime_s(line))
        incarnation = _stream((posted.host, line.strip())) if is_alone else of_the_post
        seqs[incarnation, lane] += 1
        made.append(
            Event(
                host=posted.host,
                incarnation=incarnation,
                lane=lane,
                seq=seqs[incarnation, lane],
                order=1 if is_alone else at + 1,
                hlc=clock.stamp(wall_ns),
                wall_ns=wall_ns,
                epoch=epoch,
                slot=slot,
                role=reading.role,
                kind=reading.kind,
                text=line,
                fault=Fault("device") if at in urgent and convicts else None,
            )
        )
    return made


def _stream(name: object) -> int:
    return int.from_bytes(hashlib.sha256(msgspec.msgpack.encode(name)).digest()[:8]) >> 1


def _is_fatal(reading: Reading, host: str) -> bool:
    """A port's state is for the host's agent to time. A contained error harms only the process
    that it names, and a rank's exit is seen anyway."""
    own = is_about(reading, host, "host" if "host" in reading.fields else "printed_by")
    return own and reading.role == "hardware" and reading.kind not in _NOT_FATAL


def _are_close(line: str, other: str) -> bool:
    """Whether they may be within a day of each other."""
    one, two = stamps.wall(line), stamps.wall(other)
    if one is None or two is None:
        return True
    began_s, other_began_s = _year_began_s(line), _year_began_s(other)
    years_s = began_s + one.second - other_began_s - two.second if began_s and other_began_s else 0
    return abs(years_s) < stamps.YEAR_S / 2 and abs(one.since(two)) <= stamps.DAY_S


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
    """The urgent ones first."""
    streams: dict[tuple[int, str], list[Event]] = {}
    for event in sorted(made, key=lambda event: event.lane != "urgent"):
        streams.setdefault((event.incarnation, event.lane), []).append(event)
    return list(map(seal, streams.values()))
