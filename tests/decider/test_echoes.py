"""A dead GPU fails the links of its peers on other hosts."""

import pytest
from msgspec.structs import replace

from firstfault.evidence.batch import seal
from firstfault.job.spec import Timing
from tests.agent.driver import Driver, orders
from tests.decider.site import Site

OTHER_GPUS_LINK = "NVRM: Xid (PCI:0000:af:00): 74, NVLink: fatal error detected on link 2"


@pytest.mark.parametrize("gap_s", [-0.5, 0.5])
def test_link_errors_that_come_with_another_hosts_dead_gpu_convict_nobody(gap_s):
    site = Site.training(spares=6)
    records = [("h1", "nvlink_error"), ("h0", "gpu_off_bus")]
    for host, kind in records if gap_s < 0 else reversed(records):
        site.post(host, kind=kind, by_agent=True)
        site.wait(abs(gap_s))
    site.wait(3)
    assert [each.verdict.hosts for each in site.state.incidents] == [("h0",)]
    assert list(site.state.standings.reasons) == ["h0"]


def test_a_link_error_that_nothing_explains_convicts_its_host():
    site = Site.training(spares=6)
    site.post("h0", by_agent=True)
    site.wait(3)
    site.post("h3", kind="nvlink_error")
    site.wait(2)
    assert list(site.state.aside) == ["h0", "h3"]


def test_a_host_whose_link_error_was_an_echo_is_convicted_by_its_own_dead_gpu():
    site = Site.training(spares=6)
    slot = site.state.slot
    site.post("h3", kind="nvlink_error")
    site.post("h0", by_agent=True)
    site.wait(1)
    site.post("h3", slot=slot)
    site.wait(1)
    assert list(site.state.aside) == ["h0", "h3"]


def test_a_later_link_error_is_not_void_for_an_earlier_echo():
    site = Site.training(spares=6)
    slot = site.state.slot
    site.post("h3", kind="nvlink_error")
    site.post("h0", by_agent=True)
    site.wait(10)
    site.post("h3", slot=slot, kind="nvlink_error")
    site.wait(2)
    assert list(site.state.aside) == ["h0", "h3"]


@pytest.mark.parametrize("other", [{"kind": "nic_fatal", "by_agent": True}, {"by_agent": False}])
def test_only_an_agents_record_of_a_dead_gpu_explains_a_link_error(other):
    site = Site.training(spares=6)
    site.post("spare5", **other)
    site.post("h3", kind="nvlink_error")
    site.wait(3)
    assert "h3" in site.state.aside


@pytest.mark.parametrize(("gap_s", "is_noted"), [(0.5, False), (5, True)])
def test_a_link_error_that_is_only_noted_may_be_an_echo_too(gap_s, is_noted):
    site = Site.training(spares=6)
    site.post("h0", by_agent=True)
    site.wait(gap_s)
    agent, now = Driver.training(), site._now()
    agent.now_s = now.wall_ns / 1e9
    agent.do("on_lines", [OTHER_GPUS_LINK])
    (event,) = (each for each in agent.events() if each.kind == "nvlink_error")
    site._decider.on_batch(seal([replace(event, host="h3")]), now)
    site.wait(3)
    assert ("h3" in site.state.standings.noted) == is_noted
    agent.do("on_message", "c0", orders(2, echoed={"h0": site.state.echoed.get("h3", 0)}))
    assert agent.beat.broken == is_noted


def test_an_echo_does_not_take_a_later_noted_link_error_with_it():
    agent = Driver.training()
    agent.do("on_lines", [OTHER_GPUS_LINK])
    echoed = {"h0": agent.now.wall_ns}
    agent.wait(5)
    agent.do("on_lines", [OTHER_GPUS_LINK])
    agent.do("on_message", "c0", orders(2, echoed=echoed))
    assert agent.beat.broken


@pytest.mark.parametrize("is_an_echo", [True, False])
def test_a_rank_that_died_of_an_echo_waits_for_no_verdict(is_an_echo):
    site = Site.training(spares=6)
    site.stop()
    site.start(timing=Timing(collective_timeout_s=600.0))
    site.load(0, 1, 2)
    site.post("h0", by_agent=True)
    if is_an_echo:
        site.post("h3", kind="nvlink_error")
    site.dead.add(("h3", site.state.view.generation(1)))
    site.wait(8)
    assert [plan.replicas for plan in site.state.plans] == [(0,), (1,)][: 1 + is_an_echo]


def test_a_rank_that_dies_of_a_link_after_the_dead_gpus_plan_restarts_with_nobody_blamed():
    site = Site.training(spares=6)
    site.post("h0", by_agent=True)
    site.wait(2)
    assert [plan.replicas for plan in site.state.plans] == [(0,)]
    site.die("h2", "device", kind="nvlink_error")
    site.wait(8)
    assert [each.verdict.hosts for each in site.state.incidents] == [("h0",), ()]
    assert (site.state.plans[1].replicas, site.state.plans[1].moves) == ((1,), {})


@pytest.mark.parametrize("ahead_s", [3, -3, 3600])
@pytest.mark.parametrize(("gap_s", "aside"), [(0, ["h0"]), (10, ["h0", "h3"])])
def test_a_link_error_is_an_echo_though_its_hosts_clock_is_wrong(ahead_s, gap_s, aside):
    site = Site.training(spares=6)
    site.ahead_s = {"h0": 0, "h3": ahead_s}
    site.wait(1)
    site.post("h0", by_agent=True)
    site.wait(gap_s)
    site.post("h3", kind="nvlink_error", by_agent=True, ahead_s=ahead_s)
    site.wait(3)
    assert list(site.state.aside) == aside
