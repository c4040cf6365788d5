"""A member's part in its views, from one regroup to the next: copies, the reduction, and votes.

Each vote of a view either decides a step or lets all leave a loop. Whether to leave is for the
*eldest* replicas to say, whose scripts have run the most steps: one that has rejoined may lack a
count that its script does not track. So the others also vote to leave whenever they offer.
"""

from firstfault.evidence.positions import Op
from firstfault.job.topology import Topology
from firstfault.job.view import View
from firstfault.rank.driver import effects
from firstfault.rank.driver.effects import Post
from firstfault.rank.driver.group import Group, donors_of
from firstfault.rank.driver.messages import Leaving, Staying, Word
from firstfault.rank.driver.regroup import NOTHING, NOWHERE, UNALIGNED, Mark, Settlement
from firstfault.rank.driver.script import Script
from firstfault.rank.driver.state import Sum
from firstfault.rank.driver.tree import Exchange, Reduction
from firstfault.rank.driver.vote import EMPTY, Ballot, signed
from firstfault.rank.routes import Route, Routes, address

# What a new process lacks shows only once it has run the script's update, so it stays a joiner.
JOINER_STEPS = 2
_EVERYONE = 1 << 62  # in place of the step since which the eldest have run


class Stepping:
    def __init__(
        self, topology: Topology, routes: Routes, script: Script, exchange: Exchange
    ) -> None:
        self._topology, self._script, self._exchange = topology, script, exchange
        self._state, self._rank = script.state, exchange.sender.rank
        self._replica = topology.replica(self._rank)
        self.routes = routes
        self.group: Group | None = None
        # Where the job stands. All members agree on these.
        self._mark = NOWHERE
        self.working: tuple[int, ...] = ()  # the replicas whose gradients count in the next step
        self._stale: tuple[int, ...] = ()  # those of the rest that copy the state first
        self._eldest, self._laps = _EVERYONE, 0
        self._votes = 0  # that have passed in this view
        # Reductions under way.
        self._vote: Reduction | None = None
        self._leave_vote: Reduction | None = None
        self._holding: Reduction | None = None  # within a replica, once each rank holds the state
        self._has_said_leaving = self.leave_is_put_off = False

    @property
    def writes_checkpoints(self) -> bool:
        """The lowest replica whose gradient counts writes them."""
        return self.working[:1] == (self._replica,)

    def form(self) -> None:
        self.abort()
        self.group = Group(self._topology, self.routes, self._votes, self._exchange)

    def abort(self) -> None:
        if self.group:
            self._exchange.effects.append(effects.Abort(self.group.number))
            self.group = None

    def enter(self, view: View) -> None:
        self.routes, self._votes = Routes(self._topology, view, self._rank), 0
        self._exchange.enter(view.number)

    def open(self, settlement: Settlement) -> None:
        state = self._state
        self._mark, self._stale = settlement.mark, settlement.stale
        self._eldest, self._laps = settlement.eldest, settlement.laps
        self.working = tuple([r for r in self.routes.members if r not in settlement.idle])
        if self._replica in self._stale:
            state.regroups, state.trained = (), False
        else:
            state.regroups = (self.routes.view.regroup,)
        if self._replica in settlement.back:
            state.trained, self._holding = False, self._reduction(self.routes.holding, EMPTY)
        if self.group is None:
            self.form()

    def fetched(self, group: Group) -> None:
        group.fetched()
        self._state.load(self._mark, self.routes.view.regroup)
        self._state.since = self._mark.step
        self._holding = self._reduction(self.routes.holding, EMPTY)

    def prepare(self, group: Group, digest: int | None, latest: View) -> None:
        group.reducing, group.lacking = False, ()
        self._exchange.complete(self.routes.data.channel, self._sum_seq)
        self._state.held = Sum(self.routes.view.number, self.working, group.members)
        ballot = Ballot(self._later(latest), latest.stopping, False, self._saved(),
                        signed(self._replica, digest), recent=self._recent(digest))  # fmt: skip
        self._vote = self._reduction(self.routes.vote, ballot)

    def hear_stayer(self, staying: Staying) -> None:
        is_current = (staying.view, staying.seq) == self._next_vote
        if is_current and self._script.waits == "leave" and self._has_said_leaving:
            self._has_said_leaving = False
            self._script.answer(effects.Alone())

    def advance(self, latest: View) -> Ballot | None:
        """Does what can be done now, up to the end of a vote, whose result it returns."""
        script, state, group = self._script, self._state, self.group
        if script.waits == "start" and state.decided.step > UNALIGNED:
            script.answer(effects.Begin(state.decided.step, warm_up=False))
        if self._holding and self._holding.advance(self._exchange):
            self._holding, state.trained = None, True
        if state.applied != state.decided.step or not self.working or group is None:
            return None
        if self._stale and not self._copy(group):
            return None
        script.passed_laps = self._laps
        script.release()
        is_idle = self._replica not in self.working
        has_a_say = not is_idle and state.since <= self._eldest
        if self._vote:
            if result := self._vote.advance(self._exchange, self._conclude):
                return self._after_step(result)
        elif group.is_free and not group.reducing and script.waits in ("offer", "start"):
            self._reduce(group)
        if script.leavers and has_a_say and script.waits == "offer":
            self._answer_leavers()
        if script.waits == "leave" or (script.waits == "offer" and not has_a_say):
            self._ask_to_leave(group, is_idle, latest)
        if self._leave_vote and (
            result := self._leave_vote.advance(self._exchange, self._conclude)
        ):
            return self._after_leaving(result)
        return None

    def pending(self) -> tuple[Op, ...]:
        if reduction := self._awaited():
            return (reduction.op,)
        if self.leave_is_put_off:
            return (Op(self.routes.leave.channel, self._votes + 1, "all_reduce"),)
        if self.group and self.group.reducing:
            return (Op(self.routes.data.channel, self._sum_seq, "all_reduce"),)
        return self.group.pending() if self.group else ()

    def awaits(self) -> tuple[int, ...]:
        reduction = self._awaited()
        return reduction.awaits if reduction else self.group.awaits() if self.group else ()

    def may_lack(self) -> tuple[int, ...]:
        """For a shell that cannot say which twins it waits for."""
        return tuple(rank for _, rank in self.routes.form.ends) if self.pending() else ()

    @property
    def _next_vote(self) -> tuple[int, int]:
        return self.routes.view.number, self._votes + 1

    @property
    def _sum_seq(self) -> int:
        return self._mark.step - UNALIGNED + 1

    def _awaited(self) -> Reduction | None:
        return self._leave_vote if self._script.waits == "leave" else self._vote

    def _reduction(self, route: Route, ballot: Ballot) -> Reduction:
        return Reduction(self.routes.view.number, route, self._votes + 1, ballot)

    def _later(self, latest: View) -> View | None:
        return latest if latest.number > self.routes.view.number else None

    def _saved(self) -> tuple[int, ...]:
        return (self._script.saves.written,) if self.writes_checkpoints else ()

    def _recent(self, digest: int | None) -> tuple[int, ...]:
        since = self._state.since
        is_recent = since != NOTHING and self._mark.step - since <= JOINER_STEPS
        return (self._replica,) if is_recent and digest is not None else ()

    def _conclude(self, ballot: Ballot) -> Ballot:
        return ballot.concluded(set(self.routes.members).difference(self.working))

    def _copy(self, group: Group) -> bool:
        """Serves or fetches. Returns whether this rank has the view's state."""
        script, step = self._script, self._mark.step
        if self._replica not in self._stale:
            if group.has_met and self._replica in self.working:
                group.serve(step, self._stale, self.working)
            return True
        if not self._state.regroups and not group.fetching:
            script.release()
            if group.has_met and script.is_parked:
                script.lose_state()
                group.fetch(step, self.working)
        return bool(self._state.regroups)

    def _reduce(self, group: Group) -> None:
        step, working = self._mark.step, self.working
        group.reducing, self._script.trained_laps = True, self._laps
        if step == UNALIGNED:
            source = self._topology.data_group(self._rank)[working[0]]
            self._exchange.effects.append(effects.Align(group.number, source))
            return
        compare = len(working) < len(group.members) or self._state.had_joiner
        reduce = effects.Reduce(group.number, step, working, self._replica in working, compare)
        self._exchange.effects.append(reduce)

    def _ask_to_leave(self, group: Group, is_idle: bool, latest: View) -> None:
        script, leaves = self._script, self._script.waits == "leave"
        if not group.is_free or (leaves and (self.leave_is_put_off or not self._has_saved())):
            return
        if leaves and not self._has_said_leaving:
            self._has_said_leaving = True
            leaving = Leaving(self._exchange.sender, *self._next_vote)
            self._exchange.effects.append(Post(self.routes.neighbours(), leaving))
        if self._leave_vote is None:
            gathers = leaves and script.leave_gathers
            ballot = Ballot(
                view=self._later(latest) if gathers else None,
                waits=gathers and bool(latest.healing) and not latest.stopping,
                saved=self._saved(),
                digests=signed(self._replica, script.leave_digest)
                if leaves and not is_idle
                else {},
                recent=self._recent(script.leave_digest if leaves else None),
                offering=() if leaves else (self._replica,),
            )
            self._leave_vote = self._reduction(self.routes.leave, ballot)

    def _has_saved(self) -> bool:
        saves, step = self._script.saves, self._state.applied
        if not (self._script.leave_saves and self.writes_checkpoints):
            return True
        self._exchange.effects += saves.ask(step)
        return saves.is_answered(step)

    def _answer_leavers(self) -> None:
        script, now = self._script, self._next_vote
        for view, seq, rank in sorted(script.leavers):
            if (view, seq) == now:
                to = address(self._topology, self.routes.view, rank)
                self._exchange.effects.append(Post((to,), Staying(self._exchange.sender, *now)))
        script.leavers = {each for each in script.leavers if each[:2] > now}

    def _after_step(self, result: Ballot) -> Ballot:
        held = self._state.held
        self._count(result)
        if held and not result.split:
            self._mark = Mark(self._mark.step + 1, held.view)
            if self._replica not in result.odd:
                self._script.decide(held, result.stop)
            self._go_on(result, held.present if self._mark.step else held.members, result.odd)
        return result

    def _after_leaving(self, result: Ballot) -> Ballot:
        """It takes another vote if anyone must be let in, or must copy the state, first."""
        self._count(result)
        if not result.split:
            # Their passes may have changed their state, which the rest have left as it was.
            overruled = [replica for replica in result.offering if replica in self.working]
            stale = tuple(sorted({*result.odd, *overruled}))
            self._laps += not (result.view or stale or result.waits)
            self.leave_is_put_off = result.waits and not result.view
            self._go_on(result, self.working, stale)
        return result

    def _count(self, result: Ballot) -> None:
        self._vote = self._leave_vote = None
        self._has_said_leaving = self.leave_is_put_off = False
        view, self._votes = self._next_vote
        if self._exchange.inbox:
            channels = self.routes.vote.channel, self.routes.leave.channel
            self._exchange.forget(
                lambda of_view, on, seq: of_view == view and on in channels and seq <= self._votes
            )
        if result.odd:
            differs = effects.Differs(self._state.applied, result.odd, result.split)
            self._exchange.effects.append(differs)
        if not result.split:
            self._script.saves.note(result, self.routes.view.lineage)

    def _go_on(self, result: Ballot, working: tuple[int, ...], stale: tuple[int, ...]) -> None:
        """Takes what a vote changes: replicas that must copy the state, and those let in."""
        self.working, self._stale = working, stale
        if stale:
            self.working = tuple([replica for replica in working if replica not in stale])
            self._eldest = _EVERYONE if result.odd else self._eldest
            if self._replica in stale:
                self._script.lose_state()
        if self._holding:  # its replica has voted, so all its ranks have the state
            self._holding, self._state.trained = None, self._replica not in stale
        admitted: list[int] = []
        if result.view:
            before = self.routes.members
            self.enter(result.view)
            admitted = sorted(set(self.routes.members).difference(before))
        if admitted or result.offering:  # whose reduction nobody will join
            self.form()
        elif self.group:
            self.group.copy_again()
        if admitted:
            self._stale = tuple(sorted([*stale, *admitted]))
            self._send_word(admitted)

    def _send_word(self, admitted: list[int]) -> None:
        topology, view = self._topology, self.routes.view
        idle = dict.fromkeys(sorted(set(self.routes.members).difference(self.working)), NOWHERE)
        settlement = Settlement(self._mark, idle, self._stale, self._eldest, laps=self._laps)
        word = Word(self._exchange.sender, view, settlement)
        for twin in (topology.data_group(self._rank)[replica] for replica in admitted):
            if donors_of(topology, twin, self.working)[:1] == (self._rank,):
                self._exchange.effects.append(Post((address(topology, view, twin),), word))
