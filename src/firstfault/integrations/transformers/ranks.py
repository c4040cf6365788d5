"""What the script and a loss are told of the job's ranks, where accelerate sees one process."""

from collections.abc import Iterator
from contextlib import contextmanager
from typing import Any

import accelerate
import transformers

from firstfault.integrations import world


class _Pass:
    """That is running now."""

    ranks = 1
    is_training = False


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
    for name in ("gather", "reduce") if world.job().dp > 1 else ():
        setattr(accelerator, name, _outside_training(getattr(accelerator, name), name))
    accelerator.gather_for_metrics = _as_in_evaluation(accelerator.gather_for_metrics)


def _size() -> int:
    return _Pass.ranks if _Pass.ranks > 1 else world.size()


def _get_processes(state: object) -> int:
    if "num_processes" not in vars(state):
        raise AttributeError("num_processes")
    return int(vars(state)["num_processes"])


def _set_processes(state: object, value: int) -> None:
    vars(state)["num_processes"] = value


def _outside_training(plain: Any, name: str) -> Any:
    refuse = world.refusing(f"accelerator.{name} in a training step")
    return lambda *given, **options: (refuse if _Pass.is_training else plain)(*given, **options)


def _as_in_evaluation(plain: Any) -> Any:
    """What is gathered for a metric changes no gradient."""

    def gather(*arguments: Any, **options: Any) -> Any:
        was_training, _Pass.is_training = _Pass.is_training, False
        try:
            return plain(*arguments, **options)
        finally:
            _Pass.is_training = was_training

    return gather
