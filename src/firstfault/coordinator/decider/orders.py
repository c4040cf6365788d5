"""Tells agents what the ledger adds up to: all at once on a change, and again if one lags."""

from msgspec.structs import replace

from firstfault.effects import Broadcast, Send
from firstfault.recovery import records
from firstfault.recovery.records import Record
from firstfault.recovery.state import JobState
from firstfault.wire.messages import Heartbeat, Orders, PackedJob

IN_FLIGHT_S = 0.1  # a heartbeat this soon after an announcement may have crossed it

_NOT_FOR_AGENTS = (
    records.Dismiss
    | records.Close
    | records.Return
    | records.Pause
    | records.Resume
    | records.Note
    | records.SetAside
)


class Dispatcher:
    def __init__(self, state: JobState, start_share: float) -> None:
        """Coordinators start at different points of the host list, so all are reached sooner."""
        self.hlc = 0
        self._state, self._start_share = state, start_share
        self._changed_at_slot = 0
        self._announced_at_s = 0.0
        self._packed: dict[int, PackedJob] = {}  # by the slot at which the job began

    def announce(self, record: Record, hosts: list[str], now_s: float) -> list[Send | Broadcast]:
        if isinstance(record, _NOT_FOR_AGENTS):
            return []
        if isinstance(record, records.Checkpointed):
            return self._tell_the_writer(hosts)
        self._changed_at_slot, self._announced_at_s = self._state.slot, now_s
        if not hosts or not self._state.begun:
            return []
        hosts = sorted(hosts)
        start = int(self._start_share * len(hosts))
        orders = self._orders(with_job=isinstance(record, records.Begin))
        return [Broadcast((*hosts[start:], *hosts[:start]), orders)]

    def catch_up(self, host: str, beat: Heartbeat, now_s: float) -> list[Send | Broadcast]:
        state = self._state
        lacks_job = beat.begun < state.begun or beat.ledger not in (0, state.ledger)
        behind = lacks_job or beat.slot < self._changed_at_slot
        if not behind or not state.begun or now_s - self._announced_at_s < IN_FLIGHT_S:
            return []
        return [Send(host, self._orders(with_job=lacks_job))]

    def _tell_the_writer(self, hosts: list[str]) -> list[Send | Broadcast]:
        """One rank prunes checkpoints. If it misses this, it prunes after the next."""
        state = self._state
        members = state.view.members(state.job)
        if not members or not state.job.elastic:
            return []
        host = state.view.holder(
            state.job, state.topology.place(state.topology.rank(members[0], 0))
        )
        return [Send(host, self._orders(with_job=False))] if host in hosts else []

    def _packed_job(self) -> PackedJob:
        state = self._state
        if state.begun not in self._packed:
            self._packed = {state.begun: PackedJob.of(state.job)}
        return self._packed[state.begun]

    def _orders(self, *, with_job: bool) -> Orders:
        state = self._state
        return Orders(
            slot=state.slot,
            begun=state.begun,
            job=self._packed_job() if with_job else None,
            view=replace(state.view, recorded=state.checkpoint),
            running=state.running,
            unproven=tuple(sorted(state.unproven)),
            released=dict(state.released),
            hlc=self.hlc,
            ledger=state.ledger,
        )
