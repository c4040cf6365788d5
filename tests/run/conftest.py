import json
import re
import shutil
import signal
import subprocess
import sys
import textwrap
import time
from contextlib import suppress
from importlib.util import find_spec
from pathlib import Path

import psutil
import pytest

from firstfault import records
from firstfault.cli.connect import connect
from firstfault.coordinator.api.errors import Unreachable
from firstfault.rank.run_folder import VARIABLE

PATIENCE_S = 120

needs_torch = pytest.mark.skipif(not find_spec("torch"), reason="needs the torch extra")

# For a script that reads what its own rank has published.
PRELUDE = """
import os, time, weakref
from datetime import timedelta
import torch, torch.distributed as dist
import firstfault.watch as watch
from firstfault.rank.board import BoardFile
from firstfault.rank.run_folder import Assignment

published = BoardFile(Assignment.from_environment().path("board")).read
RANK = int(os.environ["RANK"])
"""


def script(folder, text):
    path = folder / "train.py"
    path.write_text(textwrap.dedent(text))
    return path


def until(find):
    deadline = time.monotonic() + PATIENCE_S
    while not (found := find()):
        assert time.monotonic() < deadline, "it never happened"
        time.sleep(0.05)
    return found


def shared_memory(process):
    """The folder that a rank shares with its agent, which a killed run cannot remove."""
    with suppress(psutil.Error, KeyError):
        return json.loads(process.environ()[VARIABLE])["run_dir"]


class Run:
    """One `firstfault run` command, in its own session, since Linux may share the CPU by those."""

    def __init__(self, folder: Path, arguments, program=("-m", "firstfault"), **options):
        folder.mkdir()
        self.folder = folder
        with (folder / "output").open("wb") as output:
            command = [sys.executable, *program, "run", "--log-dir", folder, *arguments]
            options = {"stdout": output, "stderr": output, "start_new_session": True} | options
            self.process = subprocess.Popen(list(map(str, command)), **options)

    @property
    def output(self):
        return (self.folder / "output").read_text()

    def told(self, start=""):
        """firstfault's own lines."""
        lines = self.output.splitlines()
        return [line for line in lines if line.startswith(f"[firstfault] {start}")]

    def pids(self, rank):
        return [int(pid) for pid in re.findall(rf"rank {rank} trains as pid (\d+)", self.output)]

    def records(self):
        client = connect(next(self.folder.glob("*/firstfault.toml")), (), None)

        def read():
            with suppress(Unreachable):  # ranks can start before the coordinator's API listens
                return client.entries(0)

        return [entry.record for entry in until(read)]

    def verdicts(self):
        return [r.verdict for r in self.records() if isinstance(r, records.Ruling)]

    def plans(self):
        return list(filter(None, map(records.plan_of, self.records())))

    def wait(self):
        return self.process.wait(PATIENCE_S)

    def end(self):
        if self.process.poll() is None:
            children = psutil.Process(self.process.pid).children(recursive=True)
            shared = set(map(shared_memory, children))
            self.process.kill()
            self.process.wait()
            for child in children:
                with suppress(psutil.NoSuchProcess):
                    child.send_signal(signal.SIGKILL)
            for folder in shared - {None}:
                shutil.rmtree(folder, ignore_errors=True)


@pytest.fixture
def run(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CONFIG_HOME", str(tmp_path / "user"))
    runs = []

    def start(*arguments, **options):
        runs.append(Run(tmp_path / f"run{len(runs)}", arguments, **options))
        return runs[-1]

    yield start
    for each in runs:
        each.end()
        print(each.output)
