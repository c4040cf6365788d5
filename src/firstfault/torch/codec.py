"""Turns state dicts into bytes and back, with no pickling: decoding can only build data."""

from typing import Any

import msgspec
import torch
from msgspec.msgpack import Ext

from firstfault.torch.refusal import RefusalError

FORMAT = 1
_TENSOR, _TUPLE = 1, 2


def encode(tree: object) -> bytes:
    """Takes tensors and plain values, in dicts, lists and tuples. Equal trees give equal bytes."""
    return bytes([FORMAT]) + _pack(tree)


def decode(data: bytes | memoryview) -> Any:
    if data[0] != FORMAT:
        raise ValueError(f"this state has format {data[0]}; this release reads {FORMAT}")
    return _unpack(memoryview(data)[1:])


def _pack(tree: object) -> bytes:
    return msgspec.msgpack.encode(_plain(tree))


def _unpack(data: memoryview) -> Any:
    return msgspec.msgpack.decode(data, ext_hook=_extension)


def _plain(tree: object) -> object:
    if isinstance(tree, torch.Tensor) and _is_dense(tree):
        raw = tree.detach().cpu().reshape(-1).contiguous().view(torch.uint8).numpy()
        header = str(tree.dtype).removeprefix("torch."), list(tree.shape)
        return Ext(_TENSOR, msgspec.msgpack.encode([*header, memoryview(raw)]))
    if isinstance(tree, dict):
        # An optimizer's own order is that of its first steps, which a loaded one does not share.
        items = sorted(tree.items(), key=lambda item: repr(item[0]))
        return {key: _plain(value) for key, value in items}
    if isinstance(tree, tuple):
        return Ext(_TUPLE, _pack(list(tree)))
    if isinstance(tree, list):
        return [_plain(item) for item in tree]
    if tree is None or isinstance(tree, bool | int | float | str | bytes):
        return tree
    raise RefusalError(
        f"a tracked state_dict holds the type {type(tree).__name__}; only whole dense tensors, "
        "numbers, strings, bytes and None, in dicts, lists and tuples, can be sent to another rank"
    )


def _is_dense(tensor: torch.Tensor) -> bool:
    """A subclass that does its own dispatch, as FSDP's DTensor does, has no bytes of its own."""
    own_dispatch = type(tensor).__torch_dispatch__ is not torch.Tensor.__torch_dispatch__
    return tensor.layout == torch.strided and not own_dispatch


def _extension(code: int, data: memoryview) -> object:
    if code == _TUPLE:
        return tuple(_unpack(data))
    name, shape, raw = msgspec.msgpack.decode(data, type=tuple[str, list[int], bytearray])
    dtype = vars(torch).get(name)
    if code != _TENSOR or not isinstance(dtype, torch.dtype):
        raise ValueError(f"this state holds an unknown type: {code}, {name!a}")
    if not raw:
        return torch.empty(shape, dtype=dtype)
    return torch.frombuffer(raw, dtype=dtype).reshape(shape)
