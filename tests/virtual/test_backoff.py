"""TCP's back-off, which makes a stall outlast the cut that caused it."""

from itertools import pairwise

import pytest

from firstfault.rank.fence import Sender
from firstfault.sim.physical.held import Held, next_retry_s
from firstfault.sim.physical.injector import Change
from firstfault.sim.physical.physics import Physics
from firstfault.sim.rank.messages import Chunk
from tests.virtual.scenes import fault, outcome_of, scene


@pytest.mark.parametrize(
    ("cut_s", "stall_s"), [(0.1, 0.2), (0.3, 0.6), (13, 25.4), (205, 324.6), (325, 444.6)]
)
def test_the_gap_between_retransmissions_doubles_up_to_two_minutes(cut_s, stall_s):
    assert next_retry_s(100, 100 + cut_s) == pytest.approx(100 + stall_s)


@pytest.mark.parametrize(("backoff", "stall_s"), [(False, 14.0), (True, 25.4)])
def test_a_job_resumes_only_at_the_next_retransmission(backoff, stall_s):
    scenario = scene(
        fault("path_blackhole", "h0", "h1", for_s=14), duration_s=40, network={"backoff": backoff},
        timing={"collective_timeout_s": 600}, policy={"sit_out": False},
    )  # fmt: skip
    outcome = outcome_of(scenario)
    assert outcome.violations == []
    longest_s = max(later - earlier for earlier, later in pairwise(outcome.steps_at_s))
    assert stall_s <= longest_s <= stall_s + outcome.cost.normal_step_s


def test_only_a_connection_that_was_cut_stays_behind():
    physics = Physics(scene(fault("nic_down", "h0", id="cut", for_s=5)))
    held = Held(physics, backoff=True)

    def holds(view, seq, now_s):
        return held.holds("h0", "h1", Chunk(Sender(0, 0, 0), view, "dp", seq, 0), seq, now_s)

    physics.apply(Change("cut", "begin", ("h0",)))
    assert holds(view=1, seq=1, now_s=0)
    physics.apply(Change("cut", "end", ("h0",)))
    ((at_s, stream),) = held.retries(5)
    assert at_s == pytest.approx(6.2) and physics.training_open("h0", "h1")
    assert holds(view=1, seq=2, now_s=5.5) and not holds(view=2, seq=1, now_s=5.5)
    assert list(held.retry(stream)) == [1, 2] and not held.in_the_way
