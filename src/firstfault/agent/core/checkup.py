"""What the site's health check last said of this host, and whether that still holds.

A pass vouches for an idle host only until the next result is overdue. The check pauses while a
diagnosis uses the devices. The host may be given a place meanwhile, and is checked before it starts
any rank.
"""

from math import inf

from firstfault.agent.core.contract import Settings


class Checkup:
    def __init__(self, settings: Settings) -> None:
        self._is_required, self._lasts_s = settings.checks_health, settings.health_lasts_s
        self._passed: bool | None = None  # None: it has not run since the host last had ranks
        self._until_s = -inf
        self.why_not = ""

    @property
    def is_pending(self) -> bool:
        return self._is_required and self._passed is None

    @property
    def has_failed(self) -> bool:
        return self._passed is False

    def note(self, passed: bool, why_not: str, now_s: float) -> None:
        self._passed, self.why_not, self._until_s = passed, why_not, now_s + self._lasts_s

    def forget(self) -> None:
        self._passed = None

    def vouches(self, now_s: float, *, is_paused: bool = False) -> bool:
        if self._passed is None:
            return not self._is_required
        return self._passed and (is_paused or now_s <= self._until_s)
