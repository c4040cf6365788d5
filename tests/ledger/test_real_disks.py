"""Real coordinators come back on damaged files, and an operator sees it through the CLI."""

import shutil
import time
from contextlib import suppress
from pathlib import Path

import pytest
from click.testing import CliRunner

from firstfault.cli.main import main
from firstfault.coordinator.api.client import Client
from firstfault.coordinator.api.errors import Rejected, Unreachable
from firstfault.recovery import records
from firstfault.sim.bench.cluster import LocalCluster

pytestmark = pytest.mark.processes


class Site:
    def __init__(self, cluster: LocalCluster) -> None:
        self.cluster, credentials = cluster, cluster.folder / "credentials"
        token = (credentials / "tokens" / "operator.token").read_text().strip()
        self.clients = {
            table.name: Client([str(table.api_address)], credentials, token)
            for table in cluster.config.coordinators
        }

    def data(self, name: str) -> Path:
        return self.cluster.config.coordinator(name).data

    def await_quorum(self, name: str, holds=lambda quorum: quorum.has_quorum and quorum.caught_up):
        deadline_s = time.monotonic() + 60
        while time.monotonic() < deadline_s:
            with suppress(Rejected, Unreachable):
                if holds(quorum := self.clients[name].status().quorum):
                    return quorum
            time.sleep(0.1)
        pytest.fail((self.cluster.folder / f"{name}.log").read_text())

    def cli(self, *words: str):
        return CliRunner().invoke(main, [*words, "--config", str(self.cluster.path)])

    def history(self, name: str) -> list[records.Record]:
        self.await_quorum(name)
        return [entry.record for entry in self.clients[name].entries(0)]


@pytest.fixture
def site(tmp_path):
    with LocalCluster(tmp_path, 3, 1, []) as cluster:
        cluster.start()
        site = Site(cluster)
        for name in site.clients:
            site.await_quorum(name)
        yield site


def tear(data: Path, old: Path) -> None:
    (data / "ledger.log").write_bytes((data / "ledger.log").read_bytes()[:-9])


def corrupt(data: Path, old: Path) -> None:
    content = (data / "ledger.log").read_bytes()
    assert b"reason 0" in content
    (data / "ledger.log").write_bytes(content.replace(b"reason 0", b"treason!"))


def roll_back(data: Path, old: Path) -> None:
    shutil.copy(old, data / "ledger.log")


def empty(data: Path, old: Path) -> None:
    shutil.rmtree(data)


def test_all_restart_together_while_one_disk_after_another_is_damaged(site, tmp_path):
    old, expected = Path(shutil.copy(site.data("c0") / "ledger.log", tmp_path / "old")), []
    for number, damage in enumerate([tear, corrupt, roll_back, empty]):
        site.clients["c0"].act("pause", reason=f"reason {number}")
        expected.append(records.Pause(f"reason {number}"))
        for name in site.clients:
            site.cluster.kill(name)
        damage(site.data("c0"), old)
        site.cluster.start()
        site.await_quorum("c0")
        site.clients["c0"].act("resume")
        expected.append(records.Resume())
        assert site.history("c0") == expected


def test_a_majority_that_was_down_together_waits_for_a_recorded_recover(site):
    assert "nothing to recover" in site.cli("recover", "--yes").output
    site.clients["c0"].act("pause", reason="before")
    site.cluster.kill("c0")
    site.cluster.kill("c1")
    site.cluster.start("c1")
    for name in ("c1", "c2"):
        site.await_quorum(name, lambda quorum: quorum.needs_recover)
    status = " ".join(site.cli("status").output.split())
    assert "c0 cannot be reached" in status and "firstfault recover" in status
    done = site.cli("recover", "--yes")
    assert done.exit_code == 0, done.output
    site.clients["c1"].act("resume")
    site.cluster.start("c0")
    site.await_quorum("c0", lambda quorum: quorum.slot == 3 and quorum.caught_up)
    before, note, after = site.history("c0")
    assert (before, note.topic, after) == (records.Pause("before"), "recover", records.Resume())
