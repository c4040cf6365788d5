"""Checks a freshly started ledger against what the agents have already been told.

The ledger survives the loss of any minority of disks. If more are lost or rolled back together,
no coordinator can tell, but the agents can: each heartbeat says how many records its orders came
from. So for a short while after a start, nothing is decided if an agent is ahead of the ledger.
"""

import math

LISTEN_S = 10.0  # after that, an agent's word alone can no longer hold the ledger up
GRACE_S = 1.0  # for agents to reconnect, when every coordinator has started afresh


class RollbackCheck:
    def __init__(self) -> None:
        self.listening = True
        self.slot = 0  # the highest that an agent has named
        self.host = ""
        self.wake_at = math.inf
        self._since: tuple[float, int] | None = None  # when it caught up, and to which slot

    def hear(self, host: str, slot: int) -> None:
        if slot > self.slot:
            self.slot, self.host = slot, host

    def allows(self, slot: int, rebuilt: bool, now_s: float) -> bool:
        """Whether a caught-up ledger of this length may be acted on."""
        if not self.listening:
            return True
        began_s, first_slot = self._since = self._since or (now_s, slot)
        grace_ends_s = began_s + (GRACE_S if rebuilt and first_slot else 0.0)
        self.wake_at = min(
            (at_s for at_s in (grace_ends_s, began_s + LISTEN_S) if at_s > now_s), default=math.inf
        )
        if slot < self.slot or now_s < grace_ends_s:
            return False
        if slot > first_slot or now_s >= began_s + LISTEN_S:
            self.listening, self.wake_at = False, math.inf
        return True

    def missing(self, slot: int) -> int:
        return max(0, self.slot - slot) if self.listening else 0
