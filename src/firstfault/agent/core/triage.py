"""Reads log lines, and chooses each one's lane.

Urgent: a fatal record that convicts the host or is noted; a port going down or coming up; and
the first line of each kind in a view, the first symptom with a snapshot. All else is bulk, and
so are the lines of a fenced rank or an earlier epoch, and the symptoms of an untroubled rank.
In a large job, a symptom is urgent only on a host that is followed (see `reporter`). Only those
fatal records, three at most, are exempt from the limit on urgent lines, so no flood can queue ahead
of them.

Only the kernel and the configured monitors are trusted about hardware, ports and kills. A rank's
lines are recorded, and kept for the judging of its own exit. They change nothing else.
"""

from collections.abc import Callable, Sequence
from math import inf

from firstfault.agent.core.contract import METRIC_PREFIX, Record
from firstfault.agent.core.hardware import ADAPTER_FAULT, CONTAINED, DRAIN_ADVISED, Hardware
from firstfault.agent.core.last_words import Clue
from firstfault.agent.core.ports import Ports
from firstfault.agent.core.process import Process
from firstfault.agent.core.recorder import Recorder
from firstfault.agent.core.reporter import Reporter
from firstfault.effects import Now
from firstfault.evidence.events import COVERED, LOG_GAP, SYMPTOM_ROLES, UNDATED, Fault
from firstfault.evidence.logs.classify import KILLS, OF_SHARED_STORAGE, UNPROVEN, Reading
from firstfault.evidence.logs.kernel import is_from_a_program
from firstfault.evidence.positions import Outage
from firstfault.evidence.subject import is_about

MAX_URGENT_LINES_PER_S = 16
KILL_RECORD_S = 5.0  # how long the kernel's record of a kill may precede the exit
FIRST_SCRAPE_S = 600.0  # by when an exporter has shown each gauge to a new agent
GAP_EVERY_S = 3600.0  # at most, since a flood overruns the kernel's log again and again
# With the hardware role, these are the lines that change what is known of the host.
_OF_THE_HOST = frozenset({"port_up", DRAIN_ADVISED, *KILLS})


class Triage:
    def __init__(
        self,
        host: str,
        classify: Callable[[str], Reading],
        recorder: Recorder,
        reporter: Reporter,
        ports: Ports,
        hardware: Hardware,
    ) -> None:
        self._host = host
        self._classify = classify
        self._recorder = recorder
        self._reporter = reporter
        self._ports = ports
        self._hardware = hardware
        reporter.noted = hardware.noted
        self._view = 0
        self._kinds: set[str] = set()  # seen in that view
        self._had_symptom = False
        self._allowance = 0
        self._allowance_at_s = -inf
        self._kill: Clue | None = None
        self._gap_told_at_s = -inf
        self._errors = (0, 0)  # an epoch, and the lines read in it that were not benign
        self._is_news = False  # a fatal line has been read that was not of the backlog
        self._fatal_in_backlog = ""  # the latest such line
        self.is_new_until_s = -inf  # it began with no memory, and may not have seen each gauge
        self._was_released = False  # before this agent's first orders
        self.has_caught_up = False  # the agent has had orders, so its logs' backlog is read
        self.hosts: tuple[str, ...] = ()  # the job's

    @property
    def errors(self) -> int:
        epoch, count = self._errors
        return count if epoch == self._recorder.epoch else 0

    def recent_kill(self, now_s: float) -> Clue | None:
        return self._kill if self._kill and now_s - self._kill.at_s <= KILL_RECORD_S else None

    def read_rank(
        self,
        lines: Sequence[str],
        rank: int,
        process: Process | None,
        epoch: int,
        now: Now,
        untroubled: bool,
    ) -> None:
        """`process` is None for a fenced rank.

        An `untroubled` rank has noticed nothing wrong, so its symptoms explain nothing.
        """
        classify, bulk = self._classify, self._recorder.bulk
        current = epoch >= self._recorder.epoch and process is not None
        # A rank that has yet to hear of a new epoch still dies of what it prints now.
        words = process.words if process and epoch >= process.progress.epoch else None
        errors = self.errors
        for line in lines:
            if line.startswith(METRIC_PREFIX):
                bulk("metric", "step", line, rank, epoch, now)
                continue
            reading = classify(line)
            if words:
                words.note(reading, line, now.mono_s)
            errors += reading.role != "benign" and epoch >= self._recorder.epoch
            # Gloo's own thread aborts the process for a wrong size, before the rank can notice.
            is_idle_talk = reading.role == "symptom" and reading.kind != "size_mismatch"
            telling = current and not (untroubled and is_idle_talk)
            self._record(reading, line, rank, epoch, now, telling)
        self._errors = (self._recorder.epoch, errors)

    def read_host(
        self, lines: Sequence[str], epoch: int, now: Now, idle: bool, monitor: bool
    ) -> None:
        """Lines of the kernel's log, or of a `monitor`'s. An `idle` host has no ranks."""
        current, errors = epoch >= self._recorder.epoch, self.errors
        for line in lines:
            reading = self._classify(line)
            of_the_host = reading.role == "hardware" or reading.kind in _OF_THE_HOST
            if of_the_host and not monitor and is_from_a_program(line):
                self._recorder.bulk("benign", "quoted", line, -1, epoch, now)
                continue
            shows_no_fault = not of_the_host or reading.kind in UNPROVEN
            if monitor and shows_no_fault and is_about(reading, self._host):
                self._hardware.follow_gauge(line, now.mono_s < self.is_new_until_s)
            errors += reading.role != "benign" and current
            if not (of_the_host and self._take_in(Clue(reading, line, now.mono_s), idle, now)):
                telling = current and reading.kind not in OF_SHARED_STORAGE
                self._record(reading, line, -1, epoch, now, telling)
        self._errors = (self._recorder.epoch, errors)

    def read_undated(self, lines: Sequence[str], now: Now, monitor: bool) -> None:
        """None of them convicts. The last that would have gets the host diagnosed."""
        readings = {line: self._classify(line) for line in lines}
        fatal = [
            line
            for line, reading in readings.items()
            if reading.role == "hardware" or reading.kind == DRAIN_ADVISED
            if reading.kind not in (*UNPROVEN, CONTAINED) and is_about(reading, self._host)
            if monitor or not is_from_a_program(line)
        ]
        for line in readings:
            if [line] == fatal[-1:]:
                self._record_with_snapshot(UNDATED, line, now, None)
            else:
                self._recorder.bulk("benign", "undated", line, -1, self._recorder.epoch, now)

    def note_gap(self, text: str, now: Now) -> None:
        if now.mono_s - self._gap_told_at_s >= GAP_EVERY_S:
            self._gap_told_at_s, snapshot = now.mono_s, self._reporter.snapshot(now)
            self._recorder.urgent("benign", LOG_GAP, text, now, snapshot=snapshot)

    def convict(self, kind: str, line: str, now: Now, ranks: tuple[int, ...] = ()) -> None:
        """Records the host's fatal record. `ranks` are those that have died of it."""
        record = Record(kind, line, self._recorder.slot, now.wall_ns)
        self._hardware.convict(record, self._recorder.epoch)
        self._record_with_snapshot(kind, line, now, Fault("device", ranks))

    def repeat(self, record: Record, now: Now) -> None:
        """Tells of a fatal record again. It counts once, and its time shows if it is an echo."""
        self._record_with_snapshot(record.kind, record.line, now, Fault("device"), record.wall_ns)

    def release(self, slot: int, is_unrecorded: bool, now: Now) -> None:
        """It is of the lines read so far, but for a record that its operator cannot have seen.

        A line of the backlog may be older than a repair, and nothing here dates it. So its host
        is diagnosed instead.
        """
        hardware = self._hardware
        self._was_released |= not self.has_caught_up
        if self._fatal_in_backlog and not self.has_caught_up:
            self._record_with_snapshot(COVERED, self._fatal_in_backlog, now, None)
        if not (is_unrecorded and self._is_news and hardware.broken):
            hardware.release(slot)
            self._reporter.noted, self._is_news = hardware.noted, False
        elif hardware.fatal:
            self.repeat(hardware.fatal, now)

    def doubts(self, line: str, now: Now) -> bool:
        """A release may have covered a gauge that a lost disk remembered. Its host is diagnosed."""
        if not (self._was_released and now.mono_s < self.is_new_until_s):
            return False
        if may_be_old := self._hardware.may_be_old(self._classify(line), line):
            self._record_with_snapshot(COVERED, line, now, None)
        return may_be_old

    def forget_echoes(self, to_ns: int) -> None:
        self._hardware.forget_echoes(to_ns)
        self._reporter.noted = self._hardware.noted

    def look(self, now: Now) -> None:
        """A rank may say which GPU is its own only after that one's record was noted."""
        noted = self._hardware.deferred
        if noted and self._hardware.is_a_ranks_by_now(self._classify(noted.line)):
            self.convict(noted.kind, noted.line, now)

    def _record_with_snapshot(
        self, kind: str, line: str, now: Now, fault: Fault | None, logged_ns: int = 0
    ) -> None:
        self._reporter.noted = self._hardware.noted
        snapshot = self._reporter.snapshot(now)
        self._kinds.add(kind)
        self._recorder.urgent(
            "hardware", kind, line, now, fault=fault, snapshot=snapshot, logged_ns=logged_ns
        )

    def _take_in(self, clue: Clue, idle: bool, now: Now) -> bool:
        """Whether the line changed what is known of this host, and so has been recorded."""
        reading = clue.reading
        if reading.kind in UNPROVEN or not is_about(reading, self._host):
            return False
        if reading.kind in KILLS:
            if not self._hardware.is_anothers(reading):
                self._kill = clue
            return False
        if reading.kind not in ("port_down", "port_up"):
            if self._hardware.is_stale(clue):
                return False
            if self.doubts(clue.line, now):
                return True
            was_broken = self._hardware.broken
            is_recorded = self._weigh(clue, idle, now)
            self._is_news |= self.has_caught_up and self._hardware.broken and not was_broken
            if self._hardware.broken and not self.has_caught_up:
                self._fatal_in_backlog = clue.line
            return is_recorded
        if not self._port_changed(clue):
            return False
        if not self._may_hurry(now):
            self._reporter.want("stall")
            return False
        snapshot = self._reporter.snapshot(now)
        self._kinds.add(reading.kind)
        self._recorder.urgent(reading.role, reading.kind, clue.line, now, snapshot=snapshot)
        return True

    def _weigh(self, clue: Clue, idle: bool, now: Now) -> bool:
        hardware, kind, before = self._hardware, clue.reading.kind, self._hardware.deferred
        if hardware.weigh(clue, idle, self._recorder.slot, now.wall_ns):
            self.convict(kind, clue.line, now)
            return True
        # An adapter that has failed is a port that stays down: the ranks show if they need it.
        failed_adapter = kind == ADAPTER_FAULT and hardware.fatal_slot is None
        went_down = failed_adapter and self._port_changed(clue)
        if hardware.deferred is before and not (went_down and self._may_hurry(now)):
            return False
        self._record_with_snapshot(kind, clue.line, now, None)
        return True

    def _port_changed(self, clue: Clue) -> bool:
        if clue.reading.kind != "port_up":
            return self._ports.went_down(clue.reading, clue.line, clue.at_s)
        down_s = self._ports.came_up(clue.reading, clue.line, clue.at_s)
        if down_s is not None:
            self._reporter.ended(Outage("port_down", down_s), clue.at_s)
        return down_s is not None

    def _record(
        self, reading: Reading, line: str, rank: int, epoch: int, now: Now, telling: bool
    ) -> None:
        if telling and reading.role != "benign":
            if self._view != self._reporter.view:
                self._view, self._kinds, self._had_symptom = self._reporter.view, set(), False
            is_wanted = reading.role != "symptom" or self._reporter.is_followed(now.mono_s)
            if reading.kind not in self._kinds and is_wanted and self._may_hurry(now):
                self._first_of_its_kind(reading, line, rank, now)
                return
        self._recorder.bulk(reading.role, reading.kind, line, rank, epoch, now)

    def _first_of_its_kind(self, reading: Reading, line: str, rank: int, now: Now) -> None:
        self._kinds.add(reading.kind)
        snapshot = None
        if reading.role in SYMPTOM_ROLES and not self._had_symptom:
            self._had_symptom = True
            snapshot = self._reporter.snapshot(now)
        named = str(reading.fields.get("peer", ""))
        peer = next((name for name in (named, named.partition(".")[0]) if name in self.hosts), "")
        # A cascade or a bug reaches every host at once, and the verdict must not queue behind it.
        hold_s = self._reporter.pace.hold_s if reading.role in ("symptom", "software") else 0.0
        self._recorder.urgent(
            reading.role, reading.kind, line, now, rank=rank, snapshot=snapshot, peer=peer,
            hold_s=hold_s,
        )  # fmt: skip

    def _may_hurry(self, now: Now) -> bool:
        if now.mono_s - self._allowance_at_s >= 1.0:
            self._allowance, self._allowance_at_s = MAX_URGENT_LINES_PER_S, now.mono_s
        self._allowance -= 1
        return self._allowance >= 0 and not self._recorder.urgent_is_full
