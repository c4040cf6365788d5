"""The tests of one diagnosis, in order, and what their results show.

1. Each host multiplies matrices, and then sums within itself. A failure there is its own.
2. Each pair of members with a host in it exchanges data, one pair at a time.
3. If a pair failed, the partners try each other, and the pairs that failed try again.
4. Each host that has failed nothing runs the site's command.

A pair's failure is a host's only if it fails twice with each of two members, both of which pass
with another, and passes with none. Between two members that both pass with others, it is the
path's. A member that has dropped out counts for nothing, so its death convicts nobody.

All of it follows from the results so far. So any coordinator asks for the same test next.
"""

from collections.abc import Container, Iterator, Mapping
from itertools import combinations

from msgspec.structs import replace

from firstfault.job.diagnosis import UNFINISHED, Conclusion, Test, TestKind, TestOutcome, TestResult
from firstfault.job.hostlist import brief
from firstfault.pool.diagnoses import Diagnosis

Pair = tuple[str, str]  # in order of name

_FIRST: tuple[TestKind, ...] = ("compute", "local")
_NAMES: dict[TestKind, str] = {
    "compute": "the matrix product",
    "local": "the sum within the host",
    "peer": "the exchange",
    "site": "the site's command",
}


def prefix_of(diagnosis: Diagnosis, ledger: int) -> str:
    """What the ids of all its tests begin with."""
    return f"{ledger:x}-{diagnosis.number}-"


class Trial:
    def __init__(
        self,
        diagnosis: Diagnosis,
        ledger: int,
        told: Mapping[str, tuple[TestResult, ...]],
        gone: Mapping[str, str],
    ) -> None:
        """`told` has each member's results, and `gone` says why some have dropped out."""
        self._diagnosis, self._prefix = diagnosis, prefix_of(diagnosis, ledger)
        # One that drops out after the exchanges takes nothing from what they showed.
        self._missed = diagnosis.exchanged.gone if diagnosis.exchanged else gone
        self.gone = {**gone, **self._missed}
        self._hosts, self._partners = diagnosis.order.hosts, diagnosis.order.partners
        self._results = {
            host: {
                each.test.id: each
                for each in (*diagnosis.results.get(host, ()), *told.get(host, ()))
                if each.test.id.startswith(self._prefix) and each.outcome not in UNFINISHED
            }
            for host in self._hosts + self._partners
        }
        self._loaded = {(host, each.test.id) for host in told for each in told[host]}
        fit = sorted(host for host in self._results if not self._mishap(host, _FIRST))
        self._pairs: list[Pair] = list(combinations(fit, 2))

    def results(self) -> dict[str, tuple[TestResult, ...]]:
        return {host: tuple(each.values()) for host, each in self._results.items() if each}

    def next_tests(self) -> dict[str, Test]:
        """What to run now. Nothing, once the diagnosis is over."""
        for stage in self._stages():
            due = {h: t for h, t in stage.items() if self._is_there(h) and not self._of(h, t)}
            if due:
                return {host: self._addressed(host, test) for host, test in due.items()}
        return {}

    def has_failed_alone(self, host: str) -> bool:
        return any(each.convicts for each in self._results[host].values())

    def paths(self) -> list[Pair]:
        """The pairs that fail, though each of the two passes with another."""
        failed = (pair for pair in self._pairs if self.outcome(pair) == "failed")
        return [pair for pair in failed if all(self._peers(host, "passed") for host in pair)]

    def outcome(self, pair: Pair) -> TestOutcome:
        outcomes = {self._attempt(pair, 1), self._attempt(pair, 2)}
        if "passed" in outcomes:
            return "passed"
        return "failed" if outcomes == {"failed"} else "inconclusive"

    def conclusion(
        self,
        host: str,
        *,
        is_reached: bool,
        was_cut: bool,
        may_retry: bool,
        far: Container[str] = (),
    ) -> Conclusion:
        """A host `is_reached` if it answers the probes of those that train.

        One that does not may only be behind a dead switch. So may its partners, which then still
        pass with each other: exchanges convict nobody if any member `was_cut` off at any time.
        Nor do they if all its partners are `far` from it, since a switch may pass only probes.
        """
        mishap = self._mishap(host, (*_FIRST, "site"))
        if mishap and mishap.outcome == "failed":
            return Conclusion("failed", f"{_NAMES[mishap.test.kind]} failed: {mishap.detail}")
        if host in self.gone:
            return Conclusion("inconclusive", self.gone[host])
        if mishap:
            return Conclusion("inconclusive", f"{_NAMES[mishap.test.kind]}: {mishap.detail}")
        if passed := self._peers(host, "passed"):
            return Conclusion("passed", f"{self._passes(host)}, and with {brief(passed)}")
        if (sound := self._sound_that_fail(host)) and is_reached:
            failed = f"exchanges with {brief(sound)} failed"
            if was_cut:
                return Conclusion("inconclusive", f"{failed}, but the network was cut meanwhile")
            if all(peer in far for peer in sound):
                why = f"{failed}, but those spares may share a switch"
                return Conclusion("inconclusive", why, fences=True)
            return Conclusion("failed", f"{failed}, and theirs pass")
        if not is_reached:
            return Conclusion("inconclusive", "no other host was shown to reach it")
        if may_retry and self._peers(host, "inconclusive"):
            return Conclusion("inconclusive", "its partners dropped out")
        return Conclusion("passed", f"{self._passes(host)}; only probes have checked its network")

    def _is_there(self, host: str) -> bool:
        return host not in self.gone and host not in self._diagnosis.left

    def _addressed(self, host: str, test: Test) -> Test:
        incarnation = self._diagnosis.order.incarnations.get(host, 0)
        is_ready = (test.peer, test.id) in self._loaded
        return replace(test, incarnation=incarnation, peer_is_ready=is_ready)

    def _stages(self) -> Iterator[dict[str, Test]]:
        """Each is worked out only once those before it are over."""
        yield self._alone(self._hosts, _FIRST)
        wanted = [pair for pair in self._pairs if not set(pair).issubset(self._partners)]
        yield from (self._together(pair, 1) for pair in wanted)
        if failed := [pair for pair in wanted if self._attempt(pair, 1) == "failed"]:
            yield from (self._together(pair, 1) for pair in self._pairs)
            yield from (self._together(pair, 2) for pair in failed)
        left = tuple(host for host in self._hosts if not self._sound_that_fail(host))
        yield self._alone(left, (*_FIRST, "site"))

    def _alone(self, hosts: tuple[str, ...], kinds: tuple[TestKind, ...]) -> dict[str, Test]:
        """Each host's first test with no result, unless one has gone wrong."""
        tests = [self._test(kind) for kind in kinds]
        going = (host for host in hosts if not self._mishap(host, kinds))
        return {h: next((t for t in tests if not self._of(h, t)), tests[-1]) for h in going}

    def _together(self, pair: Pair, attempt: int) -> dict[str, Test]:
        is_whole = self._missed.keys().isdisjoint(pair)
        tests = self._tests_of(pair, attempt)
        return tests if is_whole else {}

    def _tests_of(self, pair: Pair, attempt: int) -> dict[str, Test]:
        name, number = f"{self._prefix}{attempt}/{'/'.join(pair)}", self._diagnosis.number
        return {host: Test(name, "peer", peer, number) for host, peer in (pair, pair[::-1])}

    def _attempt(self, pair: Pair, attempt: int) -> TestOutcome:
        """Data must go both ways for either end to pass."""
        results = (self._of(*each) for each in self._tests_of(pair, attempt).items())
        outcomes = {result.outcome if result else None for result in results}
        if "passed" in outcomes:
            return "passed"
        is_whole = self._missed.keys().isdisjoint(pair)
        return "failed" if outcomes == {"failed"} and is_whole else "inconclusive"

    def _peers(self, host: str, outcome: TestOutcome) -> list[str]:
        pairs = (pair for pair in self._pairs if host in pair and self.outcome(pair) == outcome)
        return [other for pair in pairs for other in pair if other != host]

    def _sound_that_fail(self, host: str) -> list[str]:
        """Members that fail with it and pass with another, if they are enough to single it out."""
        sound = [peer for peer in self._peers(host, "failed") if self._peers(peer, "passed")]
        return sound if len(sound) > 1 and not self._peers(host, "passed") else []

    def _mishap(self, host: str, kinds: tuple[TestKind, ...]) -> TestResult | None:
        results = (self._of(host, self._test(kind)) for kind in kinds)
        return next((r for r in results if r and r.outcome in ("failed", "inconclusive")), None)

    def _passes(self, host: str) -> str:
        alone = (r for r in self._results[host].values() if r.test.kind != "peer")
        said = (
            f"{_NAMES[r.test.kind]}{r.detail and f' ({r.detail})'}"
            for r in alone
            if r.outcome == "passed"
        )
        return f"it passed {', '.join(said)}"

    def _test(self, kind: TestKind) -> Test:
        return Test(self._prefix + kind, kind, "", self._diagnosis.number)

    def _of(self, host: str, test: Test) -> TestResult | None:
        return self._results[host].get(test.id)
