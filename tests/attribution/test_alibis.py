"""A host is "not to blame" only on evidence."""

import pytest

from firstfault.report.alibis import Tally
from tests.attribution.scene import Scene


def test_a_host_that_logged_first_and_shows_no_wait_is_not_cleared():
    scene = Scene()
    scene.report(3, still_s=0.01, state="failed", role="symptom", wall_ns=1)
    scene.fault(2, "device", wall_ns=40_000_000)
    verdict = scene.verdict()
    assert (verdict.hosts, verdict.cleared) == (("h2",), ())


@pytest.mark.parametrize(("role", "cleared"), [("symptom", {"h1"}), ("hardware", set())])
def test_a_follow_up_clears_no_host_with_an_error_of_its_own(role, cleared):
    tally = Tally()
    tally.add("h1", role)
    assert {each.host for each in tally.cleared("h1", ["h2"])} == cleared
