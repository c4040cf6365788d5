"""Finds the spares that the job cannot reach. They are heard, and say that they are healthy.

While a job runs, a few hosts that train open a TCP connection to each spare, about twice a second.
No rule reads those handshakes, so they change no verdict. A spare is *stranded* while most of them
get no answer. A kernel answers with no agent, so a spare gets handshakes whether or not
it is ready. One that joins the pool first waits a moment for its result.
"""

from collections import Counter
from collections.abc import Collection
from itertools import filterfalse
from math import inf

from firstfault.effects import Send
from firstfault.job import hostlist
from firstfault.observe.roster import Roster
from firstfault.recovery.by_slot import pool_of
from firstfault.recovery.state import JobState
from firstfault.recovery.witnesses import training_hosts
from firstfault.wire.messages import Ask

WITNESSES = 3
SPARES_EACH = 64  # a witness has room for as many again of others' handshakes


class StrandedSpares:
    def __init__(self, state: JobState, roster: Roster) -> None:
        self._state, self._roster = state, roster
        self._asked_at_s = -inf
        self._known_by_s: dict[str, float] | None = None  # by spare, while a job runs

    def __contains__(self, host: str) -> bool:
        return host in self._roster.stranded

    def words(self) -> str:
        unreached = hostlist.brief(sorted(self._roster.stranded))
        return f", as the job's hosts do not reach {unreached}" if self._roster.stranded else ""

    def look(self, doubted: Collection[str], now_s: float) -> list[Send]:
        """A host that is `doubted` is no witness."""
        state, roster = self._state, self._roster
        pool = pool_of(state) if state.running else ()
        spares = list(filter(roster.beats.standing.__contains__, pool))
        if not spares:
            self._roster.stranded, self._known_by_s = set(), {} if state.running else None
            return []
        unfit = roster.out_of_touch(state.known, now_s).union(doubted)
        training = training_hosts(state)
        earlier = self._known_by_s
        due_s = -inf if earlier is None else now_s + 2 * roster.timing.settle_s
        known_by_s = self._known_by_s = {host: (earlier or {}).get(host, due_s) for host in spares}
        shaking = filter(training.__contains__, roster.shaking_hands - unfit)
        beats = [roster.beats.standing[host] for host in shaking]
        missed = Counter(host for beat in beats for host in beat.unanswered)
        answered = Counter(host for beat in beats for host in beat.kernels_up)
        self._roster.stranded = {
            host
            for host in spares
            if host in missed or now_s < known_by_s[host]
            if missed[host] > answered[host] or (now_s < known_by_s[host] and not answered[host])
        }
        is_due = now_s - self._asked_at_s >= roster.timing.settle_s / 2
        if not (is_due and (sound := list(filterfalse(unfit.__contains__, training)))):
            return []
        self._asked_at_s = now_s
        return _handshakes(sound, spares)


def _handshakes(sound: list[str], spares: list[str]) -> list[Send]:
    """Witnesses are spread over the job. Each has the next host for its control."""
    sends, count = [], len(sound)
    for group, first in enumerate(range(0, len(spares), SPARES_EACH)):
        for at in sorted({(group + leg * count // WITNESSES) % count for leg in range(WITNESSES)}):
            control = [sound[(at + 1) % count]] if count > 1 else []
            doors = (*control, *spares[first : first + SPARES_EACH])
            sends.append(Send(sound[at], Ask(handshake=doors)))
    return sends
