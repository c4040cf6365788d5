"""Finds out whether every rank leaves the training loop at this step, or only some.

1. A rank that leaves tells its peers how many operations it has begun on each channel at this
   step, and then takes part in a vote. The vote completes only if all leave.
2. A peer that begins more operations than that, on a channel that the two share, has gone on
   without it, and says so. The leaver then withdraws. No time-out is involved, so a peer may be
   as slow as it likes.
3. A replica that joins at this very step has not run the lines at which the others decided to
   leave. So it has no say, and follows them.

Everything here runs under `Runtime.changed`.
"""

from typing import cast

import msgspec
from msgspec import Struct

from firstfault.job.channels import members
from firstfault.rank.agreement import Ballot
from firstfault.rank.messages import Part
from firstfault.rank.routes import Routes
from firstfault.torch.runtime import Runtime

_LEAVING, _STAYING = "leaving", "staying"


class _Notice(Struct, frozen=True):
    begun: dict[str, int]
    leads: bool  # a replica that has just joined is to follow it


class Departure:
    def __init__(self, runtime: Runtime) -> None:
        self._runtime, self._protocol = runtime, runtime.protocol
        self._voting = False
        self._answered: set[tuple[int, int, int]] = set()  # view, step and rank
        self._follows_at: tuple[int, int] | None = None
        runtime.on_traffic = self._answer

    @property
    def follows(self) -> bool:
        """Whether this rank has just joined a job that is leaving its loop."""
        return self._follows_at == self._now()

    def all_leave(self, routes: Routes, seq: int) -> bool:
        runtime, protocol = self._runtime, self._protocol
        with runtime.acting():
            notice = _Notice(dict(runtime.begun()), protocol.holder or self.follows)
            runtime.mesh.send(routes.peers(), self._part(_LEAVING, msgspec.msgpack.encode(notice)))
            self._voting = True
            try:
                with runtime.reducing(routes.vote, seq, Ballot(), Ballot.merge) as vote:
                    runtime.wait_for(lambda: vote.result is not None or self._is_alone() or None)
            finally:
                self._voting = False
            self._forget()
            return vote.result is not None

    def _is_alone(self) -> bool:
        """A follower has dropped its attempt, so it waits on for the view that must come."""
        return bool(self._parts(_STAYING)) and not self.follows

    def _answer(self) -> None:
        runtime, notices = self._runtime, self._parts(_LEAVING)
        if not notices or self._voting or self.follows or self._protocol.phase != "stepping":
            return
        for rank, part in notices.items():
            notice = msgspec.msgpack.decode(cast(bytes, part.value), type=_Notice)
            if (*self._now(), rank) in self._answered or not self._has_passed(rank, notice):
                continue
            if notice.leads and not self._protocol.holder:
                self._follows_at, runtime.interrupted = self._now(), True
                return
            self._answered.add((*self._now(), rank))
            runtime.mesh.send([runtime.address(rank)], self._part(_STAYING, b""))
            self._forget()

    def _has_passed(self, rank: int, notice: _Notice) -> bool:
        return any(
            count > notice.begun.get(channel, 0) and rank in members(channel)
            for channel, count in self._runtime.begun().items()
        )

    def _forget(self) -> None:
        """Drops what was said at earlier steps."""
        inbox, step = self._runtime.inbox, self._protocol.step
        for key in [key for key in inbox if key[1] in (_LEAVING, _STAYING) and key[2] < step]:
            del inbox[key]
        self._answered = {each for each in self._answered if each[1] == step}

    def _now(self) -> tuple[int, int]:
        return self._protocol.view.number, self._protocol.step

    def _part(self, channel: str, value: bytes) -> Part:
        view, step = self._now()
        return Part(self._runtime.sender, view, channel, step, value)

    def _parts(self, channel: str) -> dict[int, Part]:
        view, step = self._now()
        return self._runtime.inbox.get((view, channel, step), {})
