"""What a host of a large job holds back, because every other host would send it at that moment.

- Its positions, and its first symptoms, are urgent only while a coordinator follows it (see
  `reporter`). Then a report that only says that it waits, or moves again, takes its turn.
- The like deaths of its ranks share a record (see `deaths`).
- Its bulk batches leave on its turn, so the coordinators get no more a second as the job grows.
"""

from zlib import crc32

from firstfault.job.spec import Job

# In a job of up to so many hosts, each reports its stalls unasked. That saves a round trip, and
# costs little. journal/pulled-or-pushed-reports.md compares the two.
PUSHING_HOSTS = 128
S_PER_HOST = 0.0005  # a few times what a report costs a coordinator
MIN_HOLD_S = 0.02  # the first few reports go at once, and fill in the evidence chain
BULK_S_PER_HOST = 0.00025  # so 4,000 batches a second in all
MIN_BULK_GAP_S, MAX_BULK_GAP_S = 0.1, 4.0


class Pace:
    def __init__(self, host: str) -> None:
        self._share = crc32(host.encode()) / 2**32
        self.set_job(None)

    def set_job(self, job: Job | None) -> None:
        hosts = len(job.hosts) if job else 0
        self.pushes = hosts <= PUSHING_HOSTS
        # Between one routine report and the next. One that says that a rank moved must be in before
        # its peers could have settled again.
        self.gap_s = min(hosts * S_PER_HOST, job.timing.settle_s / 2) if job else 0.0
        hold_s = self._share * self.gap_s
        self.hold_s = hold_s if hold_s > MIN_HOLD_S else 0.0  # this host's turn within that
        self._bulk_gap_s = min(hosts * BULK_S_PER_HOST, MAX_BULK_GAP_S)

    def bulk_turn_s(self, from_s: float) -> float:
        """This host's first turn from that time on."""
        if (gap_s := self._bulk_gap_s) < MIN_BULK_GAP_S:
            return from_s
        return from_s + (self._share * gap_s - from_s) % gap_s
