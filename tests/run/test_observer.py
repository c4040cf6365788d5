"""The paths for NCCL, against stand-ins for CUDA. tests/gpu has them on the real thing."""

import time
from types import SimpleNamespace

import pytest

from firstfault.rank.progress import Progress
from firstfault.rank.watch.tracker import Tracker

torch = pytest.importorskip("torch")

from firstfault.rank.watch import cuda, groups, observer  # noqa: E402

TIMEOUT, COMM_ERROR = 1, 2  # c10d::WorkResult


class Nccl:
    """A backend, and the process group of ranks 0 to 2 that holds it."""

    group_name = "0"
    error = 0

    def rank(self):
        return 0

    def _get_backend(self, device):
        return self

    def get_error(self):
        return SimpleNamespace(value=self.error)


class Work:
    def __init__(self):
        self.result = torch.futures.Future()

    def get_future_result(self):
        return self.result


class Rank:
    def __init__(self):
        self.group, self.capturing, self.stream_is_idle = Nccl(), False, False
        start = Progress(0, 0, 0, "running", (), {}, 0)
        self.tracker = Tracker(lambda at: setattr(self, "at", at), time.monotonic, start)

    def call(self, name="allreduce", peer=-1, work=None):
        self.observer.operate(self.group, name, peer, -1, 0, lambda: work)

    def seen(self):
        self.tracker.sweep(self.tracker.pending())
        return self.at.state, [(op.channel, op.seq) for op in self.at.pending], self.at.done


@pytest.fixture
def rank(monkeypatch):
    rank = Rank()
    event = SimpleNamespace(record=id, query=lambda: rank.stream_is_idle)
    publisher = SimpleNamespace(claim=int, tracker=rank.tracker, rank=0, ranks=3, world=range(3))
    for owner, name, value in (
        (torch._C, "_cuda_isCurrentStreamCapturing", lambda: rank.capturing),
        (torch._C, "_cuda_getCurrentStream", lambda device: ()),
        (torch._C, "_CudaEventBase", lambda: event),
        (torch.cuda, "set_device", id),
        (cuda, "NCCL", (Nccl,)),
        (cuda, "_stream", int),
        (cuda, "_allow_queries_during_captures", int),
        (groups.dist, "get_process_group_ranks", lambda group: [0, 1, 2]),
        (observer.dist.Work, "unbox", lambda work: work),
        (observer, "publisher", lambda: publisher),
        (groups, "publisher", lambda: publisher),
        (observer.Observer, "_sweep", lambda _: None),  # each test sweeps when it wants to look
        (observer.Observer, "_exit", lambda _: None),
    ):
        monkeypatch.setattr(owner, name, value, raising=False)
    rank.observer = observer.Observer()
    return rank


ALL = "pg0@0:3:1"


@pytest.mark.parametrize(
    ("result", "then"),
    [
        (0, ("running", [], {ALL: 1})),
        *((bad, ("failed", [(ALL, 1)], {})) for bad in (TIMEOUT, COMM_ERROR)),
    ],
)
def test_an_asynchronous_operation_ends_as_the_watchdog_says(rank, result, then):
    rank.call(work=(work := Work()))
    assert rank.seen() == ("running", [(ALL, 1)], {})
    work.result.set_result(result)
    assert rank.seen() == then


def test_an_operation_is_not_reached_until_the_stream_ahead_of_it_has_drained(rank, monkeypatch):
    monkeypatch.setattr("firstfault.rank.watch.tracker.QUEUED_AFTER_S", -1)
    rank.call(work=Work())
    rank.tracker.find_queued()
    assert (rank.seen(), rank.at.enqueued) == (("running", [], {}), 0)
    rank.stream_is_idle = True
    rank.tracker.find_queued()
    assert (rank.seen(), rank.at.enqueued) == (("running", [(ALL, 1)], {}), 1)


def test_a_blocking_operation_whose_group_has_an_error_is_not_complete(rank):
    rank.call()
    rank.stream_is_idle, rank.group.error = True, TIMEOUT
    assert rank.seen() == ("failed", [(ALL, 1)], {})


@pytest.mark.parametrize(("lag_s", "then"), [(-1, ("failed", [(ALL, 1)])), (600, ("running", []))])
def test_an_aborted_operation_is_not_complete(rank, monkeypatch, lag_s, then):
    monkeypatch.setattr(cuda, "WATCHDOG_LAG_S", lag_s)
    rank.call()
    rank.observer.abort(rank.group)
    rank.stream_is_idle = True
    assert rank.seen() == (*then, {})


def test_coalesced_operations_end_with_the_work_of_the_whole_batch(rank):
    rank.stream_is_idle, work = True, Work()
    rank.observer.start_coalescing(rank.group)
    rank.call("send", 1)
    rank.call("recv", 2)
    rank.observer.end_coalescing(rank.group, lambda: work)
    assert rank.seen()[1] == [("peers-of-0@0:3:1", 1), ("pg0@0>1", 1), ("pg0@2>0", 1)]
    work.result.set_result(0)
    assert rank.seen()[1] == [] and rank.at.done["pg0@2>0"] == 1


def test_captured_operations_count_at_each_replay_and_not_at_the_capture(rank):
    graph = Work()
    rank.observer.start_capture()
    rank.capturing = True
    rank.call()
    rank.call()
    rank.capturing = False
    rank.observer.end_capture(graph)
    for _ in range(2):
        rank.observer.replay(graph, int)
    assert rank.seen() == ("running", [(ALL, 1), (ALL, 3)], {})
    rank.stream_is_idle = True
    assert rank.seen() == ("running", [], {ALL: 4})
