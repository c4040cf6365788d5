"""Turns another monitor's log lines into events, which are then stored as an agent's are.

Each post is a stream of its own, named by a digest of all that was posted. A retry, at any
coordinator, therefore has the same event ids and counts once, and an id that is reused for
other lines cannot displace them. So a line's lane and number depend on the post alone, and never on
when it is sent.

Only a post's first fatal line is urgent. Any other that must convict is also stored as a record by
itself. A line convicts nobody if a release or an echo has voided a stored copy of it.

A second fault reads just like the first if it has no date or uptime. So when such a line comes
again in a new post, its host is diagnosed.
"""

import hashlib
import re
from collections import Counter
from collections.abc import Iterable, Sequence
from datetime import UTC, datetime

import msgspec
from msgspec.structs import replace

from firstfault.evidence.batch import Batch, seal
from firstfault.evidence.clock import HybridClock
from firstfault.evidence.events import Event, Fault, Lane
from firstfault.evidence.logs import stamps
from firstfault.evidence.logs.classify import UNPROVEN, Reading, classify
from firstfault.evidence.subject import is_about
from firstfault.recovery.state import JobState
from firstfault.report.models import Posted

IN_DOUBT = "a fatal line with no date was posted again, and may be of a second fault"

_NOT_FATAL = UNPROVEN | {"port_down", "ecc_contained"}
_YEAR = re.compile(r"\b([12]\d{3})[-/]?\d\d[-/]?\d\d[T _]\d\d:|:\d\d:\d\d ([12]\d{3})\]")


def events(
    posted: Posted,
    epoch: int,
    slot: int,
    wall_ns: int,
    voided: Iterable[Event] = (),
    stored: Iterable[Event] = (),
) -> list[Event]:
    """One for each line, and then any further records.

    `stored` are the copies of the lines that `sought` gave, and `voided` are some of those.
    """
    incarnation, lines = stream(posted), posted.lines
    clock, seqs, made = HybridClock(), Counter[str](), []
    readings = list(map(classify, lines))
    records = [at for at, reading in enumerate(readings) if _is_fatal(reading, posted.host)]
    own = [event for event in stored if event.incarnation == incarnation]
    slot = min([slot, *(event.slot for event in own)])  # a retry may finish what a release voided
    urgent = _as_stored(_first_urgent(posted, readings), own)
    spent = {event.text.strip() for event in voided}
    unspent = [at for at in records if lines[at].strip() not in spent]
    news = [at for at in unspent if not _is_old(lines[at], wall_ns)]
    if (
        urgent is not None
        and urgent in unspent
        and any(_are_close(lines[urgent], lines[at]) for at in news)
    ):
        news.insert(0, urgent)  # it may have turned a day old since, and can stand for them
    for at, (line, reading) in enumerate(zip(lines, readings, strict=True)):
        lane: Lane = "urgent" if at == urgent else "bulk"
        seqs[lane] += 1
        made.append(
            Event(
                host=posted.host,
                incarnation=incarnation,
                lane=lane,
                seq=seqs[lane],
                order=at + 1,
                hlc=clock.stamp(wall_ns),
                wall_ns=wall_ns,
                epoch=epoch,
                slot=slot,
                role=reading.role,
                kind=reading.kind,
                text=line,
                fault=Fault("device") if at == urgent and at in news else None,
            )
        )
    # One of each kind, since a link's error may be put down to another host.
    firsts = {readings[at].kind: at for at in reversed(news)}
    return made + [
        replace(
            made[at], incarnation=stream((incarnation, at)), lane="urgent", seq=1, order=1,
            fault=Fault("device"),
        )
        for at in sorted(firsts.values())
        if at != urgent
    ]  # fmt: skip


def sought(posted: Posted, state: JobState, wall_ns: int) -> list[str]:
    """The lines whose stored copies `events` needs. For most posts there are none."""
    readings = list(map(classify, lines := posted.lines))
    hardware = [at for at, reading in enumerate(readings) if _may_be_fatal(reading)]
    if not hardware:
        return []
    first = hardware[0]
    is_plain = first == _first_urgent(posted, readings) and not _is_old(lines[first], wall_ns)
    return [lines[at] for at in hardware] if _has_voided(posted, state) or not is_plain else []


def may_repeat(posted: Posted, state: JobState, wall_ns: int) -> bool:
    """Whether a line would convict, unless some earlier post holds a voided copy of it."""
    return _has_voided(posted, state) and any(
        _is_stamped(line) and _is_fatal(classify(line), posted.host) and not _is_old(line, wall_ns)
        for line in posted.lines
    )


def is_in_doubt(posted: Posted, voided: Sequence[Event]) -> bool:
    """Whether a line that convicts nobody may be new. The retry of a voided post is not."""
    own = stream(posted)
    return all(event.incarnation != own for event in voided) and any(
        not _is_stamped(event.text) and _is_fatal(classify(event.text), posted.host)
        for event in voided
    )


def _has_voided(posted: Posted, state: JobState) -> bool:
    return posted.host in state.released or posted.host in state.echoed


def voided(stored: Sequence[Event], state: JobState) -> list[Event]:
    """Those that would not count as records, so that no line which repeats one convicts."""
    return [each for each in stored if state.is_void(replace(each, fault=Fault("device")))]


def _first_urgent(posted: Posted, readings: list[Reading]) -> int | None:
    """A log that is sent again may have the records of earlier days too."""
    lines = posted.lines
    records = [at for at, reading in enumerate(readings) if _is_fatal(reading, posted.host)]
    return next((at for at in records if _are_close(lines[at], lines[records[-1]])), None)


def _as_stored(urgent: int | None, own: list[Event]) -> int | None:
    """Release 0.2.0.dev1 chose the urgent line by its age on arrival, and a retry keeps its ids."""
    lanes = {event.order - 1: event.lane for event in own}
    chosen = next((at for at, lane in lanes.items() if lane == "urgent"), urgent)
    return None if chosen is not None and lanes.get(chosen) == "bulk" else chosen


def _is_stamped(line: str) -> bool:
    return bool(stamps.wall(line) or stamps.uptime_s(line))


def stream(name: object) -> int:
    return int.from_bytes(hashlib.sha256(msgspec.msgpack.encode(name)).digest()[:8]) >> 1


def _is_fatal(reading: Reading, host: str) -> bool:
    own = is_about(reading, host, "host" if "host" in reading.fields else "printed_by")
    return own and _may_be_fatal(reading)


def _may_be_fatal(reading: Reading) -> bool:
    """A port's state is for the host's agent to time. A contained error harms only the process
    that it names, and a rank's exit is seen anyway."""
    return reading.role == "hardware" and reading.kind not in _NOT_FATAL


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


def batches(made: list[Event], ledger: int = 0) -> list[Batch]:
    """The urgent ones first. Their events' slots mean nothing in any other ledger."""
    streams: dict[tuple[int, str], list[Event]] = {}
    for event in sorted(made, key=lambda event: event.lane != "urgent"):
        streams.setdefault((event.incarnation, event.lane), []).append(event)
    posted_s = made[0].wall_ns // 10**9
    return [replace(seal(each), ledger=ledger, posted_s=posted_s) for each in streams.values()]
