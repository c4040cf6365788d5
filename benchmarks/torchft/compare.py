"""Survivors' stall under firstfault and torchft, on the same Gloo job, in alternating runs.

    python -m venv /tmp/torchft
    /tmp/torchft/bin/pip install torch==2.13.0 torchft==0.2.0 opentelemetry-sdk==1.39.1 numpy
    python benchmarks/torchft/compare.py /tmp/torchft --signal KILL --timeout 5

Each run starts one-rank replicas, measures the usual step, kills the last replica at a random
moment, and waits until a new process has taken its place. A stall is replica 0's longest gap
between commits, less its usual step. With `--signal none`, only the usual step is measured.

"Lost" is all that replica 0 falls behind from the signal until five steps after the rejoin.
"CPU" is what all of replica 0's threads use in a usual step.

"gloo" is the job under DistributedDataParallel, and "watched" is that under `firstfault run`.
"""

import argparse
import itertools
import os
import random
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from ast import literal_eval
from contextlib import ExitStack, suppress
from pathlib import Path
from typing import NamedTuple

import psutil

from firstfault.cli.run.local import free_ports

WORKER = Path(__file__).with_name("worker.py")
COLUMNS = "step s", "CPU s", "stall s", "pause at rejoin s", "lost s", "back in s", "peak GiB"
WARM_UP_STEPS = 5
PATIENCE_S = 180


class Commit(NamedTuple):
    replica: int
    pid: int
    at_s: float
    cpu_s: float
    members: int
    peak_gib: float


class Trial:
    def __init__(self, system, options, stack):
        self.system, self.options, self.stack = system, options, stack
        self.replicas = options.replicas
        self.folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        self.log = stack.enter_context((self.folder / "log").open("w"))
        self.port, self.first = free_ports(1), None  # the first process outlasts the trial
        (self.folder / "commits").touch()

    def spawn(self, *command, **environment):
        environment = {
            "GLOO_SOCKET_IFNAME": self.options.interfaces,
            "LAYERS": self.options.layers,
            "GPT": self.options.gpt,
            "TENSORS": self.options.tensors,
            "PIN": "1" * self.options.pin,
        } | environment
        process = subprocess.Popen(
            list(map(str, command)),
            env=os.environ | {name: str(value) for name, value in environment.items()},
            stdout=self.log,
            stderr=self.log,
        )
        self.stack.callback(end, process)
        self.first = self.first or process

    def start(self):
        timeout_s = self.options.timeout
        if self.system in ("firstfault", "watched"):
            elastic = self.system == "firstfault"
            self.spawn(
                sys.executable, "-m", "firstfault", "run", *["--elastic"] * elastic, "--spares=1",
                f"--local-hosts={self.replicas}", f"--collective-timeout={timeout_s}",
                f"--step-time={self.options.idle + 0.01}", "--log-dir", self.folder,
                WORKER, "firstfault" if elastic else "gloo", self.folder, self.options.idle,
            )  # fmt: skip
            return
        if self.system != "gloo":
            # "eager" drops any replica that is 0.1 s late, however long the time-out is.
            eager = self.system == "torchft eager"
            join_ms, heartbeat_ms = (100, 250) if eager else (int(timeout_s * 1000), 1000)
            self.spawn(
                self.options.venv / "bin/torchft_lighthouse", f"--bind=127.0.0.1:{self.port}",
                "--min_replicas=1", "--quorum_tick_ms=5", f"--join_timeout_ms={join_ms}",
                f"--heartbeat_timeout_ms={heartbeat_ms}",
            )  # fmt: skip
        for replica in range(self.replicas):
            self.start_worker(replica)

    def start_worker(self, replica):
        python = sys.executable if self.system == "gloo" else self.options.venv / "bin/python"
        self.spawn(
            python, WORKER, self.system.split()[0], self.folder,
            self.options.idle, RANK=replica, WORLD_SIZE=self.replicas,
            TIMEOUT_S=self.options.timeout,
            TORCHFT_LIGHTHOUSE=f"http://127.0.0.1:{self.port}",
        )  # fmt: skip

    def commits(self, replica=0, after_s=0.0, members=None):
        rows = map(str.split, (self.folder / "commits").read_text().splitlines())
        commits = (Commit(*map(literal_eval, row)) for row in rows)
        return [
            commit
            for commit in commits
            if commit.replica == replica and commit.at_s > after_s
            if members in (None, commit.members)
        ]

    def await_commits(self, count, after_s, members):
        deadline_s = time.monotonic() + PATIENCE_S + count * self.options.idle
        while len(found := self.commits(0, after_s, members)) < count:
            if time.monotonic() > deadline_s or self.first.poll() is not None:
                tail = (self.folder / "log").read_text()[-3000:]
                raise TimeoutError(f"{self.system} never trained with {members} replicas:\n{tail}")
            time.sleep(0.1)
        return found

    def gaps(self, start_s, end_s):
        times = [commit.at_s for commit in self.commits()]
        pairs = itertools.pairwise(times)
        return [later - earlier for earlier, later in pairs if start_s < later <= end_s]

    def measure(self):
        """The figures of `COLUMNS`."""
        self.start()
        whole = self.await_commits(WARM_UP_STEPS + self.options.steps, 0.0, self.replicas)
        step_s = statistics.median(self.gaps(whole[WARM_UP_STEPS - 1].at_s, whole[-1].at_s))
        cpu_s = (whole[-1].cpu_s - whole[WARM_UP_STEPS - 1].cpu_s) / (len(whole) - WARM_UP_STEPS)
        if self.options.signal == "none" or self.system in ("gloo", "watched"):
            return step_s, cpu_s, 0.0, 0.0, 0.0, 0.0, whole[-1].peak_gib
        victim = self.commits(self.replicas - 1)[-1].pid
        time.sleep(random.uniform(0, step_s))
        fault_s = time.monotonic()
        os.kill(victim, signal.SIGKILL)
        if self.system != "firstfault":  # torchft leaves restarting to a scheduler. This is ideal
            self.start_worker(self.replicas - 1)
        short_s = self.await_commits(1, fault_s, self.replicas - 1)[0].at_s
        for commit in self.await_commits(2, short_s, None)[:2]:
            if commit.members < self.replicas:  # if steps are long, the replica is back by now
                short_s = commit.at_s
        again_s = self.await_commits(5, short_s, self.replicas)[4].at_s
        stall_s, pause_s = max(self.gaps(fault_s, short_s)), max(self.gaps(short_s, again_s))
        lost_s = sum(gap - step_s for gap in self.gaps(fault_s, again_s))
        back_s = self.commits(0, short_s, self.replicas)[0].at_s - fault_s
        if self.options.gaps:
            print(*(f"{gap:.3f}" for gap in self.gaps(whole[0].at_s, again_s)))
        peaks = (self.commits(each)[-1].peak_gib for each in range(self.replicas))
        return step_s, cpu_s, stall_s - step_s, pause_s - step_s, lost_s, back_s, max(peaks)


def end(process):
    with suppress(psutil.NoSuchProcess):
        children = psutil.Process(process.pid).children(recursive=True)
        process.terminate()
        with suppress(subprocess.TimeoutExpired):
            process.wait(3)
        for each in (process, *children):
            with suppress(psutil.NoSuchProcess):
                each.kill()
    process.wait()


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("venv", type=Path, nargs="?", help="a virtual environment with torchft")
    parser.add_argument("--signal", choices=["KILL", "none"], default="KILL")
    parser.add_argument("--timeout", type=float, default=5.0)
    parser.add_argument("--replicas", type=int, default=4)
    parser.add_argument("--layers", type=int, default=0, help="of 50 MB each; 0 for a 1 MB model")
    parser.add_argument("--gpt", choices=["3m", "82m"], default="", help="in place of those")
    parser.add_argument("--tensors", type=int, default=0, help="or so many tiny ones")
    parser.add_argument("--pin", action="store_true", help="gives each rank one core")
    parser.add_argument("--interfaces", default="lo", help="lo,lo gives a Gloo group two threads")
    parser.add_argument("--runs", type=int, default=5)
    parser.add_argument("--idle", type=float, default=0.05, help="seconds, in each step")
    parser.add_argument("--steps", type=int, default=35, help="to find the usual step from")
    parser.add_argument("--gaps", action="store_true", help="print each step's time")
    systems = ["firstfault", "torchft", "torchft eager", "watched", "gloo"]
    parser.add_argument("--systems", nargs="+", choices=systems, default=systems)
    options = parser.parse_args()
    if not options.venv and any("torchft" in each for each in options.systems):
        parser.error("torchft needs its virtual environment; give that, or other --systems")
    results = {system: [] for system in options.systems}
    for _, system in itertools.product(range(options.runs), results):
        with ExitStack() as stack:
            results[system].append(Trial(system, options, stack).measure())
        print(f"{system}:", *(f"{value:.4f}" for value in results[system][-1]), flush=True)
    print(f"{'median (range)':16}" + "".join(f"{name:>24}" for name in COLUMNS))
    for system, rows in results.items():
        columns = zip(*rows, strict=True)
        cells = (f"{statistics.median(c):.3f} ({min(c):.3f}-{max(c):.3f})" for c in columns)
        print(f"{system:16}" + "".join(f"{cell:>24}" for cell in cells))
    steps_s = {name: statistics.median(row[0] for row in rows) for name, rows in results.items()}
    if {"firstfault", "gloo"} <= steps_s.keys():
        print(f"firstfault's step over DDP's: {steps_s['firstfault'] / steps_s['gloo']:.3f}")


if __name__ == "__main__":
    main()
