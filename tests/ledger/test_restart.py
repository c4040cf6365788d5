"""A member that has met damage starts again only when it can then catch up."""

import pytest

from firstfault.ledger.restart import PEERS_COPY_S
from tests.ledger.cluster import settled
from tests.ledger.test_excusals import LONG_S


def mend(cluster, *names, within_s=30.0, is_bulk_covered=True):
    """Restarts each when it says that it may, as its shell does. Returns those that did not."""
    left, end_s = list(names), cluster.now.mono_s + within_s
    while left and (now_s := cluster.now.mono_s) < end_s:
        going = [n for n in left if cluster.nodes[n].restart.is_safe(now_s, is_bulk_covered)]
        cluster.crash(*going)
        cluster.run(0.5)
        for name in going:
            cluster.start(name)
            left.remove(name)
    return left


@pytest.mark.parametrize("dead_for_s", [0, 1, 3.9, LONG_S])
@pytest.mark.parametrize(
    ("size", "dead", "damaged"),
    [
        (3, "", "c0 c1 c2"),
        (3, "c2", "c1"),
        (3, "c0", "c1"),
        (3, "c2", "c0 c1"),
        (5, "c4", "c0 c1 c3"),
        (5, "c3 c4", "c1"),
        (5, "c0 c4", "c1 c2 c3"),
    ],
)
def test_damage_beside_a_dead_member_stops_no_decision(size, dead, damaged, dead_for_s):
    cluster = settled(size)
    cluster.crash(*dead.split())
    cluster.run(dead_for_s)
    assert not mend(cluster, *damaged.split())
    assert cluster.commit("c1", b"a")


@pytest.mark.parametrize(("size", "damaged"), [(1, "c0"), (2, "c1"), (3, "c2")])
def test_with_every_member_up_the_wait_is_one_round_of_pings(size, damaged):
    cluster = settled(size)
    assert not mend(cluster, *damaged.split(), within_s=2)
    assert cluster.commit("c0", b"a")


def test_one_that_is_cut_off_keeps_its_vote_for_whoever_returns():
    cluster = settled(3)
    cluster.crash("c2")
    cluster.pause("c0", 31)
    assert mend(cluster, "c1") == ["c1"]
    assert cluster.commit("c1", b"a")


def test_its_peers_do_not_count_its_disk_as_whole_meanwhile():
    cluster = settled(3)
    cluster.crash("c2")
    assert "c1" in cluster.nodes["c0"].whole_members()
    assert mend(cluster, "c1", within_s=1) == ["c1"]
    assert "c1" not in cluster.nodes["c0"].whole_members()


def test_the_cover_of_bulk_events_is_waited_for_but_not_for_ever():
    cluster = settled(3)
    cluster.crash("c2")
    cluster.run(LONG_S)
    assert mend(cluster, "c1", within_s=PEERS_COPY_S, is_bulk_covered=False) == ["c1"]
    assert not mend(cluster, "c1", within_s=3, is_bulk_covered=False)
