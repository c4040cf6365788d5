"""Takes the commonest NCCL operations from Python to their backend, past the dispatcher.

A kernel that is written in Python costs more than all the rest of watching, since each argument is
converted on the way in and again on the way out. For ordinary tensors the dispatcher does nothing
with these operations but call the backend, so that can be done here. Whenever it would do more, as
for a subclass, a mode or the profiler, the operation takes its usual way and meets the kernel.
"""

from collections.abc import Callable
from functools import cache
from typing import Any, NamedTuple

import torch

from firstfault.rank.watch.groups import PAIRED, known
from firstfault.rank.watch.observer import observer


class Method(NamedTuple):
    """Of a ProcessGroup."""

    operator: str  # as the kernel names it
    of_backend: str
    takes_a_list: bool  # of tensors, and otherwise an output and an input
    arguments: int  # as torch.distributed calls it


_GATHER = Method("allgather_base", "_allgather_base", False, 3)
_SCATTER = Method("reduce_scatter_base", "_reduce_scatter_base", False, 3)
_EXCHANGE = Method("alltoall_base", "alltoall_base", False, 5)
METHODS = {
    "allreduce": Method("allreduce", "allreduce", True, 2),
    "broadcast": Method("broadcast", "broadcast", True, 2),
    "send": Method("send", "send", True, 3),
    "recv": Method("recv", "recv", True, 3),
    "_allgather_base": _GATHER,
    "_reduce_scatter_base": _SCATTER,
    "alltoall_base": _EXCHANGE,
    # The same three, as PyTorch 2.13 names them.
    "all_gather_single": _GATHER,
    "reduce_scatter_single": _SCATTER,
    "all_to_all_single": _EXCHANGE,
}

_keys = torch._C._dispatch_keys
_has_modes = torch._C._len_torch_dispatch_stack
_is_profiling = torch._C._autograd._profiler_enabled
_notes_works = torch._C._distributed_c10d._allow_inflight_collective_as_graph_input


def around(name: str, plain: Callable[..., Any]) -> Callable[..., Any]:
    operator, of_backend, takes_a_list, count = METHODS[name]
    has_peer = operator in PAIRED

    def method(group: Any, *given: Any, **options: Any) -> Any:
        facts = known(group)
        if facts.is_plain_nccl and len(given) == count and not options:
            tensors = given[0] if takes_a_list else given[:2]
            if _are_ordinary(tensors) and not (_has_modes() or _is_profiling() or _notes_works()):
                peer, device = given[1] if has_peer else -1, tensors[0].get_device()
                run = getattr(facts.nccl, name, None) or getattr(facts.nccl, of_backend)
                return observer().launch(group, facts, operator, peer, -1, device, run, given)
        return plain(group, *given, **options)

    # By this name pybind11 knows a call of its own method from that of a subclass's override.
    method.__code__ = method.__code__.replace(co_name=name)
    return method


def _are_ordinary(tensors: Any) -> bool:
    if not (tensors and type(tensors) in (list, tuple)):
        return False
    ordinary = _ordinary_keys()
    for tensor in tensors:
        if type(tensor) is not torch.Tensor or tensor.requires_grad:
            return False
        if _keys(tensor).raw_repr() not in ordinary:
            return False
    return True


@cache
def _ordinary_keys(device: str = "CUDA") -> tuple[int, int]:
    """Of a dense tensor that was made under `inference_mode`, and of any other."""
    key, key_set = torch._C.DispatchKey, torch._C.DispatchKeySet
    bare = key_set(getattr(key, device)) | key_set(getattr(key, f"Autocast{device}"))
    whole = bare | key_set(key.ADInplaceOrView) | key_set(getattr(key, f"Autograd{device}"))
    return bare.raw_repr(), whole.raw_repr()
