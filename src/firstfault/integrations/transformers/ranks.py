"""What the script and a loss are told of the job's ranks, where accelerate sees one process."""

import os
from collections.abc import Iterator
from contextlib import contextmanager

import accelerate
import transformers

from firstfault.integrations import collectives, world


class _Pass:
    """That is running now."""

    ranks = 1
    is_training = False


def is_in_a_training_pass() -> bool:
    return _Pass.is_training


@contextmanager
def in_a_pass(ranks: int, is_training: bool) -> Iterator[None]:
    """A loss that is divided by all ranks' tokens is multiplied by `accelerator.num_processes`."""
    _Pass.ranks, _Pass.is_training = ranks, is_training
    try:
        yield
    finally:
        _Pass.ranks, _Pass.is_training = 1, False


def install() -> None:
    arguments, accelerator = transformers.TrainingArguments, accelerate.Accelerator
    arguments.world_size = property(lambda _: world.size())
    for owner in arguments, accelerator:
        owner.process_index = property(world.for_the_script(owner.process_index.fget, world.rank))
    accelerator.num_processes = property(world.for_the_script(lambda _: _Pass.ranks, _size))
    for state in accelerate.PartialState, accelerate.state.AcceleratorState:
        state.num_processes = property(world.for_the_script(_get_processes, _size), _set_processes)
    for name in "is_world_process_zero", "is_local_process_zero":
        setattr(transformers.TrainerState, name, _noting_who_asks(name))
    if world.job().dp > 1:
        arguments.main_process_first = lambda _, local=True, desc="": _first(local)
        accelerate.PartialState.main_process_first = lambda _: _first(False)
        accelerate.PartialState.local_main_process_first = lambda _: _first(True)


@contextmanager
def _first(on_each_host: bool) -> Iterator[None]:
    """In a world of one, every replica would be the main process."""
    if not (
        is_main := not (int(os.environ.get("LOCAL_RANK", 0)) if on_each_host else world.rank())
    ):
        collectives.barrier()
    yield
    if is_main:
        collectives.barrier()


def _size() -> int:
    return _Pass.ranks if _Pass.ranks > 1 else world.size()


def _get_processes(state: object) -> int:
    if "num_processes" not in vars(state):
        raise AttributeError("num_processes")
    return int(vars(state)["num_processes"])


def _set_processes(state: object, value: int) -> None:
    vars(state)["num_processes"] = value


def _noting_who_asks(name: str) -> property:
    def get(state: object) -> bool:
        world.Lead.asked += 1
        return bool(vars(state).get(name, True))

    return property(get, lambda state, value: vars(state).update({name: value}))
