"""Runs this machine's agents until the job ends, and tells what the ledger records meanwhile.

Unlike `firstfault agent`, it takes its ranks with it: a signal is passed on to them, and none
is left when it returns. It never judges that a job is stuck, and gives up when the coordinator says
that the job is held. If its own agents or coordinator fail, it starts them again, and the ranks
train on meanwhile. If they cannot be started, the ranks' exits alone say how the job has ended.
"""

import asyncio
import re
import signal
import time
import traceback
from collections.abc import Sequence
from dataclasses import dataclass
from math import inf
from typing import Any, Protocol

from firstfault.cli.run.host import LocalHost
from firstfault.cli.run.local import Coordinator
from firstfault.cli.run.meeting import Head, Member, Outcome, Ranks, Signalled
from firstfault.cli.run.torchrun import DEFAULT_JOIN_S
from firstfault.coordinator.api.client import Client
from firstfault.coordinator.api.errors import Rejected, Unreachable
from firstfault.evidence.logs.classify import warm
from firstfault.records import Coordinators, Entry
from firstfault.recovery.state import JobState
from firstfault.report.models import Status

FAILED = 1
SUCCESSES = ("finished", "stopped")  # of `End.reason`
# Any of these would end the launcher and orphan its ranks. Those not passed on become SIGTERM.
ENDING_SIGNALS = (
    signal.SIGTERM, signal.SIGINT, signal.SIGHUP, signal.SIGQUIT, signal.SIGUSR1, signal.SIGUSR2,
    signal.SIGALRM, signal.SIGXCPU,
)  # fmt: skip
POLL_S = 0.5
STATUS_READS_PER_S = 16  # by all the commands of a job together, however many hosts it has
SPARE_PATIENCE_S = 5.0  # a spare may be a moment from ready
CONFIRM_S = 5.0  # for a slow majority to agree where the ledger ends
KILL_WAIT_S = 10.0
RETURN_WAIT_S = 20.0  # for a coordinator that is starting again, on a busy machine
REVIVE_GAP_S = 5.0  # so that a coordinator that cannot start does not take a core from the job
LINGER_S = 2.0  # so that other nodes can print the last records, and `firstfault stop` sees the end
STRANDED_S = 10.0  # for a verdict, once a node's command has gone and no other has a rank
MAX_AGENT_FAILURES = 3  # within this time; then it is started again only now and then
AGENT_FAILURES_S = 60.0
REPORT_WAIT_S = 2.0  # for the agents' last evidence to be acknowledged
_LOST_FOLDER = "the run's folder was removed"

# A run that ends when its job is held leaves nothing to resume, so this clause is left out.
_ADVICE_TO_RESUME = re.compile(r"[;.] [^;.]*`firstfault resume`(?:[^;.]|\.(?=\S))*")


class Console(Protocol):
    def say(self, text: str) -> None: ...
    def record(self, entry: Entry) -> None: ...


@dataclass(frozen=True, kw_only=True)
class Terms:
    lasting: bool  # the cluster outlives this run, and has an operator to end a hold
    shutdown_s: float
    join_s: float = DEFAULT_JOIN_S  # for the run's own coordinator, and for its other nodes
    signals: Sequence[int] = ()  # that are passed on to the ranks as they are
    coordinator: Coordinator | None = None  # if this command runs it
    meeting: Head | Member | None = None  # if the job has other commands, and no lasting cluster


class Session:
    def __init__(
        self, hosts: Sequence[LocalHost], client: Client, console: Console, terms: Terms
    ) -> None:
        self._hosts, self._client, self._console, self._terms = hosts, client, console, terms
        self._state = JobState()
        self._status: Status | None = None
        self._signal = 0
        self._is_relayed = False  # that signal came from another node, and has yet to come here
        self._is_unwatched = False
        self._heard = False
        self._caught_up = not terms.lasting  # a lasting cluster's ledger has earlier jobs in it
        self._took_part = not terms.lasting
        self._began_at_s = self._answered_at_s = time.monotonic()
        self._status_at_s = self._revived_at_s = -inf
        self._held_at_s = self._stranded_at_s = self._missed_at_s = inf
        self._agent_error: BaseException | None = None
        self._agents_failed_at_s: list[float] = []

    async def run(self) -> int:
        """Returns the exit status."""
        loop = asyncio.get_running_loop()
        fatal = [each for each in ENDING_SIGNALS if signal.getsignal(each) != signal.SIG_IGN]
        for number in {*fatal, *self._terms.signals}:
            loop.add_signal_handler(number, self._interrupt, number)
        loop.set_exception_handler(self._on_error)
        warm()
        meeting = self._terms.meeting
        try:
            if meeting:
                meeting.start(self._on_relayed)
            outcome = await self._follow()
            if meeting and not self._signal:
                meeting.end(outcome)
            self._shut_down()
            await self._linger()
            return outcome.status
        finally:
            await self._clear()

    async def _linger(self) -> None:
        until_s, meeting = time.monotonic() + LINGER_S, self._terms.meeting
        while self._terms.coordinator and time.monotonic() < until_s:
            has_readers = isinstance(meeting, Head) and not meeting.is_alone
            if not (has_readers or self._state.ended == "stopped"):
                return
            await asyncio.sleep(0.02)

    def _interrupt(self, number: int, is_relayed: bool = False) -> None:
        """Schedulers repeat signals while ranks save, so only a second Ctrl-C cuts that short."""
        was_relayed, self._is_relayed = self._is_relayed, is_relayed
        if not self._signal:
            self._signal, meeting = number, self._terms.meeting
            if meeting and (is_relayed or self._is_needed):
                meeting.end(Signalled(number))
            self._shut_down(number if number in self._terms.signals else signal.SIGTERM)
        elif not (was_relayed and number == self._signal):
            is_second_ctrl_c = self._signal == number == signal.SIGINT
            self._shut_down(signal.SIGKILL if is_second_ctrl_c else signal.SIGTERM)

    @property
    def _is_needed(self) -> bool:
        """Whether the job can still use this node's ranks, or the coordinator beside them."""
        has_ranks = any(self._state.runs_ranks(host.name) for host in self._hosts)
        is_left_out = self._state.running and not (has_ranks or self._terms.coordinator)
        return self._ranks != "done" and not is_left_out

    def _on_relayed(self, number: int) -> None:
        if not self._signal:
            self._interrupt(number, is_relayed=True)

    def _shut_down(self, number: int | None = None) -> None:
        for host in self._hosts:
            host.shut_down(number)

    def _on_error(self, _: asyncio.AbstractEventLoop, context: dict[str, Any]) -> None:
        error = context.get("exception")
        one_connections = isinstance(error, OSError) and "transport" in context
        if error and not one_connections:
            self._agent_error = self._agent_error or error

    async def _follow(self) -> Outcome:
        meeting = self._terms.meeting
        while not self._signal:
            told = meeting.outcome if isinstance(meeting, Member) else None
            await self._start_hosts()
            answered = await self._read()
            if self._signal:
                break
            if self._took_part and self._state.ended:
                return Outcome(self._exit_status())
            if meeting:
                meeting.report(self._ranks, is_busy=self._has_ranks)
            if outcome := told or await self._own_outcome(answered):
                reason = outcome.reason or "node 0 says that the job has failed"
                self._console.say(f"giving up: {reason}" if outcome.status else "the job has ended")
                return outcome
        await self._until_idle()
        await self._read()
        if self._is_relayed:
            self._console.say(f"another node's command got {signal.Signals(self._signal).name}")
        return Outcome(128 + self._signal)

    async def _own_outcome(self, answered: bool) -> Outcome | None:
        """How the job ends, if the ledger will never say."""
        if not answered and (outcome := self._mend_coordinator()):
            return outcome
        reason = self._why_held() if answered else ""
        if reason := reason or self._why_stranded():
            return Outcome(FAILED, reason)
        return await self._mend_agents()

    @property
    def _ranks(self) -> Ranks:
        view, topology = self._state.view, self._state.topology
        statuses = {
            status
            for host in self._hosts
            for rank, (generation, status) in host.launcher.exits.items()
            if generation >= view.generation(topology.replica(rank))
        }
        if statuses - {0}:
            return "failed"
        if self._has_ranks:
            return "busy"
        return "done" if statuses else "idle"

    async def _start_hosts(self) -> None:
        """Not sooner, or a short job could come and go among the earlier ones, unnoticed."""
        for host in self._hosts if self._caught_up else ():
            if not host.has_started:
                await host.start(self._first_slot)

    @property
    def _first_slot(self) -> int:
        """Its job began no sooner."""
        return self._state.begun if self._took_part else self._state.slot

    def _exit_status(self) -> int:
        places = self._state.places if self._terms.lasting else ()
        if self._state.ended == "finished" and any(
            host.name in places and not host.launcher.has_had_ranks for host in self._hosts
        ):
            self._console.say("that job's ranks here were an earlier command's; this one ran none")
            return FAILED
        return 0 if self._state.ended in SUCCESSES and not self._state.failure else FAILED

    async def _read(self) -> bool:
        if (own := self._terms.coordinator) and own.has_lost_its_folder:
            await asyncio.sleep(POLL_S)
            return False
        try:
            wait_s = POLL_S if self._caught_up else 0.0
            entries = await asyncio.to_thread(self._client.entries, self._state.slot, wait_s)
            self._tell(entries)
            if not (entries or self._caught_up):
                await self._confirm_the_end()
            period_s = len(self._state.job.hosts) / STATUS_READS_PER_S
            if not self._terms.lasting or time.monotonic() - self._status_at_s >= period_s:
                self._status_at_s = time.monotonic()
                self._take_in(await asyncio.to_thread(self._client.status))
        except (Unreachable, Rejected) as error:
            # A wrong token shows at the start. One that is withdrawn later must not end the job.
            if isinstance(error, Rejected) and not self._heard:
                raise
            self._missed_at_s = min(self._missed_at_s, time.monotonic())
            await asyncio.sleep(POLL_S)
            return False
        self._answered_at_s, self._missed_at_s = time.monotonic(), inf
        return True

    def _tell(self, entries: Sequence[Entry]) -> None:
        """Its job is the first that runs once it has read all that the ledger held."""
        self._heard = True
        for entry in entries:
            if self._took_part and self._state.ended:
                return  # the rest is the next job's
            self._state.apply(entry)
            if isinstance(entry.record, Coordinators) and (where := entry.record.location):
                # The job may outlive every coordinator that the file lists.
                self._client.endpoints = [
                    *dict.fromkeys([*self._client.endpoints, where.api_address])
                ]
            self._took_part |= self._caught_up and self._state.running
            if self._took_part:
                self._console.record(entry)

    async def _confirm_the_end(self) -> None:
        """An empty page may come from a coordinator that is behind, so a majority must agree."""
        self._client.patience_s = CONFIRM_S
        status = await asyncio.to_thread(self._client.status)
        if self._client.stale or status.slot > self._state.slot:
            return await asyncio.sleep(POLL_S)
        self._caught_up, self._took_part, self._client.patience_s = True, self._state.running, 0.0
        if self._state.ended:
            self._console.say("the last job has ended; waiting for `firstfault start`")

    def _take_in(self, status: Status) -> None:
        if status.slot != self._state.slot:
            return  # the records that it speaks of are told first
        told, self._status = self._status.attention if self._status else (), status
        ends_if_held = not (status.paused or self._terms.lasting)
        if ends_if_held and status.condition == "held":
            self._held_at_s = min(self._held_at_s, time.monotonic())
            return
        self._held_at_s = inf
        for text in status.attention if self._state.running else ():
            if text not in told:
                shown = _ADVICE_TO_RESUME.sub("", text) if ends_if_held else text
                self._console.say(f"Needs attention: {shown}")

    def _why_held(self) -> str:
        waited_s, terms = time.monotonic() - self._began_at_s, self._terms
        if not (terms.lasting or self._state.begun) and waited_s > terms.join_s:
            return f"the job's other nodes have not joined in {terms.join_s:g} s"
        if not self._status or self._status.slot != self._state.slot:
            return ""
        unready = set(self._status.spares).difference(self._status.ready_spares)
        patience_s = SPARE_PATIENCE_S if unready or self._may_get_a_host_back() else 0.0
        return self._status.held if time.monotonic() - self._held_at_s >= patience_s else ""

    def _may_get_a_host_back(self) -> bool:
        """A job reads as held for a moment before a suspect's tests, and after them."""
        state = self._state
        is_in_doubt = any(each.verdict.claim == "origin" for each in state.held())
        return is_in_doubt and state.full_restarts < state.job.policy.max_full_restarts

    def _why_stranded(self) -> str:
        """Whether nobody is left who could tell of the job's end."""
        if any(host.has_lost_its_ledger for host in self._hosts):
            return "the coordinators have another ledger now, which knows nothing of this command"
        if (meeting := self._terms.meeting) is None:
            return ""
        now_s, gone = time.monotonic(), meeting.stranded_by
        self._stranded_at_s = min(self._stranded_at_s, now_s) if gone else inf
        if now_s - self._stranded_at_s < STRANDED_S:
            return ""
        return f"the command of node {gone[0]} has gone, and how the job's ranks ended is not known"

    def _mend_coordinator(self) -> Outcome | None:
        """A healthy job trains on without one. Other nodes leave the outcome to node 0."""
        if not (own := self._terms.coordinator):
            return None
        now_s, trouble, meeting = time.monotonic(), own.trouble(), self._terms.meeting
        ranks = meeting.ranks if isinstance(meeting, Head) else {self._ranks}
        if own.has_lost_its_folder and not self._is_unwatched:
            self._is_unwatched = True
            self._console.say(f"{_LOST_FOLDER}, so the job goes on with no verdicts or restarts")
        if self._is_unwatched and "failed" in ranks:
            return Outcome(FAILED, f"a rank has failed, and {_LOST_FOLDER}")
        patience_s = RETURN_WAIT_S if self._heard else 0.0 if trouble else self._terms.join_s
        is_given_up = self._is_unwatched or now_s - self._missed_at_s > patience_s
        if is_given_up and ranks == {"done"}:
            return Outcome(0)
        is_busy = meeting.is_busy if isinstance(meeting, Head) else self._has_ranks
        if is_given_up and not is_busy:
            return Outcome(FAILED, trouble or "the coordinator, which node 0 runs, does not answer")
        if trouble and not self._is_unwatched and now_s - self._revived_at_s >= REVIVE_GAP_S:
            self._console.say(f"{trouble}; starting it again")
            self._revived_at_s = now_s
            try:
                own.start()
            except OSError as error:
                self._console.say(f"the coordinator cannot be started: {error}")
        return None

    @property
    def _has_ranks(self) -> bool:
        return any(host.launcher.running for host in self._hosts)

    async def _mend_agents(self) -> Outcome | None:
        """An error may have left an effect undone. It gives up only once no sound rank is left."""
        if (error := self._agent_error) is None or self._signal:
            return None
        now_s, cause = time.monotonic(), traceback.format_exception_only(error)[-1].strip()
        recent = [at_s for at_s in self._agents_failed_at_s if now_s - at_s < AGENT_FAILURES_S]
        if len(recent) + 1 >= MAX_AGENT_FAILURES:
            is_alone = not (self._terms.lasting or self._terms.meeting)
            if self._ranks == "done" and is_alone:
                return Outcome(0)
            if not (self._has_ranks or self._ranks == "done"):
                for line in "".join(traceback.format_exception(error)).splitlines():
                    self._console.say(line)
                return Outcome(FAILED, f"the agent keeps failing: {cause}")
            if now_s - recent[-1] < AGENT_FAILURES_S / MAX_AGENT_FAILURES:
                return None
        self._agents_failed_at_s, self._agent_error = [*recent, now_s], None
        self._console.say(f"an agent failed ({cause}); starting it again")
        for host in self._hosts:
            try:
                await host.start(self._first_slot)
            except Exception as failure:
                self._agent_error = failure
        return None

    async def _until_idle(self) -> None:
        deadline_s = time.monotonic() + self._terms.shutdown_s + KILL_WAIT_S
        while time.monotonic() < deadline_s and self._has_ranks:
            await asyncio.sleep(0.02)

    async def _clear(self) -> None:
        self._shut_down()
        await self._until_idle()
        # A host that did not start may have found its folder in use by another agent.
        started = [host for host in self._hosts if host.has_started]
        if time.monotonic() - self._answered_at_s < RETURN_WAIT_S:
            await asyncio.gather(*(host.finish(REPORT_WAIT_S) for host in started))
        for host in started:
            host.close(for_good=True)
