"""A script's barriers before its trainer is made, when no folder is known to be shared.

The first replica waits for all that are to train, and then they wait for it. Each asks how far the
other is, over the ranks' own connections. A rank that has since joined the job answers too, so no
message has to arrive. Connections are open only within a barrier, since the script may fork.
"""

import atexit
import os
import time
from collections.abc import Callable, Iterable
from itertools import count
from pathlib import Path

from firstfault.config import CONFIG_VARIABLE
from firstfault.config.cluster import load_config
from firstfault.job.channels import pair_channel
from firstfault.job.topology import Topology
from firstfault.job.view import View
from firstfault.rank.routes import Address, address
from firstfault.rank.run_folder import Assignment, read_job, read_view
from firstfault.rank.watch.publisher import publisher
from firstfault.rank.watch.tracker import Part
from firstfault.torch.loop.roll import FIRST_LOOK_S, LATENESS, SILENCE_S
from firstfault.torch.transport.mesh import Mesh, Message, sender_of
from firstfault.torch.transport.notes import HowFar, Passed

_BEFORE_JOINING = -2  # below any `CommitPoint.moment`
LONGEST_PAUSE_S = 0.5
_numbers = count(step=2)


def barrier() -> None:
    seat, number = Assignment.from_environment(), next(_numbers)
    if not (view := read_view(Path(seat.run_dir))).under_way:  # or all have been here
        if not number and seat.generation == view.first_epoch:
            atexit.register(_finish_unless_joined)
        _Barrier(seat, number).run()


def _finish_unless_joined() -> None:
    """A script may only prepare data. Once a rank has shown a wait, status 0 alone is a failure."""
    if not publisher().is_handed_over:
        publisher().tracker.leave("finished")


class _Barrier:
    def __init__(self, seat: Assignment, number: int) -> None:
        self._run_dir, self._sender = Path(seat.run_dir), sender_of(seat)
        self._topology = Topology(job := read_job(self._run_dir))
        self._arrived, self._released = (_BEFORE_JOINING, number), (_BEFORE_JOINING, number + 1)
        self._passed, self._heard = Passed(self._sender, self._arrived), dict[int, Passed]()
        config = load_config(Path(os.environ[CONFIG_VARIABLE]))
        self._mesh = Mesh.of_rank(config, seat, job.ranks_per_host, self._receive)

    def run(self) -> None:
        topology = self._topology
        first, *rest = topology.data_group(self._sender.rank)
        self._mesh.start()
        try:
            if self._sender.rank == first:
                self._await(rest, self._arrived, lambda view, replica: view.trains(replica))
                self._tell_of_release(waiters := list(self._heard))
                # It may answer nobody for long, or exit. A waiter's own answer may be lost too.
                until_s = time.monotonic() + SILENCE_S
                self._await(waiters, self._released, lambda *_: time.monotonic() < until_s)
            else:  # also for its replacement, which does its work again
                self._await([first], self._released, lambda view, it: it not in view.parked)
                self._tell_of_release([first])
        finally:
            self._mesh.close()

    def _tell_of_release(self, ranks: list[int]) -> None:
        self._passed = Passed(self._sender, self._released)
        self._mesh.send(self._addresses(ranks), self._passed)
        self._mesh.flush()

    def _await(
        self, ranks: list[int], moment: tuple[int, int], is_awaited: Callable[[View, int], bool]
    ) -> None:
        def is_behind(view: View, rank: int) -> bool:
            heard = self._heard.get(rank)
            has_come = heard is not None and heard.moment >= moment
            return not has_come and is_awaited(view, self._topology.replica(rank))

        tracker, began_s = publisher().tracker, time.monotonic()
        for rank in ranks:
            channel = pair_channel("write", rank, self._sender.rank)
            # It shows whom it waits for, and stays in its start-up, with the time that that allows.
            tracker.block(call := tracker.begin((Part(channel, "recv"),), state="loading"))
            try:
                while is_behind(read_view(self._run_dir), rank):
                    self._mesh.send(self._addresses([rank]), self._passed)
                    self._mesh.send(self._addresses([rank]), HowFar(self._sender))
                    pause_s = max(LATENESS * (time.monotonic() - began_s), FIRST_LOOK_S)
                    time.sleep(min(pause_s, LONGEST_PAUSE_S))
            finally:
                tracker.withdraw(call)

    def _addresses(self, ranks: Iterable[int]) -> list[Address]:
        view = read_view(self._run_dir)
        return [address(self._topology, view, rank) for rank in list(ranks)]

    def _receive(self, host: str, message: Message) -> None:
        rank = message.sender.rank
        if isinstance(message, HowFar):
            self._mesh.send([(host, rank)], self._passed)
        elif isinstance(message, Passed) and rank < self._topology.job.ranks:
            generation = read_view(self._run_dir).generation(self._topology.replica(rank))
            known = self._heard.get(rank, message)
            if message.sender.generation >= generation and message.moment >= known.moment:
                self._heard[rank] = message
