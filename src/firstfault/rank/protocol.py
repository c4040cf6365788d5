"""The step protocol: one rank's part in never letting replicas diverge.

The caller owns the tensors and the collectives. This core says what to do with them.

1. A step is reduced into a buffer tagged with the view. Holding all of it is being *prepared*.
2. The buffer is applied only after a vote of every rank in the view.
3. A view with a new `regroup` ends all acts in the old one at once. It opens with a reduction
   of claims, which decides whether the step in flight is applied or redone.
4. Any other view, and a stop, rides on the vote, so all enter it at the same step boundary.
5. A rank that was left out of a view, or never had the state, is *healing*. It copies committed
   steps from a holder, and joins on that holder's word. It has no claim, and serves nobody,
   until it has committed a step.

    loading ──► regrouping ──► stepping ──► closing          (any) ──► fenced
                  ▲   └──► healing ──┘│
                  └───────────┴───────┘
"""

from typing import Literal

from msgspec.structs import replace

from firstfault.job.topology import Topology
from firstfault.job.view import Checkpoint, View
from firstfault.rank.agreement import NOTHING, Ballot, Claim, Mark, settle, with_a_say
from firstfault.rank.fence import Fence, Sender, outdated

Phase = Literal["loading", "regrouping", "stepping", "healing", "closing", "fenced"]


class ProtocolError(RuntimeError):
    """The caller acted out of turn. Going on could fork the replicas."""


def opening(view: View) -> View:
    """The view that `view` grew from by admissions. Ranks that skipped it regroup in it too."""
    if view.number == view.regroup:
        return view
    healing = tuple(sorted({*view.healing, *view.admitted}))
    return replace(view, number=view.regroup, healing=healing, admitted=())


class StepProtocol:
    def __init__(self, topology: Topology, sender: Sender, view: View) -> None:
        self.topology, self.sender = topology, sender
        self.replica = topology.replica(sender.rank)
        self.fence = Fence(topology, view)
        self.latest = view  # the highest view known
        self.view = opening(view)  # the one that it acts in
        self.step = NOTHING  # steps applied, once it has any state
        self.tag = NOTHING  # of the last step applied
        self.held = NOTHING  # the tag of the prepared buffer
        self.holder = False  # has a claim in a regroup, and may serve its state
        self.trained = False  # has applied a step with the others since it last joined
        self.checkpoint: Checkpoint | None = None  # the latest known to be complete
        self._saved = NOTHING
        self._regroups: tuple[int, ...] = (NOTHING,)
        self.phase: Phase = "healing"
        if outdated(view, self.replica, sender.generation):
            self.phase = "fenced"
        elif view.under_way:
            self._leave()  # as after a reboot: it has no state, even if it needs no peer
        elif sender.generation == view.lineage and self.view.trains(self.replica):
            self.phase = "loading"
        else:
            self._leave()

    @property
    def writes_checkpoints(self) -> bool:
        """The lowest replica in the view writes them."""
        return not any(map(self.view.trains, range(self.replica)))

    def learn(self, view: View) -> bool:
        """Takes a view from any source. True if the caller must drop what it is doing."""
        if view.number <= self.latest.number:
            return False
        self.latest = view
        self.fence.learn(view)
        before = self.phase
        if outdated(view, self.replica, self.sender.generation):
            self.phase, self.holder = "fenced", False
            return before != "fenced"
        if view.regroup == self.view.regroup:
            return False
        self.view = opening(view)
        if before == "loading" and self.view.trains(self.replica):
            return False
        self._leave()
        return not before == self.phase == "healing"

    def restored(self, step: int) -> None:
        """The rank has loaded what `View.restore` names."""
        self._expect("loading")
        self.step, self.holder = step, True
        self._leave()

    def claims(self) -> frozenset[Claim]:
        """This rank's contribution to the regroup of `self.view`."""
        self._expect("regrouping")
        claim = Claim(self._regroups, self.step, self.tag, self.held)
        return frozenset([claim] if self.holder else [])

    def open(self, claims: frozenset[Claim]) -> bool:
        """Takes the regroup's result. True if the caller must apply its prepared buffer.

        Otherwise the buffer is void. A rank that is not where the view starts is left healing.
        """
        self.holder = not self.claims().isdisjoint(with_a_say(claims))
        self.trained &= self.holder
        mark = settle(claims)
        applies = self.held != NOTHING and mark == Mark(self.step + 1, self.held)
        if applies:
            self._apply()
        self.held, self._regroups = NOTHING, (self.view.regroup,)
        if mark is not None and mark.step == self.step:
            self.phase = "stepping"
        else:
            self.phase, self.holder, self.trained = "healing", False, False
        return applies

    def prepare(self) -> Ballot:
        """The rank holds its whole result for step `self.step`. Returns its vote."""
        self._expect("stepping")
        self.held = self.view.number
        later = self.latest if self.latest.number > self.view.number else None
        return Ballot(later, self.latest.stopping, self._saved_steps())

    def commit(self, result: Ballot) -> None:
        """Takes the vote's result. The caller must apply its prepared buffer."""
        self._expect("stepping")
        if self.held != self.view.number:
            raise ProtocolError(f"rank {self.sender.rank} has a vote for a step it did not prepare")
        self._apply()
        self._note_checkpoint(result)
        if result.stop:
            self.phase = "closing"
        elif result.view is not None:
            self.learn(result.view)
            self.view = result.view

    def saved(self, step: int) -> None:
        """This rank's part of a checkpoint is durable."""
        self._saved = max(step, self._saved)

    def finish(self) -> None:
        """The job has run all its steps, which every rank finds at the same boundary."""
        self._expect("stepping")
        self.phase = "closing"

    def last_ballot(self) -> Ballot:
        """For one more vote after a stop, which shows that the last checkpoint is complete."""
        self._expect("closing")
        return Ballot(saved=self._saved_steps())

    def close(self, result: Ballot) -> None:
        self._expect("closing")
        self._note_checkpoint(result)

    def reopen(self) -> None:
        """The script has more steps to run after all, as every rank finds at the same boundary."""
        self._expect("closing")
        self.phase = "stepping"

    def word_for(self, replica: int) -> View | None:
        """The view that a healing replica may join at this rank's step, if there is one.

        No step of a view commits without all its members, so this step is the view's first.
        """
        waits = self.holder and self.phase in ("stepping", "closing")
        return self.view if waits and self.view.trains(replica) else None

    def caught_up(self, step: int, tag: int, word: View | None) -> None:
        """The rank now has a holder's state as of `step`, and that holder's word."""
        self._expect("healing")
        self.step, self.tag = step, tag
        if word is not None:
            self.learn(word)
            if self.phase == "healing" and word.regroup == self.view.regroup:
                self.view, self.phase, self._regroups = word, "stepping", (word.regroup,)

    def _leave(self) -> None:
        if self.view.trains(self.replica):
            self.phase = "regrouping"
            self._regroups += (self.view.regroup,)
        else:
            self.phase, self.held, self.holder, self.trained = "healing", NOTHING, False, False

    def _apply(self) -> None:
        self.step, self.tag, self.held = self.step + 1, self.held, NOTHING
        self.holder = self.trained = True

    def _saved_steps(self) -> tuple[int, ...]:
        return (self._saved,) if self.writes_checkpoints else ()

    def _note_checkpoint(self, result: Ballot) -> None:
        if len(result.saved) == 1 and result.saved[0] != NOTHING:
            complete = Checkpoint(self.view.lineage, result.saved[0])
            self.checkpoint = max(complete, self.checkpoint or complete)

    def _expect(self, phase: Phase) -> None:
        if self.phase != phase:
            raise ProtocolError(f"rank {self.sender.rank} is {self.phase}, not {phase}")
