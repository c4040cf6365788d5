"""An exhaustive model of the step protocol, driving the production `Driver` with its own messages.

    python -m tests.rank.exhaustive REPLICAS STAGES STEPS CHANGES [scratch] [gather] [DOUBT]
        [standby=K] [batches=N] [declines] [room] [walks=N]

Views come from the production `JobState`. At any moment a coordinator may restart a replica, sit
one out, admit one (ready or not, at once or at a boundary), regroup, or restart everything from a
reported checkpoint. Any process may skip to any later view, or never hear of one, so replaced
processes live on as zombies. Zombies also forge a part of every operation.

Each of these is a move of its own, which may come at any time or never: ending a pass, finishing a
reduction, a copy or an optimizer step, and taking a message that ends a vote or a regroup. Other
messages arrive at once, since nothing can tell when they did. A pass needs the whole replica to be
in it. A copy takes what the donor has when it ends, which is torn if the donor has moved on.

Checked on every move: no two processes, fenced or not, decide different things as one step; a sum
has just the gradients that it says, each of the current state; no survivor repeats a pass; a
replica's ranks get the same answers; only applied state is served or saved; nothing forged is used;
a checkpoint called complete has every shard. Checked wherever no move is left: every member has
finished, and every other replica is ready.

With a DOUBT, the first step is held. `wrong`: the last rank's gradient is wrong until a twin has
repeated its batch, and is left out if it has no twin. `bare`: the same, but the first stage can
repeat nothing. Checked then too: no step is decided with that gradient in it, or with sums that
were told of different doubts, and a rank repeats only what it was lent.

With `standby` of the replicas, or a global batch of `batches`, shares and seats follow the production
rules. Checked then too: no batch is trained twice, a global batch is whole, and only a step that
loses a replica is short or long, while the standbys last. With `declines`, rank 0 foresees no deal.
With `room`, each round has spare places, to which a rank comes in a move of its own.
"""

import random
import sys
from functools import cache
from typing import NamedTuple

from firstfault import records
from firstfault.job.spec import Job
from firstfault.job.topology import Topology
from firstfault.rank.driver import effects
from firstfault.rank.driver.doubt import NO_DOUBT, Doubt, Repeat
from firstfault.rank.driver.messages import Checked, Part, Word
from firstfault.rank.driver.vote import EMPTY
from firstfault.rank.fence import Sender
from firstfault.recovery.state import JobState
from tests.rank.model_batches import Batches, Violation
from tests.rank.model_rank import TORN, Processes, Sealed

__all__ = ["Model", "Violation"]

LOADED = (("loaded",),)  # the state of a job that does not start from scratch


class World(NamedTuple):
    log: tuple  # the coordinators' records
    processes: frozenset
    mail: frozenset  # of (rank, generation, message)
    board: (
        frozenset  # of (tag, step, rank, state, gradient, work, repeated): the parts of reductions
    )
    decided: frozenset  # of (stage, state)
    saved: frozenset  # of (step, stage)


class Model:
    def __init__(
        self, replicas, stages, steps, changes, scratch=False, gather=False, only=None,
        wrong=False, bare=False, standby=0, batches=0, declines=False, room=False,
    ):  # fmt: skip
        """`only` narrows the search to one sequence of changes, or of their kinds."""
        hosts = ("h",) * replicas * stages
        self.job = Job(pp=stages, dp=replicas, ranks_per_host=1, hosts=hosts, standby=standby)
        self.topology, self._processes = Topology(self.job), Processes(steps, gather)
        self._processes.declines = declines
        self.changes, self.scratch, self.gather, self.only = changes, scratch, gather, only
        self._is_calm_at_first = room  # no first step fills its places
        self.wrong, self.bare = wrong or bare, bare
        self.reached = self._processes.reached
        deals = standby or batches
        self._batches = Batches(self.job, batches, self.reached, room) if deals else None
        self._processes.batches, self._has_shares = self._batches, bool(batches)
        for name in ("_state", "_sealed", "_start", "_posts", "_try_forgery", "_is_silent"):
            setattr(self, name, cache(getattr(self, name)))

    def explore(self):
        """Returns the number of states, or raises Violation."""
        start = self._decide(World((), *[frozenset()] * 5), ("begin",))
        seen, stack = {start}, [start]
        while stack:
            world = stack.pop()
            try:
                moves = [after for each in world.processes for after in self._moves(world, each)]
                if not moves:
                    self._check_finished(world)
                moves += [self._decide(world, change) for change in self._changes(world)]
            except Violation as violation:
                raise Violation(f"{violation}, after {world.log}") from None
            for after in moves:
                if after not in seen:
                    seen.add(after)
                    stack.append(after)
        return len(seen)

    def walk(self, seed):
        """One schedule to its end, drawn at random, for sizes that are too large to explore."""
        draw = random.Random(seed)
        world = self._decide(World((), *[frozenset()] * 5), ("begin",))
        eagerness, pace = draw.choice([0.03, 0.1, 0.3]), {}
        while True:
            changes = sorted(self._changes(world), key=repr)
            partial = [change for change in changes if change[0] != "full"]
            if changes and draw.random() < eagerness:
                world = self._decide(
                    world, draw.choice(partial if draw.random() < 0.9 else changes)
                )
                pace = {}
                continue
            # Some processes lag far behind the rest, which is where the rare schedules are.
            processes = sorted(world.processes, key=lambda p: (p.rank, p.driver.sender.generation))
            turns = {
                p: draw.random() * pace.setdefault(p.rank, draw.choice([1, 1, 30]))
                for p in processes
            }
            try:
                each = (self._moves(world, p) for p in sorted(processes, key=turns.get))
                if not (moves := next(filter(None, each), None)):
                    return self._check_finished(world)
            except Violation as violation:
                raise Violation(f"{violation}, after {world.log}, with seed {seed}") from None
            world = draw.choice(moves)

    # The coordinators.

    def _state(self, log):
        state = JobState()
        for kind, *arguments in log:
            epoch, replicas = state.view.epoch + 1, tuple(arguments)
            plan = {"epoch": epoch, "trigger": "failure", "reason": "", "replicas": replicas}
            if kind == "begin":
                record = records.Begin(job=self.job)
            elif kind == "restart":
                record = records.Replan(plan=records.Plan(scope="partial", **plan))
            elif kind == "full":
                plan |= {"replicas": tuple(range(self.job.dp)), "restore": arguments[0]}
                record = records.Replan(plan=records.Plan(scope="full", **plan))
            elif kind == "sit out":
                record = records.SitOut(replicas=replicas, reason="", bundle=b"")
            elif kind == "regroup":
                record = records.Regroup(reason="", bundle=b"")
            else:
                record = records.Admit(replicas=replicas, at_once=kind == "admit at once")
            state.apply(records.Entry(record=record, by="", wall_ns=0))
        return state

    def _sealed(self, log):
        return Sealed(self._state(log).view)

    def _changes(self, world):
        if len(world.log) > self.changes or (self._is_calm_at_first and not world.decided):
            return []
        view, changes = self._state(world.log).view, [("regroup",)]
        holders = {replica for replica in view.members(self.job) if self._healed(world, replica)}
        for replica in range(self.job.dp):
            if holders - {replica}:
                kinds = ["sit out"] if view.trains(replica) else ["admit", "admit at once"]
                changes += [(kind, replica) for kind in ("restart", *kinds)]
        checkpoints = {None} | {process.driver.checkpoint for process in world.processes}
        changes += [("full", checkpoint) for checkpoint in checkpoints]
        return [c for c in changes if not self.only or self.only[len(world.log) - 1] in (c, c[0])]

    def _healed(self, world, replica):
        """Whether any rank of it has said so since it was last admitted, if it ever was."""
        view = self._state(world.log).view
        admissions = [n for n, c in enumerate(world.log) if "admit" in c[0] and c[1] == replica]
        if (
            not admissions
            or self._state(world.log[: admissions[-1] + 1]).view.lineage < view.lineage
        ):
            return True
        return any(
            driver.trained and driver.view.number >= admissions[-1]
            for driver in (process.driver for process in world.processes)
            if driver.replica == replica and driver.sender.generation == view.generation(replica)
        )

    def _decide(self, world, change):
        log, everyone = (*world.log, change), range(self.job.dp)
        world, restore = world._replace(log=log), self._state(log).view.restore
        if change[0] == "full":  # forgery covers all that an old lineage can do to the new one
            kept = frozenset(e for e in world.decided if restore and len(e[1]) - 1 == restore.step)
            world = World(log, frozenset(), frozenset(), frozenset(), kept, frozenset())
        states = {s: state for s, state in world.decided if restore and change[0] == "full"}
        replicas = {"begin": everyone, "full": everyone, "restart": change[1:]}.get(change[0], ())
        for rank in (rank for replica in replicas for rank in self.topology.ranks_of(replica)):
            state = states.get(self.topology.stage(rank), None if self.scratch else LOADED)
            world = self._absorb(world, None, *self._start(log, rank, state))
        return self._settle(world)

    # The ranks.

    def _start(self, log, rank, state):
        view = self._state(log).view
        sender = Sender(rank, view.generation(self.topology.replica(rank)), 0)
        return self._processes.start(self.topology, sender, view, state)

    def _act(self, world, process, *call, **changes):
        return self._absorb(world, process, *self._processes.call(process, *call, **changes))

    def _moves(self, world, process):
        driver, shell, moves = process.driver, process.shell, []
        for number in range(driver.latest.number + 1, len(world.log)):
            moves.append(self._act(world, process, "learn", self._sealed(world.log[: number + 1])))
        for letter in world.mail:
            if letter[:2] == (process.rank, driver.sender.generation):
                without = world._replace(mail=world.mail - {letter})
                moves.append(self._act(without, process, "receive", letter[2]))
        if shell.doing == "computing" and shell.has_room:
            moves.append(self._act(world, process, "come_to_room", doing="filling"))
        elif shell.doing == "computing" and self._siblings_have_begun(world, process):
            may_grow = self._has_shares and not (shell.hand and shell.hand.content.has_taken)
            moves.append(self._act(world, process, "offer", may_grow, doing="waiting"))
        elif shell.doing == "applying" and self._siblings_have_begun(world, process):
            moves.append(self._act(world, process, "applied"))
        if isinstance(shell.operation, effects.Fetch):
            moves += self._copy(world, process)
        elif shell.operation:
            moves += self._reduce(world, process)
        if self.gather and driver.unanswered and self._all_know_that_all_are_in(world):
            after = self._act(world, process, "resend")
            moves += [after] if after.processes != world.processes else []
        return [self._settle(after) for after in moves]

    def _all_know_that_all_are_in(self, world):
        """Until then, asking again whether the job may leave its loop changes nothing."""
        view = self._state(world.log).view
        return not view.healing and all(each.driver.latest == view for each in world.processes)

    def _siblings(self, world, process):
        driver = process.driver
        life = driver.replica, driver.sender.generation
        return [
            p for p in world.processes if (p.driver.replica, p.driver.sender.generation) == life
        ]

    def _siblings_have_begun(self, world, process):
        """Passes and sharded optimizer steps are collectives of the replica."""
        answers = len(process.shell.answers)
        return all(len(each.shell.answers) >= answers for each in self._siblings(world, process))

    def _reduce(self, world, process):
        shell, asked = process.shell, process.shell.operation
        key = process.driver._stepping._tag, getattr(asked, "step", -1)
        parts = {p[2]: p[3:] for p in world.board if p[:2] == key and p[2] in shell.twins}
        if parts.keys() != set(shell.twins):
            return []
        if isinstance(asked, effects.Lend):
            lent = asked.repeats
            return [self._act(world, process, "reduced", asked.group, operation=None, lent=lent)]
        doubt = NO_DOUBT
        if isinstance(asked, effects.Align):
            changes = {"weights": parts[asked.source][0]}
        else:
            if {state for state, *_ in parts.values()} != {shell.weights} or shell.weights == TORN:
                raise Violation("twins in one view hold different states")
            if {gradient for _, gradient, *_ in parts.values()} != {shell.weights}:
                raise Violation("a sum holds a stale gradient")
            members = tuple(map(self.topology.replica, shell.twins))
            doubt, is_wrong = self._doubt(process, asked, members, parts)
            total = process.driver.view.number, members, key[0], asked.doubt
            changes = {"total": (*total, TORN) if is_wrong else total}
            if self._batches:
                works = {self.topology.replica(rank): part[2] for rank, part in parts.items()}
                said, computed = ({r: each[at] for r, each in works.items()} for at in (0, 1))
                hand, anew, work = self._batches.reduce(shell.hand.content, asked, said, computed)
                doubt = doubt if anew == NO_DOUBT else anew  # shares come first, as in a real rank
                changes = {"total": (*total, TORN if is_wrong else work), "hand": Sealed(hand)}
        call = "reduced", asked.group, None, 0, doubt
        return [self._act(world, process, *call, operation=None, **changes)]

    def _doubt(self, process, asked, members, parts):
        """What a rank would make of its twins' gradients, and whether a wrong one is in its sum."""
        rank, suspect = self.job.ranks - 1, self.job.dp - 1
        if not self.wrong or asked.step or suspect not in members:
            return NO_DOUBT, False
        if rank not in parts:
            return Doubt(cannot_repeat=self.bare), False
        if suspect in asked.doubt.left_out:
            self.reached.add("left out")
            return NO_DOUBT, False
        if asked.doubt.cannot_repeat or len(members) == 1:
            return Doubt(left_out=frozenset([suspect])), True
        repeats = frozenset(Repeat(suspect, by) for by in (members[0], suspect))
        is_mended = repeats <= asked.doubt.repeats & {
            r for *_, done in parts.values() for r in done
        }
        return Doubt(repeats), not is_mended

    def _copy(self, world, process):
        """The weights may come first, in a move of their own."""
        asked, given, before = process.shell.operation, set(), world
        for rank in asked.donors:
            twins = [each for each in world.processes if each.rank == rank]
            debt = asked.group, process.rank
            if donor := next((each for each in twins if debt in each.shell.serving), None):
                given.add(TORN if donor.shell.doing == "applying" else donor.shell.weights)
                world = self._act(
                    world, donor, "served", *debt, serving=donor.shell.serving - {debt}
                )
            else:
                return []
        weights = given.pop() if len(given) == 1 else TORN
        weights = weights if len(weights) - 1 == max(asked.step, 0) else TORN
        self.reached.add("took a torn copy" if weights == TORN else "copied")
        if asked.runs and process.shell.loaded is None:
            return [self._act(before, process, "loaded", asked.group, loaded=weights)]
        changes = {"operation": None, "loaded": None, "weights": weights}
        return [self._act(world, process, "fetched", asked.group, **changes)]

    def _absorb(self, world, before, after, outward):
        mail, board, decided, saved = world[2:]
        driver, stage = after.driver, self.topology.stage(after.rank)
        for effect in outward:
            if isinstance(effect, effects.Save):
                saved |= {(effect.step, stage)}
            elif isinstance(effect, effects.Decided):
                self._check_decision(world, after, effect)
                decided |= {(stage, after.shell.weights)}
            elif not isinstance(effect, effects.Post):
                gradient = after.shell.gradient if isinstance(effect, effects.Reduce) else None
                key = driver._stepping._tag, getattr(effect, "step", -1)
                part = after.shell.weights, gradient, self._work(after.shell), after.shell.repeated
                board |= {(*key, after.rank, *part)}
        posts = tuple(Sealed(each) for each in outward if isinstance(each, effects.Post))
        mail |= self._posts(world.log, after, posts) if posts else frozenset()
        if driver.checkpoint and any(
            (driver.checkpoint.step, each) not in saved for each in range(self.job.pp)
        ):
            raise Violation(f"{driver.checkpoint} lacks a shard")
        for sibling in self._siblings(world, after):
            if any(
                a != b for a, b in zip(sibling.shell.answers, after.shell.answers, strict=False)
            ):
                raise Violation("the ranks of a replica have parted ways")
        self._try_forgery(after)
        processes = world.processes - {before} | ({after} if driver.phase != "ended" else set())
        return World(world.log, processes, mail, board, decided, saved)

    def _work(self, shell):
        if shell.hand is None:
            return None
        members = tuple(map(self.topology.replica, shell.twins))
        return self._batches.say(shell.hand.content, members), shell.computed

    def _check_decision(self, world, process, decision):
        driver, state = process.driver, process.shell.weights
        if self._batches and state[-1][-1] != TORN:
            self._batches.check(state)
        if decision.view < driver.view.regroup:
            is_in = driver.view.trains(driver.replica)
            self.reached.add("decided in a regroup" if is_in else "decided while out")
        if state[-1][-1] == TORN:
            raise Violation(f"step {decision.step} was decided with a wrong gradient")
        if len(state) - 1 != decision.step or state[-1][:2] != (decision.view, decision.members):
            raise Violation(f"{decision} is not of the sum that is held")
        for stage, other in world.decided:
            same_stage = stage == self.topology.stage(process.rank)
            if len(other) == len(state) and (
                other != state if same_stage else other[1:] != state[1:]
            ):
                raise Violation(f"fork at step {decision.step}: {other} and {state}")

    def _posts(self, log, process, posts):
        def generation(rank, message):
            is_answer = isinstance(message, Checked)  # which goes to whoever asked
            view = self._state(log).view if is_answer else process.driver.latest
            view = message.view if isinstance(message, Word) else view
            return view.generation(self.topology.replica(rank))

        return frozenset(
            (rank, generation(rank, post.content.message), Sealed(post.content.message))
            for post in posts
            for _, rank in post.content.to
        )

    def _settle(self, world):
        """Delivers what nothing can tell the time of, and drops what nobody can use any more."""
        while True:
            alive = {(p.rank, p.driver.sender.generation): p for p in world.processes}
            letters = (each for each in world.mail if each[:2] in alive)
            letter = next((e for e in letters if self._is_silent(alive[e[:2]], e[2])), None)
            if letter is None:
                break
            without = world._replace(mail=world.mail - {letter})
            world = self._act(without, alive[letter[:2]], "receive", letter[2])
        groups = {each.driver._stepping._tag for each in world.processes if each.shell.operation}
        oldest = min(each.driver.view.regroup for each in world.processes) << 32
        return world._replace(
            mail=frozenset(letter for letter in world.mail if letter[:2] in alive),
            board=frozenset(part for part in world.board if part[0] in groups or part[0] >= oldest),
        )

    def _is_silent(self, process, sealed):
        after, _ = self._processes.call(process, "receive", sealed)
        was, now = process.driver, after.driver
        return (process.shell.answers, was.phase, was.view, was.latest, was.trained) == (
            after.shell.answers, now.phase, now.view, now.latest, now.trained,
        ) and (was._stepping._votes == now._stepping._votes)  # fmt: skip

    def _try_forgery(self, process):
        driver = process.driver
        for rank in range(self.job.ranks):
            if generation := driver.view.generation(self.topology.replica(rank)):
                self.reached.add("forged")
                part = Part(Sender(rank, generation - 1, 0), driver.view.number, "vote@0", 9, EMPTY)
                if self._processes.call(process, "receive", Sealed(part))[0] is not process:
                    raise Violation(f"rank {process.rank} accepted a zombie's forgery")

    def _check_finished(self, world):
        if self.gather and self._state(world.log).view.healing:
            return
        for process in world.processes:
            driver, shell = process.driver, process.shell
            is_out = driver.phase == "out"
            if shell.doing != "ended" and not (is_out and driver.state("running") == "ready"):
                stands = [
                    (p.rank, p.driver.phase, p.driver.pending(), p.shell) for p in world.processes
                ]
                raise Violation(f"stuck: {stands}")


if __name__ == "__main__":
    options = dict.fromkeys([word for word in sys.argv[5:] if "=" not in word], True)
    options |= {k: int(v) for k, _, v in (word.partition("=") for word in sys.argv[5:]) if v}
    size, walks = [*map(int, sys.argv[1:5])], options.pop("walks", 0)
    model, reached = Model(*size, **options), set()
    for walked in range(walks):
        if walked % 100 == 0:  # or its caches would grow for ever
            model = Model(*size, **options)
        model.walk(random.getrandbits(32))
        reached |= model.reached
    done = f"{walks:,} walks" if walks else f"{model.explore():,} states"
    print(f"{done}, no violation; reached: {', '.join(sorted(reached | model.reached))}")
