"""Has one replica do something with all of its ranks, where the job's files have one writer each.

Its first rank takes its turn as for any file, and tells the others whether they are to take part.
"""

from collections.abc import Callable
from typing import Any, BinaryIO, TypeVar

import torch.distributed as dist

from firstfault.integrations.together import Together

T = TypeVar("T")
Act = Callable[[str], object]


def from_first_rank(value: Any) -> Any:
    values = [value]
    dist.broadcast_object_list(values, src=0)
    return values[0]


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

    if not together.has_begun:
        as_a_whole(lead, lambda _: built.append(build()))
    return built[0] if built else build()
