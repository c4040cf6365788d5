"""What the kernel's traffic counters show: which ports the job uses, and where packets are lost.

- A port is *used* once it has carried more than idle chatter since the host first had ranks.
- It is *unused* if it has not, though the ranks have since got through to other hosts.
- A port or a peer is *lossy* while a fiftieth of the last ten seconds' packets were sent again.
"""

from collections import deque
from collections.abc import Sequence

from firstfault.agent.core.contract import Count, Counters, Use
from firstfault.agent.core.onward import Onward
from firstfault.agent.core.process import Process
from firstfault.evidence.positions import Resending
from firstfault.job.spec import Job

# Address resolution, link discovery and a subnet manager's polls stay under both together.
CHATTER_BYTES, CHATTER_BYTES_PER_S = 64 << 10, 1 << 10
WINDOW_S = 10.0
LOSSY_SHARE = 0.02
MIN_RESENT = 16  # in the window; a few packets are no measure


class Traffic:
    def __init__(self) -> None:
        self._window: deque[Counters] = deque()
        self._first: Counters | None = None  # when the host first had ranks
        self._onward = Onward()
        self._saw_start = False  # of ranks, before any of them had trained
        self._through_at_s: float | None = None  # by when the ranks had reached other hosts
        self.lossy_ports: dict[str, float] = {}  # the share that was sent again
        self.resending: tuple[Resending, ...] = ()

    @property
    def stuck(self) -> frozenset[str]:
        return frozenset(each.host for each in self.resending if each.stuck_s)

    @property
    def lossy(self) -> frozenset[str]:
        return frozenset(
            (*self.lossy_ports, *(each.host for each in self.resending if each.resent))
        )

    @property
    def has_unseen_flows(self) -> bool:
        """Whether a flow to one peer could be dropped with no counter to show it, as over RDMA."""
        if self._first is None:
            return True
        first, latest = self._first, self._window[-1]
        return latest.rdma_bytes - first.rdma_bytes > _chatter(first, latest)

    def use(self, port: str) -> Use:
        if self._first is None:
            return "unknown"
        first, latest = self._first, self._window[-1]
        before, now = first.port(port), latest.port(port)
        if before is None or now is None or now.bytes < before.bytes:  # or its driver was reloaded
            return "unknown"
        if now.bytes - before.bytes > _chatter(first, latest):
            return "used"
        is_shown = self._through_at_s is not None and latest.at_s >= self._through_at_s
        return "unused" if is_shown else "unknown"

    def look(
        self, counters: Counters | None, processes: Sequence[Process], job: Job, now_s: float
    ) -> None:
        if counters is None:
            return
        if not self._window or counters.at_s > self._window[-1].at_s:
            self._take(counters)
        if processes and self._first is None:
            self._first = counters
            self._saw_start = not any(process.progress.trained for process in processes)
        if processes and self._through_at_s is None and self._has_got_through(processes, job):
            self._through_at_s = now_s

    def _has_got_through(self, processes: Sequence[Process], job: Job) -> bool:
        """An elastic rank has trained only after a step, and any other after one operation."""
        has_stepped = job.elastic and all(process.progress.trained for process in processes)
        return (self._saw_start and has_stepped) or self._onward.has_gone_on(processes, job)

    def _take(self, latest: Counters) -> None:
        window, was_lossy = self._window, self.lossy
        window.append(latest)
        while len(window) > 2 and latest.at_s - window[1].at_s >= WINDOW_S:
            window.popleft()

        def share(name: str, before: Count | None, now: Count) -> float:
            """What is lossy stays so until its share has halved, or reports would flap."""
            before = before or now
            resent, ease = now.resent - before.resent, 2 if name in was_lossy else 1
            found = resent / max(now.packets - before.packets, resent, 1)
            return found if ease * resent >= MIN_RESENT and ease * found >= LOSSY_SHARE else 0.0

        ports = (
            (name, share(name, window[0].ports.get(name), now))
            for name, now in latest.ports.items()
        )
        self.lossy_ports = {name: found for name, found in ports if found}
        peers = (
            Resending(host, share(host, window[0].peers.get(host), now), now.stuck_s)
            for host, now in sorted(latest.peers.items())
        )
        self.resending = tuple(each for each in peers if each.resent or each.stuck_s)


def _chatter(first: Counters, latest: Counters) -> float:
    return CHATTER_BYTES + CHATTER_BYTES_PER_S * (latest.at_s - first.at_s)
