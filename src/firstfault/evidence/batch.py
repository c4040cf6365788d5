"""Batches: the unit that is spooled, sent, stored and acknowledged."""

import threading
from collections import Counter
from collections.abc import Sequence

import msgspec
import zstandard
from msgspec import Raw, Struct

from firstfault.evidence.events import Event, Lane

MAX_UNPACKED_BYTES = 16 << 20
MAX_SEQ = 1 << 62


class _Stamp(Struct, array_like=True, gc=False):
    """An `Event` as far as its time. The rest is passed over."""

    host: Raw
    incarnation: Raw
    lane: Raw
    seq: Raw
    order: Raw
    hlc: Raw
    wall_ns: int
    epoch: int


_decoder = msgspec.msgpack.Decoder(list[Event])
_stamp_decoder = msgspec.msgpack.Decoder(list[_Stamp])


class _Zstd(threading.local):
    """A context costs more to make than a small batch does to pack, and is not thread-safe."""

    def __init__(self) -> None:
        self.compressor = zstandard.ZstdCompressor(level=1)
        self.decompressor = zstandard.ZstdDecompressor()


_zstd = _Zstd()


class BadBatch(ValueError):
    """A payload that is malformed, too large, or not what its header says."""


class Batch(Struct, frozen=True, array_like=True, gc=False, tag="batch"):
    """Consecutive events of one stream. It never changes once sealed, so a resend counts once."""

    host: str
    incarnation: int
    lane: Lane
    first: int  # the seq of its first event
    count: int
    epoch: int  # of its first event; agents seal a batch when the epoch changes
    kinds: dict[str, int]  # "role/kind" -> events, so that a storm is counted without unpacking
    payload: bytes
    ledger: int = 0  # `Orders.ledger` as its sender knows it; 0 if it knows of none
    telling: bool = False  # it holds a report that was asked for, or at which waiting may end
    posted_s: int = 0  # of a monitor's post, whose stream is used again once it has expired


def seal(events: Sequence[Event], telling: bool = False) -> Batch:
    head = events[0]
    counts = Counter([(event.role, event.kind) for event in events])
    kinds = {f"{role}/{kind}": count for (role, kind), count in counts.items()}
    payload = pack(msgspec.msgpack.encode(events))
    stream = head.host, head.incarnation, head.lane
    return Batch(*stream, head.seq, len(events), head.epoch, kinds, payload, telling=telling)


def check_header(batch: Batch, lane: Lane) -> None:
    """Raises BadBatch if it cannot be right."""
    if batch.lane != lane or not (0 < batch.first < batch.first + batch.count < MAX_SEQ):
        raise BadBatch(f"batch {batch.first} from {batch.host} is not a {lane} batch")


def unseal(batch: Batch) -> list[Event]:
    try:
        events = _decoder.decode(unpack(batch.payload, MAX_UNPACKED_BYTES))
    except (ValueError, RecursionError, msgspec.DecodeError) as error:
        raise BadBatch(f"batch {batch.first} from {batch.host}: {error}") from error
    stream = (batch.host, batch.incarnation, batch.lane)
    if len(events) != batch.count or any(
        (event.host, event.incarnation, event.lane) != stream or event.seq != seq
        for seq, event in enumerate(events, batch.first)
    ):
        raise BadBatch(f"batch {batch.first} from {batch.host}: events do not match the header")
    return events


def wall_times_ns(batch: Batch) -> list[int]:
    """Of its events, for less than `unseal` takes. Empty unless each is of the batch's epoch."""
    try:
        stamps = _stamp_decoder.decode(unpack(batch.payload, MAX_UNPACKED_BYTES))
    except (ValueError, RecursionError, msgspec.DecodeError):
        return []
    times_ns = [stamp.wall_ns for stamp in stamps if stamp.epoch == batch.epoch]
    return times_ns if len(times_ns) == len(stamps) == batch.count else []


def pack(data: bytes) -> bytes:
    return _zstd.compressor.compress(data)


def unpack(payload: bytes, limit_bytes: int) -> bytes:
    """Raises ValueError for a damaged payload, or one that unpacks to more than the limit."""
    try:
        if not 0 <= zstandard.frame_content_size(payload) <= limit_bytes:
            raise ValueError(f"its unpacked size is unstated or over {limit_bytes} bytes")
        return _zstd.decompressor.decompress(payload)
    except zstandard.ZstdError as error:
        raise ValueError(f"it is not valid zstd data ({error})") from error
