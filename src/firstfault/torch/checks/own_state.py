"""Refuses own state that a fault would put in the wrong place, and shows what to write instead."""

from collections.abc import Iterable, Sequence
from typing import Any

from firstfault.torch.refusal import RefusalError
from firstfault.torch.state import dataloaders, readers
from firstfault.torch.state.own import Own, is_a_source
from firstfault.torch.state.streams import Stream

MOST_IN_HAND = 8  # times an attempt's items. A count that leaps further has only been set up


class InHand:
    """Finds a reader that keeps items in hand, since its first attempt takes more than the next."""

    def __init__(self, own: Own, is_on: bool) -> None:
        self._own, self._is_on = own, is_on and bool(own.streams or own.bare)
        self._before: dict[tuple[int, str], int] = {}
        self._attempts: list[tuple[int, dict[tuple[int, str], int]]] = []  # steps, and amounts

    def begin(self) -> None:
        self._before = self._own.counters() if self._is_on else {}

    def end(self, step: int) -> RefusalError | None:
        """In `reduce()`, on the replica's own batch. It raises if this attempt is already wrong."""
        if not self._is_on:
            return None
        now = self._own.counters()
        self._attempts.append((step, {key: now.get(key, 0) - n for key, n in self._before.items()}))
        (first_step, first), *later = self._attempts
        self._is_on = len(later) < 2
        for (index, path), amount in first.items():
            then = [amounts.get((index, path), 0) for _, amounts in later]
            if not path and later and step == first_step and amount > then[-1]:
                raise _in_hand("a stream")
            if path and len(then) == 2 and then[0] == then[1] < amount <= MOST_IN_HAND * then[0]:
                return _in_hand(f"{type(self._own.objects[index]).__name__} in own=")
        return None


def _in_hand(name: str) -> RefusalError:
    return RefusalError(
        f"the loop's first attempt read more of {name} than the next did, as by fetching ahead, so "
        "a fault would lose the items in hand; write `batches = job.stream(loader)`, read `batch = "
        "next(batches)` under `with step:`, and leave fetching ahead to the loader's workers"
    )


def check_loaders(own: Sequence[Any]) -> None:
    """In `track`."""
    for each in (each for each in own if not isinstance(each, Stream)):
        for loader in dataloaders.within(each):
            if cause := dataloaders.unsaved_order(loader):
                raise RefusalError(
                    f"{type(each).__name__} in own= takes its order from {cause}, which no state "
                    f"records, so a restart would repeat and skip samples; {_use_a_stream()}"
                )


def check_are_tracked(streams: Iterable[Stream], own: Sequence[Any]) -> None:
    if not set(map(id, streams)) <= set(map(id, own)):
        raise RefusalError(
            "a stream is not tracked, so a restart would read its first items again; make it once, "
            "before track(), and write `job.track(model, optimizer, own=[batches])`"
        )


def check_not_cached(bare: Sequence[Any]) -> None:
    sources = [each for each in bare if is_a_source(each)]
    if (cached := readers.read_by_a_cycle(sources)) is not None:
        raise RefusalError(
            f"itertools.cycle repeats what it has read of {type(cached).__name__}, which after a "
            f"restart is only the rest of that pass; {_use_a_stream()}"
        )


def moved_outside(moved: Sequence[Any], is_between_loops: bool) -> RefusalError:
    each, where = moved[0], "outside `with step:`, or after step.reduce(),"
    if isinstance(each, Stream):
        return RefusalError(
            f"a stream was read {where} as by fetching ahead or by zip(batches, job.steps(...)), "
            "so a fault would lose or repeat that item; write `batch = next(batches)` as the first "
            "line under `with step:`"
        )
    name = type(each).__name__
    if not is_a_source(each):
        return RefusalError(
            f"{name} in own= has changed {where} so a fault would lose or repeat that change; "
            "move that line under `with step:`, before step.reduce(), or to before track()"
        )
    if is_between_loops:
        return RefusalError(
            f"{name} in own= has moved between two loops, as by set_epoch() or iter(), so a fault "
            f"would lose or repeat that; {_use_a_stream(with_epochs=True)}"
        )
    return RefusalError(
        f"{name} in own= has moved {where} as by fetching ahead, by zip(loader, job.steps(...)) or "
        f"by set_epoch(), so a fault would lose or repeat that; {_use_a_stream(with_epochs=True)}"
    )


def _use_a_stream(with_epochs: bool = False) -> str:
    epochs = " (with on_pass=sampler.set_epoch, if it has epochs)" * with_epochs
    return (
        f"write `batches = job.stream(loader)`{epochs}, track it with own=[batches], and read "
        "`batch = next(batches)` under `with step:`"
    )
