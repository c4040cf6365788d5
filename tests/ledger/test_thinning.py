"""Deleting old bundles bounds the ledger, and changes nothing that is decided or reported."""

import itertools
import os
import random
import shutil
from contextlib import closing, suppress
from dataclasses import replace as varied
from functools import cache
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from firstfault import records
from firstfault.config.cluster import RetentionTable
from firstfault.coordinator import thinning
from firstfault.coordinator.api.archive import Archive
from firstfault.coordinator.api.errors import Rejected
from firstfault.coordinator.ledger_files import LEDGER_FILE, LEDGER_KIND, Volumes
from firstfault.coordinator.machine import Machine
from firstfault.coordinator.superseded import find_orphans
from firstfault.coordinator.thinning import NOTICE_FILE, NOTICE_KIND, Thinner
from firstfault.ledger import digests
from firstfault.ledger.chosen import ChosenValues, Trimming
from firstfault.ledger.memory import Learned, MemberMemory, Voted, encode
from firstfault.ledger.messages import Ballot, Vote
from firstfault.report import goodput
from firstfault.sim.bench.cluster import LocalCluster
from firstfault.store.disk import Disk
from firstfault.store.logfile import LogFile, read_records, write_records
from tests.ledger import cluster as toy
from tests.ledger import model
from tests.ledger.chaos import Chaos
from tests.ledger.test_real_disks import FIXTURE, Site, empty, rot
from tests.ledger.test_snapshots import contents, decider_after, fuzzed_ledger, history_after
from tests.open_bugs import open_bug
from tests.operator.staged import until

DAY_S = 86_400.0
BUNDLE_BYTES = 300_000
SEEDS = int(os.environ.get("THINNING_SEEDS", "24"))


def volumes_of(values, **limits):
    chosen = ChosenValues(Trimming(**limits))
    for value in values:
        chosen.append(value)
    return chosen.full_volumes()


def all_thinned(values):
    (volume,) = volumes_of(values, volume_values=len(values), volume_bytes=1 << 40)
    return list(volume.mapped(thinning.thinned).values)


@pytest.mark.parametrize("seed", range(3))
def test_the_state_and_the_report_are_the_same_without_the_bundles(seed):
    thin = all_thinned(values := fuzzed_ledger(seed))
    assert sum(map(len, thin)) < sum(map(len, values)) and all_thinned(thin) == thin
    assert contents(decider_after(thin)) == contents(decider_after(values))
    ours, theirs, now_ns = history_after(thin), history_after(values), 2 * 10**18
    assert goodput.report(ours, None, now_ns, None) == goodput.report(theirs, None, now_ns, None)
    for each in (ours, theirs):  # it only picks the stored events that are shown with a verdict
        for number in range(len(each.courses)):
            each.courses[number].began_ns = 0
    assert contents(ours) == contents(theirs)
    assert [v.end for v in volumes_of(thin, volume_bytes=5000)] == [
        v.end for v in volumes_of(values, volume_bytes=5000)
    ]


@cache
def old_ledger():
    """An earlier release's, with four incidents."""
    log = read_records(FIXTURE / "coordinator" / LEDGER_FILE, LEDGER_KIND)
    return log, list(MemberMemory((), log).chosen)


def follow_ups(stamps_ns):
    """Records with bundles of the main job's size, which no compression shrinks."""
    draw = random.Random(0)
    for wall_ns in stamps_ns:
        record = records.FollowUp(1, (), draw.randbytes(BUNDLE_BYTES), 0, {}, {}, ())
        yield records.encode(records.Entry(record=record, by="c0", wall_ns=wall_ns))


def written(data, values, **limits):
    volumes = volumes_of(values, **limits)
    for volume in volumes:
        Volumes(data).write(volume)
    return volumes[-1].end


def thinner(data, limit_bytes=1, disk=None):
    """Its notice is over for every volume."""
    retention = RetentionTable(ledger_gib=limit_bytes / 2**30)
    (data / "ledger").mkdir(exist_ok=True)
    notice = msgspec.msgpack.encode((0.0, 1 << 30, 1 << 30, DAY_S))
    write_records(data / "ledger" / NOTICE_FILE, NOTICE_KIND, [notice])
    return Thinner(data, retention, Machine(disk or Disk()))


def kept(data, end):
    return [bool(records.decode(each).record.bundle) for each in Volumes(data).values(0, end.slot)]


def test_the_disk_use_levels_off_and_the_latest_bundles_stay(tmp_path):
    limit_bytes, sizes = 10 << 20, []
    keeper = thinner(tmp_path, limit_bytes)
    for volume in volumes_of(follow_ups(range(280))):
        Volumes(tmp_path).write(volume)
        keeper.thin(volume.end.slot, DAY_S)
        sizes.append(sum(path.stat().st_size for path in (tmp_path / "ledger").iterdir()))
    assert len(sizes) == 20 and max(sizes) <= limit_bytes
    assert kept(tmp_path, Volumes(tmp_path).end()) == [False] * 252 + [True] * 28


@open_bug("nothing else holds a bundle that the disk has no room for")
def test_every_verdict_can_be_replayed_though_the_ledger_is_over_its_limit(tmp_path):
    end = written(tmp_path, follow_ups(range(3)), volume_values=1)
    thinner(tmp_path).thin(end.slot)
    assert all(kept(tmp_path, end))


def test_no_bundle_goes_within_the_limit_or_from_a_volume_in_repair(tmp_path):
    end = written(tmp_path, follow_ups(range(6)), volume_values=1)
    for limit_bytes, up_to, gone in ((1 << 30, 6, 0), (1, 2, 2), (1, 6, 6)):
        thinner(tmp_path, limit_bytes).thin(up_to)
        assert kept(tmp_path, end) == [False] * gone + [True] * (6 - gone)


def test_a_bundle_goes_only_after_a_day_of_running_with_a_notice_whatever_the_clock_says(tmp_path):
    """Each turn is a new start. The notice begins afresh once the ledger has been well within."""
    end = written(tmp_path, follow_ups(range(3)), volume_values=1)
    turns = (
        (1e-9, 2, 0, 0), (1e-9, 2, 23, 0), (1, 2, 9, 0), (1e-9, 2, 50, 0), (1e-9, 3, 23, 0),
        (1e-9, 3, 1, 2), (1e-9, 3, 23, 2), (1e-9, 3, 1, 3),
    )  # fmt: skip
    for number, (limit_gib, archived, hours, gone) in enumerate(turns):
        machine = Machine(wall_ns=lambda number=number: number % 2 * 4 * 10**18)
        started = Thinner(tmp_path, RetentionTable(ledger_gib=limit_gib), machine)
        started.thin(archived, hours * 3600.0)
        assert kept(tmp_path, end) == [False] * gone + [True] * (3 - gone)
        assert ("raise `retention.ledger_gib`" in started.notice) == (limit_gib < 1)


def test_a_raised_keep_hours_holds_for_volumes_that_were_already_due(tmp_path):
    end = written(tmp_path, follow_ups(range(3)), volume_values=1)
    used_gib = sum(Volumes(tmp_path).sizes().values()) / 2**30
    turns = (1.5, 1, 0, 0), (1.5, 1, 2, 0), (1e-9, 100, 0, 0), (1e-9, 100, 100, 3)
    for share, keep_hours, hours, gone in turns:
        retention = RetentionTable(ledger_gib=share * used_gib, keep_hours=keep_hours)
        Thinner(tmp_path, retention, Machine()).thin(3, hours * 3600.0)
        assert kept(tmp_path, end).count(False) == gone


@pytest.mark.parametrize(("free_gib", "gone"), [(500, 0), (50, 3)])
def test_by_default_no_bundle_goes_while_the_disk_has_room(tmp_path, monkeypatch, free_gib, gone):
    end = written(tmp_path, follow_ups(range(3)), volume_values=1)
    monkeypatch.setattr(Volumes, "sizes", lambda _: dict.fromkeys(range(3), 10 << 30))
    usage = SimpleNamespace(total=1000 << 30, free=free_gib << 30)
    monkeypatch.setattr(shutil, "disk_usage", lambda _: usage)
    keeper = Thinner(tmp_path, RetentionTable(), Machine())
    for _ in range(3):
        keeper.thin(3, DAY_S)
    assert min(gone, 2) <= kept(tmp_path, end).count(False) <= gone
    assert bool(keeper.notice) == bool(gone)


class PowerLoss(BaseException):
    pass


class Failing(Disk):
    """At its nth call. Whatever was written and not synced is then lost in part."""

    def __init__(self, at, error):
        self._calls, self._at, self._error = itertools.count(), at, error
        self.has_failed = False

    def _fail(self, fd):
        if next(self._calls) == self._at:
            self.has_failed = True
            os.ftruncate(fd, os.fstat(fd).st_size // 2)
            raise self._error

    def write(self, fd, path, data, offset):
        super().write(fd, path, data, offset)
        self._fail(fd)

    def sync(self, fd, path):
        self._fail(fd)


@pytest.mark.parametrize("error", [PowerLoss(), OSError(28, "No space left on device")])
def test_a_failure_at_any_write_leaves_every_record_and_the_next_try_finishes(tmp_path, error):
    values = list(follow_ups(range(4)))
    for at in itertools.count():
        end = written(data := tmp_path / str(at), values, volume_values=2)
        with suppress(PowerLoss):
            thinner(data, disk=(disk := Failing(at, error))).thin(end.slot)
        assert Volumes(data).end() == end
        assert all(map(digests.are_one, Volumes(data).values(0, end.slot), values))
        thinner(data).thin(end.slot)
        assert kept(data, end) == [False] * 4 and len(list((data / "ledger").iterdir())) == 3
        if not disk.has_failed:
            break
    assert at >= 4


def test_one_that_wakes_after_its_directory_was_replaced_changes_nothing_in_the_new(tmp_path):
    written(data := tmp_path / "data", follow_ups([1, 2]), volume_values=1)
    zombie = thinner(data)
    data.rename(tmp_path / "aside")
    end = written(data, follow_ups([3, 4]), volume_values=1)
    thinner(data)
    zombie.thin(2)
    assert kept(data, end) == [True, True]


def test_a_damaged_volume_is_left_for_its_repair_and_the_rest_are_thinned(tmp_path):
    written(tmp_path, follow_ups(range(3)), volume_values=1)
    rot(tmp_path, tmp_path)
    thinner(tmp_path).thin(3)
    assert [size < 1000 for size in Volumes(tmp_path).sizes().values()] == [True, False, True]


def test_a_thinned_value_hides_no_fork_and_is_no_orphan_of_the_one_that_it_stands_for(tmp_path):
    first, other, second = follow_ups(range(3))
    thin = all_thinned([first, second])
    ends = [volumes_of([each, thin[1]], volume_values=2)[0].end for each in (first, thin[0], other)]
    assert ends[0] == ends[1] == volumes_of([first, second], volume_values=2)[0].end != ends[2]
    written(former := tmp_path / "superseded-1", [first, other], volume_values=2)
    LogFile(former / LEDGER_FILE, LEDGER_KIND).close()
    assert [each.value for each in find_orphans(tmp_path, lambda: iter(thin))] == [other]
    memory, ballot = MemberMemory(("c0",), opens_incarnation=toy.is_recover), Ballot(1, "c0", 1)
    for fact in (Voted(0, Vote(ballot, ballot, first)), Learned(0, thin[0])):
        memory.apply(fact)
    memory.apply(Learned(1, toy.RECOVER))
    assert memory.incarnation == 2 and memory.orphans == []


def toy_thinned(before, value):
    """The toy values stay readable, so that the searches can compare them."""
    is_left = toy.members_in(value) or b"~" in value
    return value if is_left else value + b"~" + digests.stamp(before, value)


def as_decided(values):
    return [value.partition(b"~")[0] for value in values]


class ThinningChaos(Chaos):
    def __init__(self, *arguments, **keywords):
        super().__init__(*arguments, **keywords)
        cluster, values = self.cluster, self.cluster.values
        cluster.values, self.copied = lambda name: as_decided(values(name)), 0

    def observe(self):
        for name, node in self.cluster.nodes.items():
            self.copied += any(b"~" in value for value in node.chosen)
            volumes = self.cluster.volumes[name]
            if volumes and self.random.random() < 0.02:
                first = self.random.choice(list(volumes))
                volumes[first] = volumes[first].mapped(toy_thinned)
        return super().observe()


@pytest.mark.parametrize(("size", "more"), [(3, 0), (5, 0), (3, 2)])
def test_random_faults_among_members_that_thin_give_no_contradiction(size, more):
    runs = [ThinningChaos(size, seed, more=more) for seed in range(SEEDS) if seed % 4]
    for chaos in runs:
        cluster = chaos.run()
        ends = {cluster.nodes[n].chosen.digest(len(cluster.decided)) for n in cluster.members.names}
        assert len(ends) == 1
    assert sum(bool(chaos.copied) for chaos in runs) > len(runs) / 3


def test_no_order_of_events_gives_a_contradiction_as_a_lost_disk_copies_thinned_values(monkeypatch):
    sync, finish = model.Search._sync, model.Search._finish

    def sync_and_thin(search, node):
        sync(search, node)
        if node.member.name == "c0":
            node.volumes = {at: each.mapped(toy_thinned) for at, each in node.volumes.items()}

    def finish_as_decided(search, node, label):
        step = finish(search, node, label)
        search._values[step[1]] = tuple(as_decided(search._values[step[1]]))
        return step

    monkeypatch.setattr(model.Search, "_sync", sync_and_thin)
    monkeypatch.setattr(model.Search, "_finish", finish_as_decided)
    world = model.TRIMMING["after a recover, the shared voter's log loses its head"]
    result = model.check(varied(world, restarts={"c1": ("empty",)}))
    assert result.trace is None, "\n".join(result.trace)
    assert len({history for history in result.decided if len(history) == world.slots}) >= 2


def size_bytes(data):
    return sum(Volumes(data).sizes().values())


@pytest.mark.processes
def test_real_coordinators_keep_to_the_limit_and_an_empty_or_old_disk_catches_up(tmp_path):
    old, values = old_ledger()
    values, limit_bytes = [*values, *follow_ups(range(90))], 5 << 20
    retention = {"ledger_gib": limit_bytes / 2**30, "keep_hours": 0.001}
    with LocalCluster(tmp_path, 3, 1, [], {"retention": retention}) as c:
        site = Site(c)
        for name in site.clients:
            with closing(LogFile(site.data(name) / LEDGER_FILE, LEDGER_KIND)) as log:
                log.append([*old, *(encode(Learned(*each)) for each in enumerate(values))])
        expected = Archive(site.data("c0"))
        c.start()
        for name in site.clients:
            site.await_quorum(name)
            until(lambda name=name: len(Volumes(site.data(name)).sizes()) > 5)
        for name in site.clients:
            until(lambda name=name: size_bytes(site.data(name)) <= limit_bytes)
        assert any("ledger_gib" in note for note in site.clients["c0"].status().notes)

        def go_back(data, _):
            shutil.rmtree(data / "ledger")
            (data / LEDGER_FILE).unlink()
            with closing(LogFile(data / LEDGER_FILE, LEDGER_KIND)) as log:
                log.append(old)

        for name, harm in (("c0", empty), ("c1", go_back), ("c2", rot)):
            c.kill(name)
            harm(site.data(name), tmp_path)
            c.start(name)
            site.await_quorum(name, lambda q: q.caught_up and q.slot >= len(values))
            client, read = site.clients[name], []
            while len(read) < len(values):
                read += client.entries(len(read))
            assert list(map(less_its_bundle, read[: len(values)])) == [
                less_its_bundle(records.decode(value)) for value in values
            ]
            assert read[len(values) - 1] == records.decode(values[-1])
            assert client.incident(1).verdict == expected.incident(1).verdict
            assert client.report().lost_s == expected.report().lost_s
            if harm is go_back:  # it had that one, and is within its limit
                assert client.bundle(1) == expected.bundle(1)
            else:
                with pytest.raises(Rejected, match="bundle was deleted"):
                    client.bundle(1)
            client.act("pause")
    with pytest.raises(Rejected, match="bundle was deleted"):
        Archive(site.data("c0")).bundle(1)


def less_its_bundle(entry):
    has_one = hasattr(entry.record, "bundle")
    return replace(entry, record=replace(entry.record, bundle=b"")) if has_one else entry
