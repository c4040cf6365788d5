"""How a full restart comes to load a checkpoint of which its writers have not told the ledger.

Only the folder knows of it, and the folder cannot tell when a plan was made. Two things show that a
checkpoint is from before the plan, with no clock:

- Another host has seen it there. While a writer is silent, other hosts' agents are asked to look.
  A plan waits for one look to end, unless every writer has been heard since its verdict or request.
  A coordinator that hears no host learns of no look, so it makes no such plan. A plan also waits
  for one if a writer says that it may thin its checkpoints, since it spares what a look has marked.
- Its writers had ended. Each signs its checkpoint, and a plan that follows a reboot lists those
  whose agents have said so. A host that is silent may be running still, so it is not listed.

If no host can look, the plan goes ahead in the end, and lists the silent writer as `UNSEEN`. Its
ranks then refuse to start if that writer has saved a later checkpoint, since nobody knows when.

A look also marks a rollback in the folder, since the job may end before any new rank has joined.
"""

from collections.abc import Mapping
from math import inf

from firstfault.attribution.case import name_hosts
from firstfault.attribution.verdict import Verdict
from firstfault.effects import Send
from firstfault.observe.roster import Roster
from firstfault.recovery.state import JobState
from firstfault.wire.messages import Ask, Heartbeat

LOOKERS = 3  # at a time, and in turn, since a host may lack the mount
LOOK_BEATS = 4  # for an ask to go out, and the heartbeat with its answer to come back
FRESH_LOOK_S = 300.0  # well within the time after a mark for which `rank.thinning` spares all


class Lookouts:
    def __init__(self, state: JobState, roster: Roster) -> None:
        self._state, self._roster = state, roster
        self._asked_at_s, self._turn = -inf, 0

    def asks(self, now_s: float) -> list[Send]:
        state, roster = self._state, self._roster
        is_due = now_s - self._asked_at_s >= roster.timing.heartbeat_s
        if not (is_due and state.running and state.job.elastic):
            return []
        is_rolling_back = 0 < state.view.rollback == state.view.lineage and not state.has_trained
        unheard = (h for h in state.writers if not roster.is_heard(h, now_s))
        if not (self._thinners() or is_rolling_back or any(map(state.runs_ranks, unheard))):
            return []
        path = self._path()
        heard = [host for host in state.known if path and roster.is_heard(host, now_s)]
        self._asked_at_s, self._turn = now_s, self._turn + LOOKERS
        turns = range(self._turn, self._turn + min(LOOKERS, len(heard)))
        return [Send(heard[at % len(heard)], Ask(look_in=path)) for at in turns]

    def why_wait(self, since_s: float, now_s: float) -> str:
        """Why a full restart that has been due since then might not name the last checkpoint."""
        if self._state.job.elastic and self._roster.is_deaf(now_s):
            return "no host is heard, and one may have saved a later checkpoint"
        thinners = self._thinners()
        if thinners and self._path() and self._looked_s(now_s) > FRESH_LOOK_S:
            return f"{name_hosts(thinners)} may delete the checkpoint, until another host marks it"
        silent = self._awaited(since_s, now_s)
        return f"{name_hosts(silent)} may have just saved a checkpoint" if silent else ""

    def unseen(self, now_s: float) -> list[str]:
        """The writers that are silent, with no look made in all that silence."""
        state, roster = self._state, self._roster
        writers = filter(state.runs_ranks, state.writers) if state.job.elastic else ()
        silent = sorted(host for host in writers if not roster.is_heard(host, now_s))
        looked_s = self._looked_s(now_s) if silent else inf
        return [host for host in silent if looked_s >= roster.silent_s(host, now_s)]

    def _thinners(self) -> list[str]:
        beats = self._roster.beats.standing
        return sorted(
            host for host in self._state.writers if host in beats and beats[host].may_thin
        )

    def _awaited(self, since_s: float, now_s: float) -> list[str]:
        """The writers that have been silent since then, with no look made in all that silence."""
        state, roster = self._state, self._roster
        writers = filter(state.runs_ranks, state.writers) if state.job.elastic else ()
        # One that this coordinator has never heard is silent since it began to listen.
        listened_s = now_s - roster.listening_since_s
        silent_s = {
            h: roster.silent_s(h, now_s) if h in roster.beats else listened_s for h in writers
        }
        if not (any(now_s - since_s < each for each in silent_s.values()) and self._path()):
            return []
        least_s = roster.patience_s + LOOK_BEATS * roster.timing.heartbeat_s
        looked_s = min(roster.patience_s + self._looked_s(now_s), state.job.policy.join_timeout_s)
        limit_s = max(least_s, looked_s)
        return sorted(h for h, for_s in silent_s.items() if now_s - since_s < for_s < limit_s)

    def _looked_s(self, now_s: float) -> float:
        """Since the start of the latest look that has ended."""
        roster = self._roster
        ages_s = (
            beat.looked_s + roster.silent_s(host, now_s)
            for host, beat in roster.beats.standing.items()
            if beat.looked_s is not None and not roster.may_be_backlog(host, now_s)
        )
        return min(ages_s, default=inf)

    def _path(self) -> bytes:
        """The ledger learns it with the job's first step, and heartbeats have it from `join` on."""
        state, beats = self._state, self._roster.beats.standing.values()
        told = (beat.checkpoint_path for beat in beats if beat.begun == state.begun)
        return state.checkpoint_path or next(filter(None, told), state.job.checkpoints.encode())


def reboots(state: JobState, due: Mapping[int, Verdict]) -> list[int]:
    """The incidents that this lineage has not got over. Some may have had a partial plan."""
    ours = (i for i in state.unsettled.values() if not i.plan or i.plan.epoch > state.view.lineage)
    verdicts = {each.number: each.verdict for each in ours} | dict(due)
    return [n for n, each in verdicts.items() if any(f.trouble == "lost" for f in each.findings)]


def ended_below(host: str, beat: Heartbeat, state: JobState) -> int | None:
    """The lowest generation that runs on the host, or may yet. None until its agent can tell."""
    if beat.ledger != state.ledger or beat.slot < state.planned:
        return None
    view = state.view
    placed = {(r, view.generation(r)) for r in state.replicas_on([host]) if r not in view.parked}
    ended = {(duty.replica, duty.generation) for duty in beat.duties if duty.has_ended}
    running = placed.union((duty.replica, duty.generation) for duty in beat.duties) - ended
    return min((generation for _, generation in running), default=view.epoch + 1)
