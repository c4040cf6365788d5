"""Which of the view's hosts cannot be reached on the training network, going by heartbeats.

A missed heartbeat proves nothing: the agent may be dead, or cut off from the coordinators, or this
coordinator may be behind. It only makes other hosts probe that one. A host is *cut off* if

- it says that a port of its is down; or
- two hosts' probes of it go unanswered, and no host's is answered or refused; or
- it is the chosen end of a dead path between two hosts that exchange data.

A stalled agent is silent on both networks too. So an unheard host is no longer taken to be cut off
once the job has taken steps that needed its ranks.
"""

from bisect import bisect_left, bisect_right
from collections import Counter, OrderedDict
from collections.abc import Iterable, Iterator
from itertools import islice
from math import inf
from zlib import crc32

from firstfault.effects import Send
from firstfault.evidence.positions import Probe
from firstfault.recovery.roster import Roster
from firstfault.recovery.state import JobState
from firstfault.wire.messages import Ask, Heartbeat

OVERDUE_BEATS = 1.5  # probing starts this many periods after a host's last heartbeat
WITNESSES = 3  # one more than are needed
WITNESSES_NEEDED = 2  # one failed probe may be one dead path
MAX_TARGETS = 256  # at a time; more would bury a coordinator that is merely behind
MAX_TRIES = 64  # hosts looked at for each witness
OUTAGE_HOSTS = 4  # so many agents do not stall at once while others run
STEPS_TO_SERVE = 2  # the first may have been decided before the host fell silent
FALSE_ALARMS = 16  # in one heartbeat period; so many show that heartbeats are being held up
MAX_SLACK_S = 8.0
SLACK_HALF_LIFE_S = 5.0


class _Slack:
    """How much longer to wait for a heartbeat, while overdue hosts keep turning out to be there.

    Probing is work too. Without this, a coordinator that is behind would keep itself behind.
    """

    def __init__(self) -> None:
        self.extra_s = 0.0
        self._alarms = 0
        self._counted_from_s = self._changed_at_s = -inf

    def on_false_alarm(self, period_s: float, now_s: float) -> None:
        if now_s - self._counted_from_s > period_s:
            self._alarms, self._counted_from_s = 0, now_s
        self._alarms += 1
        if self._alarms == FALSE_ALARMS:
            self.extra_s, self._changed_at_s = min(2 * self.extra_s + period_s, MAX_SLACK_S), now_s

    def relax(self, period_s: float, now_s: float) -> None:
        if now_s - self._changed_at_s > SLACK_HALF_LIFE_S:
            self.extra_s, self._changed_at_s = max(0.0, (self.extra_s - period_s) / 2), now_s


class Reach:
    def __init__(self, state: JobState, roster: Roster) -> None:
        self._state, self._roster = state, roster
        self._heard_at_s: OrderedDict[str, float] = OrderedDict()  # longest silent first
        self._unheard: dict[str, int] = {}  # host -> the job's step when it last gave any sign
        self._last_heard_s: dict[str, float] = {}  # of those; earliest first
        self._slack = _Slack()
        self._unplugged: dict[str, None] = {}
        self._probes: dict[str, tuple[Probe, ...]] = {}  # by prober
        self._asked_at_s: dict[str, float] = {}  # by target
        self.cut_off: dict[str, str] = {}  # host -> why
        self.away: list[str] = []  # those of them that are silent or unplugged, and no path's end
        self.reached: set[str] = set()  # hosts that respond to a probe
        self.in_doubt = False  # a host is being probed, and may turn out to be cut off
        self.in_outage: set[str] = set()  # cut off, and went silent together with several others

    @property
    def wake_at(self) -> float:
        """When the next heartbeat will be overdue."""
        first_s = next(iter(self._heard_at_s.values()), inf)
        return first_s + OVERDUE_BEATS * self._roster.timing.heartbeat_s + self._slack.extra_s

    @property
    def is_quiet(self) -> bool:
        return not (self._unheard or self._unplugged or self._probes or self.cut_off)

    def expect(self, hosts: Iterable[str], now_s: float) -> None:
        """Starts the clock of hosts that have never been heard."""
        for host in hosts:
            if host not in self._unheard:
                self._heard_at_s.setdefault(host, now_s)

    def hear(self, host: str, beat: Heartbeat, now_s: float) -> bool:
        """Returns whether it tells of a host that cannot be reached."""
        self._heard_at_s[host] = now_s
        self._heard_at_s.move_to_end(host)
        if self._unheard.pop(host, None) is not None:
            self._last_heard_s.pop(host, None)
            self._slack.on_false_alarm(self._roster.timing.heartbeat_s, now_s)
        if beat.unplugged:
            self._unplugged[host] = None
        elif self._unplugged:
            self._unplugged.pop(host, None)
        if beat.probes:
            self._probes[host] = beat.probes
            return any(probe.result == "silent" for probe in beat.probes)
        if self._probes:
            self._probes.pop(host, None)
        return beat.unplugged

    def is_heard(self, host: str) -> bool:
        return host in self._heard_at_s

    def look(self, now_s: float) -> list[Send]:
        """Brings `cut_off` up to date, and returns the asks for the probes that it needs."""
        self._slack.relax(self._roster.timing.heartbeat_s, now_s)
        while self.wake_at <= now_s:
            host, heard_at_s = self._heard_at_s.popitem(last=False)
            self._unheard[host], self._last_heard_s[host] = self._roster.step, heard_at_s
            self._probes.pop(host, None)
            self._unplugged.pop(host, None)
        if self.is_quiet:
            self.reached = set()
            self.in_doubt = False
            return []
        failed, reached = self._results()
        self.reached, step, trains = reached, self._roster.step, self._trains
        for host, since in self._unheard.items():
            if host in reached or since > step or not trains(host):
                self._unheard[host] = step
        unheard = [host for host in reversed(self._unheard) if trains(host)]
        served = {host for host in unheard if step - self._unheard[host] >= STEPS_TO_SERVE}
        cut = dict.fromkeys(filter(trains, self._unplugged), "its training port is down")
        needed = min(WITNESSES_NEEDED, len(self._heard_at_s))
        for host, probers in failed.items():
            if host not in reached and host not in served and trains(host):
                if not self.is_heard(host) and len(probers) >= needed:
                    cut.setdefault(host, "it has gone silent on both networks")
                elif len(probers) >= WITNESSES_NEEDED:
                    cut.setdefault(host, "no probe reaches it")
        paths = list(self._dead_paths(failed, reached, cut))
        self.away, self.cut_off = list(cut), cut | self._ends_of(paths)
        open_ends = [host for ends, _ in paths for host in ends]
        self.in_doubt = bool(paths or set(unheard) - reached - served)
        self.in_outage = self._silent_together(cut, reached)
        first = self._one_of_each_replica(unheard, reached)
        return self._ask(list(dict.fromkeys([*first, *open_ends, *unheard])), now_s)

    def _silent_together(self, cut: Iterable[str], reached: set[str]) -> set[str]:
        last_s, within_s = self._last_heard_s, OVERDUE_BEATS * self._roster.timing.heartbeat_s
        times_s = [at_s for host, at_s in last_s.items() if host not in reached]

        def company(at_s: float) -> int:
            return bisect_right(times_s, at_s + within_s) - bisect_left(times_s, at_s - within_s)

        return {host for host in cut if host in last_s and company(last_s[host]) >= OUTAGE_HOSTS}

    def _trains(self, host: str) -> bool:
        state = self._state
        return host in state.places and any(map(state.view.trains, state.replicas_on([host])))

    def _results(self) -> tuple[dict[str, dict[str, float]], set[str]]:
        """Each host's failed probes, by prober, with their ages; and the hosts that responded."""
        failed: dict[str, dict[str, float]] = {}
        reached = set()
        for prober, probes in self._probes.items():
            for probe in probes:
                if probe.result != "silent":
                    reached.add(probe.host)
                elif prober not in self._unplugged:
                    failed.setdefault(probe.host, {})[prober] = probe.for_s
        return failed, reached

    def _dead_paths(
        self, failed: dict[str, dict[str, float]], reached: set[str], cut: dict[str, str]
    ) -> Iterator[tuple[tuple[str, str], bool]]:
        """Their ends, and whether others reach both, so that neither host is itself to blame."""
        alone = len(self._state.known) <= WITNESSES_NEEDED
        # If a host has just died, other probes of it take this long to fail as well.
        settled_s = 2 * self._roster.timing.probe_timeout_s
        for host, probers in failed.items():
            if host in cut or not self._trains(host):
                continue
            if host not in reached and not self.is_heard(host):
                continue
            for prober, for_s in probers.items():
                if prober not in cut and self._trains(prober) and self._talk(host, prober):
                    others_reach = alone or (host in reached and prober in reached)
                    yield (prober, host), others_reach and for_s >= settled_s

    def _talk(self, *hosts: str) -> bool:
        topology = self._state.topology
        ours, theirs = (topology.ranks_at(self._state.places[host]) for host in hosts)
        return any(
            not set(map(axis, ours)).isdisjoint(map(axis, theirs))
            for axis in (topology.replica, topology.shard)
        )

    def _ends_of(self, paths: list[tuple[tuple[str, str], bool]]) -> dict[str, str]:
        """One end of each is enough: an unheard one, or else the one that is on more paths."""
        known = sorted({(min(ends), max(ends)) for ends, is_known in paths if is_known})
        count = Counter(host for ends in known for host in ends)
        chosen: dict[str, str] = {}
        for one, other in known:
            if one not in chosen and other not in chosen:
                far, end = sorted((one, other), key=lambda h: (not self.is_heard(h), count[h]))
                chosen[end] = f"no probe passes between it and {far}"
        return chosen

    def _one_of_each_replica(self, unheard: list[str], reached: set[str]) -> list[str]:
        """One is enough to drop it, so these come first if there are too many to probe."""
        covered: set[int] = set()
        chosen = []
        for host in sorted(unheard, key=reached.__contains__):
            if not (replicas := self._state.replicas_on([host])) <= covered:
                covered |= replicas
                chosen.append(host)
        return chosen

    def _ask(self, targets: list[str], now_s: float) -> list[Send]:
        asked_at_s, again_s = self._asked_at_s, self._roster.timing.settle_s / 2
        self._asked_at_s = {host: asked_at_s.get(host, -inf) for host in targets[:MAX_TARGETS]}
        due = [host for host, at_s in self._asked_at_s.items() if now_s - at_s >= again_s]
        hosts = list(self._state.known) if due else []
        asks: dict[str, list[str]] = {}
        for target in due:
            for witness in islice(self._witnesses(target, hosts), WITNESSES):
                asks.setdefault(witness, []).append(target)
                self._asked_at_s[target] = now_s
        return [Send(witness, Ask(check=tuple(probed))) for witness, probed in asks.items()]

    def _witnesses(self, target: str, hosts: list[str]) -> Iterator[str]:
        """They are spread over the job, and every coordinator picks the same ones."""
        start, stride = crc32(target.encode()), len(hosts) // WITNESSES
        offsets = (leg * stride + n for n in range(MAX_TRIES) for leg in range(WITNESSES))
        taken = {target}
        for host in (hosts[(start + offset) % len(hosts)] for offset in offsets):
            unfit = host in self.cut_off or host in self._unplugged or host in self._state.aside
            if host not in taken and self.is_heard(host) and not unfit:
                taken.add(host)
                yield host
