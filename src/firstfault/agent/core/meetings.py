"""How long ago a rank last completed an operation with the ranks that it now waits on.

If their agent is down, that is the last time that anybody knew them to move. The clock here counts
only ordinary work. A pause, or a long wait, is shared with those ranks and says nothing of them.
"""

from firstfault.rank.progress import Progress

MAX_CHANNELS = 256  # a script may make groups without end
ORDINARY_FACTOR = 1.5  # of its usual stillness


class Meetings:
    def __init__(self) -> None:
        self._worked_s = 0.0
        self._met_at_s: dict[str, float] = {}  # by channel, on that clock

    def moved(self, before: Progress, after: Progress, still_s: float, usual_s: float) -> None:
        self._worked_s += min(still_s, ORDINARY_FACTOR * usual_s)
        # In another view it may have met the same ranks on another channel.
        if len(self._met_at_s) > MAX_CHANNELS or after.view != before.view:
            self._met_at_s.clear()
        for channel, _ in after.done.items() - before.done.items():
            self._met_at_s[channel] = self._worked_s

    def apart_s(self, at: Progress, still_s: float) -> float:
        channel = at.pending[0].channel if at.pending else ""
        return still_s + self._worked_s - self._met_at_s.get(channel, self._worked_s)
