"""Runs one test of a diagnosis in a process group of its own, which can always be killed."""

import asyncio
import json
import os
import signal
import subprocess
import sys
from collections.abc import Callable, Sequence
from contextlib import suppress
from pathlib import Path
from typing import Protocol, cast

import structlog

from firstfault import tasks
from firstfault.config.agent import AgentTable
from firstfault.job.diagnosis import Test, TestOutcome, TestResult
from firstfault.wire.peers import Address

PROGRAM = Path(__file__).with_name("program.py")
LOAD_S = 600.0  # for Python and PyTorch to load, which says nothing of the host
TEST_S = 180.0  # for a built-in test, which takes a few seconds

_log = structlog.get_logger()

Report = Callable[[TestResult], None]
SoFar = Callable[[TestOutcome], None]


class Runner(Protocol):
    def start(self, test: Test, report: Report) -> None:
        """`report` is called from the event loop, and not before this has returned."""

    def stop(self) -> None: ...


class TestProcesses:
    def __init__(
        self,
        settings: AgentTable,
        host: str,
        address_of: Callable[[str], Address],
        listens_at: Callable[[], Address],
        wrapper: Sequence[str] = (),
    ) -> None:
        """The addresses are on the training network. `wrapper` goes before each command."""
        self._settings, self._host, self._wrapper = settings, host, wrapper
        self._address_of, self._listens_at = address_of, listens_at
        self._task: asyncio.Task[None] | None = None

    def start(self, test: Test, report: Report) -> None:
        self.stop()
        self._task = tasks.start(self._run(test, report))

    def stop(self) -> None:
        if self._task:
            self._task.cancel()
            self._task = None

    async def _run(self, test: Test, report: Report) -> None:
        result = TestResult(
            test, *await self._outcome(test, lambda word: report(TestResult(test, word)))
        )
        _log.info("a test ended", test=test.id, outcome=result.outcome, detail=result.detail)
        report(result)

    async def _outcome(self, test: Test, so_far: SoFar) -> tuple[TestOutcome, str]:
        if test.kind == "site" and not self._settings.diagnosis:
            return "skipped", "agent.diagnosis names no command"
        python = self._python()
        try:
            process = await asyncio.create_subprocess_exec(
                *self._wrapper, python, str(PROGRAM), json.dumps(self._request(test)),
                stdin=subprocess.PIPE, stdout=subprocess.PIPE, start_new_session=True,
            )  # fmt: skip
        except OSError as error:
            return "inconclusive", f"{python} cannot be run: {error.strerror}"
        try:
            limit_s = self._settings.diagnosis_timeout_s if test.kind == "site" else TEST_S
            return await _follow(process, limit_s, so_far)
        finally:
            with suppress(ProcessLookupError, PermissionError):
                os.killpg(process.pid, signal.SIGKILL)

    def _python(self) -> str:
        """The ranks' own, if their command shows it, since the agent's may have no PyTorch."""
        ranks = self._settings.command[0] if self._settings.command else ""
        is_python = Path(ranks).name.startswith("python")
        return self._settings.diagnosis_python or (ranks if is_python else sys.executable)

    def _request(self, test: Test) -> dict[str, object]:
        request: dict[str, object] = {"kind": test.kind, "id": test.id}
        if test.kind == "site":
            request["command"] = self._settings.diagnosis
        elif test.kind == "peer":
            listens = self._host < test.peer
            at = self._listens_at() if listens else self._address_of(test.peer)
            request.update(listens=listens, host=at.host, port=at.port)
        return request


async def _follow(
    process: asyncio.subprocess.Process, limit_s: float, so_far: SoFar
) -> tuple[TestOutcome, str]:
    """The program says when the test itself begins. Only a hang after that is a failure."""
    output = cast(asyncio.StreamReader, process.stdout)
    late: tuple[TestOutcome, str] = "inconclusive", f"it had not begun after {LOAD_S:g} s"
    wait_s = LOAD_S
    while True:
        try:
            line = await asyncio.wait_for(output.readline(), wait_s)
        except TimeoutError:
            return late
        if not line:
            return "inconclusive", f"its process ended with status {await process.wait()}"
        word, _, detail = line.decode(errors="replace").strip().partition(" ")
        match word:
            case "waiting" | "met":
                so_far(word)
            case "began":
                late, wait_s = ("failed", f"it hung for {limit_s:g} s"), limit_s
            case "passed" | "failed" | "inconclusive" | "skipped":
                return word, detail
