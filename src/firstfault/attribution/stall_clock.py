"""How long the job has been stuck, for the rule that gives up on finding a root."""

# Early in a stall, a host that drops out or lags may be about to explain it. Later ones restart
# nothing: in a large job some host is always doing so.
GRACE_S = 10.0


class StallClock:
    def __init__(self) -> None:
        self._point: object = None
        self._contact: object = None
        self._began_s = self._since_s = 0.0

    def age_s(self, point: object, contact: object, now_s: float) -> float:
        """`point` is where the job is stuck, or None. `contact` changes when evidence is due."""
        if point is None or point != self._point:
            self._began_s = self._since_s = now_s
        elif contact != self._contact and now_s - self._began_s <= GRACE_S:
            self._since_s = now_s
        self._point, self._contact = point, contact
        return now_s - self._since_s
