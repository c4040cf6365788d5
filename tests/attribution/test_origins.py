"""h2 is proved to be off the network, and h3 and h5 have yet to be. h2 and h3 share a switch."""

import pytest
from msgspec.structs import replace

from tests.attribution.scene import Scene, dp

WITNESSES = ("h0", "h1", "h4")


def named(unproved_s, hosts_per_rack=2, proved_s=5.0, **more):
    scene = Scene(timeout_s=600.0)
    scene.job = replace(scene.job, hosts_per_rack=hosts_per_rack)
    for rank in (0, 1, 4):
        scene.report(rank, dp(rank % 2), still_s=5.0, probes={"h2": ("silent", 4.0)})
    scene.silence(2, proved_s, unheard_s=proved_s, unanswered_by=WITNESSES)
    for rank, for_s in unproved_s.items():
        scene.silence(rank, for_s, unheard_s=for_s)
    verdict = scene.verdict(**more)
    return verdict.hosts if verdict else ()


@pytest.mark.parametrize(("for_s", "hosts"), [(6.0, ()), (4.5, ()), (3.0, ("h2",))])
def test_it_waits_only_for_one_that_may_have_left_with_it(for_s, hosts):
    assert named({5: for_s}, hosts_per_rack=None) == hosts


def test_and_not_for_long_where_the_topology_shows_that_no_switch_has_failed():
    assert named({5: 4.5}) == ("h2",)
    assert named({5: 4.0}, proved_s=4.0) == ()


def test_it_waits_for_one_with_which_its_whole_switch_would_be_dark():
    assert named({3: 2.0}) == ()
    assert named({3: 2.0}, hosts_per_rack=4) == ("h2",)


def test_by_earlier_rules_it_waited_for_all():
    assert named({5: 3.0}, rules_version=9) == ()
