"""The deciding process's side of the API process's calls. None of them blocks it."""

import asyncio
from collections.abc import Callable, Sequence

import msgspec

from firstfault import records
from firstfault.coordinator import calls
from firstfault.coordinator.core import CoordinatorCore, Effect
from firstfault.coordinator.decider.core import Refused
from firstfault.coordinator.machine import Machine
from firstfault.ledger.core import CannotRecover
from firstfault.store.status import StoreStatus
from firstfault.wire.frames import frame

MAX_WAITING = 1024
ENTRIES_PAGE_BYTES = 2 << 20  # exceeded only by a single larger entry


class _Waiter(msgspec.Struct):
    question: calls.Question
    timer: asyncio.TimerHandle
    ticket: int = 0  # of a barrier


def _needs_hosts(call: calls.Call) -> bool:
    """Whether its record depends on which hosts and spares are heard."""
    placing = records.Begin | records.Evict | records.FullRestart | records.Resize
    return isinstance(call, calls.Submit) and isinstance(call.request, placing)


class CallServer:
    def __init__(
        self,
        core: CoordinatorCore,
        machine: Machine,
        carry_out: Callable[[Sequence[Effect]], None],
        stores: Callable[[], tuple[StoreStatus, ...]],
        reply: Callable[[bytes], object],
    ) -> None:
        self._core, self._machine = core, machine
        self._carry_out, self._stores, self._reply = carry_out, stores, reply
        self._waiting: dict[int, _Waiter] = {}

    def on_question(self, question: calls.Question) -> None:
        core, now, call = self._core, self._machine.now(), question.call
        effects: Sequence[Effect] = ()
        try:
            if isinstance(call, calls.Look):
                status = calls.CoordinatorStatus(
                    core.name, core.live(now), core.quorum(now), self._stores(), core.members
                )
                self._answer(question, "done", status)
            elif isinstance(call, calls.Recover):
                effects = core.recover(call.actor, call.request_id, now, call.absent_lost)
                self._answer(question, "done", None)
            elif not core.ledger.member.is_member and not isinstance(call, calls.Entries):
                self._answer(question, "no_quorum", core.quorum(now).waiting_for)  # it never will
            elif _needs_hosts(call) and core.quorum(now).is_deaf:
                self._answer(question, "no_quorum", f"{core.name} hears no host; ask another.")
            elif len(self._waiting) >= MAX_WAITING:
                self._answer(question, "no_quorum", f"{MAX_WAITING} calls are waiting already")
            elif isinstance(call, calls.Submit):
                effects = core.request(call.request, call.request_id, call.actor, now)
                self._wait(question)
            elif isinstance(call, calls.Barrier):
                ticket, effects = core.read(now)
                self._wait(question, ticket)
            else:
                self._wait(question)
        except (Refused, CannotRecover) as refusal:
            self._answer(question, "refused", str(refusal))
        self._carry_out(effects)

    def review(self) -> None:
        """Answers whoever can now be answered."""
        for waiter in list(self._waiting.values()):
            result = self._result(waiter)
            if isinstance(result, Refused):
                self._finish(waiter, "refused", str(result))
            elif result is not None:
                self._finish(waiter, "done", result)

    def _wait(self, question: calls.Question, ticket: int = 0) -> None:
        loop = asyncio.get_running_loop()
        timer = loop.call_later(question.wait_s + 0.001, self._give_up, question.number)
        self._waiting[question.number] = _Waiter(question, timer, ticket)

    def _result(self, waiter: _Waiter) -> int | list[bytes] | Refused | None:
        call, core = waiter.question.call, self._core
        if isinstance(call, calls.Entries):
            if call.since < core.entries.first:
                return core.entries.first  # so the caller reads the volumes itself
            return list(core.entries.page(call.since, ENTRIES_PAGE_BYTES)) or None
        if isinstance(call, calls.Submit):
            return core.outcome(call.request_id)
        return len(core.entries) if core.is_fresh(waiter.ticket) else None

    def _give_up(self, number: int) -> None:
        waiter = self._waiting[number]
        call = waiter.question.call
        if isinstance(call, calls.Entries):
            self._finish(waiter, "done", [])
            return
        reason = self._core.quorum(self._machine.now()).waiting_for
        if isinstance(call, calls.Submit) and (why := self._core.decider.why_held(call.request_id)):
            reason = reason or f"A full restart must wait, as {why}."
        reason = reason or "The other coordinators did not answer in time."
        if isinstance(call, calls.Submit):
            self._core.cancel(call.request_id)
            reason += " The request may or may not take effect; it is safe to repeat."
        self._finish(waiter, "no_quorum", reason)

    def _finish(self, waiter: _Waiter, outcome: calls.Outcome, value: object) -> None:
        del self._waiting[waiter.question.number]
        waiter.timer.cancel()
        if isinstance(waiter.question.call, calls.Barrier):
            self._core.end_read(waiter.ticket)
        self._answer(waiter.question, outcome, value)

    def _answer(self, question: calls.Question, outcome: calls.Outcome, value: object) -> None:
        raw = msgspec.Raw(msgspec.msgpack.encode(value))
        self._reply(frame(calls.CallResult(question.number, outcome, raw)))
