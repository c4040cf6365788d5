"""Runs the tests that coordinators ask of an idle host, one at a time, and each only once.

Coordinators keep asking for as long as a diagnosis is open. A test is ended, and is inconclusive,
once the asking lapses or the host has ranks. So no test holds up a plan or outlives its diagnosis,
and a host that was frozen does not take that for a test that hung.
"""

from math import inf

from firstfault.agent.core.contract import Effect, RunTest, StopTest
from firstfault.job.diagnosis import LAPSE_S, Test, TestResult

MAX_DETAIL_CHARS = 300


class Tester:
    def __init__(self, out: list[Effect]) -> None:
        self._out = out
        self._diagnosis = 0  # the latest that it has been asked about
        self._results: dict[str, TestResult] = {}  # of that one
        self._running: Test | None = None
        self._asked_at_s = -inf
        self.is_asked = False

    @property
    def results(self) -> tuple[TestResult, ...]:
        """For heartbeats, while anybody waits for them."""
        return tuple(self._results.values()) if self.is_asked else ()

    def ask(self, test: Test, idle: bool, now_s: float) -> None:
        self.look(idle, now_s)
        if test.diagnosis < self._diagnosis or not idle:
            return
        if test.diagnosis > self._diagnosis:
            self._stop("a later diagnosis began")
            self._diagnosis, self._results = test.diagnosis, {}
        self._asked_at_s, self.is_asked = now_s, True
        if self._running is None and test.id not in self._results:
            self._running = test
            self._out.append(RunTest(test))

    def on_result(self, result: TestResult, idle: bool, now_s: float) -> None:
        self.look(idle, now_s)
        if result.test == self._running:
            self._keep(TestResult(result.test, result.outcome, result.detail[:MAX_DETAIL_CHARS]))

    def look(self, idle: bool, now_s: float) -> None:
        if self.is_asked and (not idle or now_s - self._asked_at_s > LAPSE_S):
            self.is_asked = False
            self._stop("no coordinator was heard meanwhile" if idle else "its host got a place")

    def _stop(self, why: str) -> None:
        if self._running:
            self._keep(TestResult(self._running, "inconclusive", why))
            self._out.append(StopTest())

    def _keep(self, result: TestResult) -> None:
        self._results[result.test.id], self._running = result, None
