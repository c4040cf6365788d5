"""Whether this host's storage answers for a path, on which a rank here or elsewhere is blocked."""

from firstfault.agent.core.contract import Inventory
from firstfault.agent.core.stillness import Pauses
from firstfault.evidence.positions import Lookup, LookupResult

MAX_PATHS = 8
STUCK_S = 3.0  # with no answer; a path is looked up every second
LAPSE_S = 10.0  # after the last request


class Lookups:
    def __init__(self, inventory: Inventory, pauses: Pauses) -> None:
        self._inventory, self._pauses = inventory, pauses
        self._asked_s: dict[str, tuple[float, float]] = {}  # by path: first, and last
        self._results: dict[str, tuple[LookupResult, float]] = {}  # and since when

    def ask(self, path: str, now_s: float) -> None:
        if path in self._asked_s or len(self._asked_s) < MAX_PATHS:
            self._asked_s[path] = self._asked_s.get(path, (now_s,))[0], now_s

    def look(self, now_s: float) -> bool:
        """Whether a result has come, changed or lapsed."""
        if not self._asked_s:
            return False
        self._asked_s = {p: s for p, s in self._asked_s.items() if now_s - s[1] < LAPSE_S}
        before, self._results = self._results, {}
        for path in self._asked_s:
            if result := self._result(path, now_s):
                is_same = path in before and before[path][0] == result
                self._results[path] = before[path] if is_same else (result, now_s)
        return self._results != before

    def results(self, now_s: float) -> tuple[Lookup, ...]:
        return tuple(
            Lookup(path, result, self._pauses.awake_s(since_s, now_s))
            for path, (result, since_s) in self._results.items()
        )

    def stuck_s(self, path: str, unasked_s: float, now_s: float) -> float:
        """If it has never been answered, the `unasked_s` before the first request count too."""
        result, since_s = self._results.get(path, ("", now_s))
        if result != "stuck":
            return 0.0
        is_from_the_first = since_s - self._asked_s[path][0] < 2 * STUCK_S
        return self._pauses.awake_s(since_s, now_s) + STUCK_S + unasked_s * is_from_the_first

    def _result(self, path: str, now_s: float) -> LookupResult | None:
        first_s, latest = self._asked_s[path][0], self._inventory.look_up(path, now_s)
        at_s, is_found = latest if latest and latest[0] >= first_s else (first_s, None)
        if self._pauses.awake_s(at_s, now_s) >= STUCK_S:
            return "stuck"
        return None if is_found is None else "answered" if is_found else "failed"
