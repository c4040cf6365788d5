"""A job that is started again with the size and the code that it had."""

import pytest
from msgspec.structs import replace

from firstfault.job.code import Code
from firstfault.job.spec import Job
from firstfault.records import Entry
from firstfault.recovery.placement import begin
from firstfault.recovery.state import JobState
from firstfault.report import alarms

JOB = Job(dp=2, ranks_per_host=1, hosts=("h0", "h1"), spares=("s0",))


@pytest.mark.parametrize(
    ("size", "barred", "holders"),
    [(1, (), ["h0"]), (3, (), ["h0", "h1", "s0"]), (1, ("h0", "s0"), ["h1"])],
)
def test_it_takes_only_the_hosts_that_this_size_needs(size, barred, holders):
    record = replace(begin(JOB, None, barred, JOB.spares, size), code=Code(7, script="/new.py"))
    (state := JobState()).apply(Entry(record=record, by="c0", wall_ns=1))
    view = state.view
    assert (list(state.places), view.members(state.job)) == (holders, list(range(size)))
    assert (view.first_size, view.code_of(0, 0).file) == (2, "/new.py")
    assert not list(alarms.recorded(state))
