"""`firstfault backup`, beside real coordinators that are being written to."""

import asyncio
import shutil
import signal
import subprocess
import sys
from contextlib import suppress
from functools import partial
from itertools import count

import pytest
import uvloop

from firstfault.cli.connect import connect
from firstfault.coordinator import backup
from firstfault.coordinator.api.archive import Archive
from firstfault.coordinator.api.errors import Unreachable
from firstfault.report.models import EventQuery
from firstfault.sim.bench.cluster import LocalCluster
from firstfault.store.reader import EvidenceReader
from firstfault.store.wholeness import repaired_flaws
from firstfault.wire.messages import Heartbeat
from tests.coordinator.test_shell import HOSTS, JOB, Host, stored
from tests.store.batches import batch
from tests.wire.waiting import until


@pytest.fixture
def cluster(tmp_path):
    with LocalCluster(tmp_path, 3, 2, HOSTS, JOB) as cluster:
        yield cluster


def back_up(cluster, folder, *more):
    command = ["backup", str(folder), "-c", str(cluster.path), "--name", "c2", *more]
    return subprocess.run(
        [sys.executable, "-m", "firstfault", *command], capture_output=True, text=True
    )


def is_deciding(client):
    with suppress(Unreachable):
        return client.status() and not client.stale


def api(cluster, name):
    return str(cluster.config.coordinator(name).api_address)


def hears(client, name):
    with suppress(Unreachable):
        return any(
            m.name == name and m.state != "unreachable" for m in client.status().quorum.members
        )


@pytest.mark.processes
def test_a_backup_of_a_lagging_coordinator_restores_all_that_came_before(cluster, tmp_path):
    client, folder = connect(cluster.path, (), None), tmp_path / "backups" / "first"
    acknowledged = []

    async def write(host):
        for number in count(1):
            await host.deliver(sent := batch(number), ["c0", "c1"])
            acknowledged.append(sent)

    def has_begun(hosts):
        for host in hosts:
            host.send(Heartbeat(7, 0, 0, 0, (), True), "urgent")
        return is_deciding(client) and client.entries(0)

    def restore(name):
        cluster.kill(name)
        shutil.rmtree(data := cluster.config.coordinator(name).data)
        shutil.copytree(folder, data)

    async def restore_one():
        """With c1 frozen, c0 and the old disk would be a majority that lacks what c1 and c2 chose."""
        cluster.signal("c0", signal.SIGSTOP)
        later = connect(cluster.path, [api(cluster, "c1")], None)
        await until(lambda: is_deciding(later))
        later.act("pause", reason="after the backup")
        cluster.signal("c1", signal.SIGSTOP)
        restore("c2")
        cluster.start("c2")
        cluster.signal("c0", signal.SIGCONT)
        restored = connect(cluster.path, [api(cluster, "c2")], None)
        await until(lambda: hears(restored, "c0"))
        with pytest.raises(Unreachable):
            await asyncio.to_thread(restored.act, "resume")
        cluster.signal("c1", signal.SIGCONT)
        await until(lambda: is_deciding(restored))
        assert "after the backup" in str(restored.entries(0))
        since = list(acknowledged)
        await until(lambda: all(map(stored(cluster, "c2").__contains__, since)))

    async def scenario():
        cluster.start()
        hosts = [Host(cluster, name) for name in HOSTS]
        await until(lambda: has_begun(hosts))
        for name in cluster.config.names:  # c2's API may be the only one that listens yet
            await until(partial(is_deciding, connect(cluster.path, [api(cluster, name)], None)))
        writing = asyncio.create_task(write(hosts[0]))
        await until(lambda: len(acknowledged) > 5)
        cluster.kill("c2")
        client.act("pause", reason="while c2 is down")
        missed = len(acknowledged) + 20
        await until(lambda: len(acknowledged) > missed)
        before, records = list(acknowledged), client.entries(0)
        cluster.start("c2")
        done = await asyncio.to_thread(back_up, cluster, folder)
        assert done.returncode == 0, done.stderr
        assert all(each in list(EvidenceReader(folder).batches()) for each in before)
        await restore_one()
        writing.cancel()

        for name in ("c0", "c1"):
            cluster.signal(name, signal.SIGSTOP)
        done = back_up(cluster, folder.with_name("unconfirmed"), "--wait", "0")
        assert done.returncode == 4 and "no majority confirmed" in done.stderr

        for name in cluster.config.names:
            restore(name)
        cluster.start()
        await until(lambda: is_deciding(client))
        assert records and client.entries(0)[: len(records)] == records
        assert all(each in stored(cluster, "c0") for each in before)
        kind = client.events(EventQuery()).events[0].kind
        assert client.events(EventQuery(kind=kind)).events
        client.act("resume")

    uvloop.run(scenario())


@pytest.fixture
def data(tmp_path):
    (tmp_path / "data" / "ledger").mkdir(parents=True)
    (tmp_path / "data" / "ledger.log").write_text("first records")
    return tmp_path / "data"


def test_records_that_move_to_a_volume_meanwhile_are_kept(data, tmp_path, monkeypatch):
    copy = backup._copy

    def archive_then_copy(paths, *rest):
        (data / "ledger" / "0.log").write_text("first records")
        (data / "ledger.log").write_text("")
        copy(paths, *rest)

    monkeypatch.setattr(backup, "_copy", archive_then_copy)
    backup.write_backup(data, tmp_path / "copy", lambda _: 0)
    assert (tmp_path / "copy" / "ledger" / "0.log").read_text() == "first records"


def test_a_copy_that_fails_its_check_leaves_nothing(data, tmp_path):
    with pytest.raises(ZeroDivisionError):
        backup.write_backup(data, tmp_path / "copy", lambda _: 1 // 0)
    assert list(tmp_path.iterdir()) == [data]


@pytest.mark.parametrize(
    ("source", "target", "why"),
    [
        ("data", "data/ledger", "exists already"),
        ("data", "data/copy", "inside the data directory"),
        ("elsewhere", "copy", "holds no ledger"),
    ],
)
def test_a_backup_that_cannot_work_says_why(data, tmp_path, source, target, why):
    with pytest.raises(ValueError, match=why):
        backup.write_backup(tmp_path / source, tmp_path / target, lambda _: 0)


@pytest.mark.processes
def test_a_damaged_ledger_can_be_backed_up_once_it_is_repaired(cluster, tmp_path):
    data = cluster.config.coordinator("c2").data

    async def scenario():
        cluster.start()
        client = connect(cluster.path, [api(cluster, "c2")], None)
        await until(lambda: is_deciding(client) and repaired_flaws(data) is not None)
        for verb in ("pause", "resume") * 4:
            client.act(verb)
        records = len(client.entries(0))
        cluster.kill("c2")
        log = bytearray((data / "ledger.log").read_bytes())
        log[len(log) // 2] ^= 255
        (data / "ledger.log").write_bytes(log)
        assert Archive(data).warning
        cluster.start("c2")
        await until(lambda: repaired_flaws(data))
        done = back_up(cluster, tmp_path / "backup")
        assert done.returncode == 0, done.stderr
        assert Archive(tmp_path / "backup").history.state.slot >= records

    uvloop.run(scenario())
