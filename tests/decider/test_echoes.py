"""A dead GPU fails the links of its peers on other hosts."""

import pytest

from tests.decider.site import Site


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
