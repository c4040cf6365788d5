"""Drafts the records that order and close diagnoses, and asks agents for their tests.

Nothing waits for a diagnosis but a fenced host. Its partners, and any spare that is being tested,
stay in the pool: a plan takes them as it likes, and they then drop out. A failure is recorded as
soon as it is heard, and no member waits long for another's site command. All that one coordinator
keeps here are timers and the cuts that it has seen. One that has not watched a whole diagnosis
cannot rule out a cut, so its predecessor's death can only delay a conviction.
"""

from collections.abc import Callable, Container, Sequence
from math import inf
from typing import Protocol

from firstfault import records
from firstfault.effects import Now, Send
from firstfault.job.diagnosis import LAPSE_S, Conclusion, Test
from firstfault.observe.recorded import Recorded
from firstfault.observe.roster import Roster
from firstfault.pool.diagnoses import Diagnosis, Wanted
from firstfault.pool.hosts import Hosts
from firstfault.pool.standing import is_fenced
from firstfault.pool.trial import Pair, Trial
from firstfault.wire.messages import Ask

PARTNERS = 2
MAX_OPEN = 64
# For ranks to end or a port to come back, and the longest rest after tests that showed nothing.
PATIENCE_S = 600.0
TOGETHER_S = 2.0  # site commands that end within this time share one record
MISSED_ITS_RELEASE = "its agent was away at its release, which may have covered a new fatal record"


class Pooled(Recorded, Protocol):
    ledger: int
    planned: int
    halt_asked: int
    hosts: Hosts

    def runs_ranks(self, host: str) -> bool: ...


class Conductor:
    def __init__(
        self,
        state: Pooled,
        roster: Roster,
        spares: Callable[[Now], Sequence[str]],
        reached: Callable[[Sequence[str], float], set[str]],
    ) -> None:
        """`spares` gives those that a plan could use, best first.

        `reached` picks the hosts that answer the probes of those that train.
        """
        self._state, self._roster, self._spares, self._reached = state, roster, spares, reached
        self._asked: dict[str, tuple[Test, float]] = {}
        self._waits_since_s: dict[tuple[str, int], float] = {}  # by host, and its tries
        self._unfit_since_s: dict[str, float] = {}  # of fenced hosts that cannot be tested
        # By open diagnosis: whether all its members have answered every probe since it began.
        self._is_uncut: dict[int, bool] = {}
        self._exchanged_at_s: dict[int, float] = {}  # by open diagnosis

    def look(self, now_s: float) -> list[Send]:
        """Each member is asked for its next test, or for its last, so that it goes on telling."""
        diagnoses, sends, asked = self._state.hosts.diagnoses, [], {}
        waiting = ((host, wanted.tries) for host, wanted in diagnoses.queue.items())
        self._waits_since_s = {key: self._waits_since_s.get(key, now_s) for key in waiting}
        unfit = filter(self._why_unfit(now_s), self._state.hosts.standings.aside)
        self._unfit_since_s = {host: self._unfit_since_s.get(host, now_s) for host in unfit}
        self._is_uncut = {n: self._stays_uncut(each, now_s) for n, each in diagnoses.open.items()}
        for diagnosis in diagnoses.open.values():
            trial = self._trial(diagnosis, now_s)
            done = {host: results[-1].test for host, results in trial.results().items()}
            for host, test in (done | trial.next_tests()).items():
                if diagnoses.taking_part.get(host) != diagnosis.number:
                    continue
                last, at_s = self._asked.get(host, (None, -inf))
                if test != last or now_s - at_s >= self._roster.timing.settle_s / 2:
                    sends.append(Send(host, Ask(test=test)))
                    at_s = now_s
                asked[host] = test, at_s
        self._asked = asked
        return sends

    def next_record(self, now: Now) -> records.Record | None:
        """A `Diagnosed` has yet to say what its failures mean for their hosts."""
        diagnoses, since = self._state.hosts.diagnoses, self._exchanged_at_s.items()
        self._exchanged_at_s = {number: at_s for number, at_s in since if number in diagnoses.open}
        if failure := self._failure():
            return failure
        if missed := self._missed_their_release(now):
            return records.QueueDiagnosis(missed, MISSED_ITS_RELEASE, fenced=True)
        for diagnosis in diagnoses.open.values():
            if record := self._progress(diagnosis, now.mono_s):
                return record
        return self._order(now) if diagnoses.queue and len(diagnoses.open) < MAX_OPEN else None

    def _failure(self) -> records.Diagnosed | None:
        """Of a test that needs no other host. Its agent remembers it, so it may come late."""
        state = self._state
        for host in sorted(self._roster.failed_a_test):
            told = self._roster.beats[host].tested
            if diagnosis := state.hosts.unrecorded_failure(host, told, state.ledger):
                trial = Trial(diagnosis, state.ledger, {host: told}, {})
                found = trial.conclusion(host, is_reached=True, was_cut=False, may_retry=False)
                results = {host: trial.results()[host]}
                return records.Diagnosed(diagnosis.number, {host: found}, results)
        return None

    def _progress(
        self, diagnosis: Diagnosis, now_s: float
    ) -> records.Exchanged | records.Diagnosed | None:
        trial = self._trial(diagnosis, now_s)
        busy = trial.next_tests()
        if any(test.kind != "site" for test in busy.values()):
            return None
        done = self._conclusions(diagnosis, trial, busy, now_s)
        has_failure = any(each.outcome == "failed" for each in done.values())
        if done and (has_failure or diagnosis.exchanged or not busy):
            return self._end(diagnosis, trial, done)
        is_long = now_s - self._exchanged_at_s.setdefault(diagnosis.number, now_s) >= TOGETHER_S
        if is_long and not diagnosis.exchanged and len(diagnosis.members) > 1:
            return records.Exchanged(diagnosis.number, trial.results(), trial.gone)
        return None

    def _stays_uncut(self, diagnosis: Diagnosis, now_s: float) -> bool:
        if diagnosis.number not in self._is_uncut:
            results = self._trial(diagnosis, now_s).results().values()
            heard = all(self._roster.is_heard(host, now_s) for host in diagnosis.members)
            if not heard or any(each.test.kind == "peer" for told in results for each in told):
                return False
        probes = (p for h in diagnosis.members for p in self._roster.probes_of(h, now_s).values())
        is_answered = all(probe.result != "silent" for probe in probes)
        return is_answered and self._is_uncut.get(diagnosis.number, True)

    def _missed_their_release(self, now: Now) -> tuple[str, ...]:
        """An agent takes a release to be of every line that it has read by the time it hears."""
        hosts, beats = self._state.hosts, self._roster.beats
        unaware = {
            host
            for host, wall_ns in hosts.lately_released.items()
            if now.wall_ns - wall_ns < PATIENCE_S * 1e9 and not self._state.runs_ranks(host)
            if host not in beats or beats[host].slot < hosts.released[host]
        }
        return tuple(self._roster.agreed_unheard_s(unaware, now.mono_s)) if unaware else ()

    def _order(self, now: Now) -> records.Diagnose | None:
        """The first host that is due, with its pair. Spares make up the numbers, or else others.

        Suspects' ranks end one by one, so the first waits a moment for those that it needs.
        """
        queue, now_s = self._state.hosts.diagnoses.queue, now.mono_s
        free = [h for h in queue if self._is_free(h, now_s) and self._has_rested(h, now_s)]
        if overdue := next((host for host in free if self._is_overdue(host, now_s)), None):
            return self._diagnose([overdue], [])
        idle = [host for host in free if not self._roster.beats[host].duties]
        if not idle:
            return None
        spares = [host for host in self._spares(now) if self._is_free(host, now_s)]
        due = self._due(idle, set(spares), now_s)
        aside = self._state.hosts.standings.aside
        coming = {h for h in free if h in aside and aside[h].standing == "suspect"}.difference(due)
        for host in due:
            pair = queue[host].pair
            hosts = [host, pair] if pair in due else [host]
            partners = [pair] if pair in spares and pair not in due else []
            partners += self._partners(host, [h for h in spares if h != pair and h not in queue])
            others = (other for other in due if other not in hosts and not queue[other].pair)
            hosts += list(others)[: max(0, PARTNERS + 1 - len(hosts) - len(partners))]
            is_short = len(hosts) + len(partners) <= PARTNERS
            awaits_one = pair in coming or (is_short and coming)
            if not awaits_one or self._waited_s(host, now_s) >= LAPSE_S:
                return self._diagnose(hosts, partners)
        return None

    def _partners(self, host: str, spares: list[str]) -> list[str]:
        """Spares often share a switch, whose fault passes for the host's if both are behind it.

        So one is the host's nearest neighbour in the job's list, if any of those is idle.
        """
        at = {each: index for index, each in enumerate(self._state.job.hosts)}
        listed = sorted(filter(at.__contains__, spares), key=lambda h: abs(at[h] - at.get(host, 0)))
        others = [*(h for h in reversed(spares) if h not in at), *listed]
        return list(dict.fromkeys([*listed[:1], *others]))[:PARTNERS]

    def _due(self, idle: list[str], spares: set[str], now_s: float) -> list[str]:
        """Suspects come first. An absent host returns to the pool before it is tested.

        A fenced host that stays out of reach is tested all the same, since it may fail by itself.
        """
        hosts, roster = self._state.hosts, self._roster
        queue, aside = hosts.diagnoses.queue, hosts.standings.aside
        fenced = [h for h in idle if is_fenced(aside.get(h)) and not roster.beats[h].unplugged]
        reached = self._reached([h for h in fenced if aside[h].standing == "suspect"], now_s)
        ready = spares.union(h for h in fenced if self._waited_s(h, now_s) >= PATIENCE_S)
        if not self._state.running:  # the last job's holders are no spares, and are as idle
            ready.update(h for h in idle if h not in aside and not queue[h].incident)
        others = (h for h in idle if h not in reached and (queue[h].requested or h in ready))
        return [*(host for host in fenced if host in reached), *others]

    def _diagnose(self, hosts: list[str], partners: list[str]) -> records.Diagnose:
        incarnations = {host: self._roster.beats[host].incarnation for host in hosts + partners}
        return records.Diagnose(tuple(hosts), tuple(partners), incarnations)

    def _trial(self, diagnosis: Diagnosis, now_s: float) -> Trial:
        beats, members = self._roster.beats, diagnosis.members
        unheard_s = self._roster.agreed_unheard_s(members, now_s)
        whys = ((h, self._why_gone(h, diagnosis, unheard_s.get(h, 0.0), now_s)) for h in members)
        told = {host: beats[host].tested for host in members if host in beats}
        return Trial(diagnosis, self._state.ledger, told, {h: why for h, why in whys if why})

    def _why_gone(self, host: str, diagnosis: Diagnosis, unheard_s: float, now_s: float) -> str:
        state, beat = self._state, self._roster.beats.get(host)
        if self._state.runs_ranks(host):
            return "it was given a place"
        if state.hosts.diagnoses.taking_part.get(host) != diagnosis.number:
            return "it helps with another diagnosis"
        if unheard_s > LAPSE_S or not (beat or host in state.known):
            return "its agent is not heard"
        if beat is None or not self._roster.is_heard(host, now_s):
            return ""  # other coordinators may know better
        if beat.incarnation != diagnosis.order.incarnations[host]:
            return "its agent restarted"
        if beat.unplugged:
            return "a port of its is down"
        return "its ranks have yet to end" if beat.duties else ""

    def _conclusions(
        self, diagnosis: Diagnosis, trial: Trial, busy: Container[str], now_s: float
    ) -> dict[str, Conclusion]:
        aside = self._state.hosts.standings.aside
        reached, conclusions = self._reached(diagnosis.members, now_s), {}
        is_uncut = self._is_uncut.get(diagnosis.number) and reached.issuperset(diagnosis.members)
        spares = {host for host in diagnosis.members if host not in self._state.job.hosts}
        for host, wanted in (each for each in diagnosis.wanted.items() if each[0] not in busy):
            conclusions[host] = trial.conclusion(
                host,
                is_reached=host in reached,
                was_cut=not is_uncut,
                may_retry=is_fenced(aside.get(host)) and not wanted.tries,
                far=() if host in spares else spares,
            )
            if self._is_overdue(host, now_s):
                why = f"{self._why_unfit(now_s)(host)} after {PATIENCE_S / 60:g} minutes"
                conclusions[host] = Conclusion("failed", why)
        return conclusions

    def _end(
        self, diagnosis: Diagnosis, trial: Trial, conclusions: dict[str, Conclusion]
    ) -> records.Diagnosed:
        beats = self._roster.beats
        passed = {h: diagnosis.wanted[h] for h, c in conclusions.items() if c.outcome == "passed"}
        named = (_pair(host, wanted) for host, wanted in passed.items() if wanted.of_a_path)
        unrefuted = (p for p in named if not ({*p} <= {*trial.results()} and _passes(trial, p)))
        return records.Diagnosed(
            diagnosis.number,
            conclusions,
            trial.results(),
            paths=tuple(sorted({*trial.paths(), *unrefuted})),
            links_to_ns={h: beats[h].wall_ns for h, wanted in passed.items() if wanted.of_a_link},
        )

    def _why_unfit(self, now_s: float) -> Callable[[str], str]:
        """For a fenced host that is heard: what of its own keeps it from being tested."""

        def why(host: str) -> str:
            aside = self._state.hosts.standings.aside.get(host)
            if not (aside and is_fenced(aside) and self._roster.is_heard(host, now_s)):
                return ""
            beat = self._roster.beats[host]
            if beat.duties and not self._state.runs_ranks(host):
                return "its ranks could not be ended" if self._was_told_to_end(host) else ""
            return "a port was still down" if beat.unplugged and aside.counts else ""

        return why

    def _was_told_to_end(self, host: str) -> bool:
        """With no quorum, an agent is heard and gets no orders."""
        state = self._state
        slot = state.halt_asked if host in state.view.halted else state.planned
        return host in self._unfit_since_s or self._roster.beats[host].slot >= slot

    def _is_overdue(self, host: str, now_s: float) -> bool:
        return now_s - self._unfit_since_s.get(host, now_s) >= PATIENCE_S

    def _has_rested(self, host: str, now_s: float) -> bool:
        tries = self._state.hosts.diagnoses.queue[host].tries
        return self._waited_s(host, now_s) >= min(2 ** min(tries, 16) - 1, PATIENCE_S)

    def _waited_s(self, host: str, now_s: float) -> float:
        tries = self._state.hosts.diagnoses.queue[host].tries
        return now_s - self._waits_since_s.get((host, tries), now_s)

    def _is_free(self, host: str, now_s: float) -> bool:
        is_taken = self._state.runs_ranks(host) or host in self._state.hosts.diagnoses.taking_part
        return not is_taken and self._roster.is_heard(host, now_s)


def _pair(host: str, wanted: Wanted) -> Pair:
    return min(host, wanted.pair), max(host, wanted.pair)


def _passes(trial: Trial, pair: Pair) -> bool:
    return trial.outcome(pair) == "passed"
