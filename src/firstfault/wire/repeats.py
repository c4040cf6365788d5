"""From a front to the deciding process: heartbeats that differ from their last only in counters."""

from msgspec import Struct


class Repeats(Struct, frozen=True, array_like=True, gc=False):
    hosts: list[str] = []
    beats: list[bytes] = []  # each one's, encoded
    loudest: list[tuple[int, str]] = []  # the two highest `errors` among them, with their hosts
