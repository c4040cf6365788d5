"""Runs a training script under `firstfault run --elastic`, in a fresh temporary folder.

Run the scripts beside this file with the `python` that has firstfault and torch. KEEP=1 keeps the
folder. It began as the saves area's trial.py.
"""

import atexit
import json
import os
import shutil
import subprocess
import sys
import tempfile
import textwrap
import time
import traceback
from contextlib import suppress
from pathlib import Path

import psutil


def _failed(*error):
    traceback.print_exception(*error)
    print(f"set-up failed: {error[1]!r}", flush=True)
    atexit._run_exitfuncs()
    os._exit(2)


sys.excepthook = _failed
CONTROL = "--control" in sys.argv
FOLDER = Path(tempfile.mkdtemp(prefix="trial-"))

# A small task in float64, for the training script and for the replay in plain PyTorch.
TASK = '''
import json, math, os, signal, subprocess, sys, time
import torch
from torch import nn

torch.set_default_dtype(torch.float64)

def build(width=16, seed=0):
    """With a width of 512, Adam's state is saved in up to three slices."""
    if seed is not None:
        torch.manual_seed(seed)
    return nn.Sequential(
        nn.Linear(8, width), nn.Tanh(), nn.Linear(width, width), nn.Tanh(), nn.Linear(width, 1)
    )

def loss_of(model, batch):
    x = torch.randn(16, 8, generator=torch.Generator().manual_seed(batch))
    return (model(x) - x.sum(1, keepdim=True)).square().mean()

def summary(model):
    return sum(each.detach().sin().sum().item() for each in model.parameters())
'''

# The top of each training script: notes, and faults that are sent as real signals.
PRELUDE = (
    TASK
    + """
import torch.distributed as dist
import firstfault.torch

CONTROL, RUN = os.environ["CONTROL"] == "1", int(os.environ["RUN"])
DDP = os.environ["DDP"] == "1"

def note(**fields):
    with open("notes", "a") as file:
        file.write(json.dumps({"run": RUN, **fields}) + "\\n")

def once(name):
    try:
        os.close(os.open(f"once-{name}", os.O_CREAT | os.O_EXCL))
    except FileExistsError:
        return False
    return True

def kill():
    os.kill(os.getpid(), signal.SIGKILL)
"""
)


class Run:
    """One `firstfault run`, or with `ddp` one torchrun. `status` is None if it was cut off."""

    count = 0

    def __init__(self, *flags, limit_s=200, wait=True, ddp=False, **variables):
        Run.count += 1
        self.number, self.logs = Run.count, FOLDER / f"run-{Run.count}"
        self.logs.mkdir()
        variables |= {"RUN": self.number, "CONTROL": int(CONTROL), "OMP_NUM_THREADS": 1}
        variables |= {"DDP": int(ddp), "HF_HUB_OFFLINE": 1}
        command = ["firstfault", "run", "--elastic", "--kernel-log=/dev/null"]
        command += [f"--master-port={23000 + 40 * self.number}", f"--log-dir={self.logs}"]
        if ddp:
            command = [sys.executable, "-m", "torch.distributed.run", "--standalone"]
            command += ["--local-addr=127.0.0.1"]
        self.process = psutil.Popen(
            [*command, *flags, "train.py"],
            cwd=FOLDER,
            env=os.environ | {name: str(value) for name, value in variables.items()},
            stdin=subprocess.DEVNULL,
            stdout=(self.logs / "output").open("wb"),
            stderr=subprocess.STDOUT,
        )
        self.seen, self.status = {self.process}, None
        atexit.register(self.end)
        if wait:
            self.wait(limit_s)

    def until(self, test, limit_s=150):
        """Whether `test` came true while the run lasted."""
        deadline = time.monotonic() + limit_s
        while self.process.poll() is None and time.monotonic() < deadline:
            self.family()
            if test():
                return True
            time.sleep(0.1)
        return bool(test())

    def wait(self, limit_s=200):
        self.until(bool, limit_s)
        self.status = self.process.poll()
        self.end()

    def begin(self, *words):
        config = next(self.logs.glob("*/firstfault.toml"))
        pipes = {"stdout": subprocess.PIPE, "stderr": subprocess.STDOUT, "text": True}
        return subprocess.Popen(["firstfault", *map(str, words), "-c", config], **pipes)

    def command(self, *words):
        """An operator's. Returns its exit status and its output."""
        process = self.begin(*words)
        output = process.communicate(timeout=200)[0]
        print(f"$ firstfault {' '.join(map(str, words))}\n{output.strip()}", flush=True)
        return process.returncode, output

    def family(self):
        with suppress(psutil.Error):
            self.seen.update(self.process.children(recursive=True))
        return self.seen

    def end(self):
        for each in (self.process, *self.family()):
            with suppress(psutil.Error):
                each.kill()
        psutil.wait_procs(self.seen, timeout=5)

    @property
    def output(self):
        return (self.logs / "output").read_text(errors="replace")

    def said(self, words):
        """The last line of the output with these words, or an empty string."""
        return next((line[:400] for line in self.output.splitlines()[::-1] if words in line), "")

    @property
    def is_refused(self):
        return self.status == 1 and "RefusalError" in self.output

    def notes(self, key):
        return [each for each in notes(key) if each["run"] == self.number]

    def last(self, key, default=-1):
        return next((each[key] for each in self.notes(key)[::-1]), default)


def script(text):
    (FOLDER / "train.py").write_text(PRELUDE + textwrap.dedent(text))


def plain(text):
    """Runs those lines with no firstfault, and returns their variables."""
    exec(TASK + textwrap.dedent(text), found := {})
    return found


def notes(key):
    text = (FOLDER / "notes").read_text() if (FOLDER / "notes").exists() else ""
    lines = text.split("\n")[:-1]  # the last may be half written
    return [each for each in map(json.loads, lines) if key in each]


def need(is_so, what, run=None):
    if not is_so:
        print(run.output[-4000:] if run else "")
        print(f"set-up failed: {what}")
        sys.exit(2)


def conclude(is_bug, what):
    print(("BUG: " if is_bug else "ok: ") + what)
    sys.exit(int(bool(is_bug)))


if os.environ.get("KEEP"):
    print(FOLDER)
else:
    atexit.register(shutil.rmtree, FOLDER, ignore_errors=True)
