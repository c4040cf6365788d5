"""Differences between twins that a script's untracked state explains, so that no host is blamed."""

from collections import Counter
from collections.abc import Mapping

import numpy as np

from firstfault.rank.numbers.comparing import EXACT_NOISE, differ
from firstfault.rank.numbers.measures import Measure
from firstfault.rank.numbers.review import PATROL_STEPS, Memory, Summary
from firstfault.torch.refusal import RefusalError


def may_explain_weights(
    replica: int, weights: Mapping[int, int], since: Mapping[int, int], step: int
) -> bool:
    """Whether it has run more steps than all the twins that agree, or has lately missed more."""
    ((usual, _),) = Counter(weights.values()).most_common(1)
    theirs, own = [since[r] for r, each in weights.items() if each == usual], since[replica]
    return own < min(theirs) or (own > max(theirs) and step - own < PATROL_STEPS)


def check_nothing_is_in_hand(twins: Mapping[int, Summary], before: Memory, after: Memory) -> None:
    """In a loop with streams. A part that one batch leaves over is in its neighbour's next too.

    So at least two replicas get another gradient as they run their own batches again. Where a
    device's noise could do that, it counts only if nothing can be compared for it.
    """
    floor = max(each.floor for each in twins.values())
    has_no_noise = floor == EXACT_NOISE and not before.is_calibrated
    if before.unverified or not (after.unverified or has_no_noise):
        return
    owns = ([Measure.decode(m) for of, m in each.results if of == r] for r, each in twins.items())
    if sum(differ(own[0], own[-1], np.array(floor)) for own in owns if own) > 1:
        raise in_hand()


def changed_early() -> RefusalError:
    return RefusalError(
        "the loop changes tracked state before step.reduce(), so an attempt that is run "
        "again changes it twice; move those lines, such as a scheduler's step, after it"
    )


def in_hand() -> RefusalError:
    return RefusalError(
        "the same items of a stream gave another gradient when they were read again, so the script "
        "holds state that it does not track, and a fault would lose that. If it keeps a part of "
        "an item between steps, pack or split items inside the loader that job.stream is given. "
        "If it draws from a random generator of its own, use the global ones, or a "
        "torch.Generator in own="
    )
