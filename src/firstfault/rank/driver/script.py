"""The training thread, as the driver sees it: where it waits, and what it is answered.

A *lap* ends each time that a loop is left. A script that is some laps behind the job, because its
replica was away, is let through those at once.
"""

from typing import Literal

from firstfault.rank.driver import effects
from firstfault.rank.driver.messages import Checked
from firstfault.rank.driver.regroup import NOTHING, NOWHERE, UNALIGNED, Claim, Settlement
from firstfault.rank.driver.saves import Saves
from firstfault.rank.driver.state import State, Sum
from firstfault.rank.driver.tree import Exchange

Wait = Literal["start", "offer", "leave"]


class ProtocolError(RuntimeError):
    """The shell acted out of turn. Going on could fork the replicas."""


class Script:
    def __init__(self, exchange: Exchange) -> None:
        self._exchange = exchange
        self.state, self.saves = State(), Saves()
        self.waits: Wait | None = None
        self._has_started = self._begins_again = False
        self._laps = 0  # its own
        self.passed_laps = 0  # the job's, as far as this rank may follow it
        self.trained_laps = 0  # the job's, when this rank last reduced
        # How it asked to leave.
        self.leave_saves = self.leave_gathers = False
        self.leave_digest: int | None = None
        self.leavers: set[tuple[int, int, int]] = set()  # a view, a vote's seq and a rank

    @property
    def is_parked(self) -> bool:
        """Whether it is at a point where its state may be overwritten."""
        return self.waits == "offer" or self.waits == "leave"

    @property
    def is_overtaken(self) -> bool:
        return self._laps < self.passed_laps

    def wait_in(self, call: Wait) -> None:
        state = self.state
        is_due = self._has_started != (call == "start") and state.applied == state.decided.step
        if self.waits or not is_due:
            raise ProtocolError(f"rank {self._exchange.sender.rank} called {call} out of turn")
        self.waits, self._has_started = call, True

    def leave(self, save: bool, digest: int | None, gather: bool) -> None:
        self.wait_in("leave")
        self.leave_saves, self.leave_digest, self.leave_gathers = save, digest, gather
        self.saves.allow_retry()

    def applied(self) -> None:
        if self.state.applied == self.state.decided.step:
            raise ProtocolError(f"rank {self._exchange.sender.rank} applied an undecided step")
        self.state.applied = self.state.decided.step

    def answer(self, effect: effects.Effect) -> None:
        self.waits = None
        self._exchange.effects.append(effect)

    def claim(self, replica: int, heard: Checked | None) -> Claim:
        state = self.state
        return Claim(
            replica=replica,
            regroups=state.regroups,
            at=state.decided,
            held=state.held.view if state.held else NOTHING,
            fresh=state.fresh,
            began_again=state.began_again,
            since=state.since,
            stop=state.stop,
            laps=self.passed_laps,
            trained_laps=max(self.trained_laps, heard.laps if heard else 0),
            heard_step=heard.step if heard else 0,
            checkpoint=self.saves.complete,
        )

    def follow(self, settlement: Settlement, replica: int) -> None:
        """Goes where the rest of its replica goes."""
        state, goal = self.state, settlement.idle.get(replica, settlement.mark)
        is_aligned = state.prepared == settlement.mark and settlement.mark.step == 0
        if state.held and (state.prepared == goal or is_aligned):
            self.decide(state.held, settlement.stop)
        state.held = None
        is_there = state.decided == goal != NOWHERE
        self._begins_again = replica in settlement.again and is_there and not state.fresh
        self.saves.learn(settlement.checkpoint)
        if self.waits == "start" and replica in settlement.idle:
            state.void()
            self._laps = settlement.trained_laps
            step = max(settlement.mark.step, settlement.heard_step)
            self.answer(effects.Begin(step, warm_up=True))

    def decide(self, held: Sum, stop: bool) -> None:
        state = self.state
        state.decided, state.held, state.stop = state.prepared, None, stop
        if (step := state.decided.step) == 0:  # the twins are aligned, with nothing to apply
            state.applied = 0
            return
        state.fresh, state.trained, state.began_again = True, True, False
        state.had_joiner = len(held.members) < len(held.present)
        self.answer(effects.Decided(step, held.view, held.members, held.present, stop))

    def lose_state(self) -> None:
        self.state.void()
        self._begins_again = False

    def release(self) -> None:
        """Lets it go on if it waits for something that is past."""
        state = self.state
        if self._begins_again and self.is_parked and state.decided.step > UNALIGNED:
            self._begins_again, state.fresh, state.began_again = False, True, True
            if self.waits == "offer" and not self.is_overtaken:
                self.answer(effects.Again(state.decided.step))
        if self.waits == "leave" and self.is_overtaken:
            self._laps += 1
            self.answer(effects.Left())
        elif self.waits == "offer" and self.is_overtaken:
            self.answer(effects.Overtaken())
