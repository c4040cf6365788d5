"""One of the hosts that `firstfault run` plays: an agent, and the ranks that it starts."""

import asyncio
from contextlib import ExitStack, suppress
from functools import partial
from pathlib import Path

from firstfault.agent.shell import stand_in
from firstfault.agent.shell.host import HostAgent
from firstfault.agent.shell.launch import Subprocesses
from firstfault.agent.shell.rank_processes import Screen
from firstfault.agent.shell.setup import Paths, Seams
from firstfault.config.cluster import Config


class LocalHost:
    def __init__(
        self,
        config: Config,
        host: str,
        paths: Paths,
        launcher: Subprocesses,
        screen: Screen,
        stand_in_config: Path | None = None,
    ) -> None:
        """With the file of `config`, a stand-in answers other nodes while this process stalls."""
        self._stand_in_config, self._stand_in = stand_in_config, ExitStack()
        self.name, self.paths = host, paths
        self.launcher = launcher
        self._screen = screen
        self._new_agent = partial(HostAgent, config, host, paths, launcher)
        self._agent: HostAgent | None = None
        self.has_started = False  # its first agent

    @property
    def idle(self) -> bool:
        return self._agent.idle if self._agent else not self.launcher.running

    @property
    def has_lost_its_ledger(self) -> bool:
        return self._agent is not None and len(self._agent.ledgers) > 1

    async def start(self, first_slot: int) -> None:
        """A later agent adopts the ranks of the one before, as it would under systemd."""
        self.close()
        await asyncio.sleep(0)  # its sockets close in the loop's next turn
        try:
            agent = self._new_agent(seams=Seams(screen=self._screen, one_job_from=first_slot))
            await agent.start()
        except Exception:
            self.launcher.watch_alone()
            raise
        self._agent, self.has_started = agent, True
        if path := self._stand_in_config:
            posted = stand_in.during_stalls(path, self.name, self.paths, agent.probe_descriptor)
            with suppress(OSError):  # as on a full disk. The ranks need none
                self._stand_in.enter_context(posted)

    def shut_down(self, number: int | None) -> None:
        if self._agent:
            self._agent.note_shutdown()
        self.launcher.shut_down(number)

    async def finish(self, timeout_s: float) -> None:
        if self._agent:
            await self._agent.finish(timeout_s)

    def close(self, for_good: bool = False) -> None:
        """With no agent it holds no lock, so the run folder may be another's by now, and stays."""
        self._stand_in.close()
        if self._agent:
            agent, self._agent = self._agent, None
            agent.close(for_good)
        elif self.has_started:
            self.launcher.close()
