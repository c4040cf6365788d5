"""A dead or stalled agent is neither a dead host nor an alibi."""

import signal

import pytest

from tests.site.cluster import HANG, XID_79

pytestmark = pytest.mark.job

TWENTY_SECONDS = 70  # steps; twice the stall limit


@pytest.mark.parametrize("trouble", ["time.sleep(4)", HANG], ids=["pause", "hang"])
def test_stalled_agents_are_not_blamed_for_trouble_elsewhere(start, trouble):
    site = start(dp=4)
    for host in site.hosts[:4]:
        site.agents[host].send_signal(signal.SIGSTOP)
    site.trains(steps=TWENTY_SECONDS)
    site.request("h7", trouble)
    site.until("h7 stops", lambda: site.has_obeyed("h7"))
    site.trains(steps=20)

    if trouble == HANG:
        assert (site.named(), site.plans()) == ([["h7"]], [("partial", [3])])
        assert site.aside() in ({"h7": "suspect"}, {})  # it may have passed its diagnosis already
        assert "h7 suspect" in site.command("history")
    else:
        assert (site.named(), site.aside(), site.restarted()) == ([], {}, [])


def test_a_stalled_agent_is_not_blamed_when_its_replica_sits_out(start):
    site = start(pp=1)
    gate = site.folder / "gate"
    site.request("h1", f"while not os.path.exists({str(gate)!r}): time.sleep(0.1)")
    site.until("h1 pauses", lambda: site.has_obeyed("h1"))
    site.agents["h1"].send_signal(signal.SIGSTOP)
    site.trains([0, 2], steps=3)
    gate.touch()
    site.trains([0, 2], steps=TWENTY_SECONDS)
    site.agents["h1"].send_signal(signal.SIGCONT)
    site.is_well()

    assert "replica 1 sitting out" in site.report()
    assert (site.named(), site.aside(), site.restarted()) == ([], {}, [])


@pytest.mark.parametrize(
    ("fault", "stand_in", "said"),
    [
        ("hang", True, "rank 3 on h3"),
        ("dead GPU", True, "h3 logged a fatal hardware error"),
        ("hang", False, "no agent"),
        ("dead GPU", False, "no agent"),
    ],
)
def test_a_fault_on_a_host_with_no_agent_restarts_one_replica(start, fault, stand_in, said):
    site = start()
    site.kill_agent("h3", stand_in=stand_in)
    site.until("h3 is unheard", lambda: site.status()["unheard"] == ["h3"])
    site.trains(steps=10)
    if fault == "hang":
        site.request("h3", HANG)
    else:
        site.log_kernel("h3", XID_79)
        site.kill_rank("h3")
    site.until("a plan", site.plans)
    site.is_well()

    assert (site.named(), site.plans(), site.restarted()) == ([["h3"]], [("partial", [1])], [1])
    assert list(site.aside()) == ["h3"]
    assert said in site.incidents()[0]["summary"]
    site.start_agent("h3")  # which needs the stand-in's port
    # That leaves the agent, its shell and its sentry.
    site.until("h3's old rank is stopped", lambda: len(site.processes("h3")) == 3)


def test_a_job_whose_agents_are_all_gone_does_not_read_as_healthy(start):
    site = start(dp=2, pp=1, spares=1)
    for host in site.agents:
        site.signal_host(host, signal.SIGKILL)
    site.until("an operator is called", lambda: site.status()["attention"])

    said = site.command("status", statuses=(4,))
    assert "are training" not in said and "Nothing needs you" not in said
    metrics = site.metrics()
    assert metrics["attention"] > 0 and metrics["hosts_unheard"] >= 2
    assert metrics['job{condition="training"}'] == 0
    assert (site.named(), site.aside()) == ([], {})
