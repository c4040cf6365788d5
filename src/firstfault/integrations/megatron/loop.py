"""Megatron's training step, which the script sees only once it is committed."""

from collections.abc import Callable, Iterable, Iterator
from typing import Any, NamedTuple

from megatron.core import parallel_state
from megatron.core.utils import get_model_config

from firstfault.integrations.megatron import settings, state
from firstfault.integrations.megatron.passes import ForwardStep, Passes
from firstfault.torch import RefusalError, Training
from firstfault.torch.checks.seal import EVERYTHING
from firstfault.torch.state.tracked import Stateful


class Result(NamedTuple):
    """Of one step, over the whole global batch."""

    step: int  # steps applied, with this one
    samples: int  # trained, likewise
    losses: dict[str, float]  # as the loss function reports them; empty before the last stage
    tokens: int | None  # with calculate_per_token_loss
    grad_norm: float | None


def train(
    job: Training,
    model: Any,
    optimizer: Any,
    scheduler: Any,
    forward_step: ForwardStep,
    read: Callable[[int], Any],
    *,
    steps: int,
    global_batch_size: int | Callable[[int], int],
    micro_batch_size: int,
    seq_length: int,
    seed: int = 1234,
    first_step: int = 0,
    first_sample: int = 0,
    track: Iterable[Stateful] = (),
    **options: Any,
) -> Iterator[Result]:
    """Loads the job's state at once, and trains as it is iterated, until `steps` are applied.

    `read(n)` gives microbatch n of the whole run. `first_step` and `first_sample` are those of a
    checkpoint of Megatron's that the job began from. `options` go to Megatron's schedule.
    """
    chunks, optimizers = model if isinstance(model, list) else [model], state.unchained(optimizer)
    settings.check(chunks, optimizers)
    state.gather_after_each_update(chunks)
    # The job's *batch* has a microbatch for each of Megatron's data-parallel ranks in a replica. An
    # interleaved schedule takes those only in whole groups.
    group = get_model_config(chunks[0]).microbatch_group_size_per_vp_stage if chunks[1:] else 1
    inner = parallel_state.get_data_parallel_group()
    width = int(inner.size())
    size = micro_batch_size * int(group) * width
    if first_sample % micro_batch_size:
        raise RefusalError(f"first_sample is {first_sample}, which lies within a microbatch")
    first = first_sample // micro_batch_size + inner.rank()

    def samples() -> int:
        return first_sample + job.batches * size

    def batches() -> int:
        asked = global_batch_size(samples()) if callable(global_batch_size) else global_batch_size
        if asked < size or asked % size:
            raise RefusalError(
                f"global_batch_size is {asked}, but with a micro_batch_size of {micro_batch_size} "
                f"this job needs a multiple of {size}"
            )
        return asked // size

    gradients = state.gradients(chunks, optimizers)
    options |= {"micro_batch_size": micro_batch_size, "seq_length": seq_length}
    job.track(*state.to_track(chunks, optimizers, scheduler), *track, ignore=[EVERYTHING])
    passes = Passes(chunks, optimizer, gradients, forward_step, read, seed, options)

    def run() -> Iterator[Result]:
        while step := job.begin(steps - first_step, global_batches=batches()):
            total = batches()  # a process that has just joined has a later state than it asked with
            passes.clear()
            for dealt in step.rounds(buffers=gradients, sums=passes.sums):
                places = (batch * group + index for batch in dealt for index in range(group))
                passes.run((first + place * width for place in places), len(dealt) * group)
            if not job.reduce(step):
                continue
            tokens, losses = passes.finish(total, group)
            _, norm, _ = optimizer.step()
            optimizer.zero_grad()
            if scheduler:
                scheduler.step(increment=total * size)
            job.end(step)
            yield Result(first_step + step.number + 1, samples(), losses, tokens, norm)

    return run()
