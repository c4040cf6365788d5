"""Calls every public collective by each way of importing it, and prints what came of each."""

import inspect
import json
import warnings
from types import SimpleNamespace

import torch
import torch.distributed as dist
import torch.distributed.nn.functional as differentiable
from torch.distributed import _functional_collectives as functional

from firstfault.integrations import collectives, early_barriers, world
from firstfault.torch import RefusalError

warnings.simplefilter("ignore")
WORDS = "all_to_all", "barrier", "broadcast", "gather", "recv", "reduce", "scatter", "send"


def public(module):
    found = inspect.getmembers(module, inspect.isfunction)
    return {n: each for n, each in found if n[0] != "_" and any(word in n for word in WORDS)}


def given(name):
    one, peer = torch.ones(1), {"src": 0, "dst": 0}
    lists = {"tensor_list", "gather_list", "scatter_list", "input_list", "tensors"}
    if name in peer:
        return peer[name]
    if "object" in name or name == "obj":
        return [None]
    if name == "output_tensor_lists":
        return [[one]]
    return [one] if name in lists or name.endswith("tensor_list") else one


def outcome(function, name="", caller="script"):
    parameters = inspect.signature(function).parameters.items()
    wanted = ("src", "dst", "gather_list", "scatter_list", "object_gather_list")
    needed = [n for n, p in parameters if p.default is p.empty or n in wanted or "input_list" in n]
    options = {each: given(each) for each in needed}
    if "send" in name or "recv" in name:
        options |= {each: 1 for each in ("src", "dst") if each in options}
    if name == "batch_isend_irecv":
        options = {"p2p_op_list": [dist.P2POp(dist.isend, torch.ones(1), 1)]}
    met.clear()
    try:
        eval("function(**options)", {"__name__": caller, "function": function, "options": options})
    except RefusalError:
        return "refused"
    except Exception as error:
        return repr(error)
    return "met" if met else "alone"


early = public(dist)
world.job, world.size = lambda: SimpleNamespace(dp=3), lambda: 3
dist.init_process_group("gloo", store=dist.HashStore(), rank=0, world_size=1)
collectives.install()
met = []
early_barriers.barrier = lambda: met.append(1)
found = {"before the trainer": {"barrier": outcome(dist.barrier)}}
collectives.Joined.meetings = SimpleNamespace(
    barrier=lambda: met.append(1), broadcast=lambda value: met.append(1) or value
)
ways = {
    "dist": public(dist),
    "early": early,
    "c10d": {name: getattr(dist.distributed_c10d, name) for name in early},
    "nn": public(differentiable),
    "functional": {"all_reduce": lambda: functional.all_reduce(given(""), "sum", dist.group.WORLD)},
    "group": {"allreduce": lambda: dist.group.WORLD.allreduce([given("")]).wait()},
}
found |= {way: {n: outcome(each, n) for n, each in some.items()} for way, some in ways.items()}
own = "all_reduce", "barrier", "broadcast", "broadcast_object_list"
found["framework"] = {name: outcome(getattr(dist, name), name, "lightning.x") for name in own}
print(json.dumps(found))
