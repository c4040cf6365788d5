"""A ledger's identity: the time of its first entry, or of the entry that began it anew.

One that begins anew after a restore keeps the low bits of the last, so that anyone can tell it from
an unrelated ledger. Those bits are nanoseconds, which two unrelated ledgers all but never share.
"""

_KEPT = 1 << 28


def renewed(ledger: int, wall_ns: int) -> int:
    """The next identity, which is later than both."""
    if not ledger:
        return wall_ns
    return ledger + (max(0, wall_ns - ledger) // _KEPT + 1) * _KEPT


def supersedes(later: int, earlier: int) -> bool:
    """Whether it is the same ledger, begun anew since."""
    return later > earlier > 0 and (later - earlier) % _KEPT == 0
