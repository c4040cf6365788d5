"""Cuts in the management network, the training network, and one path of it."""

import time

import pytest

from tests.site.cluster import XID_79

pytestmark = pytest.mark.job

# Under the time-out of 10 s. TCP doubles its wait from 0.2 s, so its next try is 12.6 s in.
SHORT_CUT_S = 7.5


def cut_briefly(site, one, other):
    site.network.cut_path(one, other)
    time.sleep(SHORT_CUT_S)
    site.network.heal()


def test_a_path_that_heals_inside_the_time_out_restarts_nothing(start):
    site = start(cuts=True, spares=4)
    for ends in (["h2", "h3"], ["h2", "h4"]):  # two stages of a replica, and then two twins
        earlier = len(site.named())
        cut_briefly(site, *ends)
        site.trains(steps=20)

        assert all(set(hosts) <= set(ends) and hosts for hosts in site.named()[earlier:])
        assert (site.plans(), site.aside(), site.restarted()) == ([], {}, [])
    site.is_well()


def test_a_replica_comes_back_while_the_others_hear_no_coordinator(start):
    site = start(cuts=True)
    site.network.cut("mgmt", *site.hosts[:4])
    site.trains(steps=18)
    site.request("h5", "time.sleep(4)")
    site.until("h5 pauses", lambda: site.has_obeyed("h5"))
    site.trains(steps=40)
    assert (site.named(), site.restarted()) == ([], [])

    site.network.heal()
    site.until("all are heard", lambda: not site.status()["unheard"])
    site.is_well()
    assert (site.named(), site.restarted()) == ([], [])


@pytest.mark.parametrize("when", ["the start", "a full restart"])
def test_a_host_that_loses_the_training_network_before_its_first_step_is_named(build, when):
    site = build(cuts=True)
    gate = site.folder / "cut"
    if when == "a full restart":
        site.start()
        site.is_well()
    site.request("joined-h3", f"while not os.path.exists({str(gate)!r}): time.sleep(0.01)")
    if when == "the start":
        site.start()
    else:
        site.command("restart", "--full", "--reason", "a test", "--yes", "--wait", 0)
    site.until("h3 has joined", lambda: site.has_obeyed("joined-h3"))
    site.network.cut("train", "h3")
    gate.touch()

    assert site.until("a verdict", site.named, within_s=60) == [["h3"]]
    site.is_well()
    assert (site.named(), list(site.aside())) == ([["h3"]], ["h3"])


def test_an_unchanged_script_that_cannot_meet_has_its_cut_host_named(build):
    site = build(cuts=True, elastic=False, dp=2)
    site.network.cut("train", "h3")
    site.start()
    assert site.until("a verdict", site.named) == [["h3"]]
    site.is_well()


def test_a_spare_with_no_training_network_is_passed_over(start):
    site = start(cuts=True, pp=1)
    site.network.cut("train", "s0")
    site.log_kernel("h1", XID_79)
    site.until("rank 1 trains on s1", lambda: site.holder(1) == "s1")
    site.is_well()
    assert site.named() in ([["h1"]], [["h1"], ["s0"]]) and site.restarted() == [1]


def test_a_job_that_rode_out_a_cut_can_be_stopped(start):
    site = start(cuts=True, dp=6, pp=1)
    cut_briefly(site, "h1", "h2")
    site.trains(steps=20)
    site.command("stop", "--yes", "--wait", 45)

    status = site.status()
    assert status["condition"] == "ended"
    assert status["checkpoint_step"] >= site.begun()[-1].step
    assert (site.plans(), site.aside()) == ([], {})
    logs = list(site.folder.glob("data/agents/*/logs/*.log"))
    assert logs and not any("terminate called" in log.read_text() for log in logs)
