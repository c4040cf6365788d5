"""An operator's commands at a site, with a host losing power in the middle of each.

The job has a global batch and a standby, and ends by training the same steps in plain PyTorch.
"""

import re
import subprocess
import sys
import tomllib
from contextlib import contextmanager
from textwrap import dedent

import pytest

pytest.importorskip("torch")

from firstfault.config.writing import dump_toml
from tests.pytorch.conftest import TOP, read_notes
from tests.pytorch.test_planned_work import SCRIPT
from tests.run.conftest import script
from tests.site.cluster import FIRSTFAULT, PATIENCE_S

pytestmark = pytest.mark.job


class Operated:
    def __init__(self, build, loses_power=True):
        """Otherwise a killed host's kernel still answers."""
        self.site = site = build(dp=2, pp=1, spares=5, cuts=loses_power)
        self.loses_power = loses_power
        command = [sys.executable, str(script(site.folder, TOP + dedent(SCRIPT)))]
        for name in ("firstfault", *site.hosts, *site.spares):
            tables = tomllib.loads((path := site.folder / f"{name}.toml").read_text())
            tables["job"]["standby"], tables["agent"]["command"] = 1, command
            path.write_text(dump_toml(tables))
        (site.folder / "notes").touch()
        site.start()
        self.is_whole(3)

    def history(self, kind):
        return [row for row in self.site.ask("/v1/history?last=1000").json() if row["kind"] == kind]

    def holder(self, replica):
        return next(r["host"] for r in self.site.ask("/v1/hosts").json() if r["place"] == replica)

    def is_whole(self, replicas):
        seen = len(read_notes(self.site.folder))

        def all_train():
            trained = {note["pid"] for note in read_notes(self.site.folder)[seen:]}
            status = self.site.status()
            is_settled = (status["condition"], status["training"]) == ("training", replicas)
            return is_settled and len(trained) >= replicas

        self.site.until(f"{replicas} replicas train", all_train)

    @contextmanager
    def doing(self, *words, once=""):
        """The block runs once the ledger has one more record of that kind."""
        before = len(self.history(once))
        line = [*self.site.network.prefix(), *FIRSTFAULT, *map(str, words), "--yes"]
        command = subprocess.Popen(line, cwd=self.site.folder)
        self.site.until(f"`{words[0]}` has begun", lambda: not once or self.history(once)[before:])
        yield
        assert command.wait(PATIENCE_S) == 0

    def kill(self, replica):
        host = self.holder(replica)
        for network in ("train", "mgmt") if self.loses_power else ():
            self.site.network.cut(network, host)
        self.site.kill_hosts(host)
        self.site.until(f"{host} is replaced", lambda: self.holder(replica) != host)
        return host

    def finish(self, replicas):
        """Returns the steps from which the whole job restarted."""
        self.is_whole(replicas)
        (self.site.folder / "enough").touch()
        self.site.until("it ends", lambda: self.site.status()["condition"] == "ended")
        ends = [note for note in read_notes(self.site.folder) if "gap" in note]
        assert [(end["gap"] < 1e-12, end["each_once"]) for end in ends] == [(True, True)] * replicas
        told = self.site.command("history", "-n", 1000, "--json")
        return {int(step) for step in re.findall(r"full restart from [a-z ]*(\d+)", told)}


@pytest.mark.parametrize("loses_power", [True, False])
def test_an_eviction_and_a_backup_outlast_a_host_and_a_coordinator(build, tmp_path, loses_power):
    job = Operated(build, loses_power)
    with job.doing("evict", "h0", once="leave"):
        job.site.kill_hosts("c1")
        killed = [job.kill(1)]
    job.is_whole(3)
    with job.doing("backup", tmp_path / "backup", "--name", "c0"):
        killed.append(job.kill(2))
    assert job.holder(0) != "h0" and not job.finish(3)
    assert job.site.named() == [[host] for host in killed]
    assert "h0 evicted" in job.site.command("history", "--data-dir", tmp_path / "backup")


def test_a_resize_and_a_rollback_outlast_a_host(build):
    job = Operated(build)
    with job.doing("resize", 3, once="resize"):
        killed = [job.kill(0)]
    job.is_whole(4)
    step = job.site.until("there are two", lambda: job.site.status()["checkpoints"][1:])[0]
    with job.doing("rollback", step, once="replan"):
        killed.append(job.kill(1))
    assert job.finish(4) == {step}
    assert job.site.named() == [[host] for host in killed]
