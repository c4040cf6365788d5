"""A pack: a process that runs whichever agents and ranks its share gives it.

Usually that is just one, and the pack's life is its tenant's: signals are real, and so is the
exit status. In a packed run it is many, and signals and exits are messages.
"""

import asyncio
import gc
import os
import resource
import signal
import socket
import time
import traceback
from functools import partial
from typing import Any

import uvloop

from firstfault import tasks
from firstfault.sim import history as seen
from firstfault.sim.physical.physics import Act
from firstfault.sim.processes import control
from firstfault.sim.processes.agent import SimulatedAgent
from firstfault.sim.processes.fabric import Fabric
from firstfault.sim.processes.pipe import PackPipe
from firstfault.sim.processes.rank import RankShell
from firstfault.sim.processes.setting import Setting, Surroundings
from firstfault.sim.processes.storage import StorageClient
from firstfault.sim.processes.zombie import haunt
from firstfault.wire.network import Network

LAST_WORDS_S = 0.002  # for what a dying rank has sent to leave its process
DRAIN_POLL_S = 0.05
# A real host has cores to spare, so its agent never holds up a rank. On a machine that stands for
# dozens of hosts, ranks go first. Agents do all the same work, and verdicts bear the wait.
AGENT_NICENESS = 5


def run_pack(setting: Setting, pipe: socket.socket) -> None:
    async def main() -> None:
        await _Pack(setting, pipe).orphaned

    resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
    gc.set_threshold(50_000, 50, 1000)  # a full collection would pause every tenant at once
    uvloop.run(main())


class _Pack:
    def __init__(self, setting: Setting, pipe: socket.socket) -> None:
        self._loop = asyncio.get_running_loop()
        self._loop.set_exception_handler(self._on_error)
        self.orphaned: asyncio.Future[None] = self._loop.create_future()
        self._pipe = PackPipe(pipe, control.ToPack, self._obey, lambda: os._exit(0))
        self._setting, self._around = setting, Surroundings(setting, self._pipe.send)
        self._agents: dict[int, SimulatedAgent] = {}
        self._ranks: dict[int, RankShell] = {}
        self._turns: list[control.Turn] = []
        self._plumbing: tuple[Fabric, StorageClient] | None = None

    def _obey(self, message: control.ToPack) -> None:
        match message:
            case control.Turn():
                self._turn(message)
            case control.Boot():
                self._boot(message)
            case control.Launch():
                self._launch(message)
            case control.Haunt():
                tasks.start(self._haunt(message))
            case control.SendSignal(number=number):
                if tenant := self._agents.get(number) or self._ranks.get(number):
                    tenant.signal(message.signal)
            case control.Afflict() if message.number in self._ranks:
                fault = self._setting.scenario.fault(message.fault)
                act = Act("", message.do, fault, message.what)
                self._ranks[message.number].suffer(act, message.next_step)
            case control.RankEnded() if message.number in self._agents:
                self._agents[message.number].launcher.ended(message)
            case control.Phase("drain"):
                self._around.draining = True
                tasks.start(self._drain())
            case control.Phase("finish"):
                self._around.recorder.flush()

    def _turn(self, turn: control.Turn) -> None:
        self._turns.append(turn)
        self._around.physics.apply(turn.change)
        for agent in self._agents.values():
            agent.turn(turn)
        for rank in list(self._ranks.values()) if turn.change.stage != "storm" else ():
            rank.turn(turn)
        if self._plumbing and turn.change.stage == "end":
            self._plumbing[0].release()

    def _boot(self, boot: control.Boot) -> None:
        if len(self._setting.layout.machines) > 1 and not self._agents:
            os.nice(AGENT_NICENESS)
        on_exit = partial(self._exited, boot.number)
        agent = self._agents[boot.number] = SimulatedAgent(boot, self._around, on_exit)
        for turn in self._turns:
            agent.turn(turn)
        tasks.start(agent.run())

    def _launch(self, launch: control.Launch) -> None:
        on_exit = partial(self._exited, launch.number)
        plumbing = self._plumb(launch.assignment.host)
        rank = self._ranks[launch.number] = RankShell(launch, self._around, *plumbing, on_exit)
        begun = {turn.change.fault for turn in self._turns if turn.change.stage == "begin"}
        for turn in self._turns:
            if turn.change.fault not in begun:
                rank.turn(turn)

    async def _haunt(self, order: control.Haunt) -> None:
        await haunt(order, self._around, *self._plumb(order.life.host))
        self._exited(order.number, 0)

    def _plumb(self, host: str) -> tuple[Fabric, StorageClient]:
        if self._plumbing is None:
            layout = self._setting.layout
            network = Network(layout.rank_endpoint(host, 0)[1], self._setting.config.credentials)
            fabric = Fabric(layout, self._around.physics, network)
            self._plumbing = fabric, StorageClient(network, layout.storage_address)
        return self._plumbing

    def _exited(self, number: int, code: int) -> None:
        if self._setting.layout.packs:
            self._loop.call_soon(self._evict, number, code)
        else:
            self._around.recorder.flush()
            self._loop.call_later(LAST_WORDS_S, _die, code)

    def _evict(self, number: int, code: int) -> None:
        self._agents.pop(number, None)
        self._ranks.pop(number, None)
        self._pipe.send(control.Ended(number, code))

    async def _drain(self) -> None:
        for agent in self._agents.values():
            agent.hurry()
        await asyncio.sleep(4 * DRAIN_POLL_S)  # for agents to read what ranks logged last
        waiting = list(self._agents.values())
        while waiting := [agent for agent in waiting if not agent.drained]:
            await asyncio.sleep(DRAIN_POLL_S)
        self._around.recorder.flush()
        self._pipe.send(control.Done("drain"))

    def _on_error(self, loop: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
        """A bug anywhere in a tenant fails the run."""
        error = context.get("exception")
        if error is not None and not (
            isinstance(error, ConnectionError) and "transport" in context
        ):
            traceback.print_exception(error)
            where = traceback.extract_tb(error.__traceback__)[-1:]
            text = f"{error!r} in {where[0].name if where else context['message']}"
            self._around.recorder.add(seen.Trouble(time.monotonic(), text))


def _die(code: int) -> None:
    if code < 0:
        if -code != signal.SIGKILL:
            signal.signal(-code, signal.SIG_DFL)
        os.kill(os.getpid(), -code)
    os._exit(code)
