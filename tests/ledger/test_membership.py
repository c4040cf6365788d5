"""Coordinators are added, moved and retired, and nothing that was decided or acknowledged is lost."""

import pytest

from tests.ledger import planted
from tests.ledger.chaos import Chaos
from tests.ledger.cluster import Contradiction, settled
from tests.ledger.excusals import Walk
from tests.ledger.model import CHANGING, check


def change(cluster, by, whom):
    before = cluster.members
    cluster.change(by, whom)
    assert cluster.run(10, lambda: cluster.members != before)
    cluster.run(1)


def test_five_with_two_lost_become_three_and_ride_out_another_loss():
    cluster = settled(5)
    assert cluster.commit("c4", b"before")
    cluster.crash("c0", "c3")
    cluster.run(6)  # one of them is excused by now
    change(cluster, "c1", "c0")
    change(cluster, "c1", "c3")
    assert cluster.members.names == ("c1", "c2", "c4")
    cluster.crash("c1")
    cluster.disks["c1"] = []
    cluster.start("c1")  # with the file that lists all five
    cluster.run(1)
    cluster.crash("c4")
    assert cluster.commit("c1", b"after")
    assert cluster.nodes["c1"].chosen[0] == b"before"


def test_one_grows_to_three_and_is_retired_by_its_own_proposal():
    cluster = settled(1, more=2)
    assert cluster.commit("c0", b"before")
    for whom in ("c1", "c2", "c0"):
        change(cluster, "c0", whom)
    assert cluster.commit("c2", b"after")
    assert cluster.nodes["c2"].chosen[0] == b"before"
    assert "not one of the coordinators" in cluster.nodes["c0"].quorum(cluster.now).waiting_for


def test_a_cover_for_a_retired_member_counts_for_nothing():
    cluster = settled(5)
    cluster.crash("c3", "c4")
    cluster.run(6)
    excused = cluster.nodes["c0"].quorum(cluster.now).excused
    change(cluster, "c0", excused)
    cluster.crash("c0")
    cluster.start("c0")
    assert not cluster.run(2, lambda: cluster.nodes["c0"].member.caught_up)


@pytest.mark.parametrize(
    ("title", "bug"),
    [
        ("a batch, and three become one", planted.ChangesBeforeSettling),
        ("a value, and three become one", planted.SettlesAlone),
        ("two rivals, and one becomes two", planted.KeepsItsFirstMajority),
        (
            "a batch, an excused member that is retired, and then a lost disk",
            planted.CoversForOneThatIsGone,
        ),
    ],
)
def test_no_order_of_events_loses_anything_unless_a_rule_is_taken_out(title, bug):
    result = check(CHANGING[title])
    assert result.trace is None, "\n".join(result.trace)
    assert result.lists == 1 + len(CHANGING[title].lists)
    assert check(CHANGING[title], bug).trace


def test_no_walk_through_changes_and_lost_disks_loses_a_batch():
    assert sum(len(Walk(3, seed, more=2).run().lists) - 1 for seed in range(30)) > 30


@pytest.mark.parametrize("bug", [planted.ChangesBeforeSettling, planted.SettlesAlone])
def test_the_walks_catch(bug):
    with pytest.raises(Contradiction):
        for seed in range(1000):
            Walk(3, seed, bug, more=2).run()


def test_one_that_alone_knows_of_its_retirement_tells_the_rest_from_its_volumes():
    cluster = settled(4, volume=2)
    assert cluster.commit("c3", b"a")
    cluster.run(1)
    cluster.delay_s = lambda sender, to, body: 99 if len(cluster.decided) > 1 else 0.001
    cluster.change("c3", "c3")
    assert cluster.run(5, lambda: cluster.nodes["c3"].chosen.first == 2)
    cluster.crash("c0", "c1", "c2")
    cluster.drop_in_flight()
    cluster.delay_s = lambda sender, to, body: 0.001
    for name in ("c0", "c1", "c2"):
        cluster.start(name)
    assert cluster.commit("c0", b"b", within_s=30)


def test_random_faults_during_changes_give_no_contradiction_and_the_ledger_recovers():
    clusters = [Chaos(3, seed, more=2).run() for seed in range(30)]
    assert sum(cluster.members.names != cluster.first for cluster in clusters) > 10
