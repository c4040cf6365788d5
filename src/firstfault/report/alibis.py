"""Why the hosts that logged first or most in an incident are not to blame."""

from collections import Counter, defaultdict
from collections.abc import Collection

from firstfault.attribution.verdict import Cleared
from firstfault.evidence.events import SYMPTOM_ROLES
from firstfault.report import words

MAX_TIED = 3  # that get a line each
_ALIBI = "all that it logged came of trouble elsewhere"


class Tally:
    """The errors that the job's hosts logged while the trouble lasted."""

    def __init__(self) -> None:
        self._by_host: dict[str, Counter[str]] = defaultdict(Counter)  # by role

    def add(self, host: str, role: str, count: int = 1) -> None:
        self._by_host[host][role] += count

    def cleared(self, earliest: str, named: Collection[str]) -> tuple[Cleared, ...]:
        """None of the hosts that the verdict has `named` is."""
        totals = {host: roles.total() for host, roles in self._by_host.items()}
        most = max(totals.values(), default=0)
        loudest = sorted(host for host, total in totals.items() if total == most)
        loud = f"it logged the most errors ({most:,})"
        loud += f", level with {words.count(len(loudest) - 1, 'other host')}" * (len(loudest) > 1)
        found = []
        if earliest in totals and self._has_an_alibi(earliest, named):
            because = f"its error has the earliest timestamp, but {_ALIBI}"
            found.append(Cleared(earliest, "earliest", because))
        for host in [each for each in loudest if self._has_an_alibi(each, named)][:MAX_TIED]:
            found.append(Cleared(host, "loudest", f"{loud}, but {_ALIBI}"))
        return tuple(found)

    def _has_an_alibi(self, host: str, named: Collection[str]) -> bool:
        return host not in named and all(role in SYMPTOM_ROLES for role in self._by_host[host])
