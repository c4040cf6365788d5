"""Each replica's state, as the ledger has it, and the one table of the moves between states.

    loading ───────────────┐
    starting ──► joining ──┴─► training ──► out ──► returning ──► training
    parked, stopped, retired    └─► finished

A plan takes a replica from any state to `loading`, `starting`, `parked`, `stopped` or `retired`.
That its ranks are ready is no state, since only heartbeats tell of it. An admission waits for it.
The view's `healing` and `parked`, and every set of replicas below, follow from these states.
"""

from collections.abc import Iterable
from enum import StrEnum, auto

from msgspec import Struct

from firstfault.job.topology import Topology
from firstfault.job.view import View
from firstfault.records import Finish, Plan, SitOut


class State(StrEnum):
    LOADING = auto()  # started with all the others, from the checkpoint, and yet to take a step
    STARTING = auto()  # restarted by itself, and out of the view until its ranks are ready
    JOINING = auto()  # admitted, and yet to take its first step with the others
    TRAINING = auto()
    OUT = auto()  # sits out, with its processes left running
    RETURNING = auto()  # admitted after it sat out, and yet to take a step with the others
    FINISHED = auto()  # every script of its has run to its end. It stays in the view
    PARKED = auto()  # has no processes, for want of a host
    STOPPED = auto()  # has none, until an operator's `resume`
    RETIRED = auto()  # has none, since a resize has left the job with fewer replicas


class Move(StrEnum):
    LOAD = auto()  # a job begins, or a plan restarts it whole
    RESTART = auto()
    PARK = auto()
    STOP = auto()
    RESUME = auto()
    RETIRE = auto()
    SIT_OUT = auto()
    ADMIT = auto()
    STEP = auto()  # it has trained with the others
    FINISH = auto()


WITHDRAWN = "it is about to be replaced"  # why one sits out that had not stopped
BEFORE_A_STEP = (State.LOADING, State.JOINING, State.RETURNING)
IN_VIEW = (*BEFORE_A_STEP, State.TRAINING)

# A record changes nothing for a replica in a state that its move does not list.
MOVES: dict[Move, dict[State, State]] = {
    Move.LOAD: dict.fromkeys(State, State.LOADING),
    Move.RESTART: dict.fromkeys(State, State.STARTING),
    Move.PARK: dict.fromkeys(State, State.PARKED),
    Move.STOP: dict.fromkeys(State, State.STOPPED),
    Move.RETIRE: dict.fromkeys(State, State.RETIRED),
    Move.RESUME: {State.STOPPED: State.PARKED},
    Move.SIT_OUT: dict.fromkeys(IN_VIEW, State.OUT),
    Move.ADMIT: {State.STARTING: State.JOINING, State.OUT: State.RETURNING},
    Move.STEP: dict.fromkeys(IN_VIEW, State.TRAINING),
    Move.FINISH: {State.TRAINING: State.FINISHED},
}


class Departure(Struct, frozen=True):
    """When a replica that held the state left the view."""

    generation: int
    step: int  # the job's, as the record's proposer had heard


class Replica(Struct):
    state: State = State.PARKED
    since: int = 0  # the view in which it last left or joined; 0 if it has done neither
    has_trained: bool = False  # in this generation
    sat_out: SitOut | None = None  # why, while it is out or returning
    departure: Departure | None = None  # until it has healed
    finishes: dict[str, Finish] = {}  # by host, for those whose ranks of it have all finished
    healing_retries: int = 0  # restarts in a row, with nobody blamed
    failed_starts: int = 0  # likewise, whoever was blamed
    vain_joins: int = 0  # admissions in a row that a stop ended before any step


class Replicas:
    """One job's. `view` is the one that a record ends, and the next has the following number."""

    def __init__(self, count: int = 0, parked: Iterable[int] = ()) -> None:
        self._all = {number: Replica() for number in range(count)}
        self._move(Move.LOAD, self._all.keys() - parked)
        self._sum_up()

    def __getitem__(self, number: int) -> Replica:
        """A heartbeat may tell of one that only an earlier job had."""
        return self._all.get(number) or Replica()

    def since(self, number: int) -> int:
        return self[number].since

    def that_are(self, *states: State) -> frozenset[int]:
        return frozenset(number for number, each in self._all.items() if each.state in states)

    def sit_out(self, record: SitOut, view: View, step: int) -> None:
        self._depart(record.replicas, view, step)
        for number, replica in self._move(Move.SIT_OUT, record.replicas).items():
            replica.vain_joins += number in self.unproven and not record.upset
            replica.sat_out, replica.since = record, view.number + 1
        self._sum_up()

    def admit(self, numbers: Iterable[int], view: View) -> None:
        for replica in self._move(Move.ADMIT, numbers).values():
            replica.since = view.number + 1
        self._sum_up()

    def heal(self, numbers: Iterable[int]) -> None:
        for number, replica in self._move(Move.STEP, numbers).items():
            self._all[number] = Replica(
                replica.state, replica.since, has_trained=True, finishes=replica.finishes
            )
        self._sum_up()

    def finish(self, parts: Iterable[Finish], topology: Topology) -> None:
        for part in parts:
            finishes = self._all[part.replica].finishes
            finishes[part.host] = part
            if len(finishes) == len(topology.places_of(part.replica)):
                self._all[part.replica].departure = None
                self._move(Move.FINISH, [part.replica])
        self._sum_up()

    def resume(self) -> None:
        self._move(Move.RESUME, self.stopped)
        for replica in self._all.values():
            replica.failed_starts = 0
        self._sum_up()

    def carry_out(self, plan: Plan, view: View, step: int, wanted: int) -> None:
        """The replicas from `wanted` on are retired."""
        self._all |= {number: Replica() for number in range(len(self._all), wanted)}
        is_full = plan.scope == "full"
        is_retry, has_failed = plan.trigger == "stalled_healing", plan.trigger == "failure"
        self._depart(plan.replicas, view, step)
        for number, was in self._move(
            Move.LOAD if is_full else Move.RESTART, plan.replicas
        ).items():
            now = self._all[number] = Replica(was.state, since=view.number + 1)
            if not is_full:
                now.departure = None if number in plan.finished else was.departure
                now.healing_retries = was.healing_retries + 1 if is_retry else 0
                is_in_vain = (is_retry or has_failed) and not was.has_trained
                now.failed_starts = was.failed_starts + is_in_vain
        self._move(Move.PARK, plan.parked)
        self._move(Move.STOP, set(plan.parked).difference(plan.vacant) if plan.stopped else ())
        for retired in self._move(Move.RETIRE, range(wanted, len(self._all))).values():
            retired.departure = None
        self._sum_up()

    def _depart(self, numbers: Iterable[int], view: View, step: int) -> None:
        for number in self.holders.intersection(numbers):
            self._all[number].departure = Departure(view.generation(number), step)

    def _move(self, move: Move, numbers: Iterable[int]) -> dict[int, Replica]:
        """Returns those that the table lets make it."""
        moved = {n: self._all[n] for n in numbers if self._all[n].state in MOVES[move]}
        for replica in moved.values():
            replica.state = MOVES[move][replica.state]
        return moved

    def _sum_up(self) -> None:
        """Once for each record, since heartbeats are held against these many times as often."""
        everyone = self._all.items()
        proven = self.that_are(State.TRAINING, State.FINISHED)
        self.holders = proven | self.that_are(State.LOADING)  # of the job's state
        self.retired = self.that_are(State.RETIRED)
        self.unproven = frozenset(self._all) - proven - self.retired
        self.has_finishes = any(each.finishes for _, each in everyone)
        self.untrained = frozenset(number for number, each in everyone if not each.has_trained)
        self.stopped = self.that_are(State.STOPPED)
        self.healing = tuple(sorted(self.that_are(State.STARTING, State.OUT)))
        self.parked = tuple(sorted(self.that_are(State.PARKED, State.STOPPED, State.RETIRED)))
        self.sitting = {number: each.sat_out for number, each in everyone if each.sat_out}
        self.departures = {number: each.departure for number, each in everyone if each.departure}
