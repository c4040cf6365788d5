"""`status` calls a job quiet only on the word of hosts that train."""

import pytest
from msgspec.structs import replace

from tests.decider.site import Site


@pytest.mark.parametrize(("phase", "is_quiet"), [("training", True), ("ready", False)])
def test_a_joiners_heartbeats_do_not_show_that_the_others_hold_still(phase, is_quiet):
    site = Site.training(pp=1)
    beat = site._beat("h0")
    for still_s in (n / 2 for n in range(1, 40)):
        site._now_s += 0.5
        duties = tuple(replace(duty, phase=phase, least_still_s=still_s) for duty in beat.duties)
        site._decider.on_heartbeat("h0", replace(beat, duties=duties), site._now())
    assert bool(site._decider.live(site._now()).quiet_s) == is_quiet
