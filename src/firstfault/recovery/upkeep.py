"""What to record when nothing has failed: the job's start, admissions, refills."""

from collections.abc import Collection, Iterable

from firstfault.effects import Now
from firstfault.job.spec import Job
from firstfault.job.view import Checkpoint
from firstfault.recovery import records, returns
from firstfault.recovery.comebacks import Comebacks
from firstfault.recovery.ending import INQUIRY_WAIT_S, VERDICT_WAIT_S, phases_of
from firstfault.recovery.planner import MAX_HEALING_RETRIES, Hold, Planner, begin, healing_retries
from firstfault.recovery.records import Plan, Record
from firstfault.recovery.roster import Roster
from firstfault.recovery.state import JobState

CHECKPOINT_EVERY_S = 2.0  # at most. Ranks prune only what such a record has superseded
SLOW_HEALING = 3  # a replica whose hosts are all in touch gets this many deadlines


class Upkeep:
    def __init__(self, state: JobState, roster: Roster, job: Job | None) -> None:
        self._state, self._roster, self._first_job = state, roster, job
        self._comebacks = Comebacks(state, roster)
        self.volunteers: dict[str, None] = {}  # unknown hosts that ask to be spares
        self.checkpointed_at_s = -CHECKPOINT_EVERY_S
        self.waiting_for = ""
        self._missing = list(job.hosts) if job else []
        self._first_heard_s: float | None = None
        self._healing_since_s: dict[tuple[int, int], float] = {}  # by replica and view
        self._dead_since_s: dict[tuple[int, int], float] = {}  # of those, the ones with a rank gone
        self._trained_since_s: float | None = None

    def next_record(self, suspected: Collection[str], now: Now) -> Record | None:
        state, now_s = self._state, now.mono_s
        self.waiting_for = ""
        if not state.begun:
            return self._begin_first_job(now_s)
        if joining := tuple(host for host in self.volunteers if host not in state.known):
            return records.AddSpares(joining)
        self.volunteers.clear()
        if returned := returns.next_record(state, self._roster, now_s):
            return returned
        if not state.running:
            self.waiting_for = f"the job has {state.ended}; run `firstfault start` for another"
            return None
        return (
            self._healed(now_s)
            or self._comebacks.next_record(suspected, now_s)
            or self._admit(suspected)
            or self._replan(suspected, now)
            or self._checkpoint(now_s)
        )

    def begin(self, job: Job, restore: Checkpoint | None, now_s: float) -> records.Begin | Hold:
        roster = self._roster
        other_code = {
            host for host, beat in roster.beats.items() if job.code not in ("", beat.code)
        }
        spares = [host for host in job.spares if roster.is_ready_spare(host, job.code, now_s)]
        return begin(job, restore, other_code | self._state.standings.unplaceable, spares)

    def _begin_first_job(self, now_s: float) -> Record | None:
        job, beats = self._first_job, self._roster.beats
        if job is None:
            self.waiting_for = "no job is configured; run `firstfault start`"
            return None
        if beats and self._first_heard_s is None:
            self._first_heard_s = now_s
        waited_s = now_s - self._first_heard_s if self._first_heard_s is not None else 0.0
        missing = self._missing = [host for host in self._missing if host not in beats]
        if missing and waited_s < job.policy.join_timeout_s:
            self.waiting_for = f"{len(missing)} hosts have not joined, {missing[0]} among them"
            return None
        record = self.begin(job, None, now_s)
        if isinstance(record, Hold):
            self.waiting_for = record.reason
            return None
        return record

    def _phases(self, replica: int) -> dict[str, str]:
        return phases_of(replica, self._state, self._roster)

    def _healed(self, now_s: float) -> Record | None:
        state = self._state
        joined = sorted(filter(state.view.trains, state.unproven))
        # A step needs every rank of the view, so one host that has trained speaks for the rest.
        healed = tuple(r for r in joined if "training" in self._phases(r).values())
        if not healed:
            self._trained_since_s = None
            return None
        if self._trained_since_s is None:
            self._trained_since_s = now_s
        patient = now_s - self._trained_since_s < self._roster.patience_s
        return None if patient and len(healed) < len(joined) else records.Healed(healed)

    def _admit(self, suspected: Collection[str]) -> Record | None:
        state = self._state
        ready = {
            replica
            for replica in state.view.healing
            if all(
                phase == "ready" and host not in suspected
                for host, phase in self._phases(replica).items()
            )
        }
        whole = tuple(r for r in sorted(ready) if state.topology.closure([r]) <= ready)
        return records.Admit(whole) if whole and not state.view.stopping else None

    def _replan(self, suspected: Collection[str], now: Now) -> Record | None:
        state, view, now_s = self._state, self._state.view, now.mono_s
        keys = [(replica, state.since.get(replica, 0)) for replica in view.healing]
        self._healing_since_s = {key: self._healing_since_s.get(key, now_s) for key in keys}
        dead = (key for key in keys if self._hosts_down(key[0]))
        self._dead_since_s = {key: self._dead_since_s.get(key, now_s) for key in dead}
        frozen = state.paused or state.job.policy.observe_only or view.stopping
        if frozen or not (view.parked or view.healing):
            return None
        supply = self._roster.supply(state, now)
        if vacant := set(view.parked) - state.stopped:
            if plan := Planner(state, supply, {}).for_refill():
                return records.Replan(plan)
            self.waiting_for = f"no spare is ready for replica {min(vacant)}"
        for key, since_s in self._healing_since_s.items():
            replica = key[0]
            stuck = self._stuck_hosts(replica, now_s - since_s, now_s)
            rules_have_it = any(host in suspected for host in self._phases(replica))
            rules_have_it |= replica in state.sitting  # the others count as waiting on it
            # A suspicion that has come to nothing by now never will, as the job trains on.
            rules_have_it &= now_s - since_s < self._patience_s
            # A rank that exits on a network error is a victim, and may get no verdict. It will
            # never heal, so it needs neither a deadline nor a spare to be worth starting again.
            dead_s = now_s - self._dead_since_s.get(key, now_s)
            if dead_s >= (INQUIRY_WAIT_S if rules_have_it else VERDICT_WAIT_S):
                down = self._movable(self._hosts_down(replica))
                retry = Planner(state, supply, {}).for_dead_healing(replica, down)
            elif stuck and supply.spares and not rules_have_it:
                retry = Planner(state, supply, {}).for_stalled_healing(replica, stuck)
            else:
                continue
            if isinstance(retry, Plan):
                return records.Replan(retry)
        return None

    @property
    def _deadline_s(self) -> float:
        timing = self._state.job.timing
        return 2 * (timing.resync_s + timing.stall_limit_s)

    @property
    def _patience_s(self) -> float:
        return SLOW_HEALING * (self._deadline_s + self._state.job.timing.collective_timeout_s)

    def _stuck_hosts(self, replica: int, healing_s: float, now_s: float) -> list[str]:
        """Hosts that keep a replica from healing without any fault that the rules can see."""
        state, deadline_s = self._state, self._deadline_s
        if healing_s < deadline_s or healing_retries(state, replica) >= MAX_HEALING_RETRIES:
            return []
        late = self._movable(h for h, phase in self._phases(replica).items() if phase != "ready")
        lost = [host for host in late if self._roster.silent_s(host, now_s) >= deadline_s]
        return lost or (late if healing_s >= SLOW_HEALING * deadline_s else [])

    def _hosts_down(self, replica: int) -> list[str]:
        """An exit counts in whichever view it is reported, as a rank that heals acts in none."""
        beats, current = self._roster.beats, (replica, self._state.view.generation(replica))
        return [
            host
            for host in self._phases(replica)
            for duty in (beats[host].duties if host in beats else ())
            if duty.phase == "down" and (duty.replica, duty.generation) == current
        ]

    def _movable(self, hosts: Iterable[str]) -> list[str]:
        """Replacing a host that also serves a live replica would restart that one too."""
        state = self._state
        healing, replicas_at = set(state.view.healing), state.topology.replicas_at
        return [host for host in hosts if replicas_at(state.places[host]) <= healing]

    def _checkpoint(self, now_s: float) -> Record | None:
        latest = self._roster.checkpoint
        due = now_s - self.checkpointed_at_s >= CHECKPOINT_EVERY_S
        newer = latest and (self._state.checkpoint is None or latest > self._state.checkpoint)
        folder = self._roster.checkpoint_folder
        return records.Checkpointed(latest, folder) if latest and newer and due else None
