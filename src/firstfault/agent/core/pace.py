"""Spreads out the reports that every host of a large job would send at the same moment."""

from zlib import crc32

from firstfault.job.spec import Job

S_PER_HOST = 0.0005  # a few times what a report costs a coordinator
MIN_HOLD_S = 0.02  # the first few reports go at once, and fill in the evidence chain


class Pace:
    def __init__(self, host: str) -> None:
        self._share = crc32(host.encode()) / 2**32
        self.gap_s = 0.0  # between one routine report and the next
        self.hold_s = 0.0  # this host's turn within that

    def set_job(self, job: Job | None) -> None:
        # A report that a rank moved must be in before its peers could have settled again.
        self.gap_s = min(len(job.hosts) * S_PER_HOST, job.timing.settle_s / 2) if job else 0.0
        hold_s = self._share * self.gap_s
        self.hold_s = hold_s if hold_s > MIN_HOLD_S else 0.0
