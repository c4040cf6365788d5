"""A CUDA error on every rank has one cause, however its records are spread in time."""

import pytest

from tests.decider.site import Site


@pytest.mark.parametrize("gap_s", [0, 0.25])
def test_no_host_is_named_for_a_cuda_error_that_strikes_the_whole_job(gap_s):
    site = Site.training(hosts=200)
    for number, host in enumerate(site.job.hosts):
        site.die(host, "device", "", kind="cuda_error")
        if gap_s and number == 3:
            site.wait(gap_s)
    site.wait(3)
    assert {each.verdict.hosts for each in site.state.incidents} == {()}


def test_nor_if_it_takes_seconds_to_reach_the_whole_job():
    site = Site.training(hosts=200)
    for number, host in enumerate(site.job.hosts):
        site.die(host, "device", "", kind="cuda_error")
        if number % 10 == 9:
            site.wait(0.3)
    site.wait(3)
    assert {each.verdict.hosts for each in site.state.incidents} == {()}


def test_hosts_of_one_replica_that_alone_die_of_it_are_named_a_moment_later():
    site = Site.training(hosts=200)
    for host in ("h4", "h5"):
        site.die(host, "device", "", kind="cuda_error")
    site.wait(1.6)
    assert [each.verdict.hosts for each in site.state.incidents] == [("h4", "h5")]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no later verdict clears them")
@pytest.mark.parametrize("first", [("h0",), ("h0", "h1")])
def test_the_first_hosts_are_cleared_if_the_whole_job_meets_their_cuda_error_later(first):
    site = Site.training(hosts=200)
    for host in first:
        site.die(host, "device", "", kind="cuda_error")
    site.wait(1.5)
    for host in site.job.hosts[2:]:
        site.die(host, "device", "", kind="cuda_error")
    site.wait(10)
    assert {each.verdict.hosts for each in site.state.incidents} == {()}


def test_a_fatal_record_names_its_host_at_once_while_like_errors_spread():
    site = Site.training(hosts=200)
    for host in ("h4", "h50"):
        site.die(host, "device", "", kind="cuda_error")
    site.post("h4")
    site.wait(0.3)
    assert [each.verdict.hosts for each in site.state.incidents] == [("h4",)]
