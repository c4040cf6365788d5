"""A patrol that takes no pass: each shadow's gradient is held against its principal's.

Nothing is lent for that, so the two *miss* each other if the passes draw from a replica's own
random state. So a miss proves nothing, and only asks for a test, on inputs that are lent.

1. If the test explains no miss, shadows are *off*: misses are ignored, and patrols run as without a
   standby, until one of those finds that shadows match.
2. If two others outvote the shadow, the step goes on, and the shadow is *astray*. Its next steps
   take the place of tries. It has lost only if it misses in all of them.
3. A patrol is left out if every seated replica has been matched since the one before.
"""

from collections.abc import Callable, Collection, Mapping, Sequence

from firstfault.rank.numbers.comparing import Result
from firstfault.rank.numbers.measures import Measure
from firstfault.rank.numbers.summary import Shadowing, Summary

MISSES = 6  # in a row, after a lost test. A script's own draws give that as rarely as lost tries


class Shadows:
    """Those of one sum."""

    def __init__(
        self,
        step: int,
        twins: Mapping[int, Summary],
        results: Mapping[int, Sequence[Result]],
        before: Shadowing,
    ) -> None:
        self._step, self._before = step, before
        self.present = {r: each for r, each in twins.items() if each.is_shadow}
        self.astray = {r for r in before.astray if r in twins and not twins[r].is_new}
        self.pairs: dict[tuple[int, int], tuple[Measure, Measure]] = {}  # by shadow and principal
        for shadow, each in self.present.items():
            both = shadow, each.principal
            firsts = [[m for by, m in results.get(of, ()) if by == of][:1] for of in both]
            if all(firsts) and not each.standing:
                self.pairs[both] = firsts[0][0], firsts[1][0]
        self.matches: set[tuple[int, int]] = set()
        self.misses: set[tuple[int, int]] = set()

    @property
    def are_on(self) -> bool:
        return not self._before.is_off

    def have_patrolled(self, seated: Collection[int], steps: int) -> bool:
        """Within so many steps."""
        is_watched = any(shadow not in self.astray for shadow, _ in self.pairs)
        return is_watched and self._before.has_patrolled(seated, self._step - steps)

    def compare(self, differs: Callable[[Measure, Measure], bool]) -> None:
        """Gradients that are zero or not finite always agree, which shows nothing."""
        for both, (own, theirs) in self.pairs.items():
            if differs(own, theirs):
                self.misses.add(both)
            elif own.is_finite and own.norm:
                self.matches.add(both)

    def to_test(self) -> list[tuple[int, int]]:
        return sorted(each for each in self.misses if self.are_on and each[0] not in self.astray)

    def have_lost(self) -> set[int]:
        missed = self.astray.intersection(shadow for shadow, _ in self.misses)
        return {shadow for shadow in missed if self._before.astray[shadow] + 1 >= MISSES}

    def remember(
        self, losers: Collection[int], strays: Collection[int], is_patrol: bool
    ) -> Shadowing:
        """`losers` and `strays` are those that this step's tests have found wrong."""
        before = self._before
        missed, matched = ({s for s, _ in each} for each in (self.misses, self.matches))
        known = {*losers, *strays, *self.astray}
        is_unexplained = any(map(known.isdisjoint, self.misses)) or bool(self.astray & matched)
        still = (self.astray & self.present.keys()) - matched
        astray = {shadow: before.astray[shadow] + (shadow in missed) for shadow in still}
        return Shadowing(
            is_off=is_unexplained or (before.is_off and not (is_patrol and matched)),
            matched=before.matched | {principal: self._step for _, principal in self.matches},
            astray=dict.fromkeys(strays, 0) | astray,
        )
