"""Coordinators that cannot keep up with their hosts, in virtual time, where work is otherwise free.

A deciding process is never paused here. It reads at a fixed rate from a front's own backlog, so one
pass over all hosts takes `pass_s`, as it does in a job far larger than the one that is simulated.
After a start, it takes `greeting_s` to have heard every host.

    python -m tests.virtual.behind MODE FIRST_SEED RUNS

runs the fuzzer's scenarios against such coordinators, and prints the wrong answers.
"""

import sys
from collections import deque
from contextlib import contextmanager
from functools import partial
from multiprocessing import Pool
from random import Random
from unittest.mock import patch
from zlib import crc32

from firstfault.coordinator import backlog
from firstfault.coordinator.agenda import is_routine
from firstfault.coordinator.backlog import Backlog
from firstfault.coordinator.decider import repeats
from firstfault.coordinator.front import IDLE_ROUND_S
from firstfault.evidence.batch import Batch
from firstfault.observe.beats import decode
from firstfault.sim.virtual import coordinator
from firstfault.sim.virtual.coordinator import CoordinatorProcess
from firstfault.wire.arrivals import UNKNOWN
from tests.virtual.starving import drawn, wrong_answers

RUNS_IN_A_PASS = 8
BATCH_COST = (
    0.05  # of a heartbeat's, since the reports that a fault brings do not grow with the job
)
SAMPLE_EVERY_S = 0.1  # so that repeats are taken in bulk, though hosts are few
RUNS_ON_THEIR_WAY = 1  # in the pipe, where a later heartbeat no longer replaces an earlier


@contextmanager
def behind(pass_s, from_s=0.0, until_s=float("inf"), greeting_s=0.0, uneven_s=0.0):
    """`pass_s` is the time of one pass, or a function from a coordinator's name to that.

    Half of the hosts are at a front that takes `uneven_s` longer to pass anything on.
    """

    class Behind(CoordinatorProcess):
        def __init__(self, machine):
            super().__init__(machine)
            self._backlog, self._pipe = Backlog(), deque()
            self._pass_s = pass_s(self.name) if callable(pass_s) else pass_s
            self._born_s = machine.scheduler.now_s
            self.soon(self._read)

        def receive(self, sender, message, sent):
            now_s, is_batch = self.machine.scheduler.now_s, isinstance(message, Batch)
            if sender in self._world.network.coordinators or (is_batch and message.lane == "bulk"):
                super().receive(sender, message, sent)
            elif (
                self._born_s and now_s < self._born_s + greeting_s * crc32(sender.encode()) / 2**32
            ):
                pass
            elif is_batch and not is_routine(message):
                super().receive(sender, message, sent)
            else:
                self._world.trace.message(sender, sent, self.name)
                late_s = self._uneven_s * (crc32(sender.encode()) % 2)
                add = partial(self._backlog.add, at_s=self.machine.now().mono_s)
                self.after(late_s, add, sender, message)

        @property
        def _uneven_s(self):
            return max(0.0, min(uneven_s, (self.machine.scheduler.now_s - from_s) / 2))

        def _read(self):
            now, is_slow = self.machine.now(), from_s <= self.machine.scheduler.now_s < until_s
            hosts, cost = len(self._world.hosts), 0.0
            self._backlog.has_read_to(now.mono_s - self._uneven_s)
            self._pipe.append(
                self._backlog.take(-(-hosts // RUNS_IN_A_PASS) if is_slow else 1 << 30)
            )
            while len(self._pipe) > RUNS_ON_THEIR_WAY * is_slow:
                run = self._pipe.popleft()
                rest, orders = self.core.on_repeats(run.repeats, now)
                self._carry_out(orders)
                cost += len(run.repeats.hosts) - len(rest)
                beats = ((host, decode(data), UNKNOWN) for host, data in rest)
                for host, message, arrival in (*beats, *run.each()):
                    self._carry_out(self.core.on_host(host, message, now, arrival))
                    cost += BATCH_COST if isinstance(message, Batch) else 1.0
                self.core.decider.has_read_to(run.read_to_s + IDLE_ROUND_S)
            self._carry_out(())
            self.after(self._pass_s * cost / hosts * is_slow or IDLE_ROUND_S / 2, self._read)

    with (
        patch.object(coordinator, "CoordinatorProcess", Behind),
        patch.object(backlog, "REPEATS_PER_MESSAGE", 1),
        patch.multiple(repeats, FEW=0, CROWD_HOSTS=0, SAMPLE_EVERY_S=SAMPLE_EVERY_S),
    ):
        yield


def in_bulk():
    """They keep up, and take repeated heartbeats as those of a large job do."""
    return behind(0.0, from_s=float("inf"))


def trial(mode, seed):
    scenario, draw = drawn(mode, seed)[0], Random(seed)
    period_s = scenario.spec().timing.heartbeat_s
    most_s = period_s * draw.choice((0.2, 3, 6, 12))
    passes_s = {name: most_s * draw.uniform(0.3, 1.0) for name in scenario.coordinators}
    greeting_s, uneven_s = (period_s * draw.choice((0, 20)) for _ in range(2))
    with behind(passes_s.__getitem__, greeting_s=greeting_s, uneven_s=uneven_s):
        found = wrong_answers(scenario)
    return f"{seed}, passes of up to {most_s:.1f} s, uneven by {uneven_s:.1f} s: {len(found)} {found[:2]}"


def _trial(arguments):
    return trial(*arguments)


if __name__ == "__main__":
    mode, first, runs = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
    with Pool(4) as pool:
        for line in pool.imap_unordered(_trial, ((mode, s) for s in range(first, first + runs))):
            print(line, flush=True)
