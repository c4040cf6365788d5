"""Which of the view's hosts cannot be reached on the training network, going by heartbeats.

A missed heartbeat proves nothing: the agent may be dead, or cut off from the coordinators, or this
coordinator may be behind. It only makes other hosts probe that one. A host is *cut off* if

- it says that a port of its is down; or
- it is not heard, two hosts' probes of it go unanswered, and none is answered or refused; or
- it is heard, and most of a *panel* of hosts from all over the job cannot reach it; or
- probes reach it, but the job's connections with several others, and no other's, stay stuck; or
- it is the chosen end of a dead or stuck path between two hosts that exchange data.

Probes fail from both sides of a cut, and whoever happened to probe a host may all be on the other
one. So a host that is heard is judged only by its panel, and a path only once both ends' have told,
or the same two hosts reach both.

A stalled agent is silent on both networks too, and a port may be one that the job does not use. So
none of these shows that the ranks are cut off, until some are late for want of them. And an unheard
host is no longer taken to be cut off once the job has taken steps that needed its ranks.

Pings of an agent that is only late count for nothing (`late_agents`).

A host is *gone*, with no such doubt, if its kernel answers the handshakes of neither of two others.
One that is cut off is only *mute* if its kernel does answer. Then nothing is known of its ranks.

A host that is out of the view is *apart* while a path that it would need is known to be dead. Its
replica is not admitted, and that path is probed for as long.
"""

from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from functools import cache
from itertools import chain, filterfalse, islice
from math import inf

from firstfault.effects import Send
from firstfault.evidence.positions import Probe
from firstfault.observe.late_agents import ANY, LateAgents, Slack
from firstfault.observe.panels import Panels
from firstfault.observe.polls import WITNESSES_NEEDED, Poll
from firstfault.observe.probings import Probings
from firstfault.observe.recorded import Recorded
from firstfault.observe.roster import Roster
from firstfault.observe.stamps import Rows, Stamps
from firstfault.observe.stuck_paths import StuckPaths
from firstfault.observe.weak_links import WeakLinks
from firstfault.wire.messages import Ask, Heartbeat

OVERDUE_BEATS = 1.5  # probing starts this many periods after a host's last heartbeat
WITNESSES = 3  # one more than are needed
PANEL = 16  # witnesses of a host that is heard; in a small job, that is all the others
MAX_TARGETS = 256  # at a time; more would bury a coordinator that is merely behind
STUCK_SETTLES = 2  # by then probes have found any cut, and TCP has tried four times or more
ROUNDING_S = 1e-8  # so that a look at `wake_at` finds the host that it is for
STEPS_TO_SERVE = 2  # the first may have been decided before the host fell silent

_Passed = dict[str, dict[str, Probe]]  # by target, and then by prober


class Reach:
    def __init__(self, state: Recorded, roster: Roster) -> None:
        self._state, self._roster = state, roster
        self._heard_at_s = Stamps(roster.numbering)
        self._expected: Iterable[str] = ()
        self._unheard: dict[str, int] = {}  # host -> the job's step when it last gave any sign
        # When each of those last gave any sign, unless its kernel has been seen to be away too.
        self._asleep_since_s: dict[str, float] = {}
        self._late, self._now_s = LateAgents(), 0.0
        self._slack = Slack()
        self._unplugged: dict[str, bool] = {}  # whether it has been out of the view since
        self._probes, self._panels = Probings(), Panels(state)
        self._in_the_view: tuple[int, dict[str, bool]] = -1, {}  # as of that slot
        self._unanswered: dict[str, tuple[str, ...]] = {}  # by the host that sends them
        self._asked: set[str] = set()  # targets, since the asks were last renewed
        self._renewed_at_s = -inf
        self._followed_at_s = -inf  # the paths that keep hosts apart
        self._weak_links, self._stuck = WeakLinks(), StuckPaths()
        self.weak: set[str] = set()  # hosts at which the paths that have lately failed meet
        self.cut_off: dict[str, str] = {}  # host -> why
        self.away: list[str] = []  # those of them that are silent or unplugged, and no path's end
        self.reached: set[str] = set()  # hosts that respond to a probe
        self.in_doubt = False  # a host is being probed, and may turn out to be cut off
        self.gone: set[str] = set()  # among those that are away
        self.mute: set[str] = set()  # likewise
        self._is_lone = False  # one replica's hosts are silent, and no other has been since
        self.is_covered = False  # and a standby would take its place

    @property
    def wake_at(self) -> float:
        """When the next heartbeat will be overdue, once it cannot be waiting in a queue."""
        due_s = self._due_s(self._heard_at_s.first_s)
        return due_s if due_s <= self._roster.read_to_s else inf

    def _due_s(self, heard_at_s: float) -> float:
        return heard_at_s + OVERDUE_BEATS * self._roster.timing.heartbeat_s + self._slack.extra_s

    @property
    def is_quiet(self) -> bool:
        return not (self._unheard or self._unplugged or self._probes or self.cut_off or self._stuck)

    def expect(self, hosts: Iterable[str], now_s: float) -> None:
        """Starts the clock of hosts that have never been heard. The same table only shrinks."""
        is_new, self._expected = hosts is not self._expected, hosts
        for host in self._heard_at_s.lacking(list(hosts)) if is_new else ():
            if host not in self._unheard:
                self._heard_at_s[host] = now_s

    def expect_anew(self, hosts: list[str], now_s: float) -> None:
        """Starts those clocks again."""
        for host in filter(self._unheard.__contains__, hosts):
            del self._unheard[host]
        self._heard_at_s.update(dict.fromkeys(hosts, now_s))

    def hear(self, host: str, beat: Heartbeat, now_s: float) -> bool:
        """Returns whether it tells of a host that cannot be reached."""
        if self._heard_at_s.at_s(host) < self._in_time_from_s(now_s):
            self._late.on_gap(host, 0.0, now_s)
        self._heard_at_s[host] = now_s
        if self._unheard.pop(host, None) is not None:
            self._late.on_gap(host, now_s - self._asleep_since_s.pop(host, now_s), now_s)
            self._slack.on_false_alarm(self._roster.timing.heartbeat_s, now_s)
        if beat.unplugged:
            self._unplugged.setdefault(host, False)
        elif self._unplugged:
            self._unplugged.pop(host, None)
        if beat.unanswered:
            self._unanswered[host] = beat.unanswered
        elif self._unanswered:
            self._unanswered.pop(host, None)
        if beat.stuck or self._stuck:
            self._stuck.hear(host, beat, now_s)
        is_news = bool(beat.unanswered or beat.stuck)
        has_failed = self._probes.hear(host, beat.probes)
        return is_news or (has_failed if beat.probes else beat.unplugged)

    def hear_again(self, rows: Rows, now_s: float) -> None:
        """For heartbeats that say nothing new of their hosts, and are in time."""
        self._heard_at_s.renew(rows, now_s)

    def late_among(self, rows: Rows, now_s: float) -> list[int]:
        """Where among these the hosts are that have been missed, or have left a gap."""
        return self._heard_at_s.not_since(rows, self._in_time_from_s(now_s))

    def _in_time_from_s(self, now_s: float) -> float:
        return self._roster.read_s(now_s) - self._roster.timing.probe_timeout_s

    def has_been_out_for_its_port(self, host: str) -> bool:
        """Whether one that is down now has been so ever since its replica last sat out."""
        return self._unplugged.get(host, False)

    def is_heard(self, host: str) -> bool:
        return self._heard_at_s.at_s(host) < inf

    def look(self, now_s: float) -> list[Send]:
        """Brings `cut_off` up to date, and returns the asks for the probes that it needs."""
        self._slack.relax(self._roster.timing.heartbeat_s, now_s)
        until_s = min(now_s, self._roster.read_to_s)
        due = self._heard_at_s.before(until_s - self._due_s(0.0) + ROUNDING_S)
        for host, heard_at_s in due.items():
            del self._heard_at_s[host]
            if host in self._roster.beats:
                self._asleep_since_s[host] = heard_at_s
            self._unheard[host] = self._roster.step
            self._unanswered.pop(host, None)
            self._probes.hear(host, ())
            self._unplugged.pop(host, None)
            self._stuck.forget(host)
        self._now_s = now_s
        if self.is_quiet:
            self.reached, self.weak = set(), self._weak_links.look((), now_s)
            self.in_doubt = False
            return []
        self._unplugged = {h: out or not self._trains(h) for h, out in self._unplugged.items()}
        self._weigh_silences()
        failed, passed = self._failed(), self._probes.passed
        reached = set(passed)
        failing = ((host, by) for host in filter(self.is_heard, failed) for by in failed[host])
        self.weak = self._weak_links.look(failing, now_s)
        self.reached, step, trains = reached, self._roster.step, self._trains
        for host, since in self._unheard.items():
            if host in reached and host in self._asleep_since_s:
                self._asleep_since_s[host] = now_s
            if host in reached or since > step or not trains(host):
                self._unheard[host] = step
        unheard = [host for host in reversed(self._unheard) if trains(host)]
        served = {host for host in unheard if step - self._unheard[host] >= STEPS_TO_SERVE}
        cut = dict.fromkeys(filter(trains, self._unplugged), "its training port is down")
        self.gone = self._gone({*cut, *unheard} - reached - served)
        for host in sorted(self.gone):
            cut.setdefault(host, "it has gone silent on both networks")
            self._asleep_since_s.pop(host, None)
        needed, shown = min(WITNESSES_NEEDED, len(self._heard_at_s)), set(cut)
        for host, probers in failed.items():
            is_silent = not (self.is_heard(host) or host in reached or host in served)
            if is_silent and trains(host) and len(probers) >= needed:
                cut.setdefault(host, "it has gone silent on both networks")
        self.mute = self._kernels_up(cut.keys() - shown)
        doubted = [h for h in failed if h not in cut and trains(h) and self.is_heard(h)]
        polls = self._polls(doubted, failed, passed)
        for host in (host for host, poll in polls.items() if poll.is_lost):
            cut[host] = (
                "most of the job cannot reach it" if host in reached else "no probe reaches it"
            )
        paths = list(self._dead_paths(failed, reached, cut))
        open_ends = [host for ends, _ in paths for host in ends]
        polls |= self._polls([host for host in open_ends if host not in polls], failed, passed)
        self.away = [host for host in cut if host not in polls or polls[host].is_away]
        self.weak -= cut.keys() - self.away
        self.cut_off = cut | self._ends_of(paths, polls, passed)
        for host in () if self.cut_off else self._dropping(failed):
            self.cut_off[host] = "the job's traffic does not pass, though probes do"
        is_polling = not all(poll.is_over or poll.is_lost for poll in polls.values())
        self.in_doubt = bool(paths or is_polling or set(unheard) - reached - served - self.mute)
        first = self._one_of_each_replica(unheard, reached)
        unplugged = filter(trains, self._unplugged)
        targets = list(dict.fromkeys([*first, *unplugged, *polls, *open_ends, *unheard]))
        probed = {*open_ends, *filterfalse(self._may_be_asleep, unheard)}
        return self._ask(targets, probed, polls, now_s) + self._follow(now_s)

    def _weigh_silences(self) -> None:
        state, trains = self._state, self._trains
        for host in filterfalse(trains, self.mute):  # the job waited, so its ranks slept too
            self._asleep_since_s.pop(host, None)
        silent = list(filter(trains, self._unheard))
        absent = state.topology.closure(state.replicas_on(silent[:1]))
        since_s = min((self._asleep_since_s.get(host, inf) for host in silent), default=inf)
        lapsed = chain(silent, filter(trains, self._late.woken_since(since_s)))
        self._is_lone = bool(silent) and all(state.replicas_on([h]) <= absent for h in lapsed)
        self.is_covered = self._is_lone and len(state.replicas.holders - absent) >= (
            state.view.size or state.job.seats
        )

    def apart(self) -> set[str]:
        return set(self._keeping_apart())

    def _keeping_apart(self) -> dict[str, list[str]]:
        """For each host that is apart, hosts of the view that show it."""
        state, healing, found = self._state, set(self._state.view.healing), {}
        failed, passed = self._failed() if healing else {}, self._probes.passed
        shut: dict[str, set[str]] = defaultdict(set)
        # A stalled agent answers nobody, which says nothing of the paths to its host.
        for host in (host for host in failed if host in passed or self.is_heard(host)):
            shut[host].update(failed[host])
            for prober in failed[host]:
                shut[prober].add(host)
        for host in (host for host in shut if not healing.isdisjoint(state.replicas_on([host]))):
            members = sorted(filter(self._trains, shut[host]))
            is_reached = any(map(self._trains, passed.get(host, ())))
            if needed := [member for member in members if self._talk(host, member)]:
                found[host] = needed[:1]
            elif len(members) >= WITNESSES_NEEDED and not is_reached:
                found[host] = members[:WITNESSES_NEEDED]
        return found

    def _follow(self, now_s: float) -> list[Send]:
        """Probes lapse unless they are asked for, which would pass for the end of a cut."""
        if now_s - self._followed_at_s < self._roster.timing.settle_s:
            return []
        self._followed_at_s = now_s
        apart = islice(self._keeping_apart().items(), MAX_TARGETS)
        return [Send(host, Ask(check=tuple(members))) for host, members in apart]

    def _polls(
        self, hosts: list[str], failed: dict[str, dict[str, float]], passed: _Passed
    ) -> dict[str, Poll]:
        polls = {}
        for host in islice(dict.fromkeys(hosts), MAX_TARGETS):
            panel = set(self._witnesses(host, PANEL))
            voters, side = {host, *panel}, {host, *panel.intersection(passed.get(host, ()))}
            placed = {each for each in voters if each in self._state.places}
            polls[host] = Poll(voters, placed, side, panel.intersection(failed.get(host, ())))
        return polls

    def _dropping(self, failed: dict[str, dict[str, float]]) -> set[str]:
        since_s = self._now_s - STUCK_SETTLES * self._roster.timing.settle_s
        hubs, holders = self._stuck.hubs(self._trains, since_s), self._state.replicas.holders

        def is_sound(host: str) -> bool:
            return self.is_heard(host) and host not in failed

        # Nothing shows which end of a lone path is at fault, but the job needs only one to go.
        lone = [e for e in self._stuck.lone(self._trains, since_s) if all(map(is_sound, e))]
        again = self._stuck.hubs(bool, self._now_s)  # counting paths to hosts that have left

        def dispensable(host: str) -> tuple[bool, bool, int]:
            joins = holders.isdisjoint(self._state.replicas_on([host]))
            return joins, host in again, self._state.places[host]

        return set(filter(is_sound, hubs)) | {max(ends, key=dispensable) for ends in lone}

    def _gone(self, suspects: set[str]) -> set[str]:
        awake = (hosts for by, hosts in self._unanswered.items() if self._is_a_witness(by))
        handshakes = Counter(host for hosts in awake for host in hosts)
        return {host for host in suspects if handshakes[host] >= WITNESSES_NEEDED}

    def _kernels_up(self, hosts: set[str]) -> set[str]:
        up = {p.host for _, p in self._probes.silent() if p.kernel_answers} if hosts else set()
        return {h for h in hosts if h in up or self._roster.kernel_answers(h, self._now_s)}

    def _trains(self, host: str) -> bool:
        state = self._state
        if self._in_the_view[0] != state.slot:
            self._in_the_view = state.slot, {}
        if host not in (known := self._in_the_view[1]):
            is_in_the_view = any(map(state.view.trains, state.replicas_on([host])))
            known[host] = is_in_the_view and not state.has_finished(host)
        return known[host]

    def _failed(self) -> dict[str, dict[str, float]]:
        """Each host's failed probes, by prober, with their ages."""
        failed: dict[str, dict[str, float]] = {}
        is_a_witness, may_be_late = cache(self._is_a_witness), cache(self._may_be_late)
        for prober, probe in self._probes.silent():
            is_sound = prober not in self._unplugged and is_a_witness(prober)
            if is_sound and not may_be_late(probe.host, probe.kernel_answers):
                failed.setdefault(probe.host, {})[prober] = probe.for_s
        return failed

    def _may_be_late(self, target: str, kernel_answers: bool) -> bool:
        """Whether its late agent would explain a failed ping."""
        if kernel_answers and self.is_heard(target):
            return True
        has_just_woken = self._late.has_just_woken(target, self._roster.timing, self._now_s)
        return has_just_woken or self._is_overdue(target) or self._may_be_asleep(target)

    def _is_a_witness(self, host: str) -> bool:
        is_behind = self._late.may_be_behind(host, self._roster.timing, self._now_s)
        return not (is_behind or self._is_overdue(host))

    def _is_overdue(self, host: str) -> bool:
        """Whether it counts as heard only thanks to the slack."""
        due_s = min(self._now_s, self._roster.read_to_s) - self._roster.timing.probe_timeout_s
        return self._heard_at_s.at_s(host) < due_s

    def may_sleep_as_others_did(self, host: str) -> bool:
        """If so, only the whole job's wait for it shows that its ranks have stopped."""
        asleep_s = self._now_s - self._asleep_since_s.get(host, -inf)
        return asleep_s < self._late.may_sleep_s(self._roster.timing, self._now_s)

    def _may_be_asleep(self, host: str) -> bool:
        """Such a host gets handshakes, but pings would only add to its agent's work."""
        asleep_s = self._now_s - self._asleep_since_s.get(host, -inf)
        whose = host if self._is_lone else ANY
        may_sleep_s = self._late.may_sleep_s(self._roster.timing, self._now_s, whose)
        return asleep_s < may_sleep_s and not (self.is_covered and self._trains(host))

    def _dead_paths(
        self, failed: dict[str, dict[str, float]], reached: set[str], cut: dict[str, str]
    ) -> Iterator[tuple[tuple[str, str], bool]]:
        """Their ends, and whether others reach both, so that neither host is itself to blame."""
        alone = len(self._state.known) <= WITNESSES_NEEDED
        # If a host has just died, other probes of it take this long to fail as well.
        timeout_s = self._roster.timing.probe_timeout_s
        settled_s = 2 * timeout_s
        carrying = {(by, probe.host) for by, probe in self._probes.silent() if probe.kernel_answers}
        for host, probers in failed.items():
            if host in cut or not self._trains(host):
                continue
            # One that wakes may answer some before it is heard, and before the rest try again.
            is_waking = any(p.for_s < timeout_s for p in self._probes.passed.get(host, {}).values())
            if (host not in reached or is_waking) and not self.is_heard(host):
                continue
            for prober, for_s in probers.items():
                is_shut = prober not in cut and (prober, host) not in carrying
                if is_shut and self._trains(prober) and self._talk(host, prober):
                    others_reach = alone or (host in reached and prober in reached)
                    yield (prober, host), others_reach and for_s >= settled_s

    def _talk(self, *hosts: str) -> bool:
        topology = self._state.topology
        ours, theirs = (topology.ranks_at(self._state.places[host]) for host in hosts)
        return any(
            not set(map(axis, ours)).isdisjoint(map(axis, theirs))
            for axis in (topology.replica, topology.shard)
        )

    def _ends_of(
        self,
        paths: list[tuple[tuple[str, str], bool]],
        polls: dict[str, Poll],
        passed: _Passed,
    ) -> dict[str, str]:
        """One end of each is enough: a joiner, on the weaker side, unheard, or on more paths."""
        told = {host: poll.weakness for host, poll in polls.items() if poll.is_over}

        def is_no_cut(one: str, other: str) -> bool:
            return len(passed.get(one, {}).keys() & passed.get(other, ())) >= WITNESSES_NEEDED

        settled = (
            ends
            for ends, is_known in paths
            if is_known and (told.keys() >= set(ends) or is_no_cut(*ends))
        )
        known = sorted({(min(ends), max(ends)) for ends in settled})
        count = Counter(host for ends in known for host in ends)
        holders = self._state.replicas.holders if known else set()

        def dispensable(host: str) -> tuple[bool, tuple[bool, str], bool, bool, int]:
            joins = holders.isdisjoint(self._state.replicas_on([host]))
            side = told.get(host, (False, ""))
            return joins, side, host in self.weak, not self.is_heard(host), count[host]

        chosen: dict[str, str] = {}
        for one, other in known:
            if one not in chosen and other not in chosen:
                far, end = sorted((one, other), key=dispensable)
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

    def _ask(
        self, targets: list[str], probed: set[str], polls: dict[str, Poll], now_s: float
    ) -> list[Send]:
        """Asks are renewed all together, so that each witness gets one for all its targets."""
        if now_s - self._renewed_at_s >= self._roster.timing.settle_s / 2:
            self._renewed_at_s, self._asked = now_s, set()
        due = [host for host in targets[:MAX_TARGETS] if host not in self._asked]
        checks, handshakes = defaultdict[str, list[str]](list), defaultdict[str, list[str]](list)
        for target in due:
            for witness in self._witnesses(target, PANEL) if target in polls else ():
                checks[witness].append(target)
            witnesses = list(self._witnesses(target, WITNESSES))
            for witness, control in zip(witnesses, witnesses[1:] + witnesses[:1], strict=True):
                checks[witness] += [target] if target in probed and target not in polls else []
                if control != witness and target not in self.reached and target not in polls:
                    handshakes[witness] += [control, target]
                self._asked.add(target)
        return [
            Send(witness, Ask(check=tuple(checks[witness]), handshake=tuple(handshakes[witness])))
            for witness in checks
        ]

    def _witnesses(self, target: str, count: int) -> Iterator[str]:
        taken = {target}
        for host in self._panels.candidates(target, count):
            unfit = host in self.cut_off or host in self._unplugged or host in self._state.aside
            if host not in taken and self.is_heard(host) and not unfit:
                taken.add(host)
                yield host
                if len(taken) > min(count, len(self._state.known) - 1):
                    return
