"""Reads log lines, and chooses each one's lane.

Urgent: the host's first fatal record until it is released; a port going down or coming up; and
the first line of each kind in a view, the first symptom with a snapshot. All else is bulk, and
so are the lines of a fenced rank or an earlier epoch, and the symptoms of an untroubled rank.
In a large job, first symptoms are spread out. Only the fatal record is exempt from the
limit on urgent lines, so no flood can queue ahead of it.

A job may print any text, a sample of its training data for one. So in a rank's log, what only
the kernel or a GPU monitor could know is a quotation, and no fault.
"""

from collections.abc import Callable, Sequence
from math import inf

from firstfault.agent.contract import METRIC_PREFIX
from firstfault.agent.last_words import Clue
from firstfault.agent.ports import Ports
from firstfault.agent.process import Process, is_kill
from firstfault.agent.recorder import Recorder
from firstfault.agent.reporter import Reporter
from firstfault.effects import Now
from firstfault.evidence.events import SYMPTOM_ROLES, Fault
from firstfault.evidence.positions import Outage
from firstfault.logs.classify import Reading

MAX_URGENT_LINES_PER_S = 16
KILL_RECORD_S = 5.0  # how long the kernel's record of a kill may precede the exit


class Triage:
    def __init__(
        self,
        host: str,
        classify: Callable[[str], Reading],
        recorder: Recorder,
        reporter: Reporter,
        ports: Ports,
    ) -> None:
        self._host = host
        self._classify = classify
        self._recorder = recorder
        self._reporter = reporter
        self._ports = ports
        self._view = 0
        self._kinds: set[str] = set()  # seen in that view
        self._had_symptom = False
        self._allowance = 0
        self._allowance_at_s = -inf
        self._kill: Clue | None = None
        self._errors = (0, 0)  # an epoch, and the lines read in it that were not benign
        self.hosts: tuple[str, ...] = ()  # the job's
        self.fatal = False
        self.fatal_epoch: int | None = None

    @property
    def errors(self) -> int:
        epoch, count = self._errors
        return count if epoch == self._recorder.epoch else 0

    def recent_kill(self, now_s: float) -> Clue | None:
        return self._kill if self._kill and now_s - self._kill.at_s <= KILL_RECORD_S else None

    def read(
        self,
        lines: Sequence[str],
        rank: int,
        process: Process | None,
        epoch: int,
        now: Now,
        *,
        untroubled: bool = False,
    ) -> None:
        """`rank` is -1 for the host's own logs. `process` is None for those and a fenced rank.

        An `untroubled` rank has noticed nothing wrong, so its symptoms explain nothing.
        """
        classify, bulk = self._classify, self._recorder.bulk
        current = epoch >= self._recorder.epoch and (rank < 0 or process is not None)
        # A rank that has yet to hear of a new epoch still dies of what it prints now.
        witness = process if process and epoch >= process.progress.epoch else None
        if self._view != self._reporter.view:
            self._view, self._kinds, self._had_symptom = self._reporter.view, set(), False
        errors = self.errors
        for line in lines:
            if line.startswith(METRIC_PREFIX):
                bulk("metric", "step", line, rank, epoch, now)
                continue
            reading = classify(line)
            role, kind = reading.role, reading.kind
            errors += role != "benign"
            if witness:
                witness.words.note(reading, line, now.mono_s)
            elif rank < 0 and (role == "hardware" or kind == "port_up"):
                if self._about_hardware(reading, line, rank, now):
                    continue
            elif rank < 0 and is_kill(reading):
                self._kill = Clue(reading, line, now.mono_s)
            telling = role != "benign" and not (untroubled and role == "symptom")
            if current and telling and kind not in self._kinds and self._may_hurry(now):
                self._first_of_its_kind(reading, line, rank, now)
            else:
                bulk(role, kind, line, rank, epoch, now)
        self._errors = (self._recorder.epoch, errors)

    def _about_hardware(self, reading: Reading, line: str, rank: int, now: Now) -> bool:
        """Whether the line changed what is known of this host, and so has been recorded."""
        if reading.fields.get("host", self._host) != self._host:
            return False
        fault = None
        if reading.kind in ("port_down", "port_up"):
            if not self._port_changed(reading, now.mono_s):
                return False
            if not self._may_hurry(now):
                self._reporter.want("stall")
                return False
        elif self.fatal:
            return False
        else:
            fault = Fault("device", (rank,) if rank >= 0 else ())
        self._kinds.add(reading.kind)
        snapshot = self._reporter.snapshot(now)
        if fault:
            self.fatal, self.fatal_epoch = True, self._recorder.epoch
        self._recorder.urgent(
            reading.role, reading.kind, line, now, rank=rank, fault=fault, snapshot=snapshot
        )
        return True

    def _port_changed(self, reading: Reading, now_s: float) -> bool:
        device = str(reading.fields.get("device", ""))
        if reading.kind == "port_down":
            return self._ports.went_down(device, now_s)
        down_s = self._ports.came_up(device, now_s)
        if down_s is not None:
            self._reporter.ended(Outage("port_down", down_s), now_s)
        return down_s is not None

    def _first_of_its_kind(self, reading: Reading, line: str, rank: int, now: Now) -> None:
        self._kinds.add(reading.kind)
        snapshot = None
        if reading.role in SYMPTOM_ROLES and not self._had_symptom:
            self._had_symptom = True
            snapshot = self._reporter.snapshot(now)
        named = str(reading.fields.get("peer", ""))
        peer = next((name for name in (named, named.partition(".")[0]) if name in self.hosts), "")
        # A cascade reaches every host at once, and the verdict must not queue behind it.
        hold_s = self._reporter.pace.hold_s if reading.role == "symptom" else 0.0
        self._recorder.urgent(
            reading.role, reading.kind, line, now, rank=rank, snapshot=snapshot, peer=peer,
            hold_s=hold_s,
        )  # fmt: skip

    def _may_hurry(self, now: Now) -> bool:
        if now.mono_s - self._allowance_at_s >= 1.0:
            self._allowance, self._allowance_at_s = MAX_URGENT_LINES_PER_S, now.mono_s
        self._allowance -= 1
        return self._allowance >= 0 and not self._recorder.urgent_is_full
