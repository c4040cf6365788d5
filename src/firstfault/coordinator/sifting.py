"""Picks, from a day of urgent evidence on disk, what a decider that has just started must see."""

from collections.abc import Iterable

from firstfault.evidence.batch import Batch, unseal
from firstfault.store.holdings import Holdings

_REPORTS = ("symptom/", "report/")  # of where ranks are, and never a fault's own record


def sift(stored: Iterable[Batch]) -> tuple[Holdings, list[Batch]]:
    """All that is held; and the batches, but for reports that a later epoch's have superseded."""
    held, records = Holdings(), []
    reports: dict[tuple[str, int], list[Batch]] = {}  # by stream
    for batch in stored:
        held.add(batch)
        if not all(kind.startswith(_REPORTS) for kind in batch.kinds):
            records.append(batch)
            continue
        kept = reports.setdefault((batch.host, batch.incarnation), [])
        while kept and _supersedes(batch, kept[-1]):
            kept.pop()
        if not (kept and _supersedes(kept[0], batch)):  # a gap is filled newest first
            kept.append(batch)
    return held, records + [batch for kept in reports.values() for batch in kept]


def is_posted_before(batch: Batch, ledger: int) -> bool:
    """Whether it is a post of an earlier release, which named no ledger, and predates this one.

    An agent that knows no ledger knows no slot either. Raises BadBatch.
    """
    return not batch.ledger and any(e.slot and e.wall_ns < ledger for e in unseal(batch))


def _supersedes(later: Batch, earlier: Batch) -> bool:
    return later.epoch > earlier.epoch and later.first > earlier.first
