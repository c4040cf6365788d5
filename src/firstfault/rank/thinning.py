"""Which checkpoints a writer may delete while it hears of none that the ledger has recorded.

A plan names the latest that the ledger knows, and the ledger learns of one in two ways:

- From a rank. Unless the writer is then cut off, it hears so, and that is its *recorded* one. If
  it is, the ledger may be a little ahead of what it has heard.
- From another host's look in the folder, for which a plan waits if the writer is silent. That look
  leaves a mark, and the checkpoint is then *seen*.

So it spares those and their neighbours. It also spares its latest, since the coordinators may
return at any moment, and a restart takes some time to link the one that it begins from.
"""

from bisect import bisect_left
from collections.abc import Iterable, Mapping

SLACK, SLACK_S = 2, 900.0  # each margin is both so many checkpoints and so long
MOST_SEEN = 2  # the ledger may not have heard of the latest look


def thinned(
    saved_s: Mapping[int, float], recorded: int, seen: Iterable[int], keep: int
) -> list[int]:
    """Of the steps that are complete, each with when it was saved."""
    steps = sorted(saved_s)
    if not steps:
        return []
    spared = {
        *steps[-keep - SLACK :],
        *(s for s in steps if saved_s[steps[-1]] - saved_s[s] < SLACK_S),
    }
    for anchor in recorded, *sorted(seen)[-MOST_SEEN:]:
        at = min(bisect_left(steps, anchor), len(steps) - 1)
        spared.update(steps[max(at - 1, 0) : at + SLACK + 1])  # one at a `break` needs the last
        spared.update(s for s in steps[at:] if saved_s[s] - saved_s[steps[at]] < SLACK_S)
    return [step for step in steps if step > recorded and step not in spared]
