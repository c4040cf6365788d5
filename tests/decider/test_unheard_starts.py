"""A start that only its own host knew of."""

import pytest

from firstfault.wire.messages import Heartbeat, Orders
from tests.decider.site import Site


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no record precedes a rank's start")
def test_a_rank_whose_start_nobody_heard_of_does_not_start_again():
    site, starts = Site(unheard=["h2"], spares=0, join_timeout_s=1, elastic=False), 0
    site.wait(5)
    for incarnation in (2, 3):  # each starts what it may, and loses its disk before its next beat
        sent = site._decider.on_heartbeat(
            "h2", Heartbeat(incarnation, 0, 0, 0, (), True), site._now()
        )
        (orders,) = (each.message for each in sent if isinstance(each.message, Orders))
        starts += 1 in orders.unproven
    assert starts < 2
