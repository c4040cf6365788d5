"""The step driver: one rank's part in training with its twins, whatever happens to them.

The shell owns the tensors, and runs two threads. The *training thread* runs the script's passes,
and then waits in `offer` or `leave`. Nothing interrupts it. All else happens in the background.

1. A rank keeps its own gradient until its step is decided. A new view repeats only the reduction.
2. A rank that holds a finished sum is *prepared*. A step is *decided* by a vote of every rank in
   the view, and *applied* once the script has stepped its optimizer. Only applied state is served
   or saved.
3. A view with a new `regroup` ends the old one at once. It opens with a reduction of claims, which
   settles the step in flight, while the new group across replicas forms.
4. Any other view rides on the vote, so that all enter it at the same step boundary.
5. A replica that is out of the view runs on to its next offer, and is then *ready*. Once admitted,
   it copies the weights and runs the step beside the others, while the rest of the state arrives.
   If it has missed no step, it has nothing to copy, and the gradient that it offers counts.
6. A copy begins only at a step boundary. A member that a regroup finds with no state waits for one.
7. A rank that doubts a sum *holds* the step, until batches have been repeated: see `doubt`.

    starting ──► regrouping ──► stepping          (any) ──► ended
                   ▲   └──► out ───┘│
                   └─────────┴──────┘
"""

from typing import Literal

from msgspec.structs import replace

from firstfault.evidence.positions import Op, RankState
from firstfault.job.topology import Topology
from firstfault.job.view import Checkpoint, View
from firstfault.rank.driver import effects, messages
from firstfault.rank.driver.absence import Absence
from firstfault.rank.driver.doubt import NO_DOUBT, Doubt
from firstfault.rank.driver.effects import Effect, Post
from firstfault.rank.driver.group import Group, donors_of
from firstfault.rank.driver.messages import Check, Checked, Message, News, Word
from firstfault.rank.driver.regroup import (
    NOTHING,
    NOWHERE,
    UNALIGNED,
    Claims,
    Mark,
    Settlement,
    settle,
)
from firstfault.rank.driver.rescue import Rescue
from firstfault.rank.driver.script import Script
from firstfault.rank.driver.stepping import Stepping
from firstfault.rank.driver.tree import Exchange, Reduction
from firstfault.rank.fence import Fence, Sender, outdated
from firstfault.rank.progress import Progress
from firstfault.rank.routes import Routes, twins_that_left
from firstfault.rank.seats import Seated, first_writer, is_seated

RESEND_S = 0.5
MAX_EARLY_MESSAGES = 1024
MAX_AWAITS = 8

Phase = Literal["starting", "regrouping", "stepping", "out", "ended"]


def opening(view: View) -> View:
    """The view that `view` grew from by admissions. Ranks that skipped it regroup in it too."""
    if view.number == view.regroup:
        return view
    healing = tuple(sorted({*view.healing, *view.admitted}))
    return replace(view, number=view.regroup, healing=healing, admitted=(), leaving=())


class Driver:
    """Calls must not overlap. Each returns effects, which the shell carries out in order."""

    def __init__(
        self, topology: Topology, sender: Sender, view: View, host: str, checkpoint_steps: int
    ) -> None:
        topology.grow(view.span)
        self.topology, self.sender, self._host = topology, sender, host
        self.replica, self._checkpoint_steps = topology.replica(sender.rank), checkpoint_steps
        self.fence = Fence(topology, view)
        self.latest = view  # the highest view known
        self._exchange = Exchange(sender)
        self._script = Script(self._exchange)
        self._state = self._script.state
        self._stepping = self._part_in(view)
        fenced = outdated(view, self.replica, sender.generation)
        self.phase: Phase = "ended" if fenced else "starting"
        # After a reboot a rank has no state, even if it needs no peer.
        loads = sender.generation == view.lineage and not view.under_way
        self.restores = loads and self.view.trains(self.replica)
        self.moves = 0  # rises when the training thread's wait gets further
        self._shown: tuple[int, tuple[Op, ...]] = NOTHING, ()  # that wait, and its view
        self._claims: Reduction | None = None
        self._absence: Absence | None = None
        self._rescue: Rescue | None = None
        self._word: Word | None = None
        self._early: list[Message] = []

    @property
    def routes(self) -> Routes:
        return self._stepping.routes

    @property
    def view(self) -> View:
        """The one that it acts in."""
        return self._stepping.routes.view

    @property
    def step(self) -> int:
        """Steps applied."""
        return max(self._state.applied, 0)

    @property
    def decided(self) -> int:
        return max(self._state.decided.step, 0)

    @property
    def trained(self) -> bool:
        """Whether the coordinators may count on its replica to hold the state."""
        return self._state.trained

    @property
    def checkpoint(self) -> Checkpoint | None:
        """The latest that it knows to be complete."""
        return self._script.saves.complete

    @property
    def writes_checkpoints(self) -> bool:
        return self._stepping.writes_checkpoints

    @property
    def writer(self) -> int | None:
        """The replica that does, unless a regroup has yet to settle that."""
        return self._stepping.writer

    def would_write_before(self, replica: int) -> bool:
        """Whether its own replica comes before that one, in the order of writers."""
        both = sorted([self.replica, replica])
        return first_writer(self._state.seated, both) == self.replica

    @property
    def has_no_seat(self) -> bool:
        return bool(self._state.seated) and not is_seated(self._state.seated, self.replica)

    def is_cleared(self, step: int) -> bool:
        """Whether that step's state needs no twin's word before a checkpoint of it counts."""
        return step <= self._script.saves.cleared

    @property
    def is_overtaken(self) -> bool:
        """Whether the job has left the loop that the script is in, or is about to enter."""
        return self._script.is_overtaken

    @property
    def unanswered(self) -> bool:
        """While this holds, call `resend` every `RESEND_S`."""
        unchecked = self._absence is not None and not self._absence.is_checked
        waits = self._script.waits == "start" or self._stepping.leave_is_put_off or unchecked
        retries = self._stepping.group is not None and self._stepping.group.is_to_retry
        is_held = self._absence is None and self._rescue is not None and self._rescue.may_be_held
        return (waits or retries or is_held) and self.phase != "ended"

    # From the training thread.

    def start(self, step: int | None, alike: bool = True) -> list[Effect]:
        """The script is about to train. `step` is what it has loaded, if it `restores`."""
        if self.phase == "starting":
            self._script.wait_in("start")
            if step is not None:
                self._state.load(Mark(step if alike else UNALIGNED, NOTHING), NOTHING)
                self._state.has_begun = True
            self._regroup(self._stepping)
        return self._advance()

    def come_to_room(self) -> list[Effect]:
        """Its round has spare places, which come next. All its replica's ranks say so, or none."""
        self._script.wait_in("room")
        return self._advance()

    def offer(self, has_a_share: bool = False) -> list[Effect]:
        """The rank has its own gradient, and keeps it until it is answered."""
        self._script.wait_in("offer")
        self._script.has_a_share = has_a_share
        return self._advance()

    def foreseen(self, view: int, has_dealt: bool) -> list[Effect]:
        """`has_dealt`: some share changes, and this rank knows what its own becomes."""
        self._stepping.foreseen(view, has_dealt)
        return self._advance()

    def seat(self, seated: Seated) -> None:
        """The state's, or none where they mean nothing. Before `applied`, and after each load."""
        self._state.seated = seated

    def applied(self, save: bool = False) -> list[Effect]:
        self._script.applied()
        if len(self._stepping.working) == 1:
            self._script.saves.cleared = self.step
        if self.writes_checkpoints and (save or self.step % self._checkpoint_steps == 0):
            self._exchange.effects += self._script.saves.ask(self.step)
        return self._advance()

    def leave(self, save: bool, digest: int | None = None, gather: bool = False) -> list[Effect]:
        """Waits until all leave the loop. With `gather`, that includes replicas that are out."""
        self._script.leave(save, digest, gather)
        return self._advance()

    def saved(self, step: int, durable: bool) -> list[Effect]:
        self._script.saves.answer(step, durable)
        return self._advance()

    def put_off(self, step: int) -> list[Effect]:
        """That `Save` now depends on twins, and may get no answer. So ask again, if it matters."""
        self._script.saves.put_off(step)
        return self._advance()

    def found(self, complete: Checkpoint) -> list[Effect]:
        """The shell has seen all its shards in the folder, so it need not wait for a vote."""
        self._script.saves.learn(complete)
        return self._advance()

    # From the group across replicas.

    def introduce(self, group: int, card: bytes) -> list[Effect]:
        if current := self._group(group):
            current.introduce(card)
        return self._advance()

    def formed(self, group: int) -> list[Effect]:
        if current := self._group(group):
            current.connected()
        return self._advance()

    def unformed(self, group: int) -> list[Effect]:
        """This attempt to form it has failed, before its introduction or after."""
        if current := self._group(group):
            current.unformed()
        return self._advance()

    def served(self, group: int, to: int) -> list[Effect]:
        if current := self._group(group):
            current.served(to)
        return self._advance()

    def loaded(self, group: int) -> list[Effect]:
        """The copy has brought all that the passes need. `fetched` implies it."""
        if current := self._group(group):
            current.has_loaded = True
        return self._advance()

    def fetched(self, group: int) -> list[Effect]:
        if current := self._group(group):
            self._stepping.fetched(current)
        return self._advance()

    def reduced(
        self, group: int, digest: int | None = None, flags: int = 0, doubt: Doubt = NO_DOUBT
    ) -> list[Effect]:
        """`digest` is of the state before this step. A replica's ranks all give one, or none."""
        if current := self._group(group):
            self._stepping.prepare(current, digest, flags, doubt, self.latest)
        return self._advance()

    def failed(self, group: int) -> list[Effect]:
        """The rank becomes a victim, which keeps all that it has until the next view."""
        if current := self._group(group):
            current.failed = True
        return self._advance()

    def lacks(self, group: int, ranks: tuple[int, ...]) -> None:
        """A shell that knows which twins its reduction waits for may say so."""
        if current := self._group(group):
            current.lacking = ranks

    # From the agent and from other ranks.

    def learn(self, view: View, told_host: str = "") -> list[Effect]:
        """`told_host` is a host whose agent tells all its ranks, so that this one need not."""
        self._learn(view, told_host)
        return self._advance()

    def receive(self, message: Message) -> list[Effect]:
        self._receive(message)
        return self._advance()

    def resend(self) -> list[Effect]:
        self._stepping.leave_is_put_off = False
        if group := self._stepping.group:
            group.retry()
            if self._rescue and self._rescue.gives_up_its_sum(RESEND_S, self.topology.job.timing):
                group.failed = True
                self._exchange.effects.append(effects.Abort(group.number))
        if self._absence:
            self._absence.ask()
        if self._claims and self._script.waits == "start":
            self._claims.resend(self._exchange)
        return self._advance()

    # For the agent.

    def progress(self, own: Progress) -> Progress:
        """Adds the driver's part to what the shell knows of its training thread."""
        view, pending = self.latest if self._absence else self.view, self.pending()
        state, is_prepared = self.state(own.state), self._state.held is not None
        # A joiner has skipped whatever its twins did between the last step and this one.
        script, has_begun = self._script, self._state.has_begun
        joining = script.is_joiner or (script.is_parked and not has_begun)
        enqueued = 0 if joining else own.enqueued
        stepped_at_s = own.stepped_at_s if self._state.fresh and not joining else 0.0
        # Even if its copy has not ended.
        runs_with_the_job = has_begun and not (self._absence or self._stepping.stands_by)
        return replace(
            own,
            view=view.number,
            epoch=view.epoch,
            regroup=view.regroup,
            step=max(self.step, script.copied_step if runs_with_the_job else 0),
            # Twins compare this, so a repeated reduction adds nothing to it.
            enqueued=enqueued + (len(pending) + is_prepared if pending else 0),
            state=state,
            pending=own.pending + pending,
            done=own.done | self._exchange.done,
            noticed=own.noticed or state == "failed",
            trained=self.trained,
            whole_view=self._state.whole_view,
            joining=joining,
            stands_by=(has_no_seat := self.has_no_seat),
            shadows=has_no_seat and script.is_routine and not self._absence,
            awaited_load=own.awaited_load if pending and not own.pending else 0.0,
            warming_up=(own.state, state) == ("running", "loading") and not self._script.waits,
            stepped_at_s=stepped_at_s,
            checkpoint=self.checkpoint,
            refused=self.fence.refused,
            awaits=self.awaits()[:MAX_AWAITS] if pending else own.awaits,
            familiar=pending[0].channel in self._exchange.familiar if pending else own.familiar,
        )

    def state(self, own: RankState) -> RankState:
        """The rank's, given the shell's own."""
        group, waits = self._stepping.group, self._script.waits
        if own not in ("loading", "running") or (waits is None and self._state.fresh):
            return own
        if group and (group.failed or group.was_unformed) and waits:
            return "failed"
        if self._is_ready:
            return "ready"
        is_stranded = self.phase == "stepping" and not self._stepping.working
        lacks_state = self._absence is not None and self._state.decided == NOWHERE
        return "loading" if lacks_state or is_stranded or waits == "start" else own

    def pending(self) -> tuple[Op, ...]:
        """What the training thread waits for, if it waits for the driver."""
        if self._script.waits is None:
            return ()
        if self._claims:
            return (self._claims.op,)
        return self._absence.pending() if self._absence else self._stepping.pending()

    def next_sum(self) -> Op:
        """What a shell waits in, if a sum that it began early holds up its script."""
        return self._stepping.next_sum()

    def awaits(self) -> tuple[int, ...]:
        """The ranks whose messages that lacks, where the driver can know."""
        return self._claims.awaits if self._claims else self._stepping.awaits()

    # Views and messages.

    @property
    def _is_ready(self) -> bool:
        absence = self._absence
        return bool(absence and absence.settled and absence.is_checked and self._script.is_parked)

    def _part_in(self, view: View) -> Stepping:
        routes = Routes(self.topology, opening(view), self.sender.rank)
        return Stepping(self.topology, routes, self._script, self._exchange)

    def _group(self, number: int) -> Group | None:
        group = self._stepping.group
        return group if group and group.number == number and self.phase != "ended" else None

    def _learn(self, view: View, told_host: str = "") -> None:
        if view.number <= self.latest.number:
            return
        self.latest, out = view, self._exchange.effects
        self.topology.grow(view.span)
        self.fence.learn(view)
        out.append(effects.Learned(view))
        if self.phase == "ended":
            return
        if outdated(view, self.replica, self.sender.generation):
            self.phase = "ended"  # it keeps its position, which may be evidence
            out.append(effects.Fenced())
            return
        self._rescue = None
        if view.rescuer == self.replica:
            self._rescue = Rescue(view, self.routes.rescue, self._script, self._exchange)
        if view.regroup != self.view.regroup:
            stepping = self._part_in(view)
            left = twins_that_left(self.topology, self.view, view, self.sender.rank)
            if peers := stepping.routes.gossips_to(told_host) + left:
                out.append(Post(peers, News(self.sender, view)))
            if self.phase == "starting":
                self._stepping = stepping
            else:
                self._regroup(stepping)
        elif self._absence:
            self._absence.learn(view)
        early, self._early = self._early, []
        for message in early:
            self._receive(message)

    def _receive(self, message: Message) -> None:
        if isinstance(message, News):
            return self._learn(message.view)
        if isinstance(message, Word):
            self._learn(message.view)
        elif not isinstance(message, Check | Checked) and message.view > self.latest.number:
            # Only that view can say whether its sender may act.
            if len(self._early) < MAX_EARLY_MESSAGES:
                self._early.append(message)
            return None
        if reason := self.fence.refuse(message.sender):
            return self._exchange.effects.append(effects.Refused(message, reason))
        match message:
            case messages.Part() if message.view >= self.view.number:
                self._exchange.take(message)
            case Word() if message.view.number > (self._word or self).view.number:
                self._word = message
            case Check():
                answer = Checked(self.sender, self.decided, self._script.trained_laps)
                self._exchange.effects.append(Post(((message.host, message.sender.rank),), answer))
            case Checked() if self._absence:
                self._absence.hear(message)
            case messages.Leaving():
                self._script.leavers.add((message.view, message.seq, message.sender.rank))
            case messages.Staying():
                self._stepping.hear_stayer(message)
            case messages.Reform() if message.view >= self.view.number:
                self._exchange.note_attempt(message.view, message.seq, message.attempt)
        return None

    def _advance(self) -> list[Effect]:
        """Does all that can be done now."""
        if self._stepping.group and self.phase != "ended":
            self._stepping.group.advance()
        if self.phase == "regrouping":
            self._settle()
        if self.phase == "out":
            self._stay_out()
        if self._rescue and (self.phase == "out" or (self.trained and self.phase != "ended")):
            self._rescue.advance(bool(self._stepping.group and self._stepping.group.reducing))
        while self.phase == "stepping" and (result := self._stepping.advance(self.latest)):
            if result.split:
                self.phase = "ended"
            elif result.view:
                self._learn(result.view)
        if self._absence is None and (shown := (self.view.number, self.pending())) != self._shown:
            self.moves += bool(shown[1])
            self._shown = shown
        done, self._exchange.effects = self._exchange.effects, []
        return done

    def _regroup(self, stepping: Stepping) -> None:
        left, state = self._stepping, self._state
        blocked_on = (self.awaits() or left.may_lack()) if self._script.is_parked else ()
        left.abort()
        self._stepping, self.phase, self._claims = stepping, "regrouping", None
        self._exchange.enter(self.view.number)
        if self.view.trains(self.replica):
            self._absence = None
            if self._has_sat_out_since(left.routes.view):
                state.regroups, state.trained = (), False
            state.regroups += (self.view.regroup,) if state.regroups else ()
            if self._script.waits != "start":  # or a twin's process may not be there to hear it
                stepping.form()
            return
        state.regroups, state.trained = (), False
        missed_word = self._absence is not None and self._has_sat_out_since(left.routes.view)
        if missed_word or left.is_copying:
            blocked_on += donors_of(self.topology, self.sender.rank, stepping.routes.members)
        if self._absence is None or missed_word:
            self._absence = Absence(self.topology, self._exchange, self._host, self.latest)
            self._absence.was_blocked_on(blocked_on, left.routes.view)
        self._absence.learn(self.latest)
        self._absence.ask()

    def _has_sat_out_since(self, view: View) -> bool:
        """It may have skipped every view that left it out."""
        return self.view.returned.get(self.replica, NOTHING) > view.number

    def _settle(self) -> None:
        if self._claims is None:
            is_new = self._script.waits == "start"
            heard = self._absence.heard if self._absence and is_new else None
            if self._absence and is_new and heard is None:
                return  # it first asks where the job is
            claims = Claims(frozenset([self._script.claim(self.replica, heard)]))
            self._claims = Reduction(self.view.number, self.routes.regroup, 1, claims)
        settlement: Settlement | None = self._claims.advance(self._exchange, settle)
        if settlement is None:
            return
        self._claims = None
        self._script.follow(settlement, self.replica)
        if self._absence:
            self.phase, self._absence.settled, self._state.trained = "out", True, False
            self._script.passed_laps = settlement.laps
        else:
            self.phase = "stepping"
            self._stepping.open(settlement)
            self._stepping.go_on_without_the_stale(settlement)
            self._stepping.redeal(settlement)

    def _stay_out(self) -> None:
        word, self._word = self._word, None
        self._script.release()
        if word and word.view.regroup == self.view.regroup:
            self.phase, self._absence = "stepping", None
            self._stepping.enter(word.view)
            self._stepping.open(word.settlement)
            return
        if self._absence and self._is_ready:
            self._absence.connect_ahead()
