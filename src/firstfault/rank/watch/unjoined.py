"""Refuses an elastic job whose script trains without `firstfault.torch.join`.

Such a script would run until its first fault, and no replacement could then come in. It shows
itself as it forms a world that spans replicas, or as it steps an optimizer.
"""

import atexit
import inspect
import os
import sys
from collections.abc import Callable
from functools import wraps
from pathlib import Path
from typing import Any

import torch.distributed as dist
from msgspec.structs import replace
from torch.optim.optimizer import register_optimizer_step_post_hook

from firstfault.rank.run_folder import Assignment, read_job
from firstfault.rank.watch.publisher import is_the_rank, publisher

_WHY = (
    "the job is elastic, but the script {} without calling firstfault.torch.join(), so no replica "
    "could be replaced; take out init_process_group, call join() and loop over job.steps(), or run "
    "the script as it is without --elastic"
)
_undo: list[Callable[[], object]] = []


def install() -> None:
    """As torch is imported, in any process of an elastic rank."""
    plain = dist.init_process_group

    @wraps(plain)
    def init_process_group(*arguments: Any, **options: Any) -> Any:
        size = inspect.signature(plain).bind(*arguments, **options).arguments.get("world_size", -1)
        if _spans_replicas(int(os.environ.get("WORLD_SIZE", "1")) if size in (-1, None) else size):
            raise RuntimeError(_refuse("forms a world of all its ranks"))
        return plain(*arguments, **options)

    dist.init_process_group = init_process_group
    _undo.append(register_optimizer_step_post_hook(_after_step).remove)


def end() -> None:
    """At `join`."""
    while _undo:
        _undo.pop()()
    atexit.unregister(_at_exit)


def _spans_replicas(size: int) -> bool:
    try:
        job = read_job(Path(Assignment.from_environment().run_dir))
    except OSError:  # a child that has outlived its rank, or that runs elsewhere
        return False
    return job.dp > 1 and size == job.ranks


def _after_step(*_: object) -> None:
    """A child may fit a model of its own, and a script may try an optimizer before it joins."""
    if not is_the_rank(Assignment.from_environment()):
        return
    if "firstfault.torch" not in sys.modules:
        raise RuntimeError(_refuse("steps an optimizer"))
    atexit.unregister(_at_exit)
    atexit.register(_at_exit)


def _at_exit() -> None:
    if is_the_rank(Assignment.from_environment()):
        print(_refuse("has trained to its end"), file=sys.stderr)


def _refuse(what: str) -> str:
    """The job then ends with these words, and blames no host."""
    why, rank = _WHY.format(what), publisher()
    rank.hand_over(rank.world, lambda at: rank.client.publish(replace(at, refusal=why)))
    rank.tracker.move()
    return why
