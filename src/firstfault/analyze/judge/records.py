"""Which of a host's alarming records belong to this job's failure.

A kernel log reaches back to boot and covers other programs. A record is

- left out if it is from before or after the job, is of another host or program, or the job
  stepped on. So is one of an earlier boot, unless its date is the failure's or its host vanished;
- *firm* if the job's own processes tie it to this failure: they printed it, or it names one;
- *timely* if only its date does. Its log may be in another time zone than theirs;
- *plausible* if it has no date, came just after the job, is a port that came back, is an error
  that ends no process, or by other hosts' clocks came just before the last step;
- *doubtful* if it is of a device that the job does not use, or is dated well after the job
  stalled, or, with no dated step, well before;
- *shifted* if it is out of the job's time, but would be timely in another zone, or had the job
  dated its steps. It never counts, and is only noted.
"""

import re
from collections import defaultdict
from collections.abc import Sequence
from dataclasses import dataclass, replace
from typing import Literal

from firstfault.analyze.judge.boots import Boots
from firstfault.analyze.place.lines import TIMED_OUT, Line
from firstfault.analyze.place.stories import Stories
from firstfault.analyze.read.logfile import RIDDEN_OUT_STEPS, Log
from firstfault.evidence.logs import stamps
from firstfault.evidence.logs.classify import signature
from firstfault.evidence.logs.stamps import CLOCK_SLACK_S, Stamp

AFTERMATH_S = 600.0  # schedulers and drivers report some faults minutes late
GIVEN_UP_S = 1500.0  # Slurm waits 300 s for a silent node by default, and sites allow more
IN_FLIGHT_S = 5.0  # a step logged this soon after a fault may have been done before it
UNDATED_RECENT_S = 3600.0  # before the end of a log that gives only the uptime
BOOT_S = 300.0  # until then a host brings up its devices, and reports on its previous boot
ZONE_STEP_S, MAX_ZONE_STEPS = 1800.0, 28  # zones are half hours from UTC, up to 14 hours

# What the kernel calls a training process. PyTorch names its own threads.
_OF_A_TRAINING_JOB = re.compile(r"python|pt_|torch|ray::|train|deepspeed|cuda-|NCCL|<unknown>")
_OF_OTHER_DEVICES = ("drive_error", "other_device_error")
_ENDS_NOTHING = ("gpu_app_fault",)  # a process that dies of it prints a CUDA error of its own
_OF_A_DRIVER = frozenset(("xid", "sxid", "pci", "device"))  # fields of its records
_OF_THE_KERNEL = ("mce_fatal", "host_memory_error", "kernel_panic")
_ETHERNET = re.compile(r"e(?:n|th)")

Grade = Literal["firm", "timely", "plausible", "doubtful", "shifted"]


@dataclass(frozen=True)
class Record:
    host: str
    line: Line
    grade: Grade
    rank: int | None = None
    ended: bool = False  # a port that came back
    late: bool = False  # after its host's ranks had failed, so it explains nothing
    may_be_old: bool = False  # of an earlier boot or run, or as old as two zones differ: a lead
    shared: str = ""  # stands for its signature, if other hosts' errors may have the same cause

    @property
    def signature(self) -> str:
        return self.shared or signature(self.line.note.reading, self.line.note.text, self.host)


@dataclass(frozen=True)
class _Span:
    """When the job ran, in seconds from `origin`."""

    origin: Stamp
    began_s: float
    ended_s: float

    def holds(self, stamp: Stamp) -> bool:
        return (
            self.began_s - CLOCK_SLACK_S <= stamp.since(self.origin) <= self.ended_s + AFTERMATH_S
        )

    def is_over(self, stamp: Stamp) -> bool:
        return stamp.since(self.origin) > self.ended_s + CLOCK_SLACK_S


def weigh(stories: Stories, logs: Sequence[Log]) -> list[Record]:
    span, collected_at = _job_span(stories), _latest_stamp(logs)
    records = []
    for host, lines in sorted(stories.records.items()):
        if stories.layout.leaves_out(host):
            continue
        boots, timed_out = Boots(lines), _first_time_outs(stories, host)
        came_back = _ports_that_came_back(lines)
        other_devices = {x.text("pci") for x in lines if x.kind in _OF_OTHER_DEVICES} - {""}
        for at, line in enumerate(lines):
            if line.kind == "pcie_fatal" and line.text("pci") in other_devices:
                continue  # a port reports it first, and only the driver says what the device is
            stamp = line.stamp
            in_time = stamp is None or span is None or span.holds(stamp)
            if line.kind == "storage_lost":
                if in_time and not boots.is_earlier(line) and _lasted(stories, line, lines):
                    records.append(Record(host, line, "plausible"))
                continue
            if span and (given_up := _grade_after_a_silence(stories, host, line, span)):
                records.append(Record(host, line, given_up))
                continue
            late = any(stamp.since(each) > IN_FLIGHT_S for each in timed_out) if stamp else False
            if in_time and (record := _weigh(stories, host, line, late)):
                ended = at in came_back
                over = bool(span and stamp and span.is_over(stamp))
                weakened = (ended or over) and record.grade != "doubtful"
                grade = "plausible" if weakened else record.grade
                if span is None and stamp and collected_at:  # only kernel logs tell the time
                    if collected_at.since(stamp) <= UNDATED_RECENT_S:
                        grade = "plausible" if grade == "doubtful" else grade
                    elif line.role != "hardware":
                        continue
                record = replace(record, grade=grade, ended=ended)
                records += _across_a_boot(stories, record, boots)
            elif (
                line.role == "hardware" and at not in came_back and _is_shifted(stories, host, line)
            ):
                records.append(Record(host, line, "shifted"))
    return records


def placed(
    stories: Stories, records: Sequence[Record], rows: Sequence[Line]
) -> tuple[list[Record], list[Record]]:
    """The records of this job's last start, and those that may be of another job or start."""
    span = _job_span(stories) if rows else None
    timely = (x for x in rows if span is None or x.stamp is None or span.holds(x.stamp))
    ours, unplaced = [], [Record(line.who.host, line, "doubtful") for line in timely]
    for record in records:
        is_unplaced = stories.layout.may_leave_out(record.host) or stories.starts.is_unsure(
            record.line
        )
        if not is_unplaced or record.line.kind == "storage_lost":
            ours.append(record)
        elif record.line.role == "hardware" and record.grade != "shifted" and not record.ended:
            unplaced.append(record)
    return ours, unplaced


def quoted(stories: Stories) -> list[Record]:
    """The records in rows that may as well be samples of data."""
    lines = (x for x in stories.starts.lines if x.kind == "quoted_record" and x.who.host)
    return [Record(x.who.host, x, "doubtful") for x in lines if not x.note.steps_after]


def _grade_after_a_silence(stories: Stories, host: str, line: Line, span: _Span) -> Grade | None:
    """A scheduler gives up a node minutes after it died, which is when it last said anything."""
    if line.kind != "node_failure" or line.stamp is None or stories.has_spoken(host):
        return None
    if line.note.steps_after >= RIDDEN_OUT_STEPS or host not in stories.hosts:
        return None
    is_past_the_steps = stories.clocks.before_last_step_s(host, line.stamp) < 0
    if not (is_past_the_steps or span.is_over(line.stamp)):
        return None
    is_soon = is_past_the_steps and line.stamp.since(span.origin) <= span.ended_s + GIVEN_UP_S
    return "firm" if is_soon or "is_of_this_job" in line.fields else "shifted"


def _across_a_boot(stories: Stories, record: Record, boots: Boots) -> list[Record]:
    """A host may reboot because of this failure. But no rank that told of it lived through that."""
    line = record.line
    if not boots.is_earlier(line):
        return [record]
    is_dated = line.stamp is not None and record.grade in ("firm", "timely")
    if is_dated and not boots.is_replayed(line):
        return [record]
    if stories.has_spoken(record.host) or (line.stamp is None and boots.is_followed(line)):
        return []
    return [record if is_dated else replace(record, grade="doubtful", may_be_old=True)]


def _lasted(stories: Stories, lost: Line, lines: Sequence[Line]) -> bool:
    """Whether a file system was away when the job stalled. Steps need not touch it."""
    of_its_server = (x for x in lines if x.text("server") == lost.text("server"))
    backs = (x for x in of_its_server if x.kind == "storage_back" and x.log is lost.log)
    back = max(backs, key=lambda line: line.note.last, default=None)
    if back is None or back.note.last < lost.note.last:
        return _is_recent(lost, lost.stamp, 0.0)
    if back.stamp is None or lost.stamp is None or stories.stalled_at is None:
        return False
    aligned = stories.clocks.aligned(lost.who.host, back.stamp)
    return aligned.since(stories.stalled_at) > CLOCK_SLACK_S


def _weigh(stories: Stories, host: str, line: Line, late: bool) -> Record | None:
    if line.role in ("benign", "symptom") or line.note.steps_after >= RIDDEN_OUT_STEPS:
        return None
    if _came_before_start_up(stories, host, line):
        return None
    stamp, own_steps = line.stamp, _last_steps(stories, host)
    if stamp and any(step.since(stamp) > IN_FLIGHT_S for step in own_steps):
        return None
    # Often only one rank logs the steps, but the job cannot take one without this host.
    early_s = 0.0 if own_steps else stories.clocks.before_last_step_s(host, stamp)
    if early_s > CLOCK_SLACK_S or (late and line.kind == "port_down"):
        return None
    pid, pids = line.number("pid"), stories.pids.get(host, ())
    rank, own_process = _rank(stories, host, line), pid in pids
    name = line.text("process")
    anothers = not own_process and bool(
        (pid and pids) or (name and not _OF_A_TRAINING_JOB.match(name))
    )
    if not own_process and not _is_recent(line, stamp, BOOT_S if stories.job_logs else 0.0):
        return None
    if line.role == "software":
        if rank in stories.of_rank and stories.of_rank[rank].blocked:
            return None  # a victim may also crash, as it is torn down
        if rank is not None or own_process or line.text("host"):
            return Record(host, line, "plausible" if line.kind in _ENDS_NOTHING else "firm", rank)
        return None if anothers else Record(host, line, "plausible")
    if line.role == "link":  # it breaks some connections, and only a failed path shows whose
        return Record(host, line, "plausible", rank)
    if anothers and line.kind == "ecc_contained":  # it ends only the process that it names
        return None
    if _is_unused(stories, host, line):
        return Record(host, line, "doubtful")
    undated = stamp is None and (line.text("gauge") or stamps.uptime_s(line.note.text) is not None)
    grade = "firm" if own_process else _grade_by_date(stories, host, line)
    unsure = not own_process and (undated or early_s > IN_FLIGHT_S)
    grade = "plausible" if unsure and grade != "doubtful" else grade
    return Record(
        host, line, grade, rank, late=late, may_be_old=_may_be_another_runs(stories, line)
    )


def _may_be_another_runs(stories: Stories, line: Line) -> bool:
    """Its rank times out further down, and a run that logs no start could have begun between."""
    story = stories.all.get(line.who) if line.who.is_a_process and line.stamp is None else None
    waited = story.first(TIMED_OUT) if story else None
    if not (story and waited and waited.log is line.log and waited.note.last > line.note.last):
        return False
    stood_s = -stories.clocks.before_last_step_s("", stories.stalled_at)
    stalled_at_once = stories.steps_are_dated and stories.stalled_at and stood_s <= CLOCK_SLACK_S
    return not (story.joined or stalled_at_once)


def _came_before_start_up(stories: Stories, host: str, line: Line) -> bool:
    """Whether no rank printed it, and all of its host's then joined a group, as after a prolog."""
    ranks = stories.layout.ranks_on(host)
    told = map(stories.of_rank.get, ranks)
    joined = (story is not None and story.joined_after(line) for story in told)
    return bool(ranks) and not line.who.is_a_process and all(joined)


def _is_unused(stories: Stories, host: str, line: Line) -> bool:
    """Whether NCCL has listed the devices that the job uses here, and this is none of them."""
    device, setup, gpus = line.text("device"), stories.setup[host], stories.ranks_by_bus[host]
    if line.kind == "port_down" and device and "adapters" in setup:
        adapters = setup["adapters"].text("adapters")
        if "interface" in setup and device == setup["interface"].text("interface"):
            return False
        if _ETHERNET.match(device):
            return "/RoCE" not in adapters
        return device.startswith("mlx") and "]mlx" in adapters and f"{device}:" not in adapters
    all_known = 0 < len(gpus) == len(stories.layout.ranks_on(host))
    return all_known and bool(line.text("xid") and line.text("pci")) and _bus(line) not in gpus


def _latest_stamp(logs: Sequence[Log]) -> Stamp | None:
    ends = [log.ended for log in logs if log.ended]
    return max(ends, key=lambda stamp: stamp.since(ends[0]), default=None)


def _grade_by_date(stories: Stories, host: str, line: Line) -> Grade:
    stamp, stalled_at = line.stamp, stories.stalled_at
    if line.kind == "node_failure" and (stalled_at is None or stamp is None):
        return "firm"  # the scheduler's own reason for ending the job
    in_output = any(log is line.log for log in stories.job_logs.get(host, ()))
    if stamp is None:
        may_be_a_flap = line.kind == "port_down" and not stories.steps_are_dated
        of_the_kernel = line.kind in _OF_THE_KERNEL or not _OF_A_DRIVER.isdisjoint(line.fields)
        from_any_time = of_the_kernel and not in_output
        return "plausible" if may_be_a_flap or from_any_time else "firm"
    after_s = stories.clocks.aligned(host, stamp).since(stalled_at) if stalled_at else 0.0
    if not stories.steps_are_dated and (stalled_at is None or after_s < -CLOCK_SLACK_S):
        return "doubtful"
    if in_output:
        return "firm"
    return "timely" if after_s <= CLOCK_SLACK_S else "doubtful"


def _is_shifted(stories: Stories, host: str, line: Line) -> bool:
    if line.stamp is None or stories.stalled_at is None:
        return False
    apart_s = abs(stories.clocks.aligned(host, line.stamp).since(stories.stalled_at))
    zones = round(apart_s / ZONE_STEP_S)
    return 0 < zones <= MAX_ZONE_STEPS and abs(apart_s - zones * ZONE_STEP_S) <= CLOCK_SLACK_S


def _is_recent(line: Line, stamp: Stamp | None, boot_s: float) -> bool:
    uptime_s, last_s = stamps.uptime_s(line.note.text), line.log.last_uptime_s
    if stamp or uptime_s is None:
        return True
    return uptime_s >= boot_s and (last_s is None or last_s - uptime_s < UNDATED_RECENT_S)


def _rank(stories: Stories, host: str, line: Line) -> int | None:
    if line.role == "hardware" and line.text("pci"):
        return stories.ranks_by_bus[host].get(_bus(line))
    return None if line.kind in ("port_down", "gid_changed") else line.who.rank


def _bus(line: Line) -> str:
    return line.text("pci").partition(".")[0].replace(":", "").lstrip("0").lower()


def _last_steps(stories: Stories, host: str) -> list[Stamp]:
    """When the host's ranks last logged a step, by its own clock."""
    lines = (story.progress for story in stories.on_host[host])
    return [line.stamp for line in lines if line and line.stamp]


def _first_time_outs(stories: Stories, host: str) -> list[Stamp]:
    lines = (story.first(TIMED_OUT) for story in stories.on_host[host])
    return [line.stamp for line in lines if line and line.stamp]


def _ports_that_came_back(lines: list[Line]) -> set[int]:
    """The indexes of the lines about a port that went down, and later came up."""
    ports = [(at, x) for at, x in enumerate(lines) if x.kind in ("port_down", "port_up")]
    ups: dict[str, _Ports] = defaultdict(_Ports)  # in each file, after the line in hand
    ended, back, still_down = set(), _Ports(), _Ports()
    for at, line in sorted(ports, key=lambda port: -port[1].note.last):
        if line.kind == "port_up":
            ups[line.log.path].add(line)
            continue
        if line in ups[line.log.path]:
            ended.add(at)
        if line.text("pci"):
            (back if at in ended else still_down).add(line)
    # A rank that saw the port go down may have died before it returned. The kernel saw both.
    of_ranks = ((at, x) for at, x in ports if x.kind == "port_down" and not x.text("pci"))
    return ended.union(at for at, line in of_ranks if line in back and line not in still_down)


class _Ports:
    """Two lines are about one port unless their addresses differ, or failing those, their names."""

    def __init__(self) -> None:
        self._addresses: set[str] = set()
        self._names: set[str] = set()  # "" stands for a line that gives none
        self._names_with_no_address: set[str] = set()

    def add(self, line: Line) -> None:
        self._names.add(line.text("device"))
        if pci := line.text("pci"):
            self._addresses.add(pci)
        else:
            self._names_with_no_address.add(line.text("device"))

    def __contains__(self, line: Line) -> bool:
        pci, name = line.text("pci"), line.text("device")
        names = self._names_with_no_address if pci else self._names
        return pci in self._addresses or (not names.isdisjoint((name, "")) if name else bool(names))


def _job_span(stories: Stories) -> _Span | None:
    """None if no rank's log gives a time, so that no record can be ruled out by its date."""
    times: list[tuple[Stamp, float]] = []  # each with how long before it the job was running
    for logs in stories.job_logs.values():
        times += [(log.began, 0.0) for log in logs if log.began]
    for story in stories.all.values():
        for line in filter(None, (story.progress, *story.lines[:1], *story.exits[-1:])):
            if stamp := line.stamp:
                times.append((stamp, (line.number("timeout_ms") or 0) / 1000))
    if not times:
        return None
    origin = times[0][0]
    began_s = min(stamp.since(origin) - waited_s for stamp, waited_s in times)
    return _Span(origin, began_s, max(stamp.since(origin) for stamp, _ in times))
