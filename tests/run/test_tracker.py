from itertools import count

import pytest

from firstfault.agent.contract import Progress
from firstfault.torch_watch.tracker import Part, Tracker


@pytest.fixture
def published():
    return []


@pytest.fixture
def tracker(published):
    return Tracker(published.append, count().__next__, Progress(0, 0, 0, "running", (), {}, 0))


def pending(published):
    return [(op.channel, op.seq) for op in published[-1].pending]


def test_a_posted_receive_is_pending_only_while_it_is_waited_for_and_then_comes_first(
    tracker, published
):
    tracker.begin([Part("dp", "allreduce")])
    receive = tracker.begin([Part("pp", "recv")], lazy=True)
    assert pending(published) == [("dp", 1)]
    tracker.block(receive)
    assert pending(published) == [("pp", 1), ("dp", 1)]
    tracker.complete(receive)
    assert (pending(published), published[-1].done) == ([("dp", 1)], {"pp": 1})


def test_a_failure_keeps_the_operation_and_the_ranks_stillness(tracker, published):
    def broken():
        raise RuntimeError("Connection closed by peer")

    tracker.begin([Part("dp", "allreduce")]).poll = broken
    moved_at_s = published[-1].moved_at_s
    tracker.sweep(tracker.pending())
    tracker.leave("finished")
    last = published[-1]
    assert (last.state, last.noticed, last.moved_at_s) == ("failed", True, moved_at_s)
    assert pending(published) == [("dp", 1)]


def test_a_refused_call_takes_no_sequence_number(tracker, published):
    tracker.withdraw(tracker.begin([Part("dp", "allreduce")]))
    tracker.begin([Part("dp", "allreduce")])
    assert pending(published) == [("dp", 1)]


def test_a_rank_that_left_its_group_may_take_its_time_unless_it_raised(tracker, published):
    tracker.leave()
    assert published[-1].allowed_s > 86_400
    tracker.crash()
    assert published[-1].allowed_s == 0
