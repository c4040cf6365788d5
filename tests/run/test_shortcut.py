"""The way past the dispatcher, with Gloo in NCCL's place. tests/gpu has it on the real thing."""

from contextlib import nullcontext
from functools import partial
from types import SimpleNamespace

import pytest

torch = pytest.importorskip("torch")

import torch.distributed as dist  # noqa: E402
from torch.utils._python_dispatch import TorchDispatchMode  # noqa: E402

from firstfault.rank.watch import groups, shortcut  # noqa: E402

CALLS = {
    "all_reduce": lambda out, x: dist.all_reduce(out.copy_(x)),
    "broadcast": lambda out, x: dist.broadcast(out.copy_(x), 0),
    "all_gather": dist.all_gather_into_tensor,
    "reduce_scatter": dist.reduce_scatter_tensor,
    "all_to_all": dist.all_to_all_single,
}


class Operators(TorchDispatchMode):
    def __init__(self):
        super().__init__()
        self.names = []

    def __torch_dispatch__(self, operator, types, arguments=(), options=None):
        if operator.namespace == "c10d":
            self.names.append(operator._opname.strip("_"))
        return operator(*arguments, **options or {})


@pytest.fixture
def taken(monkeypatch):
    """The operations that took the shortcut."""
    names = []

    def launch(group, facts, name, peer, timeout_ms, device, run, given):
        names.append(name)
        return None if name in groups.PAIRED else run(*given)

    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    monkeypatch.setattr(groups, "NCCL", (dist.ProcessGroupGloo,))
    monkeypatch.setattr(groups, "GPU", torch.device("cpu"))
    monkeypatch.setattr(shortcut, "_ordinary_keys", partial(shortcut._ordinary_keys, "CPU"))
    monkeypatch.setattr(shortcut, "observer", lambda: SimpleNamespace(launch=launch))
    for name in shortcut.METHODS.keys() & vars(dist.ProcessGroup):
        monkeypatch.setattr(
            dist.ProcessGroup, name, shortcut.around(name, getattr(dist.ProcessGroup, name))
        )
    dist.init_process_group("gloo", store=dist.HashStore(), rank=0, world_size=1)
    yield names
    dist.destroy_process_group()


@pytest.mark.parametrize("mode", [nullcontext, torch.inference_mode])
@pytest.mark.parametrize("call", CALLS)
def test_an_operation_gives_the_same_result_and_name_either_way(taken, call, mode):
    with mode():
        x, short, long = torch.arange(4.0), torch.zeros(4), torch.zeros(4)
        CALLS[call](short, x)
        with Operators() as dispatched:
            CALLS[call](long, x)
    assert short.tolist() == long.tolist() == x.tolist()
    assert taken == dispatched.names and len(taken) == 1


def test_sends_and_receives_take_it(taken):
    dist.isend(torch.ones(1), group_dst=1)
    dist.irecv(torch.ones(1), group_src=1)
    assert taken == ["send", "recv"]


def test_whatever_the_dispatcher_would_act_on_takes_the_usual_way(taken):
    dist.all_reduce(torch.ones(2).to_sparse())
    dist.all_reduce(torch.ones(2, requires_grad=True))
    dist.all_reduce(torch.ones(2)._neg_view())
    dist.group.WORLD.allreduce(torch.ones(2)).wait()
    with torch.profiler.profile() as profile:
        dist.all_reduce(torch.ones(2))
    assert "c10d::allreduce_" in {event.name for event in profile.events()}
    assert taken == []
