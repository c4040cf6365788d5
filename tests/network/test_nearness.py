"""Spares are chosen near each other, and away from the trouble."""

import pytest

from firstfault.job.spec import Policy
from firstfault.job.switches import Fabric, Switch, regular
from firstfault.pool.nearness import choose
from tests.pool.test_conductor import Pool
from tests.recovery.test_planner import Cluster, verdict

SITE = Fabric(regular([list("abcdefghijkl")], 3, 2))
LEAVES = (
    Switch("far", "h[4-7],spare0"),
    Switch("own", "h[0-3],spare1"),
    Switch("idle", "spare[2-3]"),
)


@pytest.mark.parametrize(
    ("spares", "count", "beside", "chosen"),
    [
        ("adeg", 2, "", "de"),
        ("abghj", 3, "", "ghj"),
        ("adg", 1, "k", "g"),
        ("xya", 1, "k", "a"),
        ("xy", 3, "", "xy"),
    ],
    ids=["one rack", "one pod", "near those that stay", "a known place", "too few"],
)
def test_the_nearest_are_chosen(spares, count, beside, chosen):
    assert "".join(choose(spares, count, {}, beside, SITE)) == chosen


def test_but_never_a_worse_one_for_being_near():
    assert choose("agb", 2, {"a": 0, "g": 0, "b": 1}, "", SITE) == ["a", "g"]


@pytest.mark.parametrize(
    ("swap", "trouble", "spares"),
    [
        ("replica", "broken", ["spare2", "spare3"]),
        ("root", "broken", ["spare1"]),
        ("root", "absent", ["spare0"]),
    ],
)
def test_a_plan_chooses_so(swap, trouble, spares):
    cluster = Cluster(spares=4, switches=LEAVES, policy=Policy(swap=swap))
    cluster.fail(verdict("h3", trouble=trouble))
    assert list(cluster.state.view.moved.values()) == spares


def test_a_diagnosis_has_one_partner_beside_its_host_and_one_elsewhere():
    pool = Pool(spares=4, switches=LEAVES)
    pool.fail(verdict("h3", trouble="flaky"))
    pool.run(2)
    assert pool.orders[0].partners == ("spare1", "spare3")
