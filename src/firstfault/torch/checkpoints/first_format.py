"""Reads state of format 1, which releases up to 0.2.0.dev0 wrote.

It is MessagePack, with extensions for tensors and tuples. It kept neither the order of a dict's
keys nor a tensor's strides, so both are taken from what the script has built.
"""

from collections.abc import Mapping
from typing import Any

import msgspec
import torch

FORMAT = 1
_TENSOR, _TUPLE = 1, 2


def decode(data: bytes) -> tuple[int, list[int], list[Any]]:
    """The count of batches used, those that were passed over, and each object's state."""
    batches, states, *skipped = _unpack(memoryview(data)[1:])
    return batches, skipped, states


def arranged(saved: Any, like: Any) -> Any:
    if isinstance(saved, dict) and isinstance(like, Mapping):
        keys = dict.fromkeys([*(key for key in like if key in saved), *saved])
        return {key: arranged(saved[key], like.get(key)) for key in keys}
    if isinstance(saved, list) and isinstance(like, list) and len(saved) == len(like):
        return list(map(arranged, saved, like))
    tensors = isinstance(saved, torch.Tensor) and isinstance(like, torch.Tensor)
    if tensors and saved.shape == like.shape:
        return torch.empty_like(like, dtype=saved.dtype).copy_(saved)
    return saved


def restore_strides(optimizer: Any) -> None:
    """A fused optimizer takes its state to lie in memory as its parameter does."""
    for parameter, state in optimizer.state.items():
        for name, value in state.items():
            if isinstance(value, torch.Tensor) and value.shape == parameter.shape and value.dim():
                state[name] = arranged(value, parameter)


def _unpack(data: memoryview) -> Any:
    return msgspec.msgpack.decode(data, ext_hook=_extension)


def _extension(code: int, data: memoryview) -> object:
    if code == _TUPLE:
        return tuple(_unpack(data))
    name, shape, raw = msgspec.msgpack.decode(data, type=tuple[str, list[int], bytearray])
    dtype = vars(torch).get(name)
    if code != _TENSOR or not isinstance(dtype, torch.dtype):
        raise ValueError(f"this state holds an unknown type: {code}, {name!a}")
    if not raw:
        return torch.empty(shape, dtype=dtype, device="cpu")
    return torch.frombuffer(raw, dtype=dtype).reshape(shape)
