"""Which checkpoints a writer may delete while it hears of none that the ledger has recorded.

A plan names the latest that the ledger knows, and the ledger learns of one in two ways:

- From a rank. Unless the writer is then cut off, it hears so, and that is its *recorded* one. If
  it is, the ledger may be a little ahead of what it has heard.
- From another host's look in the folder, which leaves a mark, so that the checkpoint is *seen*. A
  plan waits for that if the writer is silent. It also does if the writer says that it is far ahead
  of its recorded one, since a writer may be heard and yet hear nothing.

So it spares those and their neighbours. It also spares its latest, since the coordinators may
return at any moment, and a restart takes some time to link the one that it begins from.
"""

from bisect import bisect_left
from collections.abc import Iterable, Mapping

SLACK, SLACK_S = 2, 900.0  # each margin is both so many checkpoints and so long
NEAR_S = SLACK_S / 3  # which leaves a save its ten minutes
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


def is_near(saved_s: Mapping[int, float], recorded: int, now_s: float) -> bool:
    """Whether the save that begins now may be the last that is spared for `recorded`, or later."""
    since_s = [at_s for step, at_s in saved_s.items() if step >= recorded]
    return len(since_s) >= SLACK and now_s - min(since_s) >= NEAR_S
