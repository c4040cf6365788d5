"""Watches ranks from outside: their processes, and what they print."""

import contextlib
import json
import os
import re
import signal
import time
from dataclasses import dataclass
from pathlib import Path

import psutil

from audit.history import History

LOG_NAME = re.compile(r"rank-(\d+)-g(\d+)\.log")
EPOCH = re.compile(r"firstfault: epoch (\d+)")
STEP = re.compile(r"firstfault: metric step=(\d+) batches=(\d+)")
PLAIN_STEP = re.compile(r"step (\d+) has state (\w+)")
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
    def __init__(self, agents_folder: Path, history: History) -> None:
        self._folder, self._history = agents_folder, history
        self._seen: dict[psutil.Process, Rank] = {}
        self._read_bytes: dict[Path, int] = {}
        self._epochs: dict[Path, int] = {}
        self.stepped_at_s: dict[tuple[int, int], float] = {}

    def live(self, host: str | None = None) -> list[Rank]:
        return [r for r in list(self._seen.values()) if host in (None, r.host) and r.alive()]

    def poll(self) -> None:
        for process in psutil.Process().children(recursive=True):
            with contextlib.suppress(psutil.Error, OSError):
                self._look_at(process)
        for path in sorted(self._folder.glob("*/logs/rank-*.log")):
            with contextlib.suppress(FileNotFoundError):
                self._read(path)

    def _look_at(self, process: psutil.Process) -> None:
        if process in self._seen:
            os.waitpid(process.pid, os.WNOHANG)  # Does something only to a dead orphan.
            return
        env = process.environ()
        if "TORCHELASTIC_RESTART_COUNT" in env and os.getpgid(process.pid) == process.pid:
            generation = int(env["TORCHELASTIC_RESTART_COUNT"])
            rank = self._seen[process] = Rank(
                env["AUDIT_HOST"], int(env["RANK"]), generation, process
            )
            self._history.note("rank_start", **rank.fields())

    def _read(self, path: Path) -> None:
        if not (name := LOG_NAME.fullmatch(path.name)):
            return
        done = self._read_bytes.get(path, 0)
        with path.open("rb") as file:
            file.seek(done)
            whole, newline, _ = file.read().rpartition(b"\n")
        self._read_bytes[path] = done + len(whole + newline)
        who = {"host": path.parts[-3], "rank": int(name[1]), "generation": int(name[2])}
        for line in whole.decode(errors="replace").splitlines():
            if epoch := EPOCH.match(line):
                self._epochs[path] = int(epoch[1])
            elif step := STEP.match(line) or PLAIN_STEP.match(line):
                # An unchanged script's state stands for the data that it has used.
                what = {"step": int(step[1]), "batches": step[2]}
                self._history.note("step", epoch=self._epochs.get(path, 0), **what, **who)
                self.stepped_at_s[who["rank"], who["generation"]] = time.time()
            elif line.startswith("trained ["):
                number, shares, mean = json.loads(line.removeprefix("trained "))
                self._history.note("trained", number=number, shares=shares, mean=mean, **who)
            elif line == "has communicated":
                self._history.note("move", **who)
            elif end := DIGEST.match(line):
                self._history.note("digest", stage=int(end[1]), state=end.group(2, 3), **who)
