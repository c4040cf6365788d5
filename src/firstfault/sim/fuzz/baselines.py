"""Three simple ways to pick a culprit, for comparison with the rules on the same incidents."""

from collections import Counter

from firstfault.evidence.batch import unseal
from firstfault.evidence.events import ERROR_ROLES
from firstfault.sim.oracle.trace import Trace

NAMES = ("earliest timestamp", "smallest HLC", "loudest host")


def guesses(trace: Trace, from_s: float, to_s: float) -> tuple[str, ...]:
    """Each baseline's host, from the errors that hosts recorded in this period; "" for none."""
    batches = (batch for at_s, batch in trace.sealed if from_s <= at_s <= to_s)
    errors = [event for batch in batches for event in unseal(batch) if event.role in ERROR_ROLES]
    if not errors:
        return ("",) * len(NAMES)
    return (
        min(errors, key=lambda event: event.wall_ns).host,
        min(errors, key=lambda event: event.hlc).host,
        Counter(event.host for event in errors).most_common(1)[0][0],
    )
