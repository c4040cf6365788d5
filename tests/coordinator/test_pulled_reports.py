"""A large job's ways, with their limits made so small that a small job takes them."""

import pytest

from firstfault.agent.core import pace
from firstfault.coordinator.decider import pull
from firstfault.evidence.batch import Batch
from firstfault.sim.virtual.ground import Cores
from tests.virtual.behind import in_bulk
from tests.virtual.scenes import fault, outcome_of, scene

SAMPLE_HOSTS = 4


@pytest.fixture(autouse=True)
def large_job(monkeypatch):
    monkeypatch.setattr(pace, "PUSHING_HOSTS", 0)
    monkeypatch.setattr(pull, "SAMPLE_HOSTS", SAMPLE_HOSTS)
    with in_bulk():
        yield


def play(*faults, replicas, elastic=True):
    """The first verdict, and the hosts that sent anything urgent."""
    senders = set()

    class Counting(Cores().coordinator):
        def on_host(self, host, message, *times):
            if isinstance(message, Batch) and message.lane == "urgent":
                senders.add(host)
            return super().on_host(host, message, *times)

    job = {"tp": 1, "pp": 2, "dp": replicas, "ranks_per_host": 1, "coordinators": 1}
    scenario = scene(
        *faults,
        job=job | {"elastic": elastic},
        timing={"step_s": 2.0, "collective_timeout_s": 12.0},
        storm={"events": 2000, "burst_share": 1.0, "burst_s": 1.0},
        duration_s=22,
    )
    outcome = outcome_of(scenario, Cores(coordinator=Counting))
    assert outcome.violations == []
    return outcome.verdicts[0], senders


@pytest.mark.parametrize("elastic", [True, False])
@pytest.mark.parametrize("kind", ["gpu_fatal", "gpu_hang", "host_crash"])
def test_one_fault_is_named_from_a_few_hosts_reports(kind, elastic):
    verdict, senders = play(fault(kind, "h5", at_s=5.0, storm=True), replicas=40, elastic=elastic)
    assert verdict.hosts == ["h5"]
    assert len(senders) <= 44  # of 80. An unchanged script's root has its 39 twins asked


def test_everyone_is_asked_when_the_first_few_lead_nowhere():
    twins = fault("path_blackhole", "h5", "h7", at_s=5.0)
    verdict, _ = play(twins, replicas=6, elastic=False)
    assert (verdict.outcome, verdict.hosts) == ("ambiguous", ["h5", "h7"])


def test_a_stall_of_the_whole_job_is_told_from_a_sample_of_it(monkeypatch):
    monkeypatch.setattr(pull, "SAMPLE_HOSTS", 20)  # with as many again, enough to show a crowd
    stall = {"kind": "common_cause", "mode": "storage_stall", "at_s": 5.0}
    verdict, senders = play(stall, replicas=40)
    assert (verdict.outcome, verdict.hosts) == ("unattributed", [])
    assert len(senders) < 60
