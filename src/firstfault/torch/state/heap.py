"""Searches of all live objects. `gc` leaves out those that the script has frozen."""

import gc
from collections.abc import Iterator
from contextlib import contextmanager

_PROBE: list[list[object]] = [[]]


@contextmanager
def thawed() -> Iterator[None]:
    """Python may have frozen some objects of its own, which the probe is not among."""
    if not gc.get_freeze_count() or any(each is _PROBE for each in gc.get_referrers(_PROBE[0])):
        yield
        return
    gc.unfreeze()
    try:
        yield
    finally:
        gc.collect()  # or the garbage since then would be kept for good
        gc.freeze()
