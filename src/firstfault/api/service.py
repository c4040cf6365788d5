"""The API process's link to its coordinator: follows the ledger, and passes on requests.

The coordinator's own process decides, so it is spared: however many clients ask at once, one
request for its live view is in flight, and the answer serves them all for a moment.
"""

import asyncio
import time
import uuid
from contextlib import suppress

from msgspec import to_builtins
from msgspec.structs import replace

from firstfault.api import posting
from firstfault.api.models import Action, Done, IncidentDetail, Ordering, Posted, Status
from firstfault.api.ordering import ordering, stored_errors
from firstfault.api.reports import Reports, bundle_in
from firstfault.attribution import bundle
from firstfault.config.job import JobFile
from firstfault.config.loading import validate
from firstfault.coordinator.local import LocalClient, NoQuorum
from firstfault.job import hostlist
from firstfault.job.spec import Job
from firstfault.recovery import records
from firstfault.recovery.state import JobState

LIVE_FOR_S = 0.1
BARRIER_TIMEOUT_S = 0.1  # past this a read is answered anyway, and marked as possibly stale
REQUEST_TIMEOUT_S = 10.0
COUNT_EVERY_S = 0.5
FOLLOW_WAIT_S = 20.0


class Service:
    def __init__(self, local: LocalClient, reports: Reports) -> None:
        self.local = local
        self.reports = reports
        self._looking = asyncio.Lock()
        self._looked_at = -LIVE_FOR_S
        self._ordering = asyncio.Lock()
        self._orderings: dict[int, tuple[float, Ordering]] = {}  # a few lines each, by age

    @property
    def state(self) -> JobState:
        return self.reports.history.state

    async def follow(self) -> None:
        while True:
            with suppress(NoQuorum):  # the deciding process was frozen
                await self._fold(FOLLOW_WAIT_S)

    async def keep_counting(self) -> None:
        """Counts events as they are stored, so that no single query pays for a whole storm."""
        while True:
            await asyncio.to_thread(self.reports.reader.counts_by_epoch)
            await asyncio.sleep(COUNT_EVERY_S)

    async def _fold(self, wait_s: float = 0.0) -> bool:
        since = self.state.slot
        values = await self.local.entries(since, wait_s)
        for value in values[self.state.slot - since :]:  # another caller may have got there first
            self.reports.history.apply(value)
        return bool(values)

    async def _reach(self, slots: int) -> None:
        while self.state.slot < slots and await self._fold():
            pass

    async def look(self) -> None:
        """Brings the reports up to what this coordinator knows."""
        async with self._looking:
            if time.monotonic() - self._looked_at >= LIVE_FOR_S:
                seen = await self.local.status()
                await self._reach(seen.live.slot)
                self.reports.live, self.reports.quorum = seen.live, seen.quorum
                self.reports.stores = seen.stores
                self._looked_at = time.monotonic()

    async def confirm(self) -> bool:
        """Looks, and returns whether the reports hold all that any client has been told."""
        await self.look()
        if self.reports.quorum and self.reports.quorum.has_quorum:
            with suppress(NoQuorum):
                await self._reach(await self.local.barrier(BARRIER_TIMEOUT_S))
                return True
        return False

    async def bundle(self, number: int) -> bytes:
        values = await self.local.entries(self.reports.find(number).slot)
        return bundle_in(values[0])

    async def detail(self, number: int) -> IncidentDetail:
        return self.reports.detail(number, await asyncio.to_thread(self.reports.storm, number))

    async def ordering(self, number: int) -> Ordering:
        """Costly, so it is worked out again only each time that the incident's age doubles."""
        incident = self.reports.find(number)
        async with self._ordering:
            age_s = max(1.0, (time.time_ns() - incident.wall_ns) / 1e9)
            if number not in self._orderings or age_s > 2 * self._orderings[number][0]:
                evidence = await asyncio.to_thread(bundle.decode, await self.bundle(number))
                found = await asyncio.to_thread(
                    lambda: ordering(
                        incident.verdict,
                        evidence,
                        stored_errors(self.reports.reader, evidence, incident.wall_ns),
                    )
                )
                self._orderings[number] = age_s, found
        return self._orderings[number][1]

    async def act(self, verb: str, action: Action) -> Done:
        """Raises ValueError for a malformed action, and Refused or NoQuorum."""
        if verb in ("start", "stop"):  # these are worded from the state
            await self._reach(await self.local.barrier(REQUEST_TIMEOUT_S))
        request_id = f"{verb}/{action.request_id or uuid.uuid4().hex}"
        request, actor = _request(verb, action, self.state), action.actor or "api"
        if verb == "stop":
            # A second Stop ends a job with no checkpoint. So all who ask to stop one job share an
            # id, and only `now` sends the second.
            slot = await self._submit(request, f"stopping/{self.state.begun}", actor)
        if verb != "stop" or (action.now and self.state.running):
            slot = await self._submit(request, request_id, actor)
        return Done(self.reports.history.rows[slot], self.reports.history.plans.get(slot))

    async def _submit(self, request: records.Request, request_id: str, actor: str) -> int:
        slot = self.state.requests.get(request_id)
        if slot is None:
            slot = await self.local.request(request, request_id, actor, REQUEST_TIMEOUT_S)
        await self._reach(slot + 1)
        self._looked_at = -LIVE_FOR_S
        return slot

    async def recover(self, actor: str) -> Status:
        """Returns once the coordinators decide again."""
        await self.local.recover(actor)
        await self._reach(await self.local.barrier(REQUEST_TIMEOUT_S))
        self._looked_at = -LIVE_FOR_S
        await self.look()
        return self.reports.status()

    async def post(self, posted: Posted) -> tuple[str, ...]:
        """Returns the events' ids once a majority has synced them."""
        await self.look()
        self.reports.known([posted.host])
        events = await asyncio.to_thread(
            posting.events, posted, self.state.view.epoch, self.state.slot, time.time_ns()
        )
        for batch in posting.batches(events):
            await self.local.post(batch, REQUEST_TIMEOUT_S)
        return tuple(event.id for event in events)


def _request(verb: str, action: Action, state: JobState) -> records.Request:
    hosts = tuple(dict.fromkeys(hostlist.expand(action.hosts)))
    if bool(hosts) != (verb in ("evict", "release", "spares")):
        raise ValueError(f"`{verb}` {'takes no' if hosts else 'needs'} hosts")
    if verb == "restart" and not action.reason.strip():
        raise ValueError("a full restart needs a reason")
    if verb == "start":
        if not action.job and not state.begun:
            raise ValueError("no job has run here yet, so `start` needs one")
        job = action.job or replace(state.job, spares=_pool_of(state))
        _check(job)
        return records.Begin(job, None if action.fresh else state.checkpoint)
    requests: dict[str, records.Request] = {
        "stop": records.Stop(),
        "pause": records.Pause(action.reason),
        "resume": records.Resume(),
        "evict": records.Evict(hosts, action.reason),
        "release": records.Release(hosts),
        "spares": records.AddSpares(hosts),
        "restart": records.FullRestart(action.reason),
    }
    return requests[verb]


def _pool_of(state: JobState) -> tuple[str, ...]:
    """The last job's spares, with those that were added while it ran."""
    placed = set(state.job.hosts)
    return tuple(host for host in state.known if host not in placed)


def _check(job: Job) -> None:
    """A job from the network gets a job file's checks: the ledger would keep a bad one for good."""
    table = to_builtins(job)
    tables = {key: table.pop(key) for key in ("timing", "policy")}
    validate({"job": table, **tables}, JobFile, "the job")
