"""Has one replica do something with all of its ranks, where the job's files have one writer each.

Its first rank takes its turn as for any file, and tells the others whether they are to take part.
"""

from collections.abc import Callable
from datetime import timedelta
from functools import cache
from typing import Any, BinaryIO, TypeVar

import torch.distributed as dist

from firstfault.integrations.together import Together

PATIENCE = timedelta(days=1)  # it is for firstfault to say when a wait is a hang

T = TypeVar("T")
Act = Callable[[str], object]


@cache
def _patient_group() -> Any:
    """Its ranks wait for files. Megatron may shorten the time-out of each group that it knows."""
    return dist.new_group(backend="gloo", timeout=PATIENCE)


def from_first_rank(value: Any) -> Any:
    values = [value]
    dist.broadcast_object_list(values, src=0, group=_patient_group())
    return values[0]


def found_by_first_rank(find: Callable[[], Any]) -> Any:
    _patient_group()  # which all ranks make together, before the first keeps them waiting
    return from_first_rank(None if dist.get_rank() else find())


def as_a_whole(lead: Callable[[Act], object], act: Act) -> None:
    """Only the first rank calls `lead`. If that calls what it is given, all ranks `act`."""
    if dist.get_rank():
        while word := from_first_rank(None):
            act(word)
    else:
        lead(lambda word: act(from_first_rank(word)))
        from_first_rank(None)


def one_first(together: Together, name: str, build: Callable[[], T]) -> T:
    """Megatron-LM's first rank fills a cache in place, and in every replica would at once."""
    built: list[T] = []

    def lead(act: Act) -> None:
        def write(_: BinaryIO) -> None:
            act(name)

        together.job.write(together.folder / "built" / name, write, once=False)

    as_a_whole(lead, lambda _: built.append(build()))
    return built[0] if built else build()
