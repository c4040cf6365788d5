"""What `firstfault run` prints: the ranks' lines on standard output, and its own on the other."""

from pathlib import Path

from firstfault import records
from firstfault.cli import render
from firstfault.cli.run.printer import Printer
from firstfault.report import entries, words


class Console:
    def __init__(self, local_ranks: frozenset[int]) -> None:
        """If `local_ranks` is not empty, only their lines are shown."""
        self._sitting: set[int] = set()
        self.ranks_per_host = 1
        self._local_ranks = local_ranks
        self._printer = Printer()

    def say(self, text: str) -> None:
        self._printer.say(text)

    def shown_to(self, log: Path) -> int | None:
        return self._printer.shown_to(log)

    def copy_for(self, rank: int, log: Path) -> int | None:
        return self._printer.copy_for(rank, log) if self._shows(rank) else None

    def follow(self, rank: int, log: Path, offset: int) -> None:
        if self._shows(rank):
            self._printer.follow(rank, log, offset)

    def _shows(self, rank: int) -> bool:
        return not self._local_ranks or rank % self.ranks_per_host in self._local_ranks

    def record(self, entry: records.Entry) -> None:
        record = entry.record
        if isinstance(record, records.Ruling):
            for line in render.verdict_lines(record.verdict, is_settled=bool(record.plan)):
                self.say(line)
            if record.held:
                self.say(f"The plan waits: {record.held}")
        if plan := records.plan_of(record):
            self.say(f"Plan: {words.plan_line(plan)}")
            self._sitting.difference_update(plan.replicas)
        for closing in records.closings_of(record):
            self.say(words.closing_line(closing))
        if isinstance(record, records.Lasted | records.Leave | records.Resize):
            self.say(entries.describe(entry, 0))
        if isinstance(record, records.Diagnosed):
            self.say(entries.conclusions(record))
        if isinstance(record, records.SitOut):
            self._sitting.update(record.replicas)
            for replica in record.replicas:
                self.say(f"replica {replica} sits out: {record.reason}")
        if isinstance(record, records.Admit):
            for replica in record.replicas:
                how = "is back from sitting out" if replica in self._sitting else "has rejoined"
                self.say(f"replica {replica} {how}")
            self._sitting.difference_update(record.replicas)
        if isinstance(record, records.End):
            self.say(": ".join(filter(None, [f"the job has {record.reason}", record.failure])))

    def close(self, timeout_s: float | None = None) -> bool:
        """Whether all output has been written that anyone reads."""
        self._printer.close(timeout_s)
        return not self._printer.failed
