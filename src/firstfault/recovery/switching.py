"""When a plan switches replicas to their prepared successors: just as they begin a step.

That plan is like any other, and takes effect at once. The original loses only the start of an
attempt, whose batch is dealt again. The successor runs that same step, as its witness, and the
others wait for as long as it began late. So a switch at a bad moment costs time, and nothing else.
"""

from collections.abc import Collection
from math import inf

from firstfault.observe.roster import Roster
from firstfault.observe.supply import Supply
from firstfault.recovery.preparing import Block, allowed_s, can_be_prepared
from firstfault.recovery.replicas import BEFORE_A_STEP, State
from firstfault.recovery.state import JobState
from firstfault.wire.messages import QUICK_STEP_S, Duty

JUST_BEGUN_S = 0.3
MAX_MISSED_STEPS = 4  # as when news comes late. Any moment will then do
SETTLES_TO_BE_READY = 3  # for a host that has just come to the pool, which the job must reach first


class Switches:
    def __init__(self, state: JobState, roster: Roster) -> None:
        self._state, self._roster = state, roster
        self._ready_at: dict[Block, int] = {}  # the job's step when its successor was seen to be
        self._begun: dict[Block, tuple[int, float]] = {}  # its latest step, and when it began that
        self._changed = 0, 0.0  # the latest view, and when it was first seen

    def due(self, moving: Collection[Block], supply: Supply, now_s: float) -> list[Block]:
        """As many as leave `min_replicas` holding the state."""
        state, roster = self._state, self._roster
        prepared = [each for each in state.successors.open if each.replicas in moving]
        self._begun = {each.replicas: self._latest_step(each.replicas) for each in prepared}
        self._ready_at = {
            each.replicas: self._ready_at.get(each.replicas, roster.step)
            for each in prepared
            if supply.prepared.get(each.ticket) in ("waiting", "ready")
        }
        ready = [block for block in self._ready_at if self._is_in_a_step(block)]
        is_copying = state.replicas.that_are(*BEFORE_A_STEP)  # which a regroup would undo
        if is_copying or not any(self._is_the_moment(block, now_s) for block in ready):
            return []
        due, spare = [], len(state.replicas.holders) - state.job.min_replicas
        for block in ready:
            if len(block) <= spare:
                due.append(block)
                spare -= len(block)
        return due

    def _is_the_moment(self, block: Block, now_s: float) -> bool:
        roster, (step, at_s) = self._roster, self._begun[block]
        is_quick = roster.motion.step_s(roster.timing) < 2 * QUICK_STEP_S
        if roster.step - self._ready_at[block] > (0 if is_quick else MAX_MISSED_STEPS):
            return True
        return step >= roster.step and now_s - at_s <= JUST_BEGUN_S

    def _is_in_a_step(self, block: Block) -> bool:
        """One that has stopped gets its verdict first, and one that evaluates gets to finish."""
        trains = self._state.replicas[block[0]].state is State.TRAINING
        return trains and all(
            duty.phase == "training" and not (duty.between_steps or duty.has_stopped)
            for duty in self._duties(block).values()
        )

    def _latest_step(self, block: Block) -> tuple[int, float]:
        duties, known = self._duties(block), self._begun.get(block)
        step = min((duty.step - duty.between_steps for duty in duties.values()), default=-1)
        if known is None or step <= known[0]:
            return known or (step, -inf)
        return step, max(map(self._roster.heard_at_s, duties))

    def _duties(self, block: Block) -> dict[str, Duty]:
        """Of its first replica, less those of hosts that have not told of the last few steps."""
        state, roster = self._state, self._roster
        hosts = (state.view.holder(state.job, p) for p in state.topology.places_of(block[0]))
        told = ((host, roster.duty(host, block[0], state)) for host in hosts)
        return {h: duty for h, duty in told if duty and duty.step + MAX_MISSED_STEPS >= roster.step}

    def may_yet_come(self, blocks: Collection[Block], supply: Supply, now_s: float) -> bool:
        """Whether one has a successor, or waiting may give it one."""
        state, roster = self._state, self._roster
        if self._changed[0] != state.view.number:
            self._changed = state.view.number, now_s
        if roster.is_deaf(now_s) or any(state.view.preparation_of(b[0]) for b in blocks):
            return True
        waited_s = now_s - max(self._changed[1], roster.listening_since_s)
        if waited_s > allowed_s(state) or not any(can_be_prepared(state, b) for b in blocks):
            return False
        is_away = any(state.replicas[block[0]].state is not State.TRAINING for block in blocks)
        unready = set(state.pool()).difference(supply.spares)
        is_too_soon = bool(unready) and waited_s < SETTLES_TO_BE_READY * roster.timing.settle_s
        return is_away or is_too_soon or any(self._is_getting_ready(h, now_s) for h in unready)

    def _is_getting_ready(self, host: str, now_s: float) -> bool:
        """Its ranks are ending, or its health check is running."""
        if not self._roster.is_heard(host, now_s):
            return False
        beat = self._roster.beats[host]
        return not (beat.broken or beat.unplugged) and (bool(beat.duties) or not beat.healthy)
