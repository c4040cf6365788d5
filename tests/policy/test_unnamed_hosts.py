"""Hosts that no rank waits on are named all the same, and a first stage that waits is not."""

from tests.policy.real_timings import play
from tests.virtual.scenes import fault


def test_a_dead_host_is_named_though_anothers_plan_has_replaced_its_ranks():
    faults = fault("host_crash", "h3", at_s=25), fault("rank_crash", "h2", at_s=28)
    job = play(*faults, duration_s=120)
    assert job.answers == [("attributed", "h2"), ("attributed", "h3")]
    assert job.outcome.verdicts[1].at_s < 25 + 60
    assert (job.plans, job.aside) == ([("partial", 1)], {"h3": "absent"})


def test_a_host_that_has_lost_only_its_agent_is_not_named_once_it_is_replaced():
    faults = fault("reporter_crash", "h3", at_s=25), fault("rank_crash", "h2", at_s=28)
    assert play(*faults, duration_s=120).answers == [("attributed", "h2")]


def test_the_first_stage_of_the_only_replica_is_not_named_while_it_may_wait_for_data():
    stall = fault("common_cause", "h0", mode="storage_stall", at_s=25, for_s=70)
    job = play(stall, job={"dp": 1, "tp": 1, "ranks_per_host": 1}, duration_s=150)
    assert (job.answers, job.plans) == ([("unattributed",)], [])
