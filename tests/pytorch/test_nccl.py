"""The threads of a group on NCCL, against stand-ins for CUDA. tests/gpu has the real thing."""

import threading
from contextlib import nullcontext
from functools import partial
from types import SimpleNamespace

import pytest

torch = pytest.importorskip("torch")

from firstfault.torch.groups import Aborted, Group, Needs, end_threads  # noqa: E402
from tests.run.conftest import until  # noqa: E402


class Communicator:
    """It does its operations on Gloo. As on NCCL, one that is aborted looks successful."""

    Options = SimpleNamespace
    forms, ends = threading.Event(), threading.Event()

    def __init__(self, store, index, size, options):
        self.gloo = torch.distributed.ProcessGroupGloo(store, index, size)
        self.allreduce, self.broadcast = self.gloo.allreduce, self.gloo.broadcast

    def eager_connect_single_device(self, device):
        self.forms.wait()

    def get_error(self):
        return 0

    def abort(self):
        self.ends.set()


@pytest.fixture
def twins(monkeypatch):
    event = SimpleNamespace(record=id, synchronize=Communicator.ends.wait)
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    monkeypatch.setattr(torch.distributed, "ProcessGroupNCCL", Communicator, raising=False)
    for name, value in {"set_device": id, "Stream": id, "stream": nullcontext}.items():
        monkeypatch.setattr(torch.cuda, name, value)
    monkeypatch.setattr(torch.cuda, "Event", lambda blocking: event)
    Communicator.forms.clear()
    Communicator.ends.clear()
    cards, formed = {}, []
    form = partial(Needs(gpu=torch.device("cpu")).form, "127.0.0.1")

    def listener(rank):
        introduce = lambda _, card: cards.update({rank: card})  # noqa: E731
        return SimpleNamespace(introduce=introduce, formed=formed.append, failed=pytest.fail)

    groups = [Group(1, [0, 1], rank, form, listener(rank)) for rank in range(2)]
    until(lambda: len(cards) == 2)
    for group in groups:
        group.connect(cards)
    until(lambda: len(formed) == 2)  # although the communicator has not
    yield groups
    Communicator.forms.set()
    end_threads(groups)


def reduce_in_both(twins):
    tensors, calls = [torch.full([3], rank + 1.0) for rank in range(2)], {}
    other = threading.Thread(target=lambda: calls.update({1: twins[1].reduce(tensors[1])}))
    other.start()
    calls[0] = twins[0].reduce(tensors[0])
    other.join()
    return tensors, calls


def test_a_reduction_waits_for_the_communicator_and_then_sums(twins):
    threading.Timer(0.05, Communicator.forms.set).start()
    Communicator.ends.set()
    tensors, calls = reduce_in_both(twins)
    for rank, group in enumerate(twins):
        group.wait_for(calls[rank])
    assert [each.tolist() for each in tensors] == [[3.0] * 3] * 2


def test_a_communicator_that_never_forms_hangs_nobody(twins):
    threading.Timer(0.05, twins[0].abort).start()
    with pytest.raises(Aborted):
        twins[0].reduce(torch.ones(3))


def test_an_operation_that_ends_only_by_an_abort_is_not_taken_for_a_result(twins):
    Communicator.forms.set()
    _, calls = reduce_in_both(twins)
    twins[0].abort()
    assert Communicator.ends.wait(60)
    with pytest.raises(Aborted):
        twins[0].wait_for(calls[0])
