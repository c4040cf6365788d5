"""An agent that stalls keeps its socket, so its kernel refuses no probe. Its stand-in answers."""

import pytest

from firstfault.agent.core.contract import NoInventory
from firstfault.agent.shell.sentry import STALLED_S
from firstfault.records import SitOut
from firstfault.sim.checker.run import Run
from firstfault.sim.physical.physics import Physics
from firstfault.sim.virtual.host import STAND_IN_S, Host, Kernel
from firstfault.sim.virtual.run import run
from tests.virtual.scenes import fault, scene
from tests.virtual.test_innocents import answers


def stall_agents(monkeypatch):
    """Makes each `reporter_crash` a pause of the same agent, which then goes on where it was."""
    kill, start, stalled = Host.kill_agent, Host.start_agent, {}

    def pause(host, stand_in=None):
        if stand_in is None or host.agent is None:
            stalled.pop(host, None)
            return kill(host)
        stalled[host] = host.agent, host.scheduler.now_s, stand_in
        kill(host)
        if stand_in:
            host._stand_in_at_s = host.scheduler.now_s + STALLED_S + STAND_IN_S
            host.kernel.after(STALLED_S + STAND_IN_S, host._start_stand_in, host._stand_in_at_s)

    def go_on(host):
        if host not in stalled:
            return start(host)
        agent, since_s, stand_in = stalled.pop(host)
        kill(host)
        ran_s = host.scheduler.now_s - since_s if stand_in else 0.0
        host.agent, agent.alive, agent.armed_at = agent, True, float("inf")
        with monkeypatch.context() as patch:
            patch.setattr(NoInventory, "ran_without_agent_s", lambda *_: ran_s, raising=False)
            agent.tick()
        unread, host._unread = host._unread, []
        host._catch_up(agent, unread)
        host.reconnect(host.world.scenario.coordinators)

    monkeypatch.setattr(Host, "kill_agent", pause)
    monkeypatch.setattr(Host, "start_agent", go_on)
    refuse = Kernel.may_refuse
    monkeypatch.setattr(
        Kernel, "may_refuse", lambda k, by: k._host not in stalled and refuse(k, by)
    )
    monkeypatch.setattr("firstfault.agent.core.stand_in.LINGER_S", float("inf"))


@pytest.mark.parametrize(
    ("other", "job"),
    [
        (fault("gpu_fatal", "h0", at_s=8.1, report_delay_s=40), {"pp": 3, "dp": 1}),
        (fault("gpu_hang", "h0", at_s=6.5, for_s=5), {"pp": 2, "dp": 3}),
    ],
    ids=["a GPU dies with no record", "its replica sits out"],
)
def test_it_is_not_named_beside_trouble_that_hides_its_ranks_work(monkeypatch, other, job):
    stall_agents(monkeypatch)
    scenario = scene(
        fault("reporter_crash", "h1", at_s=7.5, for_s=30),
        other,
        job={"tp": 1, "ranks_per_host": 1, **job},
        timing={"step_s": 1.0, "collective_timeout_s": 12.0},
        duration_s=45,
    )
    assert not any("h1" in answer for answer in answers(scenario))


def test_a_rank_that_was_killed_meanwhile_is_named_though_its_agent_speaks_before_it_looks(
    monkeypatch,
):
    stall_agents(monkeypatch)
    catch_up = Host._catch_up
    monkeypatch.setattr(Host, "_catch_up", lambda h, *rest: h.kernel.after(1.0, catch_up, h, *rest))
    scenario = scene(
        fault("reporter_crash", "h1", at_s=5.0, for_s=8, stand_in=False),
        fault("rank_crash", "h1", at_s=5.2),
        job={"tp": 1, "pp": 1, "dp": 3, "elastic": False},
        timing={"step_s": 1.0, "collective_timeout_s": 600.0},
        duration_s=18,
    )
    assert answers(scenario) == [("attributed", "h1")]


@pytest.mark.parametrize("gap_s", [0.0, 0.3, 1.0])
def test_its_replica_does_not_sit_out_for_a_path_that_has_died_elsewhere(monkeypatch, gap_s):
    stall_agents(monkeypatch)
    scenario = scene(
        fault("reporter_crash", "h1", at_s=5.0, for_s=8),
        fault("path_blackhole", "h2", "h3", at_s=5.0 + gap_s, for_s=8),
        job={"tp": 1, "pp": 1, "dp": 4, "ranks_per_host": 1, "spares": 0},
        timing={"step_s": 0.3, "told_step_s": 2.0, "collective_timeout_s": 600.0},
        duration_s=13,
    )
    made = (each.record for each in Run(scenario, run(scenario)).decisions)
    assert [each.replicas for each in made if isinstance(each, SitOut)] in ([(2,)], [(3,)])


def test_if_its_ranks_slow_down_as_it_sleeps_nothing_tells_that_from_a_freeze(monkeypatch):
    """So both sit out, which blames nobody, and both return with no restart."""
    stall_agents(monkeypatch)
    monkeypatch.setattr(Physics, "kernel_runs", lambda *_: True)
    when = {"at_s": 30.5, "for_s": 19}
    frozen = [fault("host_freeze", "h1", **when)]
    slow = [fault("reporter_crash", "h1", stand_in=False, **when), fault("straggler", "h1", **when)]
    tables = {"job": {"tp": 1, "pp": 1}, "timing": {"step_s": 10.0, "collective_timeout_s": 600.0}}
    scenarios = (scene(*faults, duration_s=85, **tables) for faults in (frozen, slow))
    runs = [Run(scenario, run(scenario)) for scenario in scenarios]
    (one,), (other,) = ([m for m in r.decisions if isinstance(m.record, SitOut)] for r in runs)
    assert one.record == other.record and one.at_s == pytest.approx(other.at_s, abs=0.5)
    for each in runs:
        assert not (each.judgements or each.plans or each.state.aside)
        assert each.final_replicas == [0, 1, 2, 3]
