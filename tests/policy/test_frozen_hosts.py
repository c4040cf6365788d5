"""A host whose processes are all stopped, while its kernel answers. A sleeping agent looks alike."""

from itertools import pairwise

import pytest

from firstfault.sim.physical.physics import Physics
from tests.policy.real_timings import play
from tests.virtual.scenes import fault
from tests.virtual.test_stalled_agents import stall_agents

JOB = {"tp": 1, "pp": 1, "spares": 3}
QUICK = {"step_s": 1.0, "resync_s": 5.0}


@pytest.fixture(autouse=True)
def kernels_answer(monkeypatch):
    monkeypatch.setattr(Physics, "kernel_runs", lambda *_: True)


def stall_s(played, step_s):
    times_s = [*played.outcome.steps_at_s]
    return max(later - earlier for earlier, later in pairwise(times_s)) - step_s


@pytest.mark.parametrize(
    ("first_s", "second"), [(15, "h2"), (15, "h1"), (2, "h2")], ids=["other", "same", "blip"]
)
@pytest.mark.parametrize(("standby", "most_s"), [(0, 3.5), (1, 2.0)])
def test_an_earlier_freeze_does_not_put_off_the_next_sit_out(first_s, second, standby, most_s):
    played = play(
        fault("host_freeze", "h1", at_s=5.35, for_s=first_s),
        fault("host_freeze", second, at_s=29.4, for_s=15),
        job=JOB | {"standby": standby}, timing=QUICK, duration_s=50,
    )  # fmt: skip
    assert played.sit_outs[-1] == (int(second[1]),) and stall_s(played, 1.0) < most_s
    assert played.plans == [] and played.outcome.restarts == {}


@pytest.mark.parametrize("at_s", [31.0, 35.0, 39.0])
def test_with_a_standby_it_holds_long_steps_up_for_under_two_seconds(at_s):
    freeze = fault("host_freeze", "h2", at_s=at_s, for_s=15)
    played = play(freeze, job={"tp": 1, "spares": 2, "standby": 1}, duration_s=80)
    assert played.sit_outs == [(1,)] and played.plans == [] and stall_s(played, 10.0) < 2


@pytest.mark.parametrize("standby", [0, 1])
def test_an_agent_that_sleeps_alone_drops_nobody(monkeypatch, standby):
    stall_agents(monkeypatch)
    asleep = fault("reporter_crash", "h1", at_s=5.0, for_s=15, stand_in=False)
    played = play(asleep, job=JOB | {"standby": standby}, timing=QUICK, duration_s=25)
    assert played.sit_outs == [] and stall_s(played, 1.0) < 0.05


@pytest.mark.parametrize(("standby", "most_s"), [(0, 3.5), (1, 2.0)])
def test_nor_does_a_brief_freeze_put_it_off_in_a_replica_of_two_hosts(standby, most_s):
    played = play(
        fault("host_freeze", "h0", at_s=5.35, for_s=1.5),
        fault("host_freeze", "h4", at_s=15.4, for_s=15),
        job=JOB | {"pp": 2, "standby": standby}, timing=QUICK, duration_s=35,
    )  # fmt: skip
    assert played.sit_outs[-1] == (2,) and stall_s(played, 1.0) < most_s
