"""Real coordinators come back on damaged files, and an operator sees it through the CLI."""

import shutil
import time
from contextlib import closing, suppress
from functools import partial
from pathlib import Path

import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from firstfault import records
from firstfault.cli.main import main
from firstfault.coordinator.api.archive import Archive
from firstfault.coordinator.api.client import Client
from firstfault.coordinator.api.errors import Rejected, Unreachable
from firstfault.coordinator.ledger_files import LEDGER_FILE, LEDGER_KIND, READERS, Volumes
from firstfault.ledger.memory import Learned, MemberMemory, encode
from firstfault.sim.bench.cluster import LocalCluster
from firstfault.store.logfile import LogFile, read_records
from tests.operator.staged import until

pytestmark = pytest.mark.processes

FIXTURE = Path(__file__).parents[1] / "fixtures" / "data-0.1.0"
LONG = 12_000  # records: five volumes, and some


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


def _is_healthy(client: Client) -> bool:
    with suppress(Rejected, Unreachable):
        client.check_health()
        return True
    return False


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


@pytest.mark.parametrize("are_repaired", [True, False])
def test_a_majority_that_was_down_together_waits_for_a_recorded_recover(site, are_repaired):
    """Just after the first quorum a disk may still be new, and then `recover` needs its flag."""
    for client in site.clients.values() if are_repaired else ():
        until(partial(_is_healthy, client))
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
    if not are_repaired and done.exit_code:
        assert "started on a new or damaged disk" in " ".join(done.output.split())
        done = site.cli("recover", "--yes", "--absent-lost")
    assert done.exit_code == 0, done.output
    site.clients["c1"].act("resume")
    site.cluster.start("c0")
    site.await_quorum("c0", lambda quorum: quorum.slot == 3 and quorum.caught_up)
    before, note, after = site.history("c0")
    assert (before, note.topic, after) == (records.Pause("before"), "recover", records.Resume())


def test_a_record_that_a_recover_went_on_without_is_shown_when_its_holder_returns(site):
    def says(*words: str) -> str:
        return " ".join(site.cli(*words).output.split())

    for client in site.clients.values():
        until(partial(_is_healthy, client))
    site.clients["c0"].act("pause", reason="before")
    site.cluster.kill("c2")
    snapshot = {path: path.read_bytes() for path in site.data("c1").iterdir() if path.is_file()}
    site.clients["c0"].act("pause", reason="only c0 knows")
    until(lambda: "only c0 knows" in str(Archive(site.data("c0")).entries_in_words(9)))
    site.cluster.kill("c0")
    site.cluster.kill("c1")
    for path, content in snapshot.items():
        path.write_bytes(content)
    (site.data("c1") / "extent").unlink()  # it tells a copy, but not a file system's snapshot
    site.cluster.start("c1", "c2")
    site.await_quorum("c1", lambda quorum: quorum.needs_recover)
    done = site.cli("recover", "--yes")
    assert done.exit_code == 0, done.output
    site.clients["c1"].act("resume")
    assert "only c0 knows" not in says("history")

    site.cluster.start("c0")
    for name in site.clients:
        site.await_quorum(name, lambda quorum: quorum.slot == 4 and quorum.has_quorum)
        assert "only c0 knows" in " ".join(site.clients[name].status().attention)
    *before, orphan = site.history("c0")
    assert [type(each) for each in before] == [records.Pause, records.Note, records.Resume]
    assert records.decode(orphan.kept).record == records.Pause("only c0 knows")
    assert "c0 held a record that had been decided" in says("history")
    former = ["history", "--data-dir", str(site.data("c0") / "superseded-1")]
    assert "only c0 knows" in " ".join(CliRunner().invoke(main, former).output.split())

    site.clients["c0"].act("resume")
    site.cluster.kill("c0")
    site.cluster.start("c0")
    until(partial(_is_healthy, site.clients["c0"]))
    assert len(site.history("c0")) == 5 and not site.clients["c0"].status().attention


def test_a_long_ledger_is_trimmed_and_survives_an_empty_disk_and_a_damaged_volume(tmp_path):
    """It begins as an earlier release left it: four incidents, and then all in one log."""
    old = read_records(FIXTURE / "coordinator" / LEDGER_FILE, LEDGER_KIND)
    values = list(MemberMemory((), old).chosen)
    pauses = (records.Pause(f"reason {number}") for number in range(len(values), LONG))
    values += [records.encode(records.Entry(record=each, by="c0", wall_ns=1)) for each in pauses]
    with LocalCluster(tmp_path, 3, 1, []) as cluster:
        site = Site(cluster)
        for name in site.clients:
            with closing(LogFile(site.data(name) / LEDGER_FILE, LEDGER_KIND)) as log:
                log.append([*old, *(encode(Learned(*each)) for each in enumerate(values))])
        cluster.start()
        for name in site.clients:
            site.await_quorum(name)
        bundle, incidents = site.clients["c0"].bundle(1), site.clients["c0"].incidents()
        deadline_s = time.monotonic() + 30
        while not all(Volumes(site.data(n)).snapshot(r) for n in site.clients for r in READERS):
            assert time.monotonic() < deadline_s
            time.sleep(0.1)
        assert len(read_records(site.data("c0") / LEDGER_FILE, LEDGER_KIND)) < LONG / 5

        for name, harm in (("c0", empty), ("c1", rot), ("c2", spoil_snapshots)):
            cluster.kill(name)
            harm(site.data(name), tmp_path)
            cluster.start(name)
            site.await_quorum(name, lambda quorum: quorum.caught_up and quorum.slot >= LONG)
            client, read = site.clients[name], []
            while len(read) < LONG:
                read += client.entries(len(read))
            assert read[:LONG] == list(map(records.decode, values))
            assert (client.bundle(1), client.incidents()) == (bundle, incidents)
            assert client.entries_in_words(1 << 20)[5000].text == "plans paused (reason 5000)"
            client.act("pause")
    assert Archive(site.data("c1")).bundle(1) == bundle


def rot(data: Path, _: Path) -> None:
    path = sorted((data / "ledger").glob("*.log"))[1]
    path.write_bytes(path.read_bytes()[:-20] + bytes(20))


def spoil_snapshots(data: Path, _: Path) -> None:
    """One is of other code, and one of another history."""
    volumes = Volumes(data)
    for reader, change in zip(READERS, ({"code": "other"}, {"last": b"other"}), strict=True):
        volumes.save(reader, replace(volumes.snapshot(reader), data=b"junk", **change))
