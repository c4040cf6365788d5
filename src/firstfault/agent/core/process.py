"""One rank's process, as its agent knows it."""

from math import inf

from firstfault.agent.core.contract import Wait
from firstfault.agent.core.last_words import LastWords
from firstfault.evidence.positions import RankState
from firstfault.rank.progress import Progress


class Process:
    def __init__(self, rank: int, generation: int, replica: int, progress: Progress) -> None:
        self.rank = rank
        self.generation = generation
        self.replica = replica
        self.progress = progress
        self.ended: RankState | None = None
        self.has_raised = False  # its exception was recorded as a fault before its process ended
        self.stopping = False  # it is fenced, and the agent is killing it
        self.missing = False  # gone when the agent started; lost, if the orders still want it
        self.stall = 0  # 1 stalled, 2 overdue, 3 expired
        self.stalled_as: RankState | None = None  # its state when `stall` was last reported
        self.loaded_s: float | None = None  # as in `Position`
        self.failed_after_s = 0.0  # likewise
        self.suspension: tuple[float, float] | None = None  # the latest: how long, and its end
        self.wait = Wait()  # as last seen, while it is stalled in no operation
        self.waited_at_s = -inf  # when it was last seen to sleep or wait there
        self.excused_at_s = -inf  # the same, for something that may be beyond its host
        self.is_dormant = False  # as in `Position`
        self.words = LastWords(rank)
        self._stepped = (0, 0.0, 0.0)  # the latest step that was seen, when, and how long it took

    def step_took_s(self) -> float:
        """The mean, if several steps were applied between two looks; 0 until two have been seen."""
        (step, at_s, _), now = self._stepped, self.progress
        if now.step != step and now.stepped_at_s:
            took_s = (now.stepped_at_s - at_s) / (now.step - step) if 0 < step < now.step else 0.0
            self._stepped = now.step, now.stepped_at_s, took_s
        return self._stepped[2]

    @property
    def state(self) -> RankState:
        """A rank has not finished until it exits: it may yet fail, and must not be stopped."""
        published = self.progress.state
        return self.ended or ("running" if published == "finished" else published)

    def state_to_tell(self, elastic: bool) -> RankState:
        """For blame, what happened to it outranks how its process has ended, if it has."""
        if self.has_raised:
            return "crashed"
        had_given_up = self.progress.state == "failed" and not elastic
        return "failed" if had_given_up and self.ended != "crashed" else self.state
