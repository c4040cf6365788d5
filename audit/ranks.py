"""Watches ranks from outside: their processes, and what they print."""

import contextlib
import json
import os
import re
import signal
import time
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path

import psutil

from audit.history import History

LOG_NAME = re.compile(r"rank-(\d+)-([gp])(\d+)\.")
EPOCH = re.compile(r"firstfault: epoch (\d+)")
STEP = re.compile(r"firstfault: metric step=(\d+) batches=(\d+)")
PLAIN_STEP = re.compile(r"step (\d+) has state (\w+)")
TRAINED = re.compile(r"(\S+) (trained|followed) step (\d+) on (\[.*\]) to (\S+)")
DIGEST = re.compile(r"stage (\d+) slice 0 of replica \d+, step (\d+): (\w+)")


@dataclass(frozen=True)
class Rank:
    host: str
    rank: int
    generation: int
    process: psutil.Process

    def send(self, number: signal.Signals) -> None:
        with contextlib.suppress(psutil.Error):
            self.process.send_signal(number)

    def alive(self) -> bool:
        try:
            return self.process.is_running() and self.process.status() != psutil.STATUS_ZOMBIE
        except psutil.Error:
            return False

    def fields(self) -> dict[str, str | int]:
        return {"host": self.host, "rank": self.rank, "generation": self.generation}


class Ranks:
    """A prepared process is no rank until a plan gives it a generation."""

    def __init__(
        self, agents_folder: Path, history: History, given: Callable[[int], int | None]
    ) -> None:
        self._folder, self._history, self._given = agents_folder, history, given
        self._seen: dict[psutil.Process, Rank] = {}
        self._read_bytes: dict[Path, int] = {}
        self._epochs: dict[Path, int] = {}
        self.stepped_at_s: dict[tuple[int, int], float] = {}
        self.batches_after: dict[int, int] = {}  # by the step

    def live(self, host: str | None = None) -> list[Rank]:
        return [r for r in list(self._seen.values()) if host in (None, r.host) and r.alive()]

    def poll(self) -> None:
        for process in psutil.Process().children(recursive=True):
            with contextlib.suppress(psutil.Error, OSError):
                self._look_at(process)
        for path in sorted(self._folder.glob("*/logs/rank-*.log")):
            with contextlib.suppress(FileNotFoundError):
                self._read(path)

    def note_the_unadopted(self) -> None:
        """Call it once the whole ledger has been read."""
        for path in sorted(self._folder.glob("*/logs/rank-*-p*.log")):
            if (name := LOG_NAME.match(path.name)) and self._given(int(name[3])) is None:
                steps = len(STEP.findall(path.read_text(errors="replace")))
                self._history.note("never adopted", log=str(path), steps=steps)

    def _look_at(self, process: psutil.Process) -> None:
        if process in self._seen:
            os.waitpid(process.pid, os.WNOHANG)  # Does something only to a dead orphan.
            return
        env = process.environ()
        if "TORCHELASTIC_RESTART_COUNT" in env and os.getpgid(process.pid) == process.pid:
            name = LOG_NAME.search(env.get("TORCHELASTIC_ERROR_FILE", ""))
            # The count begins anew with each job, and generations do not.
            generation = int(name[3] if name else env["TORCHELASTIC_RESTART_COUNT"])
            if name and name[2] == "p" and not (generation := self._given(int(name[3])) or 0):
                return
            rank = self._seen[process] = Rank(
                env["AUDIT_HOST"], int(env["RANK"]), generation, process
            )
            self._history.note("rank_start", **rank.fields())

    def _read(self, path: Path) -> None:
        if not (name := LOG_NAME.match(path.name)):
            return
        if (generation := self._given(int(name[3])) if name[2] == "p" else int(name[3])) is None:
            return
        done = self._read_bytes.get(path, 0)
        with path.open("rb") as file:
            file.seek(done)
            whole, newline, _ = file.read().rpartition(b"\n")
        self._read_bytes[path] = done + len(whole + newline)
        who = {"host": path.parts[-3], "rank": int(name[1]), "generation": generation}
        for line in whole.decode(errors="replace").splitlines():
            if epoch := EPOCH.match(line):
                self._epochs[path] = int(epoch[1])
            elif step := STEP.match(line) or PLAIN_STEP.match(line):
                # An unchanged script's state stands for the data that it has used.
                what = {"step": int(step[1]), "batches": step[2]}
                self._history.note("step", epoch=self._epochs.get(path, 0), **what, **who)
                self.stepped_at_s[who["rank"], who["generation"]] = time.time()
            elif used := TRAINED.match(line):
                number, batches = int(used[3]), json.loads(used[4])
                what = {"step": number, "batches": batches, "weight": float(used[5])}
                counted = used[2] == "trained"
                self._history.note("trained", code=used[1], counted=counted, **what, **who)
                self.batches_after[number] = max(batches) + 1
            elif line == "has communicated":
                self._history.note("move", **who)
            elif end := DIGEST.match(line):
                self._history.note("digest", stage=int(end[1]), state=end.group(2, 3), **who)
