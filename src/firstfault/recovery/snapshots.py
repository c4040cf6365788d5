"""Turns what the ledger adds up to into bytes and back, by the types of its fields.

Each part of the fold is a dataclass or a Struct, and is stored under its fields' names. So a later
release reads it: a field that it has added takes its default, and one that it has dropped is left
out. Raise FORMAT if that is wrong for a change, as when old records now add up to something else.
A snapshot of another format is ignored, which costs one replay of the whole ledger.
"""

from collections import Counter, deque
from functools import cache, lru_cache
from typing import Any, TypeVar, get_args, get_origin

import msgspec

from firstfault.job.spec import Job
from firstfault.job.topology import Topology

FORMAT = 1

_T = TypeVar("_T")


def dump(value: object) -> bytes:
    return msgspec.msgpack.encode(value, enc_hook=_plain)


def load(data: bytes, kind: type[_T]) -> _T:
    """Raises msgspec.DecodeError."""
    found: _T = _decoder(kind).decode(data)  # type: ignore[arg-type]
    return found


@cache
def _decoder(kind: Any) -> msgspec.msgpack.Decoder[Any]:
    return msgspec.msgpack.Decoder(kind, dec_hook=_typed)


def _plain(value: Any) -> bytes:
    if isinstance(value, Topology):
        return dump(value.job)
    if isinstance(value, deque):
        return dump((list(value), value.maxlen))
    return bytes(value.to_snapshot())


def _typed(kind: Any, plain: Any) -> object:
    if kind is Topology:
        return _topology(plain)
    container, (item,) = get_origin(kind), get_args(kind)
    if container is Counter:
        return Counter(plain)
    if container is deque:
        return deque(*load(plain, tuple[list[item], int | None]))  # type: ignore[valid-type]
    return container.from_snapshot(plain, item)


@lru_cache(maxsize=4)
def _topology(job: bytes) -> Topology:
    """A job's incidents share one."""
    return Topology(load(job, Job))
