"""Until a host fails, `firstfault run` is torchrun."""

import os
import subprocess
import sys
import textwrap
from contextlib import suppress
from functools import cache
from pathlib import Path

import psutil
import pytest

from firstfault.cli.run.local import free_ports
from tests.run.conftest import PATIENCE_S, needs_torch, until
from tests.run.oracle.table import JOIN, LEAVE, ROWS

pytestmark = [pytest.mark.job, needs_torch]

TORCHRUN = (sys.executable, "-m", "torch.distributed.run")
FIRSTFAULT = (sys.executable, "-m", "firstfault", "run")
PORTS = 32


@cache
def first_port(launcher):
    """Ports stay claimed while this process lives, so its rows take turns on them."""
    return free_ports(PORTS)


class Job:
    """One row under one launcher, with a command for each node."""

    def __init__(self, launcher, row, folder):
        self.row, self.folder, self.notes = row, folder, folder / "notes"
        self.notes.mkdir(parents=True)
        (folder / "files").mkdir()
        text = textwrap.dedent(row.body)
        if row.group is not None:
            text = JOIN.format(row.group) + text + LEAVE
        (folder / "train.py").write_text(f"from stage import *\n{text}")
        flags = [
            f"--nproc-per-node={row.ranks_per_node}",
            f"--master-port={first_port(folder.name)}",
        ]
        flags += [f"--nnodes={row.nodes}", f"--log-dir={folder / 'logs'}", *row.flags]
        script = (folder / "train.py", folder, *row.arguments)
        environment = os.environ | {
            "PYTHONPATH": os.pathsep.join([str(Path(__file__).parent), *sys.path]),
            "XDG_CONFIG_HOME": str(folder / "user"),
        }
        with (folder / "output").open("ab") as output:
            self.nodes = [
                subprocess.Popen(
                    [*launcher, *flags, f"--node-rank={node}", *script],
                    stdout=output,
                    stderr=output,
                    env=environment,
                    start_new_session=True,  # for a share of the CPU like each rank's
                )
                for node in range(row.nodes)
            ]

    @property
    def output(self):
        return (self.folder / "output").read_text()

    def send_signals(self):
        ranks = self.row.nodes * self.row.ranks_per_node
        point = "listening" if "listening" in self.row.body else "ready"
        until(lambda: len(list(self.notes.glob(f"{point}-*"))) == ranks)
        for sent, number in enumerate(self.row.signals):
            until(lambda sent=sent: len(self.files()) >= sent * ranks)
            # torchrun loses track of its ranks if it is signalled while it still starts them.
            for launcher in [
                psutil.Process(node.pid) for node in self.nodes if "firstfault" not in node.args
            ]:
                until(lambda each=launcher: each.status() == psutil.STATUS_SLEEPING)
            for node in self.nodes:
                node.send_signal(number)

    def wait_as_a_scheduler_does(self):
        """torchrun's other nodes would wait on, so they are ended when one fails."""

        def statuses():
            found = [node.poll() for node in self.nodes]
            return found if any(found) or None not in found else None

        status = next(filter(None, until(statuses)), 0)
        if not self.row.signals:
            for node in self.nodes:
                node.terminate()
            until(lambda: not self.running("pid"))
            for node in self.nodes:
                node.kill()  # in its exit barrier it is deaf to other signals
        for node in self.nodes:
            node.wait(PATIENCE_S)
        return status

    def wait_for_every_node(self):
        (status,) = {node.wait(PATIENCE_S) for node in self.nodes}
        return status

    def outcome(self, status):
        ranks_left = len(self.running("pid"))
        (self.notes / "over").touch()
        until(lambda: not self.running("child"))
        lives = len({note.name.split("-")[1] for note in self.notes.glob("pid-*")})
        return {"status": status, "files": self.files(), "ranks_left": ranks_left, "lives": lives}

    def files(self):
        return sorted(path.name for path in (self.folder / "files").rglob("*"))

    def running(self, kind):
        found = []
        for note in self.notes.glob(f"{kind}-*"):
            with suppress(psutil.NoSuchProcess):
                process = psutil.Process(int(note.name.rpartition("-")[2]))
                if str(self.folder) in " ".join(process.cmdline()):
                    found.append(process)
        return found

    def end(self):
        for process in (*self.running("pid"), *self.running("child")):
            with suppress(psutil.NoSuchProcess):
                process.kill()
        for node in self.nodes:
            node.terminate()
            node.wait(PATIENCE_S)
        print(self.output)


@pytest.fixture
def jobs(row, tmp_path, request):
    theirs = Job(TORCHRUN, row, tmp_path / "torchrun")
    request.addfinalizer(theirs.end)
    ours = Job((*FIRSTFAULT, *row.own_flags), row, tmp_path / "firstfault")
    request.addfinalizer(ours.end)
    return theirs, ours


@pytest.mark.parametrize("row", ROWS, ids=lambda row: row.name)
def test_both_launchers_agree(row, jobs):
    theirs, ours = jobs
    for job in jobs if row.signals else ():
        job.send_signals()

    expected = theirs.outcome(theirs.wait_as_a_scheduler_does())
    assert (expected["status"], expected["lives"]) == (row.status, row.lives)
    assert ours.outcome(ours.wait_for_every_node()) == expected | row.differs

    lines = ours.output.splitlines()
    verdicts = [line for line in lines if line.startswith("[firstfault] Verdict: ")]
    if row.verdict == "":
        assert not verdicts
    elif row.verdict:
        assert verdicts and verdicts[0].startswith(f"[firstfault] Verdict: {row.verdict}")
    if row.closed_as:
        assert f"[firstfault] incident 1 closed as {row.closed_as}" in ours.output
