"""Runs the site's health check while the host has no ranks."""

import asyncio
import os
import signal
import subprocess
import tempfile
from collections.abc import Callable
from contextlib import suppress
from typing import IO

import structlog

from firstfault import tasks
from firstfault.agent.shell.users import User, run_as
from firstfault.config.agent import AgentTable

MAX_QUOTED_BYTES = 200

_log = structlog.get_logger()


class HealthCheck:
    def __init__(
        self, settings: AgentTable, report: Callable[[str], None], user: User | None = None
    ) -> None:
        """`report` is told why each check failed, or nothing if it passed."""
        self._settings, self._report, self._user = settings, report, user
        self._task: asyncio.Task[None] | None = None

    def set_idle(self, idle: bool) -> None:
        """A check that is still running when ranks start is ended: it may hold their devices."""
        if idle and self._task is None:
            self._task = tasks.start(self._repeat())
        elif not idle and self._task is not None:
            self._task.cancel()
            self._task = None

    async def _repeat(self) -> None:
        while True:
            try:
                trouble = await self._run()
            except Exception as error:  # such as a temporary folder that has turned read-only
                trouble = f"it could not be run: {error}"
            if trouble:
                _log.warning("the health check failed", reason=trouble)
            self._report(trouble)
            await asyncio.sleep(self._settings.health_interval_s)

    async def _run(self) -> str:
        """Why it failed, with the last line that it printed, or nothing."""
        with tempfile.TemporaryFile() as output:
            if not (trouble := await self._run_into(output)):
                return ""
            output.seek(max(0, output.seek(0, os.SEEK_END) - MAX_QUOTED_BYTES))
            last = output.read(MAX_QUOTED_BYTES).decode(errors="replace").strip().splitlines()[-1:]
        return ": ".join([trouble, *last])

    async def _run_into(self, output: IO[bytes]) -> str:
        try:
            check = await asyncio.create_subprocess_exec(
                *run_as(self._user), *self._settings.health_check, stdin=subprocess.DEVNULL,
                stdout=output, stderr=output, start_new_session=True,
            )  # fmt: skip
        except OSError as error:
            return f"{self._settings.health_check[0]} cannot be run: {error.strerror}"
        try:
            status = await asyncio.wait_for(check.wait(), self._settings.health_timeout_s)
        except TimeoutError:
            return f"it took over {self._settings.health_timeout_s:g} s"
        finally:
            with suppress(ProcessLookupError, PermissionError):  # it may run as another user
                os.killpg(check.pid, signal.SIGKILL)
        return f"it exited with status {status}" if status else ""
