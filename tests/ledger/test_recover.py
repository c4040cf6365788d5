"""`recover` is refused where it is known that it could lose a record."""

from pathlib import Path

import pytest

from firstfault.coordinator.ledger_files import LEDGER_FILE, LedgerFiles
from firstfault.ledger.chosen import SlotMark, Volume
from firstfault.ledger.core import CannotRecover
from firstfault.ledger.memory import Learned, MemberMemory, Whole, encode
from firstfault.ledger.messages import Write
from tests.ledger.cluster import Contradiction, settled
from tests.ledger.test_excusals import quorum
from tests.ledger.test_ledger import agree, isolate, roll_back_beside_an_absent_member
from tests.ledger.test_sick_and_strange import as_released_before, restart


def recover(cluster, name, **options):
    cluster.run(3)
    cluster.carry_out(name, cluster.nodes[name].recover(cluster.now, **options))


def emptied_beside_an_absent_member():
    cluster = settled(3)
    isolate(cluster, "c2")
    assert cluster.commit("c0", b"a")
    cluster.crash("c0", "c1")
    cluster.cut, cluster.disks["c1"] = set(), []
    cluster.start("c1")
    return cluster


@pytest.mark.parametrize("asked", ["c1", "c2"])
def test_recover_over_an_empty_disk_is_refused_however_often_that_restarts(asked):
    cluster = emptied_beside_an_absent_member()
    for _ in range(2):
        with pytest.raises(CannotRecover, match="c1 started on a new or damaged disk"):
            recover(cluster, asked)
        assert "--absent-lost" in quorum(cluster, asked).risk
        restart(cluster, "c1")
    cluster.start("c0")
    assert agree(cluster, b"a")


def test_an_operator_can_give_up_what_only_a_lost_disk_held():
    cluster = emptied_beside_an_absent_member()
    recover(cluster, "c2", absent_lost=True)
    cluster.decided.clear()
    assert cluster.commit("c2", b"b")


@pytest.mark.parametrize("upgraded", [False, True])
def test_an_empty_disk_is_no_bar_if_the_whole_ones_meet_every_majority(upgraded):
    cluster = settled(5)
    assert cluster.commit("c0", b"a")
    as_released_before(cluster) if upgraded else cluster.crash(*cluster.names)
    cluster.disks["c3"] = []
    restart(cluster, "c0", "c1", "c2", "c3")
    recover(cluster, "c3")
    assert cluster.commit("c3", b"b") and agree(cluster, b"a", b"b")


def is_whole(data: Path, *then) -> bool:
    files = LedgerFiles(data)
    facts, _ = files.recover()
    files.write(Write(tuple(map(encode, then))))
    files.log.close()
    return MemberMemory((), facts).is_whole


def test_damage_counts_until_the_disk_has_caught_up_after_it(tmp_path):
    assert not is_whole(tmp_path, Whole(True), Learned(0, b"first"), Learned(1, b"second"))
    assert is_whole(tmp_path)
    log = tmp_path / LEDGER_FILE
    log.write_bytes(log.read_bytes().replace(b"first", b"worst"))
    assert not is_whole(tmp_path) and not is_whole(tmp_path, Learned(0, b"first"), Whole(True))
    assert is_whole(tmp_path)


def test_a_damaged_volume_counts_too(tmp_path):
    files = LedgerFiles(tmp_path)
    files.write(Write((encode(Whole(True)),), (Volume(SlotMark(), SlotMark(1, b"d"), (b"a",)),)))
    files.log.close()
    assert is_whole(tmp_path)
    (volume,) = (tmp_path / "ledger").iterdir()
    volume.write_bytes(volume.read_bytes()[:-3])
    assert not is_whole(tmp_path)


@pytest.mark.xfail(strict=True, raises=Contradiction, reason="an old disk looks like a sound one")
def test_recover_over_an_old_copy_of_a_disk_loses_nothing():
    cluster = roll_back_beside_an_absent_member()
    recover(cluster, "c2")
    cluster.commit("c2", b"b")
