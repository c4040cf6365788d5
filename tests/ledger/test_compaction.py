"""Superseded records of checkpoints leave the disk. All else stays, and adds up to the same."""

from contextlib import closing
from pathlib import Path

import pytest
import uvloop

from benchmarks.restart import client_of
from firstfault import records
from firstfault.coordinator import backup, ledger_files, volumes
from firstfault.coordinator.api.archive import Archive
from firstfault.coordinator.api.snapshots import fold
from firstfault.coordinator.ledger_files import LedgerFiles
from firstfault.coordinator.volumes import Volumes, is_transient
from firstfault.job.view import Checkpoint
from firstfault.ledger.chosen import ChosenValues, SlotMark, Trimming, Volume, by_slot
from firstfault.ledger.memory import MemberMemory, Whole, encode, facts_of
from firstfault.ledger.messages import Write
from firstfault.report.history import History
from firstfault.sim.bench.cluster import LocalCluster
from firstfault.sim.history import Chosen
from firstfault.sim.virtual.run import run
from tests.coordinator.test_backup import is_deciding
from tests.ledger.cluster import settled
from tests.ledger.test_snapshots import contents, history_after
from tests.virtual.scenes import fault, scene
from tests.wire.waiting import until

KEPT = 40


@pytest.fixture(scope="module")
def played():
    """A job that saves every 5 s, and has two faults."""
    faults = fault("gpu_fatal", "h1", at_s=12), fault("host_crash", "h2", at_s=70)
    job = {"tp": 1, "pp": 1, "dp": 3, "ranks_per_host": 1, "coordinators": 1}
    history = run(scene(*faults, job=job, duration_s=130))
    return [value for _, value in sorted({(each.slot, each.value) for each in history.of(Chosen)})]


def checkpoints(after, count):
    last = records.decode(after[-1])
    for step in range(len(after), len(after) + count):
        record = records.Checkpointed(Checkpoint(0, 1000 + step), is_transient=True)
        pace = records.Pace(0, 1000 + step, last.wall_ns + step, 0.5)
        yield records.encode(records.Entry(record=record, by="c0", wall_ns=pace.at_ns, pace=pace))


def store(data, values, volume_values=16):
    """Returns where its volumes end."""
    memory = MemberMemory((), trimming=Trimming(SlotMark(), volume_values, 1 << 22, is_transient))
    for fact in (Whole(), *facts_of(0, values)):
        memory.apply(fact)
    full, files = memory.chosen.full_volumes(), LedgerFiles(data)
    with closing(files.log):
        files.write(Write(tuple(map(encode, memory.facts_since(full[-1].end.slot))), full))
    files.log.close()
    return full[-1].end


def compact(data, end):
    found = Volumes(data)
    while found.compact_one(end.slot):
        pass


def sum_of(history):
    history._transient_rows.clear()
    history.state.skip_to(history.state.slot)
    return contents(history)


@pytest.fixture
def few_are_kept(monkeypatch):
    monkeypatch.setattr(volumes, "KEPT_SLOTS", KEPT)


def test_a_compacted_ledger_adds_up_to_the_same(played):
    chosen, history = ChosenValues(Trimming(is_transient=is_transient)), History()
    for value in played:
        chosen.append(value)
    items = Volume(SlotMark(), chosen.end, tuple(played)).compacted(is_transient).values
    for item in items:
        fold(history, item)
    assert list(by_slot(0, items)).count(None) > 10 and len(history.state.incidents) == 2
    assert sum_of(history) == sum_of(history_after(played))


def test_disk_use_levels_off_and_every_verdict_keeps_its_evidence(played, few_are_kept, tmp_path):
    sizes = []
    for count in (400, 4000):
        values, data = [*played, *checkpoints(played, count)], tmp_path / str(count)
        compact(data, end := store(data, values))
        sizes.append(sum(path.stat().st_size for path in data.rglob("*.log")))
        held = list(by_slot(0, Volumes(data).values(0, end.slot)))
        assert held[-KEPT:] == values[end.slot - KEPT : end.slot] and Volumes(data).end() == end
        archive, made = Archive(data), (records.decode(value).record for value in played)
        bundles = [each.bundle for each in made if isinstance(each, records.Ruling)]
        assert [archive.bundle(1), archive.bundle(2)] == bundles and not archive.warning
        assert sum_of(archive.history) == sum_of(history_after(values))
    assert sizes[1] < 1.01 * sizes[0]


@pytest.mark.parametrize("removals", range(4))
def test_a_crash_in_a_compaction_loses_nothing(played, few_are_kept, removals, tmp_path):
    values, unlink, left = [*played, *checkpoints(played, 200)], Path.unlink, [0] * removals
    end = store(tmp_path, values)

    def crash(path, **options):
        if path.suffix == ".log":
            left.pop()
        unlink(path, **options)

    with pytest.MonkeyPatch.context() as patch, pytest.raises(IndexError):
        patch.setattr(Path, "unlink", crash)
        compact(tmp_path, end)
    for _ in range(2):
        assert sum_of(Archive(tmp_path).history) == sum_of(history_after(values))
        compact(tmp_path, end)
    assert len(list((tmp_path / "ledger").iterdir())) == 1 + -(-KEPT // 16)


def test_a_backup_is_whole_though_volumes_are_joined_meanwhile(
    played, few_are_kept, tmp_path, monkeypatch
):
    values, data = [*played, *checkpoints(played, 400)], tmp_path / "data"
    end, source, copy = store(data, values), Volumes(data), backup.shutil.copyfileobj

    def copy_and_compact(*files):
        copy(*files)
        for _ in range(2):
            source.compact_one(end.slot)

    monkeypatch.setattr(backup.shutil, "copyfileobj", copy_and_compact)
    backup.write_backup(data, tmp_path / "backup", lambda _: 0)
    assert sum_of(Archive(tmp_path / "backup").history) == sum_of(history_after(values))


def test_a_reader_finds_the_end_though_volumes_are_joined_meanwhile(played, few_are_kept, tmp_path):
    end, reader = store(tmp_path, [*played, *checkpoints(played, 400)]), Volumes(tmp_path)
    read = reader._records

    def overtaken(first):
        found = read(first)
        if first == 48:
            compact(tmp_path, end)
        return found

    reader._records = overtaken
    assert reader.end() == end


def test_damage_that_a_start_did_not_read_is_found_later(played, tmp_path, monkeypatch):
    monkeypatch.setattr(ledger_files, "CHECKED_AT_START_BYTES", 0)
    end = store(tmp_path, [*played, *checkpoints(played, 100)])
    (second := tmp_path / "ledger" / f"{16:012}.log").write_bytes(second.read_bytes()[:-1])
    with closing((files := LedgerFiles(tmp_path)).log):
        assert files.recover()[1] == end
        with pytest.raises(OSError, match="a restart of this coordinator repairs it"):
            while files.tidy(end.slot):
                pass
    with closing((files := LedgerFiles(tmp_path)).log):
        assert files.recover()[1].slot == 16 and not files.wholeness.is_whole


@pytest.mark.parametrize(("own", "is_stranger"), [(b"verdict", True), (b"~other", False)])
def test_a_fork_that_ends_in_a_gap_shows_unless_it_is_only_of_transients(own, is_stranger):
    cluster = settled(3, volume=2)
    assert cluster.commit("c0", b"first") and cluster.run(1, lambda: cluster.values("c2"))
    cluster.crash("c2")
    assert all(cluster.commit("c0", b"~%d" % number) for number in range(9))
    cluster.run(1)
    cluster.compact("c0"), cluster.compact("c1")
    cluster.disks["c2"] += map(encode, facts_of(0, [b"first", b"~0", own]))
    cluster._check = lambda *_: None
    cluster.start("c2")
    cluster.run(10)
    assert (len(cluster.nodes["c2"].chosen), cluster.nodes["c2"].member.caught_up) == (
        (3, False) if is_stranger else (10, True)
    )


@pytest.mark.processes
def test_an_empty_disk_catches_up_from_compacted_peers_and_serves_all(played, tmp_path):
    values = [*played, *checkpoints(played, volumes.KEPT_SLOTS + 3 * 2048)]
    with LocalCluster(tmp_path, 3, 1, []) as cluster:
        folders = [cluster.config.coordinator(name).data for name in ("c0", "c1")]
        for data in folders:
            store(data, values, 2048)
        client = client_of(cluster, "c2")

        async def scenario():
            cluster.start("c0", "c1")
            second = [data / "ledger" / f"{2048:012}.log" for data in folders]
            await until(lambda: not any(path.exists() for path in second))
            cluster.start("c2")
            copies = cluster.config.coordinator("c2").data / "ledger"
            for count in range(volumes.KEPT_SLOTS // 2048 - 2):  # each one waits for the disk
                await until(lambda n=count: len([*copies.glob("*.log")]) > n or is_deciding(client))
            await until(lambda: is_deciding(client) and client.status().slot >= len(values))

        uvloop.run(scenario())
        served = []
        while len(served) < len(values):
            served += client.entries(len(served))
        entries = list(map(records.decode, values))
        gone = [slot for slot, entry in enumerate(entries) if served[slot] != entry]
        assert len(gone) > 4000 and gone[-1] < len(values) - volumes.KEPT_SLOTS
        assert all(
            is_transient(values[at]) and served[at].record.topic == "compacted" for at in gone
        )
        rulings = [each.record for each in entries if isinstance(each.record, records.Ruling)]
        assert client.bundle(2) == rulings[1].bundle
