"""What stillness is usual for one rank, learned from its own recent steps.

No constant fits both a job that moves every millisecond and one whose only visible move is a 45 s
step. So each *round* notes the longest stillness of each kind: idle, or in each group's
operations. A round is a step, or a step's time where steps are not known. The usual figure is the
median round's, so a rare evaluation or checkpoint does not raise it, and a lasting change does.

A rare pause is remembered with the point at which it came. A twin that is still at that same point
is then known to need as long. And a rank may say that it waits for twins that have been dealt more.
"""

from collections import deque
from statistics import median_low

from msgspec.structs import replace

from firstfault.evidence.positions import Pause
from firstfault.job import channels
from firstfault.job.spec import OVERDUE_FACTOR, STOPPED_FACTOR, Job
from firstfault.rank.progress import Progress
from firstfault.recovery.sit_out.limits import widened_s

ROUNDS = 7
MAX_KINDS = 64  # a script may make groups without end
NOTABLE_FACTOR = 1.5  # an agent samples its ranks, so it can overstate a short stillness so much
MAX_PAUSES = 3
PAUSE_KEPT_S = 120.0  # by then, a twin that is still there has had its verdict


class Rhythm:
    def __init__(self, job: Job, at: Progress, now_s: float) -> None:
        self._timing, self._has_steps = job.timing, job.elastic
        self._rounds: deque[dict[str, float]] = deque(maxlen=ROUNDS)
        self._longest_s: dict[str, float] = {}  # in the round that is open
        self._round_began_s = now_s
        self._lengths_s: deque[float] = deque(maxlen=ROUNDS)
        self._is_whole = at.state != "running"  # an agent may take a rank over in mid-step
        self._usual_s: dict[str, float] = {}
        self._needed_s: dict[str, float] = {}
        self._pauses: list[tuple[float, Pause]] = []  # with their ends

    def usual_s(self, at: Progress) -> float:
        """Until a round has been seen, a rank may compute for a whole step."""
        if at.state != "running":
            return 0.0
        guess_s = self._timing.guessed_still_s
        if not self._rounds:
            return self._awaited_s(at) if at.pending else guess_s
        usual_s = max(self._usual_s.get(kind_of(at), 0.0), self._awaited_s(at))
        # One round may have held a fault's stall, so more than the guess needs a second.
        return usual_s if len(self._rounds) > 1 else min(usual_s, guess_s)

    def needed_s(self, at: Progress) -> float | None:
        """The longest such stillness in its latest rounds, pauses aside. None before a round."""
        if at.state != "running" or not self._rounds:
            return None
        return max(self._needed_s.get(kind_of(at), 0.0), self._awaited_s(at))

    def may_need_s(self, at: Progress) -> float | None:
        needed_s = self.needed_s(at)
        return needed_s and widened_s(needed_s, len(self._rounds))

    def step(self, at: Progress) -> int:
        """For comparing with twins. An unchanged script may hint its steps on some ranks only."""
        return at.step if self._has_steps else 0

    def pauses(self, at: Progress, now_s: float) -> tuple[Pause, ...]:
        """A twin that joins late comes to this step's pauses however long after they ended."""
        step = at.step if self._has_steps else None
        return tuple(
            replace(pause, ago_s=now_s - end_s)
            for end_s, pause in self._pauses
            if now_s - end_s < PAUSE_KEPT_S or pause.step == step
        )

    def moved(self, before: Progress, after: Progress, still_s: float) -> None:
        """The rank was seen at `before`, and `still_s` after that move it had got to `after`."""
        if before.state == "running" and not before.allowed_s:
            if not self._longest_s:  # starting up is no part of a round
                self._round_began_s = after.moved_at_s - still_s
            kind, usual_s = kind_of(before), self._usual_s.get(kind_of(before), 0.0)
            if kind in self._longest_s or len(self._longest_s) < MAX_KINDS:
                self._longest_s[kind] = max(still_s, self._longest_s.get(kind, 0.0))
            # Anything shorter is within what any rank is allowed, or has been learned already.
            notable_s = max(usual_s, self._timing.settle_s / STOPPED_FACTOR) * NOTABLE_FACTOR
            if still_s > min(notable_s, self._timing.stall_limit_s):
                where = self.step(before), before.enqueued, still_s, bool(kind)
                # Pauses can be so frequent that they are usual, but no work takes that long.
                is_learned = self._rounds and usual_s < self._timing.stall_limit_s
                learned_s = usual_s if is_learned else None
                pause = Pause(*where, before.between_steps, usual_s=learned_s)
                self._remember(pause, after.moved_at_s)
        if before.joining or before.state == "ready":  # it ran none of this step's passes
            self._is_whole = False
        if self._longest_s and self._ends_round(before, after):
            if self._is_whole:
                self._rounds.append(self._longest_s)
                self._lengths_s.append(after.moved_at_s - self._round_began_s)
            self._longest_s, self._is_whole = {}, True
            self._usual_s = {
                kind: median_low([each.get(kind, 0.0) for each in self._rounds])
                for kind in set[str]().union(*self._rounds)
            }
            self._needed_s = {kind: self._longest_but_pauses_s(kind) for kind in self._usual_s}

    def _awaited_s(self, at: Progress) -> float:
        """Never so long that it puts off a verdict."""
        if not (at.awaited_load and at.pending):
            return 0.0
        step_s = median_low(self._lengths_s or [self._timing.step_s])
        return min(at.awaited_load * step_s, self._timing.stall_limit_s / OVERDUE_FACTOR)

    def _remember(self, pause: Pause, end_s: float) -> None:
        """With no room, it forgets the shortest of those that have expired, or else of all.

        Of several that are about as short, the oldest goes, since twins have least use for it.
        """
        self._pauses.append((end_s, pause))
        if len(self._pauses) > MAX_PAUSES:
            expired = [each for each in self._pauses if end_s - each[0] >= PAUSE_KEPT_S]
            choices = expired or self._pauses
            short_s = NOTABLE_FACTOR * min(each.lasted_s for _, each in choices)
            self._pauses.remove(next(each for each in choices if each[1].lasted_s <= short_s))

    def _longest_but_pauses_s(self, kind: str) -> float:
        """A late round shows how uneven the work is. A much longer one held a pause."""
        times_s = (each.get(kind, 0.0) for each in self._rounds)
        return max(each for each in times_s if each <= STOPPED_FACTOR * self._usual_s[kind])

    def _ends_round(self, before: Progress, after: Progress) -> bool:
        if self._has_steps:
            return after.step != before.step
        length_s = max(self._timing.step_s, self._timing.settle_s)
        return after.moved_at_s - self._round_began_s >= length_s


def kind_of(at: Progress) -> str:
    return channels.label(at.pending[0].channel) if at.pending else ""
