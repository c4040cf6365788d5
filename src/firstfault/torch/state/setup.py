"""What a script sets up as it trains, and no `state_dict` holds: which parameters are frozen, and
which are in each of an optimizer's groups. A new process has missed the lines that changed those.

A hand-written scheduler that is not tracked is the same case. No check could refuse it, since a
sound loop that sets its rate from `step.number` looks just the same. So its counts come back too:
those numbers that have changed, and a base rate that it took from an optimizer after its load.
"""

import gc
from collections import defaultdict
from collections.abc import Callable, Iterable, Iterator, Sequence
from itertools import chain
from typing import Any

import numpy
import torch
from torch.optim import Optimizer
from torch.optim.lr_scheduler import LRScheduler, ReduceLROnPlateau

from firstfault.torch.refusal import RefusalError
from firstfault.torch.state import schedulers

MAX_DEPTH = 4


class Setup:
    """It names each parameter by its place among all that are tracked."""

    def __init__(
        self, parameters: Callable[[], list[torch.Tensor]], tracked: Sequence[object]
    ) -> None:
        self._parameters, self._tracked = parameters, tracked
        self._optimizers = [each for each in tracked if isinstance(each, Optimizer)]
        self._schedulers: dict[str, tuple[object, dict[str, Any]]] = {}  # with their first numbers
        self._namesakes: list[tuple[object, dict[str, Any]]] = []  # which nothing tells apart
        self._marked: list[tuple[object, dict[str, Any]]] = []
        self._counting: defaultdict[str, set[str]] = defaultdict(set)  # numbers that ever changed
        self._first: dict[int, bool] | None = None
        self._first_groups: list[list[list[int]]] = []
        self._changed: set[int] = set()  # the places whose flags have ever differed from those
        self._loaded_flags: dict[int, bool] = {}  # from a checkpoint, as are the counts
        self._loaded_counts: dict[str, Any] = {}
        self._loaded_bases: dict[str, Any] = {}
        self._unclaimed: set[str] = set()  # the names of those that no scheduler has taken
        self._loaded_rates: list[object] = []  # of the optimizers' groups, as `track` returned
        self._opening: dict[str, Any] = {}  # what earlier phases had changed as this one opened
        self._loaded_opening: dict[str, Any] = {}
        self._opens_again = False  # the job's phase is about to
        self._as_loaded: dict[torch.Tensor, bool] = {}  # the flags there, if any had changed

    def note_loaded_rates(self) -> None:
        rates = (group.get("lr") for each in self._optimizers for group in _groups(each))
        self._loaded_rates = [each for each in rates if isinstance(each, float)]

    def note_first(self) -> None:
        """Where the script first comes to a loop or a phase."""
        if self._first is None:
            whole = self.whole()
            self._first, self._first_groups = whole["requires_grad"], whole["groups"]

    def note_opening(self) -> None:
        self._as_loaded, self._opens_again = self._as_loaded if self._opens_again else {}, False
        flags = self._flags().items() - (self._first or {}).items()
        self._opening = {
            "flags": dict(flags),
            "groups": self._places(),
            "options": [[*map(_options_of, _groups(each))] for each in self._optimizers],
            "first": self._first_groups,
        }

    def note_loaded(self, saved: dict[str, Any]) -> None:
        self._loaded_opening = saved.get("opening", {})

    def restore_opening(self) -> None:
        """As the job's phase opens, whose lines and warm-up may count on the skipped phases'."""
        opening, parameters = self._loaded_opening, self._parameters()
        if opening.get("first") != self._first_groups:
            return
        self._opens_again = True
        self._as_loaded = {each: each.requires_grad for each in parameters if self._loaded_flags}
        flags = opening["flags"] | self._loaded_flags
        self.restore(
            {"requires_grad": {at: flags[at] for at in opening["flags"]}, "groups": []}, False
        )
        for index, optimizer in enumerate(self._optimizers):
            both = zip(opening["groups"][index], opening["options"][index], strict=True)
            known = [
                options | {"params": [parameters[at] for at in places]}
                for places, options in both
                if places and max(places) < len(parameters)
            ]
            _lend_groups(optimizer, known)

    def undo_opening(self) -> None:
        """Its lines have run on the checkpoint's flags, and may have chosen other parameters."""
        before, self._as_loaded = self._as_loaded, {}
        for parameter, flag in before.items():
            parameter.requires_grad_(flag)

    def note_flags(self, parameters: Sequence[torch.Tensor]) -> None:
        """Wherever the script may have changed them. A new process may run only some such lines."""
        first = self._first or {}
        self._changed.update(i for i, p in enumerate(parameters) if p.requires_grad != first.get(i))

    def find_schedulers(self) -> None:
        """Where the script comes to a loop, since it may build one for each phase."""
        known = {id(each) for each in self._tracked}
        before = {id(each): first for each, first in (*self._schedulers.values(), *self._namesakes)}
        self._schedulers, self._namesakes = {}, []  # or one that the script has dropped lives on
        self._marked = []
        if before:
            gc.collect()
        holders = [each for each in schedulers.find(self._optimizers) if id(each) not in known]
        names = [self._name(each) for each in holders]
        found = [(each, before.get(id(each), schedulers.numbers(each))) for each in holders]
        named = list(zip(names, found, strict=True))
        self._schedulers = {name: each for name, each in named if names.count(name) == 1}
        alike = [each for name, each in named if names.count(name) > 1]
        parts = set(map(id, _with_parts(self._tracked))) if alike else set()
        self._namesakes = [each for each in alike if id(each[0]) not in parts]

    def restored(self) -> list[object]:
        """The attributes of hand-written schedulers that come back."""
        return [getattr(s, n) for s, _ in self._schedulers.values() for n in schedulers.numbers(s)]

    def mark(self) -> None:
        """At an attempt's top."""
        self._marked = [(each, schedulers.numbers(each)) for each, _ in self._schedulers.values()]

    def rewind(self) -> None:
        marked, self._marked = self._marked, []
        for each, then in marked:
            now = schedulers.numbers(each)
            schedulers.set_numbers(each, {k: v for k, v in then.items() if _differ(now.get(k), v)})

    def untracked_schedules(self) -> list[str]:
        """The optimizers of those that an automatic loop would have stepped."""
        parts = set(map(id, _with_parts(self._tracked)))
        return [
            type(each.optimizer).__name__
            for each, _ in (*self._schedulers.values(), *self._namesakes)
            if isinstance(each, LRScheduler) and not isinstance(each, ReduceLROnPlateau)
            if id(each) not in parts and not _was_not_chosen(each, parts)
        ]

    def whole(self) -> dict[str, Any]:
        return {
            "requires_grad": self._flags(),
            "groups": self._places(),
            "opening": self._opening,
            "counts": self._counts(),
            "bases": {name: first for name, (_, first) in self._schedulers.items()},
        }

    def changes(self) -> dict[str, Any]:
        """For a checkpoint, from which another script may go on with other parameters frozen."""
        self.note_flags(self._parameters())
        whole, changed = self.whole(), self._changed | self._loaded_flags.keys()
        flags = {place: flag for place, flag in whole["requires_grad"].items() if place in changed}
        return whole | {"requires_grad": flags, "first groups": self._first_groups}

    def restore_early(self, saved: dict[str, Any]) -> None:
        """At `track`, after which the script may yet add groups, and build its schedulers."""
        self._loaded_flags, self._loaded_counts = saved["requires_grad"], saved.get("counts", {})
        self._loaded_bases = saved.get("bases", {})
        self.restore({"requires_grad": self._loaded_flags, "groups": []}, may_shrink=False)

    def restore_the_rest(self) -> None:
        rest = {"requires_grad": {}, "groups": [], "counts": self._loaded_counts}
        self.restore(rest | {"bases": self._loaded_bases}, may_shrink=False)

    def close_loaded_phase(self) -> None:
        """Its counts go to the schedulers that there are, and to none that is built later."""
        if any(self._loaded_counts.values()):
            self.find_schedulers()
            self.restore_the_rest()
        counts, self._loaded_counts = self._loaded_counts.items(), {}
        self._unclaimed = {name for name, each in counts if each and name not in self._schedulers}

    def check_none_is_late(self) -> None:
        """One that is built in each phase and one that is built only once then look the same."""
        for name in sorted(self._unclaimed & self._schedulers.keys()):
            raise RefusalError(
                f"the script left out the loop that the checkpoint ends, and has only now built "
                f"its {name.rpartition(' of ')[0]}, so nothing shows whether that is to go on from "
                "the checkpoint's counts; call job.steps there even if no step is left"
            )

    def restore(self, saved: dict[str, Any], may_shrink: bool) -> None:
        """What does not fit is left for `load_state_dict` to refuse."""
        self._marked = []
        for name, counts in saved.get("counts", {}).items():
            if name in self._schedulers:
                scheduler, first = self._schedulers[name]
                bases = saved.get("bases", {}).get(name, {})
                first.update({k: v for k, v in bases.items() if self._is_loaded_rate(first.get(k))})
                now = schedulers.numbers(scheduler)
                wanted = {key: v for key, v in (first | counts).items() if _differ(now.get(key), v)}
                schedulers.set_numbers(scheduler, wanted)
                self._counting[name].update(counts)
        parameters = self._parameters()
        for place, flag in saved["requires_grad"].items():
            if place < len(parameters):
                parameters[place].requires_grad_(flag)
        # A group that training did not add is missing only if the script now builds another.
        built = zip(saved.get("first groups", ()), self._first_groups, strict=False)
        is_built_alike = all(len(then) <= len(now) for then, now in built)
        same = self._first_groups if saved.get("first groups") == self._first_groups else []
        ever = {at for groups in (*same, *saved["groups"]) for each in groups for at in each}
        loose = {p for at, p in enumerate(parameters) if may_shrink or (same and at in ever)}
        for optimizer, wanted in zip(self._optimizers, saved["groups"], strict=False):
            if is_built_alike and all(
                place < len(parameters) for places in wanted for place in places
            ):
                _regroup(optimizer, [[parameters[i] for i in each] for each in wanted], loose)

    def _flags(self) -> dict[int, bool]:
        return {place: each.requires_grad for place, each in enumerate(self._parameters())}

    def _places(self) -> list[list[list[int]]]:
        places = {parameter: place for place, parameter in enumerate(self._parameters())}
        return [
            [[places[each] for each in group["params"]] for group in _groups(optimizer)]
            for optimizer in self._optimizers
        ]

    def _counts(self) -> dict[str, dict[str, Any]]:
        moved = [
            self._name(each) for each, first in self._namesakes if schedulers.numbers(each) != first
        ]
        if moved:
            raise RefusalError(
                f"several schedulers are each a {moved[0].rpartition(' of ')[0]} of one optimizer, "
                "and not tracked, so a restart would lose their state; give them to track()"
            )
        counts = {}
        for name, (each, first) in self._schedulers.items():
            now, counting = schedulers.numbers(each), self._counting[name]
            counting.update(key for key, value in now.items() if _differ(first.get(key), value))
            counts[name] = {key: now[key] for key in sorted(counting & now.keys())}
        return counts

    def _name(self, scheduler: object) -> str:
        return f"{type(scheduler).__qualname__} of {schedulers.places(scheduler, self._optimizers)}"

    def _is_loaded_rate(self, value: Any) -> bool:
        parts = value if type(value) in (list, tuple) else [value]
        return bool(parts) and all(isinstance(v, float) and v in self._loaded_rates for v in parts)


def _differ(one: object, other: object) -> bool:
    return type(one) is not type(other) or bool(one != other)


def _regroup(
    optimizer: Optimizer, wanted: list[list[torch.Tensor]], loose: set[torch.Tensor]
) -> None:
    """A new process may have added only some of the groups, so they are matched by content.

    One that matches none may grow or go if all its parameters are `loose`.
    """
    rest, groups = list(_groups(optimizer)), []
    for members in wanted:
        same = (i for i, g in enumerate(rest) if [*map(id, g["params"])] == [*map(id, members)])
        allowed = loose.intersection(members)
        grown = (i for i, g in enumerate(rest) if g["params"] and allowed.issuperset(g["params"]))
        if (index := next(chain(same, grown), None)) is not None:
            rest[index]["params"][:] = members
        groups.append(
            optimizer.defaults | {"params": members} if index is None else rest.pop(index)
        )
    kept = [each for each in rest if not (loose and loose.issuperset(each["params"]))]
    _groups(optimizer)[:] = groups + kept


def _options_of(group: dict[str, Any]) -> dict[str, Any]:
    kinds = int, float, bool, str, type(None), numpy.float64
    return {key: value for key, value in group.items() if type(value) in kinds}


def _lend_groups(optimizer: Optimizer, wanted: list[dict[str, Any]]) -> None:
    """Adds those that it lacks. Each makes way if the script then adds that group itself."""
    held, plain = set(parameters_of(optimizer)), optimizer.add_param_group
    lent = [optimizer.defaults | each for each in wanted if held.isdisjoint(each["params"])]

    def add(param_group: dict[str, Any]) -> None:
        before = list(groups := _groups(optimizer))
        groups[:] = [each for each in before if not any(each is one for one in lent)]
        try:
            plain(param_group)
            new = set((added := groups[-1])["params"])
            places = [at for at, g in enumerate(before) if not new.isdisjoint(g["params"])]
            before = [each for at, each in enumerate(before) if at not in places]
            before.insert(min(places, default=len(before)), added)
        finally:
            groups[:] = before

    if lent:
        _groups(optimizer).extend(lent)
        optimizer.add_param_group = add


def _with_parts(objects: Iterable[object], depth: int = MAX_DEPTH) -> Iterator[object]:
    """A tracked object answers for the schedulers in it, as a SequentialLR does."""
    for each in objects:
        yield each
        if depth and not isinstance(each, (*schedulers.NO_SCHEDULERS, Optimizer)):
            if isinstance(each, list | tuple | dict):
                parts = each.values() if isinstance(each, dict) else each
            else:
                parts = getattr(each, "__dict__", {}).values()
            yield from _with_parts(parts, depth - 1)


def _was_not_chosen(scheduler: LRScheduler, tracked: set[int]) -> bool:
    """It is in a dict of nothing but its optimizer's schedulers, of which one is tracked."""
    return any(
        all(
            isinstance(v, LRScheduler) and v.optimizer is scheduler.optimizer for v in each.values()
        )
        and not tracked.isdisjoint(map(id, each.values()))
        for each in gc.get_referrers(scheduler)
        if type(each) is dict
    )


def parameters_of(optimizer: Optimizer) -> Iterator[torch.Tensor]:
    return chain.from_iterable(group["params"] for group in _groups(optimizer))


def _groups(optimizer: Optimizer) -> list[dict[str, Any]]:
    return getattr(optimizer, "param_groups", [])
