"""Directs a run: fires its faults, and reads the ledger from every coordinator as a client."""

import asyncio
import contextlib
import math
import ssl
import time
from collections.abc import Callable
from typing import Literal

import httpx
import msgspec

from firstfault import records, tasks
from firstfault.config.cluster import Config
from firstfault.coordinator.api.tokens import strongest_token
from firstfault.job.topology import Topology
from firstfault.recovery.state import JobState
from firstfault.sim import faults
from firstfault.sim import history as seen
from firstfault.sim.physical.injector import Arrival, Change, Injector
from firstfault.sim.physical.operator import REASON, REPEAT_S, Errand, Operator
from firstfault.sim.processes import control
from firstfault.sim.rank.workload import MAX_UNEVEN_FACTOR
from firstfault.sim.scenario import Scenario
from firstfault.wire import tls

START_LIMIT_S = 300.0  # for coordinators to answer, and again for the first step
END_LIMIT_S = 300.0  # for a share to drain or to finish; a machine may be gone for good
LONG_POLL_S = 5.0
ASK_S = 3.0
RETRY_S = 0.05
NEWS_S = 1.0  # ample for news of a step to come here, or for a directive to reach every rank


class RunFailed(RuntimeError):
    """The run could not be carried out, so there is no outcome to judge."""


class Director:
    def __init__(
        self, scenario: Scenario, config: Config, record: Callable[[seen.Observation], None]
    ) -> None:
        self.script: list[control.Directive] = []
        self.shares: dict[int, Callable[[control.Directive], None]] = {}  # those in touch now
        self._scenario, self._config, self._record = scenario, config, record
        self._topology = Topology(scenario.spec())
        self._injector = Injector(scenario, self)
        self._state = JobState()
        self._operator, self._has_errands = Operator(scenario), asyncio.Event()
        self._answered: set[str] = set()
        self._donors: dict[int, str] = {}  # by place
        self._step = (0, 0)
        self._stepped_at_s = -math.inf
        self._done: dict[str, set[int]] = {"drain": set(), "finish": set()}
        self._timer: asyncio.TimerHandle | None = None
        self._over = self._will_fire = False
        self._failure = ""

    async def run(self, machines: int, duration_s: float) -> None:
        trusted, headers = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT), {}
        if credentials := self._config.credentials:
            trusted.load_verify_locations(tls.authority_path(credentials))
            headers["Authorization"] = f"Bearer {strongest_token(credentials)}"
        async with httpx.AsyncClient(verify=trusted, headers=headers, trust_env=False) as client:
            follows = [tasks.start(self._follow(client, n)) for n in self._config.names]
            follows.append(tasks.start(self._operate(client)))
            try:
                await self._play(client, machines, duration_s)
            finally:
                for follow in follows:
                    follow.cancel()
                await asyncio.gather(*follows, return_exceptions=True)

    def give_up(self, why: str) -> None:
        """Ends a run that has not taken its first step."""
        if self._injector.origin_s is None:
            self._failure = self._failure or why

    async def _play(self, client: httpx.AsyncClient, machines: int, duration_s: float) -> None:
        names = self._config.names
        if not await self._until(lambda: len(self.shares) == machines, START_LIMIT_S):
            missing = sorted(set(range(machines)) - set(self.shares))
            raise RunFailed(self._failure or f"machines {missing} did not join")
        if not await self._until(lambda: len(self._answered) == len(names), START_LIMIT_S):
            raise RunFailed(self._failure or "the coordinators did not all start")
        self._direct(control.Phase("boot"))
        timing = self._scenario.timing
        limit_s = START_LIMIT_S + timing.resync_s + MAX_UNEVEN_FACTOR * timing.step_s
        await self._until(lambda: self._injector.origin_s is not None, limit_s)
        if (origin_s := self._injector.origin_s) is not None:
            self._failure = ""
            await asyncio.sleep(origin_s + duration_s - time.monotonic())
            await self._until(
                lambda: time.monotonic() >= self._injector.end_s(duration_s), math.inf
            )
        self._fire()
        self._over, self._failure = True, ""
        await self._enter("drain")
        await self._ask_for_stages(client)
        await self._enter("finish")

    async def _enter(self, phase: Literal["drain", "finish"]) -> None:
        self._direct(control.Phase(phase))
        await self._until(lambda: self._done[phase] >= self.shares.keys(), END_LIMIT_S)

    async def _ask_for_stages(self, client: httpx.AsyncClient) -> None:
        """A coordinator knows the last stages only of incidents that it lived through."""
        troubled = {name for fired in self._injector.fired.values() for name in fired.targets}
        for name in sorted(self.live_coordinators(), key=lambda name: name in troubled)[:1]:
            with contextlib.suppress(httpx.HTTPError):
                for number in range(1, len(self._state.incidents) + 1):
                    reply = await client.get(self._url(name, f"incidents/{number}"), timeout=ASK_S)
                    spent_s = reply.raise_for_status().json()["spent_s"]
                    self._record(seen.Stages(time.monotonic(), number, spent_s))

    def _url(self, name: str, path: str) -> str:
        scheme = "https" if self._config.credentials else "http"
        return f"{scheme}://{self._config.coordinator(name).api_address}/v1/{path}"

    async def _until(self, holds: Callable[[], bool], limit_s: float) -> bool:
        deadline_s = time.monotonic() + limit_s
        while not holds() and not self._failure and time.monotonic() < deadline_s:
            await asyncio.sleep(RETRY_S)
        return holds()

    def hear(self, machine: int, message: control.Cue | control.Done) -> None:
        if isinstance(message, control.Done):
            self._done[message.phase].add(machine)
            return
        cue, injector = message, self._injector
        replica = self._topology.replica(cue.rank)
        match cue.what:
            case "launched":
                injector.launched(cue.at_s)
            case "step":
                if (cue.epoch, cue.step) > self._step:
                    self._step, self._stepped_at_s = (cue.epoch, cue.step), cue.at_s
                if injector.origin_s is None:
                    self._direct(control.Phase("training"))
                injector.stepped(cue.step, cue.at_s)
            case "symptom":
                injector.symptom(cue.host, cue.at_s, cue.epoch)
            case "told":
                injector.told(cue.host, cue.at_s)
            case "acked":
                injector.acked(cue.host, cue.at_s)
            case "resync":
                self._donors[self._topology.place(cue.rank)] = cue.name
                injector.resync(replica, cue.epoch, cue.at_s)
            case "recovered":
                self._donors.pop(self._topology.place(cue.rank), None)
                injector.recovered(replica, cue.epoch, cue.at_s)
            case "reached":
                injector.reached(cue.name, cue.at_s)
        if not self._will_fire:  # once for a run of cues, since every host sends each
            self._will_fire = True
            asyncio.get_running_loop().call_soon(self._fire)

    def donor(self, place: int) -> str:
        return self._donors.get(place, "")

    def live_coordinators(self) -> list[str]:
        out = {
            name
            for fault_id, fired in self._injector.fired.items()
            if fired.ended_s is None
            and isinstance(self._scenario.fault(fault_id), faults.CoordCrash | faults.CoordStall)
            for name in fired.targets
        }
        return [name for name in self._config.names if name not in out]

    def _fire(self) -> None:
        self._will_fire = False
        if self._timer:
            self._timer.cancel()
        while not self._over and (due := self._injector.due(time.monotonic())):
            for body in due:
                self._announce(body)
        if not self._over and (wake_at := self._injector.wake_at) < math.inf:
            wait_s = max(wake_at - time.monotonic(), 0.001)
            self._timer = asyncio.get_running_loop().call_later(wait_s, self._fire)

    def _announce(self, body: Change | Arrival) -> None:
        now_s = time.monotonic()
        self._direct(body)
        if isinstance(body, Change) and self._operator.hear(body):
            self._has_errands.set()
        match body:
            case Change(stage="begin"):
                self._record(seen.Fired(now_s, body.fault, body.targets))
            case Change(stage="end"):
                self._record(seen.Lifted(now_s, body.fault))

    def _direct(self, body: control.Phase | Change | Arrival) -> None:
        view, (lineage, step) = self._state.view, self._step
        if view.lineage > lineage:  # a full restart has gone back, and taken no step yet
            step = view.restore.step if view.restore else 0
        # Unless the step under way has long to go, the next may begin before ranks hear of this.
        now_s = time.monotonic()
        in_time = now_s + NEWS_S < self._stepped_at_s + self._scenario.timing.step_s
        next_step = step + (1 if in_time else 2)
        directive = control.Directive(len(self.script), now_s, body, next_step, step, view)
        self.script.append(directive)
        for send in list(self.shares.values()):
            send(directive)

    async def _operate(self, client: httpx.AsyncClient) -> None:
        while await self._has_errands.wait():
            self._has_errands.clear()
            while errands := self._operator.due(self._state.requests):
                await asyncio.gather(*(self._ask(client, errand) for errand in errands))
                await asyncio.sleep(REPEAT_S)

    async def _ask(self, client: httpx.AsyncClient, errand: Errand) -> None:
        action = {"request_id": errand.request_id, "reason": REASON, **errand.fields}
        for name in self.live_coordinators():
            with contextlib.suppress(httpx.HTTPError, ssl.SSLError):
                url = self._url(name, f"actions/{errand.verb}")
                reply = await client.post(url, json=action | {"actor": "operator"}, timeout=ASK_S)
                if reply.status_code == httpx.codes.CONFLICT:
                    self._operator.refused(errand)
                if not reply.is_server_error:
                    return

    async def _follow(self, client: httpx.AsyncClient, name: str) -> None:
        """After any break it reads from the start again, to see a coordinator change its story."""
        url = self._url(name, "ledger")
        said: dict[int, bytes] = {}
        while True:
            slot = 0
            with contextlib.suppress(httpx.HTTPError, ssl.SSLError):
                while True:
                    query = {"since": slot, "wait_s": LONG_POLL_S if name in self._answered else 0}
                    reply = await client.get(url, params=query, timeout=2 * LONG_POLL_S)
                    reply.raise_for_status()
                    self._answered.add(name)
                    for value in msgspec.msgpack.decode(reply.content, type=list[bytes]):
                        if said.get(slot) != value:
                            said[slot] = value
                            self._learn(name, slot, value)
                        slot += 1
            await asyncio.sleep(RETRY_S)

    def _learn(self, name: str, slot: int, value: bytes) -> None:
        now_s = time.monotonic()
        self._record(seen.Chosen(now_s, name, slot, value))
        if slot != self._state.slot:
            return
        entry = records.decode(value)
        with contextlib.suppress(ValueError):  # the checker will say what is wrong with it
            self._state.apply(entry)
        self._topology.grow(self._state.view.span)
        self._injector.chosen(entry.record, now_s)
        self._fire()
