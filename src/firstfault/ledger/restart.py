"""When a member that must start again can do so without stopping decisions.

A new life votes only once it has caught up, so the member first makes sure that it could. Only
answers to pings that told of its need count: a peer may have died a moment ago, or have the same
need. Of two that have, the first in the list goes first.
"""

import math

from firstfault.ledger.member import Member
from firstfault.ledger.sightings import Sightings

# A peer may wait to copy the very thing that this member has lost, which only its restart ends.
PEERS_COPY_S = 10.0


class Restart:
    def __init__(self, member: Member, seen: Sightings) -> None:
        self._member, self._seen = member, seen
        self._needed_since_s = self._copying_since_s = math.inf

    @property
    def is_needed(self) -> bool:
        return self._needed_since_s < math.inf

    def is_safe(self, now_s: float, is_bulk_covered: bool = True) -> bool:
        """Call it every so often, from the moment of the need."""
        member, self._needed_since_s = self._member, min(self._needed_since_s, now_s)
        answers = {
            peer: seen.ping
            for peer, seen in self._seen.items()
            if seen.echoed_s > self._needed_since_s and seen.has_answered(now_s)
        }
        if not member.caught_up or len(answers) == len(member.peers):
            return True
        names, majority = member.members.names, member.members.majority
        before = names[: names.index(member.name)]
        voting = {peer: ping for peer, ping in answers.items() if ping.caught_up}
        can_catch_up = member.are_enough(
            [ping.covers for peer, ping in voting.items() if not (ping.restarts and peer in before)]
        )
        if can_catch_up and (is_bulk_covered or not member.excusal):
            return True
        are_copying = can_catch_up or len(voting) + 1 < majority <= len(answers) + 1
        self._copying_since_s = min(self._copying_since_s, now_s) if are_copying else math.inf
        return now_s - self._copying_since_s >= PEERS_COPY_S
