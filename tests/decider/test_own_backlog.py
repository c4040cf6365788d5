"""A deciding process that is behind takes nothing of that for its hosts' doing."""

import gc
import weakref

import msgspec
import pytest
from msgspec.structs import replace

from firstfault.coordinator.backlog import Backlog
from firstfault.evidence.batch import seal
from firstfault.job.spec import CAUTIOUS_TIMING
from firstfault.observe.reach import Reach
from firstfault.observe.roster import Roster
from firstfault.recovery.state import JobState
from firstfault.wire.messages import Heartbeat
from tests.attribution.scene import dp
from tests.decider.test_spares import Racks

BEAT = Heartbeat(1, 0, 0, 0, (), True)


def test_a_host_that_is_heard_seldom_for_that_is_still_a_witness_and_a_spare():
    roster = Roster("c0", 1, 0.0)
    roster.set_timing(CAUTIOUS_TIMING)
    reach = Reach(JobState(), roster)
    for now_s in range(3, 31):  # a pass over the three takes 3 s
        roster.has_read_to(now_s - 3)
        roster.hear(f"s{now_s % 3}", BEAT, 0, now_s)
        reach.hear(f"s{now_s % 3}", BEAT, now_s)
    assert roster.is_ready_spare("s0", "", 30.0)
    assert not roster.late_agents.may_be_behind("s0", CAUTIOUS_TIMING, 30.0)


def test_news_that_a_kernel_is_gone_waits_behind_no_other_heartbeat():
    backlog, telling = Backlog(), replace(BEAT, unanswered=("h9",))
    for expected in (["h1", "h0"], ["h0", "h1"]):  # the second time, it is no news
        for host, beat in (("h0", BEAT), ("h1", telling)):
            backlog.add_heartbeat(host, beat, msgspec.msgpack.encode(beat))
        assert [host for host, _ in backlog.take(9)] == expected


def test_a_case_is_freed_with_no_collection_of_cycles():
    site = Racks.training(pp=1)
    site.report("h0", dp(0), still_s=2.0)
    site.wait(1)
    gc.disable()
    try:
        facts = weakref.ref(site._decider._investigation.case.facts)
        site.wait(1)
        assert facts() is None
    finally:
        gc.enable()


@pytest.mark.parametrize(("behind_s", "rests_s"), [(0.0, 1.0), (5.0, 3.0)])
def test_a_report_hurries_the_rules_only_while_heartbeats_are_read_in_time(behind_s, rests_s):
    site = Racks.training(pp=1)
    decider, now = site._decider, site._now()
    decider._rests.doing = "rules"
    decider.rest(1.0, now)
    decider.has_read_to(now.mono_s - behind_s)
    report = seal([site._scene.report(0, dp(0), still_s=2.0)])
    decider.on_batch(replace(report, telling=True), now)
    assert decider._rests.rules_from_s == pytest.approx(now.mono_s + rests_s)
