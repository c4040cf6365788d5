"""`recover` is refused where it is known that it could lose a record."""

from contextlib import suppress

import pytest

from firstfault.ledger.core import CannotRecover
from tests.ledger.chaos import Chaos
from tests.ledger.cluster import RECOVER, is_recover, settled
from tests.ledger.test_excusals import quorum
from tests.ledger.test_ledger import agree, isolate, roll_back_beside_an_absent_member
from tests.ledger.test_sick_and_strange import as_released_before, restart
from tests.open_bugs import open_bug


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


def test_recover_waits_for_a_disk_to_be_read_and_is_refused_if_its_events_are_not_whole():
    cluster = settled(3)
    cluster.crash("c0")
    restart(cluster, "c1")
    for found, refusal in [(None, "would not help"), (False, "c1 started on a new or damaged")]:
        cluster.nodes["c1"].member.files_are_whole = found
        cluster.drop_in_flight()
        with pytest.raises(CannotRecover, match=refusal):
            recover(cluster, "c2")
    cluster.nodes["c1"].member.files_are_whole = True
    recover(cluster, "c2")
    assert cluster.commit("c2", b"a")


@pytest.mark.parametrize("asked", ["c1", "c2"])
@pytest.mark.parametrize("is_former", [False, True])
def test_recover_is_refused_over_a_disk_whose_successor_a_peer_has_met(asked, is_former):
    def sync_served():
        for _ in range(2):
            for node in cluster.nodes.values():
                node.served = node.latest_served()
            cluster.run(1)

    cluster = settled(3)
    sync_served()
    former = cluster.nodes["c1"].served
    restart(cluster, "c1")
    cluster.run(1)
    sync_served()
    served = former if is_former else cluster.nodes["c1"].served
    cluster.crash("c0")
    restart(cluster, "c1")
    cluster.nodes["c1"].served = served
    if is_former:
        with pytest.raises(CannotRecover, match=r"c1 started on .* an old one"):
            recover(cluster, asked)
    else:
        recover(cluster, asked)
        assert cluster.commit(asked, b"a")


def test_recover_over_an_old_copy_of_a_disk_goes_on_without_a_record_and_later_shows_it():
    cluster = roll_back_beside_an_absent_member()
    cluster._check = lambda name, node: None  # which would object to that
    recover(cluster, "c2")
    assert cluster.commit("c2", RECOVER)
    cluster.start("c0")
    cluster.run(3)
    assert cluster.nodes["c0"].is_superseded
    assert cluster.values("c0") == [b"a"] and b"a" not in cluster.values("c2")


@open_bug("an intact disk looks the same")
def test_recover_over_an_old_copy_of_a_disk_loses_no_decision():
    cluster = roll_back_beside_an_absent_member()
    cluster._check = lambda name, node: None
    with suppress(CannotRecover):
        recover(cluster, "c2")
        cluster.commit("c2", RECOVER)
    cluster.start("c0")
    cluster.run(3)
    assert b"a" in cluster.values("c2")


def test_an_old_copy_and_an_intact_disk_leave_the_same_evidence():
    def seen_and_decided(is_rolled_back):
        cluster = settled(3)
        snapshot = list(cluster.disks["c1"])
        isolate(cluster, "c2")
        cluster.want("c0", b"a") if is_rolled_back else cluster.crash("c0", "c1")
        cluster.run(0.2)
        if is_rolled_back:
            cluster.crash("c0", "c1")
            cluster.disks["c1"] = snapshot
        cluster.cut.clear()
        cluster.sent.clear()
        cluster.start("c1")
        recover(cluster, "c2")
        return (cluster.disks["c1"], cluster.disks["c2"], cluster.sent), cluster.decided

    seen, decided = seen_and_decided(False)
    assert seen_and_decided(True) == (seen, [b"a"]) and decided == []


class Recovering(Chaos):
    """No disk is damaged. A majority restarts beside an absent member, and runs `recover`."""

    def restart(self, name=""):
        name = name or self.random.choice(self.cluster.names)
        self.cluster.crash(*{name} & self.cluster.nodes.keys())
        self.cluster.start(name)

    def slow_links(self):
        cluster = self.cluster
        cluster.crash(*cluster.nodes)
        up = self.random.sample(cluster.names, len(cluster.names) // 2 + 1)
        for name in up:
            cluster.start(name)
        with suppress(CannotRecover):
            recover(cluster, up[0])
            cluster.want(up[0], RECOVER + next(self.values))
            cluster.run(self.random.expovariate(5))
        super().slow_links()


@pytest.mark.parametrize("size", [3, 5])
def test_repeated_recovers_among_trims_and_crashes_give_no_slot_a_second_value(size):
    runs = [Recovering(size, seed).run() for seed in range(12)]
    assert sum(sum(map(is_recover, each.decided)) > 1 for each in runs) >= 4
