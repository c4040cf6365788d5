"""Hints that an otherwise unchanged script may give. Outside firstfault they do nothing.

    with firstfault.watch.long_section(900):
        evaluate(model)
    firstfault.watch.step(number)
    firstfault.watch.checkpointed()

A wrong argument raises everywhere, so that it shows before the script runs under firstfault.
"""

import operator
import os
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, nullcontext
from functools import cache
from typing import TYPE_CHECKING

if TYPE_CHECKING:
    from firstfault.rank.watch.publisher import Publisher

__all__ = ["checkpointed", "long_section", "step"]

# As in firstfault.rank.run_folder, which is slower to import.
_ASSIGNMENT_VARIABLE = "FIRSTFAULT_SEAT"
_MAX_STEP = 2**63 - 1

_Section = Callable[[float], AbstractContextManager[None]]
_elastic_section: _Section = lambda _: nullcontext()  # noqa: E731


@contextmanager
def long_section(seconds: float) -> Iterator[None]:
    """For up to `seconds` from its start, standing still in this block is no stall."""
    if not seconds >= 0:
        raise ValueError(f"a long section lasts a number of seconds, not {seconds!r}")
    publisher = _publisher()
    with (publisher.tracker.declared_section if publisher else _elastic_section)(float(seconds)):
        yield


def step(number: int) -> None:
    """This rank has finished so many steps. It counts as a move, and `status` shows it."""
    number = operator.index(number)
    if not 0 <= number <= _MAX_STEP:
        raise ValueError(f"a step's number is from 0 to {_MAX_STEP}, not {number}")
    if publisher := _publisher():
        publisher.tracker.step(number)


def checkpointed() -> None:
    """A checkpoint of the latest step is complete, so a restart would lose no earlier work."""
    if publisher := _publisher():
        publisher.tracker.checkpointed(publisher.lineage)


def send_sections_to(section: _Section) -> None:
    """For `firstfault.torch`, which publishes an elastic rank's position and knows its steps."""
    global _elastic_section
    _elastic_section = section


def _publisher() -> "Publisher | None":
    try:
        if not _is_watched():
            return None
    except FileNotFoundError:  # the job is over, or its agent has yet to put its folder back
        return None
    from firstfault.rank.watch.publisher import publisher

    return publisher()


@cache
def _is_watched() -> bool:
    if _ASSIGNMENT_VARIABLE not in os.environ:
        return False
    from pathlib import Path

    from firstfault.rank.run_folder import Assignment, read_job

    return not read_job(Path(Assignment.from_environment().run_dir)).elastic
