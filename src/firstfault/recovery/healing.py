"""Restarts a replica that fails to heal, when no verdict is going to say why.

| The replica | Is restarted |
|---|---|
| Has a rank that exited | After a short wait for a verdict, with or without a spare |
| Has a host that says why it starts no rank | At once, with or without a spare |
| Was never started, for want of an agent | After `join_timeout_s`, if there is a spare |
| Has a host that is unheard | At its deadline, if there is a spare |
| Is only slow | After `SLOW_HEALING` deadlines, if there is a spare |

A rank that exits on a network error is a victim, and may get no verdict. It will never heal, so it
needs neither a deadline nor a spare to be worth starting again. `retries` limits the tries.
"""

from collections.abc import Collection, Iterable
from dataclasses import dataclass

from firstfault.observe.roster import Roster
from firstfault.observe.supply import Supply
from firstfault.records import Plan
from firstfault.recovery.ending import INQUIRY_WAIT_S, VERDICT_WAIT_S, phases_of
from firstfault.recovery.planner import Planner
from firstfault.recovery.retries import MAX_HEALING_RETRIES, Hold
from firstfault.recovery.sit_out.core import UNSTARTED
from firstfault.recovery.state import JobState

SLOW_HEALING = 3  # a replica whose hosts are all in touch gets this many deadlines


@dataclass
class _Attempt:
    """One replica's healing, from the view in which it last left, on this coordinator's clock."""

    view: int
    began_s: float
    exited_s: float | None = None  # since when a rank of it has been gone


class StalledHealing:
    def __init__(self, state: JobState, roster: Roster) -> None:
        self._state, self._roster = state, roster
        self._attempts: dict[int, _Attempt] = {}  # by replica
        self._echoes: dict[str, tuple[int, float]] = {}  # each host's latest, and when it was seen

    def look(self, now_s: float) -> None:
        for host, to_ns in self._state.echoed.items():
            if self._echoes.get(host, (None, 0.0))[0] != to_ns:
                self._echoes[host] = to_ns, now_s
        earlier, self._attempts = self._attempts, {}
        for replica in self._state.view.healing:
            view, attempt = self._state.replicas.since(replica), earlier.get(replica)
            if attempt is None or attempt.view != view:
                attempt = _Attempt(view, now_s)
            if not self._hosts_down(replica):
                attempt.exited_s = None
            elif attempt.exited_s is None:
                attempt.exited_s = now_s
            self._attempts[replica] = attempt

    def plan(self, suspected: Collection[str], supply: Supply, now_s: float) -> Plan | None:
        retries = (self._retry(replica, suspected, supply, now_s) for replica in self._attempts)
        return next((each for each in retries if isinstance(each, Plan)), None)

    def _retry(
        self, replica: int, suspected: Collection[str], supply: Supply, now_s: float
    ) -> Plan | Hold | None:
        attempt = self._attempts[replica]
        healing_s = now_s - attempt.began_s
        may_get_a_verdict = self._may_get_a_verdict(replica, healing_s, suspected)
        wait_s = INQUIRY_WAIT_S if may_get_a_verdict else VERDICT_WAIT_S
        if not any(host in suspected for host in self._phases(replica)):  # nor will be, by then
            wait_s = min(wait_s, self._state.job.timing.stall_limit_s + VERDICT_WAIT_S)
            if self._died_of_an_echo(replica, now_s):
                wait_s = VERDICT_WAIT_S
        if attempt.exited_s is not None and now_s - attempt.exited_s >= wait_s:
            down = self._movable(self._hosts_down(replica))
            return Planner(self._state, supply, {}).for_dead_healing(replica, down)
        unstarted = (host for host, phase in self._phases(replica).items() if phase == "absent")
        unfit = self._movable(host for host in unstarted if host in supply.unfit)
        if unfit and replica not in self._state.replicas.sitting and not may_get_a_verdict:
            return Planner(self._state, supply, {}).for_stalled_healing(replica, unfit)
        stuck = [] if may_get_a_verdict else self._stuck_hosts(replica, healing_s, now_s)
        if (stuck := stuck or self._never_started(replica, now_s)) and supply.spares:
            return Planner(self._state, supply, {}).for_stalled_healing(replica, stuck)
        return None

    def _died_of_an_echo(self, replica: int, now_s: float) -> bool:
        """Another host's dead GPU explains that, and has had its verdict."""
        echoes = (self._echoes[host] for host in self._hosts_down(replica) if host in self._echoes)
        return any(now_s - seen_at_s < INQUIRY_WAIT_S for _, seen_at_s in echoes)

    def _may_get_a_verdict(
        self, replica: int, healing_s: float, suspected: Collection[str]
    ) -> bool:
        """A suspicion that has long come to nothing never will, since the job trains on."""
        patience_s = SLOW_HEALING * (self._deadline_s + self._state.job.timing.collective_timeout_s)
        is_suspected = any(host in suspected for host in self._phases(replica))
        is_waited_on = replica in self._state.replicas.sitting
        return (is_suspected or is_waited_on) and healing_s < patience_s

    @property
    def _deadline_s(self) -> float:
        timing = self._state.job.timing
        return 2 * (timing.resync_s + timing.stall_limit_s)

    def _phases(self, replica: int) -> dict[str, str]:
        return phases_of(replica, self._state, self._roster)

    def _stuck_hosts(self, replica: int, healing_s: float, now_s: float) -> list[str]:
        """Hosts that keep a replica from healing without any fault that the rules can see."""
        state, deadline_s = self._state, self._deadline_s
        if healing_s < deadline_s or state.replicas[replica].healing_retries >= MAX_HEALING_RETRIES:
            return []
        late = self._movable(h for h, phase in self._phases(replica).items() if phase != "ready")
        unheard_s = self._roster.agreed_unheard_s(late, now_s)
        lost = [host for host in late if unheard_s.get(host, 0.0) >= deadline_s]
        return lost or (late if healing_s >= SLOW_HEALING * deadline_s else [])

    def _never_started(self, replica: int, now_s: float) -> list[str]:
        """No verdict names a host that is up and runs nothing."""
        sat_out, limit_s = (
            self._state.replicas[replica].sat_out,
            self._state.job.policy.join_timeout_s,
        )
        hosts = sat_out.hosts if sat_out and UNSTARTED in sat_out.reason else ()
        unheard_s = self._roster.agreed_unheard_s(hosts, now_s) if hosts else {}
        return self._movable(h for h in self._phases(replica) if unheard_s.get(h, 0.0) >= limit_s)

    def _hosts_down(self, replica: int) -> list[str]:
        """An exit counts in whichever view it is reported, as a rank that heals acts in none."""
        view = self._state.view
        beats, current = self._roster.beats.standing, (replica, view.generation(replica))
        return [
            host
            for host in self._phases(replica)
            for duty in (beats[host].duties if host in beats else ())
            if duty.phase == "down" and (duty.replica, duty.generation) == current
        ]

    def _movable(self, hosts: Iterable[str]) -> list[str]:
        """Replacing a host that also serves a live replica would restart that one too."""
        state = self._state
        out = {*state.view.healing, *state.view.parked}
        return [host for host in hosts if state.replicas_on([host]) <= out]
