"""Runs the tests that coordinators ask of an idle host, one at a time, and each only once.

Coordinators keep asking for as long as the host takes part in a diagnosis. A test is ended, and is
inconclusive, once the asking lapses or the host is to have ranks. So no test holds up a plan or
outlives its diagnosis, and a host that was frozen does not take that for a test that hung.

A failure of the host's own is kept through a reboot, and told whether or not anybody still asks.
"""

from math import inf

from firstfault.agent.core.contract import Effect, RunTest, StopTest
from firstfault.job.diagnosis import LAPSE_S, UNFINISHED, Test, TestOutcome, TestResult

MAX_DETAIL_CHARS = 300
MEET_S = 20.0  # for the two ends of an exchange, once both have loaded


class Tester:
    def __init__(
        self, out: list[Effect], incarnation: int = 0, failure: TestResult | None = None
    ) -> None:
        self._out, self._incarnation = out, incarnation
        self.failure = failure  # until it is next tested itself
        self._diagnosis = 0  # the latest that it has been asked about
        self._results: dict[str, TestResult] = {}  # of that one
        self._running: Test | None = None
        self._asked_at_s = -inf
        self._meet_by_s = inf
        self.is_asked = False

    @property
    def results(self) -> tuple[TestResult, ...]:
        """For heartbeats."""
        kept = {self.failure.test.id: self.failure} if self.failure else {}
        return tuple((self._results | kept if self.is_asked else kept).values())

    def ask(self, test: Test, idle: bool, now_s: float) -> None:
        """A restarted agent runs none of its predecessor's tests, whose remains could fail it."""
        self.look(idle, now_s)
        is_anothers = self._incarnation and test.incarnation not in (0, self._incarnation)
        if test.diagnosis < self._diagnosis or is_anothers or not idle:
            return
        if test.diagnosis > self._diagnosis:
            self._stop("inconclusive", "a later diagnosis began")
            self._diagnosis, self._results = test.diagnosis, {}
            self.failure = self.failure if test.kind == "peer" else None
        self._asked_at_s, self.is_asked = now_s, True
        is_new = test.id not in self._results
        if is_new and self._running and self._running.peer and self._running.id != test.id:
            self._stop("inconclusive", "the other host dropped out")
        if is_new and self._running is None:
            self._running, self._meet_by_s = test, inf
            self._out.append(RunTest(test))
        elif test.peer_is_ready and test.id == self._waiting():
            self._meet_by_s = min(self._meet_by_s, now_s + MEET_S)
            if now_s >= self._meet_by_s:
                self._stop("failed", f"the other host was not met within {MEET_S:g} s")

    def on_result(self, result: TestResult, idle: bool, now_s: float) -> None:
        self.look(idle, now_s)
        if result.test == self._running:
            self._keep(TestResult(result.test, result.outcome, result.detail[:MAX_DETAIL_CHARS]))

    def look(self, idle: bool, now_s: float) -> None:
        if self.is_asked and (not idle or now_s - self._asked_at_s > LAPSE_S):
            self.is_asked = False
            why = "no coordinator was heard meanwhile" if idle else "its host got a place"
            self._stop("inconclusive", why)

    def _waiting(self) -> str:
        """The id of the exchange for which it has loaded, and has yet to meet the other host."""
        so_far = self._results.get(self._running.id) if self._running else None
        return so_far.test.id if so_far and so_far.outcome == "waiting" else ""

    def _stop(self, outcome: TestOutcome, why: str) -> None:
        if self._running:
            self._keep(TestResult(self._running, outcome, why))
            self._out.append(StopTest())

    def _keep(self, result: TestResult) -> None:
        self._results[result.test.id] = result
        if result.outcome not in UNFINISHED:
            self._running = None
        if result.convicts:
            self.failure = result
