"""The paths for NCCL, against stand-ins for CUDA. tests/gpu has them on the real thing."""

import time
from types import SimpleNamespace

import pytest

from firstfault.rank.progress import Progress
from firstfault.rank.watch.tracker import Tracker

torch = pytest.importorskip("torch")

from firstfault.rank.watch import cuda, groups, intercept, observer  # noqa: E402

TIMEOUT, COMM_ERROR = 1, 2  # c10d::WorkResult


class Nccl:
    """A backend, and the process group of ranks 0 to 2 that holds it."""

    _device_types = (groups.GPU,)
    error = 0

    def __init__(self, name):
        self.group_name = name

    def rank(self):
        return 0

    def _get_backend(self, device):
        return SimpleNamespace(wrapped_pg=self)

    def get_error(self):
        return SimpleNamespace(value=self.error)


class Work:
    def __init__(self):
        self.result = torch.futures.Future()

    def get_future_result(self):
        return self.result


class Event:
    def record(self, stream):
        stream.recorded += 1
        self.stream, self.place = stream, stream.recorded

    def query(self):
        return self.stream.fired >= self.place


class Rank:
    """Its one stream has fired so many events. A blocking operation has two, and others one."""

    def __init__(self):
        self.group, self.capturing, self.recorded, self.fired = Nccl("0"), False, 0, 0
        start = Progress(0, 0, 0, "running", (), {}, 0)
        self.tracker = Tracker(lambda at: setattr(self, "at", at), time.monotonic, start)
        self.at = start

    def call(self, name="allreduce", peer=-1, work=None, group=None):
        self.observer.operate(group or self.group, name, peer, -1, 0, lambda: work)

    def seen(self, fired=10**9):
        self.fired = fired
        self.observer._sweep_once()
        return self.at.state, [(op.channel, op.seq) for op in self.at.pending], self.at.done


@pytest.fixture
def rank(monkeypatch):
    rank = Rank()
    publisher = SimpleNamespace(claim=int, tracker=rank.tracker, rank=0, ranks=3, world=range(3))
    for owner, name, value in (
        (torch._C, "_cuda_isCurrentStreamCapturing", lambda: rank.capturing),
        (torch._C, "_cuda_getCurrentStream", lambda device: ()),
        (torch._C, "_CudaEventBase", Event),
        (torch.cuda, "set_device", id),
        (cuda, "_stream", lambda _: rank),
        (cuda, "allow_calls_during_captures", int),
        (groups, "NCCL", (Nccl,)),
        (groups.dist, "get_process_group_ranks", lambda group: [0, 1, 2]),
        (observer.dist, "is_initialized", lambda: True),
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


def test_the_position_is_the_devices_however_far_ahead_the_cpu_runs(rank):
    for _ in range(2):  # the second time, with events that have been used before
        first, before = rank.recorded, rank.tracker.issued()
        for _ in range(5):
            rank.call()
        for fired in (0, 1, 2, 7, 10):
            _, pending, done = rank.seen(first + fired)
            assert pending == [(ALL, before + fired // 2 + 1)] * (fired % 2)
            assert done.get(ALL, 0) == before + fired // 2
            assert rank.at.enqueued == before + (fired + 1) // 2


def test_an_operation_that_times_out_before_the_device_has_come_to_it_waited_on_nobody(rank):
    rank.call(work=(work := Work()))
    work.result.set_result(TIMEOUT)
    rank.group.error = TIMEOUT
    assert rank.seen(fired=0) == ("running", [], {})


def test_of_two_groups_that_fail_the_earlier_operation_is_the_one_that_was_waited_in(rank):
    other = Nccl("1")
    rank.call(group=other)
    rank.seen()
    rank.call()
    rank.call(group=other)
    rank.group.error = other.error = TIMEOUT
    assert rank.seen()[:2] == ("failed", [(ALL, 1)])


def test_a_blocking_operation_whose_group_has_an_error_is_not_complete(rank):
    rank.call()
    rank.group.error = TIMEOUT
    assert rank.seen() == ("failed", [(ALL, 1)], {})


@pytest.mark.parametrize(("lag_s", "then"), [(-1, ("failed", [(ALL, 1)])), (600, ("running", []))])
def test_an_aborted_operation_is_not_complete(rank, monkeypatch, lag_s, then):
    monkeypatch.setattr(cuda, "WATCHDOG_LAG_S", lag_s)
    rank.call()
    intercept._abort(id, rank.group)
    assert rank.seen() == (*then, {})


def test_nor_is_an_asynchronous_one_that_the_watchdog_then_calls_a_success(rank, monkeypatch):
    monkeypatch.setattr(cuda, "WATCHDOG_LAG_S", -1)
    rank.call(work=(work := Work()))
    intercept._abort(lambda _: work.result.set_result(cuda.SUCCESS), rank.group)
    assert rank.seen() == ("failed", [(ALL, 1)], {})


def test_a_launch_that_is_refused_takes_no_number(rank):
    with pytest.raises(ZeroDivisionError):
        rank.observer.operate(rank.group, "allreduce", -1, -1, 0, lambda: 1 / 0)
    rank.call()
    assert (rank.seen(), rank.at.enqueued) == (("running", [], {ALL: 1}), 1)


def test_coalesced_operations_end_with_the_work_of_the_whole_batch(rank):
    work = Work()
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
        rank.observer.replay(graph, lambda: None)
    assert rank.seen(fired=3) == ("running", [(ALL, 3)], {ALL: 2})
    assert rank.seen() == ("running", [], {ALL: 4})
