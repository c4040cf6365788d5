"""Takes the heartbeats that say nothing new, a run at a time and without decoding them.

A *repeat* differs from its host's last heartbeat only in counters, such as how far the ranks have
got or how long they have been still. Its agent says so (see `Heartbeat.calm`), and its front passes
it on apart. It becomes the host's latest, and shows that the host is there, so nothing is lost.

What follows from counters alone, such as the job's step and whether it moves, is the same for all
hosts of one *kind*. So one of each kind in a run takes the usual way, and a lone mover in a stall,
or a lone stopped host in a job that moves, is always among those.
"""

from itertools import compress
from math import inf

from firstfault.coordinator.decider.orders import Dispatcher
from firstfault.observe.motion import is_in_the_view
from firstfault.observe.reach import Reach
from firstfault.observe.roster import Roster
from firstfault.recovery.state import JobState
from firstfault.wire.messages import Heartbeat
from firstfault.wire.repeats import Repeats

FEW = 2  # so short a run takes the usual way whole, and so does nearly all of a small job
CROWD_HOSTS = 1024  # in a smaller job, all is made of each change
SAMPLE_EVERY_S = 0.015  # of each kind, which is once for each round of the fronts


class _Kind:
    def __init__(self, beat: Heartbeat) -> None:
        self.beat = beat  # any of them
        self.sampled_at_s = self.told_at_s = -inf  # when one last took the usual way; and in full


class Repeater:
    def __init__(
        self, state: JobState, roster: Roster, reach: Reach, dispatcher: Dispatcher
    ) -> None:
        self._state, self._roster = state, roster
        self._reach, self._dispatcher = reach, dispatcher
        self._kinds: dict[tuple[object, ...], _Kind] = {}  # since the latest record
        self._kind_of: dict[str, _Kind | None] = {}  # None if its next must take the usual way

    def hear(self, host: str, beat: Heartbeat, is_taken: bool, now_s: float) -> bool:
        """Of one that takes the usual way. `is_taken` if all can be made of it that it says.

        Returns whether its counters may be news, as they are not if many hosts change alike.
        """
        earlier, self._kind_of[host] = self._kind_of.get(host), None
        if not (is_taken and (beat.calm or beat.still)):
            return True
        key: tuple[object, ...] = beat.slot, beat.begun, beat.ledger, beat.standing_by
        for d in beat.duties:
            key += is_in_the_view(d, self._state.view), d.phase, d.view, d.moving, d.declared
            key += (d.has_stopped, d.only_waits, d.waits_across, bool(d.late)) if beat.still else ()
        if (kind := self._kinds.get(key)) is None:
            kind = self._kinds[key] = _Kind(beat)
        self._kind_of[host] = kind
        is_own = earlier is None or earlier.beat.standing_by != beat.standing_by
        if is_own or len(self._kind_of) < CROWD_HOSTS or now_s - kind.told_at_s >= SAMPLE_EVERY_S:
            kind.told_at_s = now_s
            return True
        return False

    def on_record(self) -> None:
        self._kinds.clear()

    def take(self, run: Repeats, now_s: float) -> list[tuple[str, bytes]]:
        """Returns those that must take the usual way."""
        hosts, beats = run.hosts, run.beats
        if len(hosts) <= FEW or self._roster.has_just_woken(now_s):
            return list(zip(hosts, beats, strict=True))
        kinds = list(map(self._kind_of.get, hosts))
        last_of = dict(zip(kinds, range(len(kinds)), strict=True))
        usual = set(self._reach.late_among(hosts, now_s))
        for kind, last in last_of.items():
            if kind is None or self._dispatcher.is_owed(kind.beat, now_s):
                usual.update(at for at, each in enumerate(kinds) if each is kind)
            elif now_s - kind.sampled_at_s >= SAMPLE_EVERY_S:
                kind.sampled_at_s = now_s
                usual.add(last)
        rest, is_taken = [(hosts[at], beats[at]) for at in sorted(usual)], [True] * len(hosts)
        for at in usual:
            is_taken[at] = False
        if taken := list(compress(hosts, is_taken)):
            self._roster.hear_again(taken, compress(beats, is_taken), now_s)
            self._reach.hear_again(taken, now_s)
        self._roster.errors.update((host, errors) for errors, host in run.loudest)
        return rest
