"""The API process's link to its coordinator: follows the ledger, and passes on requests.

The coordinator's own process decides, so it is spared: however many clients ask at once, one
request for its live view is in flight, and the answer serves them all for a moment. When it is
too busy to answer, which is when operators look, reads go on from the last view and say so.
"""

import asyncio
import time
import uuid
from collections import deque
from contextlib import suppress
from functools import partial
from pathlib import Path
from typing import Any

from msgspec.structs import asdict, replace

from firstfault import records, tasks
from firstfault.attribution import bundle
from firstfault.config.cluster import CoordinatorTable
from firstfault.config.job import JobFile
from firstfault.config.loading import validate
from firstfault.coordinator.api import posting
from firstfault.coordinator.api.errors import Misdirected, TooEarly, TooMany
from firstfault.coordinator.api.page_file import PageFile
from firstfault.coordinator.api.reports import Reports, bundle_in
from firstfault.coordinator.api.snapshots import HistorySnapshots
from firstfault.coordinator.ledger_files import Volumes
from firstfault.coordinator.local import LocalClient, NoQuorum, Refused
from firstfault.evidence.events import Event
from firstfault.job import hostlist
from firstfault.job.spec import Job
from firstfault.recovery import refusals, rollbacks
from firstfault.recovery.state import JobState
from firstfault.report.models import (
    Action,
    Change,
    Done,
    EventPage,
    EventQuery,
    IncidentDetail,
    Ordering,
    Posted,
    Status,
    Why,
)
from firstfault.report.ordering import Search
from firstfault.wire.messages import PackedJob
from firstfault.wire.peers import is_loopback

LIVE_FOR_S = 0.1
READ_PATIENCE_S = 0.12  # past this a read is answered anyway, and marked as possibly stale
REQUEST_TIMEOUT_S = 10.0
LOOK_EVERY_S = 2.0
COUNT_EVERY_S = 0.5
FOLLOW_WAIT_S = 20.0
KEPT_RULINGS = 4
MAX_POSTS = 1_000_000  # in one store, which keeps each in memory until it expires
LONG_PAGE = 256  # values


class Service:
    def __init__(
        self, name: str, local: LocalClient, reports: Reports, data: Path, in_file: Job | None
    ) -> None:
        self._name, self._in_file = name, in_file
        self.local = local
        self.reports = reports
        self._looking: asyncio.Task[bool] | None = None
        self._rulings: deque[tuple[int, bytes]] = deque(maxlen=KEPT_RULINGS)  # slot, value
        self._snapshots = HistorySnapshots(Volumes(data), local)
        self._pages = PageFile(data)
        reports.history.keep_pages_in(self._pages)
        self._is_behind = True  # by enough that a snapshot may be further
        self._leaping = asyncio.Lock()
        self._searching = asyncio.Lock()
        self._searches: deque[tuple[int, Search]] = deque(maxlen=KEPT_RULINGS)

    @property
    def state(self) -> JobState:
        return self.reports.history.state

    async def follow(self) -> None:
        while True:
            try:
                await self._fold(0.0 if self._is_behind else FOLLOW_WAIT_S)
            except NoQuorum:  # the deciding process was frozen, or a volume cannot be read
                await asyncio.sleep(LOOK_EVERY_S)
            if not self._is_behind:
                await self._snapshots.save(self.reports.history)

    async def keep_up(self) -> None:
        """Keeps a recent view, and counts events, so that no query pays for a storm."""
        while True:
            if time.monotonic() - self.reports.seen_at_s > LOOK_EVERY_S:
                with suppress(NoQuorum):
                    await self.look()
            await asyncio.to_thread(self.reports.reader.counts)
            if self.reports.reader.has_unchecked_holes:
                await self.local.holds_all_events(self.reports.reader)
            await asyncio.sleep(COUNT_EVERY_S)

    async def _fold(self, wait_s: float = 0.0) -> bool:
        async with self._leaping:
            found = self._is_behind and await self._snapshots.further_than(self.state.slot)
            if found and found.state.slot > self.state.slot:
                found.keep_pages_in(self._pages)
                self.reports.history = found
        since = self.state.slot
        values = await self.local.entries(since, wait_s)
        self._is_behind = len(values) >= LONG_PAGE
        for value in values[self.state.slot - since :]:  # another caller may have got there first
            self.reports.history.apply(value)
            self._snapshots.note(value)
            if (last := self.reports.history.rows[-1]).kind == "ruling":
                self._rulings.append((last.slot, value))
        return bool(values)

    async def _reach(self, slots: int) -> None:
        while self.state.slot < slots and await self._fold():
            pass

    async def _be_current(self) -> None:
        """Returns once the state holds all that any client has been told. Raises NoQuorum."""
        await self._reach(await self.local.barrier(REQUEST_TIMEOUT_S))

    async def look(self, patience_s: float = READ_PATIENCE_S) -> bool:
        """Brings the reports up to what this coordinator knows, or returns False if it is slow."""
        if time.monotonic() - self.reports.seen_at_s < LIVE_FOR_S:
            return True
        looking = self._shared_look()
        await asyncio.wait([looking], timeout=patience_s if self.reports.live else None)
        if self.reports.live is None:
            raise NoQuorum("This coordinator's deciding process does not answer.")
        self.reports.doubt_if_old(time.monotonic())
        return looking.done() and looking.result()

    def _shared_look(self) -> asyncio.Task[bool]:
        if self._looking is None or self._looking.done():
            self._looking = tasks.start(self._look())
        return self._looking

    async def _look(self) -> bool:
        try:
            seen = await self.local.status()
            await self._reach(seen.live.slot)
        except NoQuorum:
            return False
        self.reports.see(seen, time.monotonic())
        return True

    async def confirm(self, patience_s: float = READ_PATIENCE_S) -> bool:
        """Looks, and returns whether the reports hold all that any client has been told.

        The live view and the quorum are then as of the same slot as the ledger's state.
        """
        began_s = time.monotonic()
        if await self.look(patience_s) and self.reports.quorum and self.reports.quorum.has_quorum:
            with suppress(NoQuorum, TimeoutError):
                async with asyncio.timeout(patience_s - (time.monotonic() - began_s)):
                    await self._reach(await self.local.barrier(patience_s))
                    while self.reports.live and self.reports.live.slot < self.state.slot:
                        if not await asyncio.shield(self._shared_look()):
                            return False
                return True
        return False

    async def events(self, query: EventQuery) -> tuple[EventPage, bool]:
        """A page, and whether it is current: this disk is in a quorum, and lacks nothing.

        Only a search's last page waits for its stores and its deciding process to confirm that.
        """
        giver, _, place = query.cursor.rpartition(":")
        if giver not in ("", self._name):  # it is a position on another disk
            raise Misdirected(f"this cursor is from coordinator {giver[:80]}, and works only there")
        if time.monotonic() - self.reports.seen_at_s >= LIVE_FOR_S:
            self._shared_look()
        page = await asyncio.to_thread(self.reports.events, replace(query, cursor=place))
        if not page.more and not page.missing and place != "end":
            page = await self._complete(page, query)
        quorum = self.reports.quorum
        is_in_quorum = bool(quorum and quorum.has_quorum) if page.more else await self.confirm()
        missing = max(page.missing, self.reports.missing)
        page = replace(page, cursor=f"{self._name}:{page.cursor}", missing=missing)
        return page, is_in_quorum and not missing

    async def _complete(self, page: EventPage, query: EventQuery) -> EventPage:
        """A search has reached the end of this disk, and peers may have acknowledged more."""
        reader = self.reports.reader
        if not await self.local.holds_all_events(reader):
            return replace(page, missing=1)
        onward = replace(query, cursor=page.cursor, limit=query.limit - len(page.events))
        rest = await asyncio.to_thread(self.reports.events, onward)
        if reader.has_unchecked_holes and not await self.local.holds_all_events(reader):
            rest = replace(rest, missing=1)
        return replace(rest, events=page.events + rest.events)

    async def bundle(self, number: int) -> bytes:
        slot = self.reports.find(number).slot
        value = dict(self._rulings).get(slot) or (await self.local.entries(slot))[0]
        return bundle_in(value)

    async def detail(self, number: int) -> IncidentDetail:
        return self.reports.detail(number, await asyncio.to_thread(self.reports.storm, number))

    async def why(self, host: str, incident: int | None) -> Why:
        logged = await asyncio.to_thread(self.reports.logged, host, incident)
        return self.reports.explain_host(host, logged, incident)

    async def ordering(self, number: int) -> Ordering:
        incident = self.reports.find(number)
        async with self._searching:
            if not (search := dict(self._searches).get(number)):
                evidence = await asyncio.to_thread(bundle.decode, await self.bundle(number))
                search = Search(
                    incident.verdict, evidence, self.reports.history.courses[number - 1]
                )
                self._searches.append((number, search))
            is_followed_up = number not in self.reports.history.to_follow_up
            return await asyncio.to_thread(search.advance, self.reports.reader, is_followed_up)

    async def act(self, verb: str, action: Action) -> Done:
        """Raises ValueError for a malformed action, and Refused or NoQuorum."""
        if verb == "start":  # it is worded from the state
            await self._be_current()
        request_id = f"{verb}/{action.request_id or uuid.uuid4().hex}"
        request, actor = _request(verb, action, self.state, self._in_file), action.actor or "api"
        try:
            slot = await self._submit(request, request_id, actor)
        except TooEarly as error:  # with no id of the caller's, there is no other try
            raise error if action.request_id else Refused(str(error)) from None
        return Done(self.reports.history.rows[slot], self.reports.history.plans.get(slot))

    async def change_coordinators(self, change: Change) -> Done:
        location = None if change.verb == "retire" else change.location
        if location:
            table = {"name": change.name, "data": "data", **asdict(location)}
            validate(table, CoordinatorTable, "the coordinator")
            if not (self.local.is_secure or is_loopback(location.host)):
                raise ValueError(f"{location.host} is not a loopback address, so needs credentials")
        request = records.Coordinators(change.verb, change.name, location)
        request_id = f"coordinators/{change.request_id or uuid.uuid4().hex}"
        slot = await self._submit(request, request_id, change.actor or "api")
        return Done(self.reports.history.rows[slot])

    async def _submit(self, request: records.Request, request_id: str, actor: str) -> int:
        slot = self.state.requests.get(request_id)
        if slot is None:
            ask = partial(self.local.request, request, request_id, actor, REQUEST_TIMEOUT_S)
            try:
                slot = await ask()
            except Refused:  # it stands only if this coordinator was not behind
                await self._be_current()
                try:
                    slot = await ask()
                except Refused as refusal:
                    slot = await self._settle(request_id, refusal)
        await self._reach(slot + 1)
        await self._look()  # so that the caller's next read shows what it did
        return slot

    async def _settle(self, request_id: str, refusal: Refused) -> int:
        """Raises the refusal once it is recorded, unless another try has been recorded first."""
        if not self.state.slot:  # a first entry would begin a ledger, over disks yet to be restored
            raise TooEarly(str(refusal))
        note = records.Note(refusals.TOPIC, f"{request_id.partition('/')[0]}: {refusal}")
        its_id = refusals.refusal_id(request_id)
        await self._reach(await self.local.request(note, its_id, "", REQUEST_TIMEOUT_S) + 1)
        if request_id not in self.state.requests:
            raise refusal
        return self.state.requests[request_id]

    async def recover(self, action: Action) -> Status:
        """Returns once the coordinators decide again."""
        request_id = f"recover/{action.request_id or uuid.uuid4().hex}"
        await self.local.recover(action.actor or "api", request_id, action.absent_lost)
        deadline_s = time.monotonic() + REQUEST_TIMEOUT_S
        await self._be_current()
        while request_id not in self.state.requests:
            if time.monotonic() > deadline_s:
                raise NoQuorum("The coordinators have yet to record it; it is safe to repeat.")
            await self._fold(LIVE_FOR_S)
        await self._look()
        return self.reports.status()

    async def post(self, posted: Posted) -> tuple[str, ...]:
        """Returns the events' ids once a majority has synced them."""
        # A record that is stamped with an old slot is taken for one from before a release.
        await self._be_current()
        self.reports.known([posted.host])
        epoch, slot, wall_ns = self.state.view.epoch, self.state.slot, time.time_ns()
        ledger = self.state.ledger
        lines = await asyncio.to_thread(posting.sought, posted, self.state, wall_ns)
        stored: list[Event] = []
        if lines:
            needs_all = await asyncio.to_thread(posting.may_repeat, posted, self.state, wall_ns)
            stored = await self.local.copies(posted.host, posting.stream(posted), lines, needs_all)
        voided = posting.voided(stored, self.state)
        events = await asyncio.to_thread(
            posting.events, posted, epoch, slot, wall_ns, voided, stored
        )
        batches = posting.batches(events, ledger)
        if batches[0].lane == "bulk" and any(s.streams >= MAX_POSTS for s in self.reports.stores):
            raise TooMany(
                f"a gateway holds {MAX_POSTS:,} posts, which is the most, so only fatal records are"
                " taken until some expire. Put more lines in each post"
            )
        for batch in batches:
            await self.local.post(batch, REQUEST_TIMEOUT_S)
        if posting.is_in_doubt(posted, voided):
            test = records.QueueDiagnosis((posted.host,), posting.IN_DOUBT, fenced=True)
            await self._submit(test, f"doubt/{posting.stream(posted):x}", "monitor")
        return tuple(event.id for event in events[: len(posted.lines)])


def _request(verb: str, action: Action, state: JobState, in_file: Job | None) -> records.Request:
    hosts = tuple(dict.fromkeys(hostlist.expand(action.hosts)))
    if bool(hosts) != (verb in ("evict", "release", "spares", "remove-spares", "diagnose")):
        raise ValueError(f"`{verb}` {'takes no' if hosts else 'needs'} hosts")
    if verb == "restart" and not action.reason.strip():
        raise ValueError("a full restart needs a reason")
    if bool(action.replicas) != (verb == "resize"):
        raise ValueError(f"`{verb}` {'takes no' if action.replicas else 'needs'} replicas")
    if bool(action.step) != (verb == "rollback"):
        raise ValueError(f"`{verb}` {'takes no' if action.step else 'needs a'} step")
    if verb == "start":
        last = state.first_job if state.begun else in_file if state.ended else None
        if action.job is not None:
            job = state.with_added_spares(_checked(action.job))
        elif last:
            job = replace(last, spares=_pool_of(last, state))
        else:
            raise ValueError("no job has run here yet, so `start` needs one")
        try:
            PackedJob.of(job).unpack()  # as every agent will
        except hostlist.HostlistError as error:
            raise ValueError(f"the job has too many hosts or spares: {error}") from error
        fresh = action.fresh or rollbacks.is_still_fresh(state, job, action.command)
        restore = None if fresh else state.checkpoint
        size = state.wanted_size if action.job is None else 0
        return records.Begin(job, restore, fresh=fresh, command=action.command, size=size)
    requests: dict[str, records.Request] = {
        "stop": records.StopJob(action.now, action.failure),
        "pause": records.Pause(action.reason),
        "resume": records.Resume(),
        "evict": records.Evict(hosts, action.reason, now=action.now),
        "release": records.Release(hosts, eviction=action.eviction),
        "diagnose": records.QueueDiagnosis(hosts, action.reason),
        "spares": records.AddSpares(hosts),
        "remove-spares": records.RemoveSpares(hosts),
        "resize": records.Resize(action.replicas, action.reason),
        "rollback": records.FullRestart(
            ": ".join(filter(None, [f"back to step {action.step}", action.reason])), action.step
        ),
        "restart": records.FullRestart(action.reason),
    }
    return requests[verb]


def _pool_of(last: Job, state: JobState) -> tuple[str, ...]:
    """The last job's spares, with those that were added while it ran."""
    placed = set(last.hosts)
    return tuple(host for host in state.known if host not in placed)


def _checked(job: dict[str, Any]) -> Job:
    """It gets a job file's checks and cautious defaults: the ledger keeps a bad job for good."""
    if "topology" in job:
        raise ValueError("a job that is sent names no `topology` file: give its `switches`")
    table = dict(job)
    tables: dict[str, Any] = {key: table.pop(key) for key in ("timing", "policy") if key in table}
    return validate({"job": table, **tables}, JobFile, "the job").spec()
