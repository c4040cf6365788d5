"""A CUDA error on every rank has one cause, however its records are spread in time."""

import pytest

from tests.decider.site import Site

OPEN = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="the first are named before the rest are heard of"
)


@pytest.mark.parametrize("gap_s", [0, pytest.param(0.25, marks=OPEN)])
def test_no_host_is_named_for_a_cuda_error_that_strikes_the_whole_job(gap_s):
    site = Site.training(hosts=200)
    for number, host in enumerate(site.job.hosts):
        site.die(host, "device", "", kind="cuda_error")
        if gap_s and number == 3:
            site.wait(gap_s)
    site.wait(3)
    assert {each.verdict.hosts for each in site.state.incidents} == {()}
