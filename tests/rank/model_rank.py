"""One process of the exhaustive model: the production `Driver`, under a shell with no tensors.

A state is the list of steps that went into it, and a gradient is the state that it was computed
on. Processes are interned and never changed, so equal ones are the same object.
"""

import copy
from dataclasses import dataclass, replace
from functools import cache

import xxhash
from msgspec import Struct

from firstfault.job.topology import Topology
from firstfault.job.view import View
from firstfault.rank.driver import effects
from firstfault.rank.driver.core import Driver
from firstfault.rank.driver.messages import News
from firstfault.rank.fence import Fence
from firstfault.rank.routes import Route, Routes
from tests.rank.model_batches import Violation

TORN = ("torn",)
_ONLY_PUBLISHED = {"moves", "_shown", "done", "familiar", "_connected_ahead", "_turn", "is_routine"}


@dataclass(frozen=True)
class Shell:
    weights: tuple
    doing: str = "waiting"  # or computing, filling, applying, leaving, ended
    answers: tuple = ()  # what the training thread has been told, in order
    gradient: tuple | None = None
    twins: tuple = ()  # of its group
    operation: object = None  # the Align, Reduce, Lend or Fetch that it is in
    loaded: tuple | None = None  # the weights that a Fetch has brought ahead of the rest
    has_copied: bool = False  # since it last applied a step
    serving: frozenset = frozenset()
    has_left: bool = False
    total: tuple | None = None  # the latest finished sum
    lent: tuple = ()  # the repeats whose inputs it holds
    repeated: frozenset = frozenset()  # those that it has run in this step
    hand: object = None  # sealed, in a job with a standby or a global batch
    computed: tuple = ()  # the batches that its gradient is of
    has_room: bool = False  # its passes have yet to come to their spare places


@dataclass(eq=False)
class Process:
    driver: Driver
    shell: Shell

    @property
    def rank(self):
        return self.driver.sender.rank


class Processes:
    def __init__(self, steps, gathers):
        self._steps, self._gathers, self._interned = steps, gathers, {}
        self.reached = set()  # rare paths that were taken
        self.batches, self.declines = None, False
        self.call = cache(self._call)

    def start(self, topology, sender, view, restored):
        driver = Driver(topology, sender, view, "h", checkpoint_steps=1)
        alike = restored is not None
        weights = restored if alike and driver.restores else (("random", sender.rank),)
        process = Process(driver, Shell(weights))
        return self._call(process, "start", len(weights) - 1 if driver.restores else None, alike)

    def _call(self, process, method, *arguments, **changes):
        """Returns the process after this input, with the effects that reach beyond it."""
        driver, shell = _copy(process.driver), replace(process.shell, **changes)
        arguments = [each.content if isinstance(each, Sealed) else each for each in arguments]
        if method in ("applied", "fetched") and self.batches and shell.weights != TORN:
            driver.seat(self.batches.seated(shell.weights))
        todo, outward = getattr(driver, method)(*arguments), []
        if method == "applied":
            shell = self._next_attempt(shell, driver)
        while todo or shell.doing == "leaving":
            if todo:
                shell = self._carry_out(todo.pop(0), driver, shell, todo, outward)
            else:
                gathers = self._gathers and not shell.has_left
                todo = driver.leave(save=not gathers, gather=gathers)
                shell = replace(shell, doing="waiting")
        if driver.routes.standing_by:
            self.reached.add("stood by")
        key = _key(driver), shell
        return self._interned.setdefault(key, Process(driver, shell)), tuple(outward)

    def _next_attempt(self, shell, driver, step=None):
        ends = (driver.step if step is None else step) >= self._steps or driver.is_overtaken
        gradient = shell.loaded or shell.weights
        if self.batches and not ends and gradient != TORN:
            driver.seat(self.batches.seated(gradient))
            hand = shell.hand and shell.hand.content
            hand, computed = self.batches.open(hand, driver.replica, gradient)
            shell = replace(shell, hand=Sealed(hand), computed=computed, has_room=bool(hand.room))
        return replace(shell, doing="leaving" if ends else "computing", gradient=gradient)

    def _carry_out(self, effect, driver, shell, todo, outward):
        match effect:
            case effects.Post() if not isinstance(effect.message, News):
                outward.append(effect)
            case effects.Form():
                todo += driver.introduce(effect.group, b"")
                return replace(shell, twins=effect.ranks)
            case effects.Connect():
                todo += driver.formed(effect.group)
            case effects.Abort():  # bytes of a copy may still get through
                return replace(shell, operation=None, twins=())
            case effects.Serve() | effects.Save() if shell.doing == "applying" or (
                len(shell.weights) - 1 != max(effect.step, 0)
            ):
                raise Violation(f"{effect} was of a state that is not applied")
            case effects.Serve():
                return replace(shell, serving=shell.serving | {(effect.group, effect.to)})
            case effects.Save():
                outward.append(effect)
                todo += driver.saved(effect.step, True)
            case effects.Fetch() if shell.doing != "waiting":
                raise Violation("state was overwritten under the training thread")
            case effects.Fetch(runs=True) if shell.answers[-1] == effect.step and (
                not shell.has_copied
            ):
                raise Violation("a survivor was told to copy what it holds, and run again")
            case effects.Fetch():
                return replace(shell, operation=effect, weights=TORN, loaded=None, has_copied=True)
            case effects.Reduce() | effects.Align():
                if shell.total:
                    self.reached.add("reduced a kept gradient again")
                outward.append(effect)
                return replace(shell, operation=effect, total=None)
            case effects.Lend():
                outward.append(effect)
                return replace(shell, operation=effect)
            case effects.Redo() if shell.doing != "waiting" or set(effect.repeats) - {*shell.lent}:
                raise Violation("a rank was told to repeat a batch that it was not lent")
            case effects.Redo():
                self.reached.add("repeated" if driver.phase == "stepping" else "repeated while out")
                answers, repeated = (*shell.answers, effect), shell.repeated | {*effect.repeats}
                return replace(shell, doing="computing", answers=answers, repeated=repeated)
            case effects.Foresee():
                hand = copy.copy(shell.hand.content)
                declines = self.declines and not driver.sender.rank
                has_dealt = not declines and bool(hand.foresee(effect.members, effect.has_room))
                self.reached.update(["foresaw a deal"] * has_dealt)
                todo += driver.foreseen(effect.view, has_dealt)
                return replace(shell, hand=Sealed(hand))
            case effects.Fill():
                hand = copy.copy(shell.hand.content)
                computed = shell.computed + hand.fill(effect.members)
                self.reached.update(["filled its room"] * (computed != shell.computed))
                shell = replace(shell, hand=Sealed(hand), computed=computed, has_room=False)
                # In a first attempt, a sibling may be warming up, and then asks nothing.
                answers = shell.answers + (("filled", computed),) * (shell.answers != ("begin",))
                return replace(shell, doing="computing", answers=answers)
            case effects.More():
                hand, computed = self.batches.take_dealt(shell.hand.content, shell.computed)
                answers = (*shell.answers, ("more", computed))
                shell = replace(shell, hand=Sealed(hand), computed=computed)
                return replace(shell, doing="computing", answers=answers)
            case effects.Begin() | effects.Again():
                return self._begin(effect, driver, shell)
            case effects.Decided():
                outward.append(effect)
                answers = (*shell.answers, effect.step)
                weights = (*shell.weights, shell.total)
                shell = replace(shell, total=None, loaded=None, has_copied=False)
                shell = replace(shell, lent=(), repeated=frozenset())
                return replace(shell, doing="applying", answers=answers, weights=weights)
            case effects.Overtaken():
                self.reached.add("overtaken")
                return replace(shell, doing="leaving", answers=(*shell.answers, "overtaken"))
            case effects.Left():  # a script that gathers then leaves once more, to save
                is_last = shell.has_left or not self._gathers
                return replace(shell, doing="ended" if is_last else "leaving", has_left=True)
            case effects.Alone() | effects.Differs():
                raise Violation(f"{effect} in a sound job")
        return shell

    def _begin(self, effect, driver, shell):
        if isinstance(effect, effects.Again):
            self.reached.add("began again")
            if not shell.has_copied:
                raise Violation("a survivor was told to repeat its passes")
            shell = replace(shell, answers=(*shell.answers, ("again", effect.step)))
            return self._next_attempt(shell, driver, effect.step)
        if effect.warm_up:
            return replace(shell, doing="computing", gradient=TORN, answers=("begin",))
        return self._next_attempt(replace(shell, answers=("begin",)), driver)


class Sealed(int):
    """Makes a message or a view hashable by its content, alike in every run."""

    def __new__(cls, content):
        sealed = super().__new__(cls, xxhash.xxh64_intdigest(repr(content).encode()))
        sealed.content = content
        return sealed


def _copy(thing, seen=None):
    seen = {} if seen is None else seen
    if isinstance(thing, list | set | dict):
        if isinstance(thing, dict):
            return {key: _copy(value, seen) for key, value in thing.items()}
        return copy.copy(thing)
    if not _is_mutable(thing):
        return thing
    if id(thing) not in seen:
        seen[id(thing)] = twin = copy.copy(thing)
        vars(twin).update({name: _copy(value, seen) for name, value in vars(thing).items()})
    return seen[id(thing)]


def _is_mutable(thing):
    return hasattr(thing, "__dict__") and not isinstance(thing, Topology | Routes | tuple)


def _key(thing, seen=None):
    seen = set() if seen is None else seen
    if isinstance(thing, Routes | View):
        return repr(getattr(thing, "view", thing)), getattr(thing, "standing_by", ())
    if isinstance(thing, Topology | Route | Fence):
        return None
    if isinstance(thing, dict):
        return frozenset((key, _key(value, seen)) for key, value in thing.items())
    if isinstance(thing, list | set):
        return frozenset(_key(each, seen) for each in thing)
    if isinstance(thing, Struct):
        return repr(thing)
    if not _is_mutable(thing):
        return thing
    if id(thing) in seen:
        return None
    seen.add(id(thing))
    fields = sorted(vars(thing).items())
    return tuple(_key(value, seen) for name, value in fields if name not in _ONLY_PUBLISHED)
