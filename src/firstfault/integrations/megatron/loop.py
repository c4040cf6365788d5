"""Megatron's training step, which the script sees only once it is committed."""

from collections.abc import Callable, Iterable, Iterator
from typing import Any, NamedTuple

from megatron.core.utils import get_model_config

from firstfault.integrations.megatron import settings, state
from firstfault.integrations.megatron.passes import ForwardStep, Passes
from firstfault.torch import RefusalError, Training
from firstfault.torch.state.tracked import Stateful


class Result(NamedTuple):
    """Of one step, over the whole global batch."""

    step: int  # steps applied, with this one
    losses: dict[str, float]  # as the loss function reports them; empty before the last stage
    tokens: int | None  # with calculate_per_token_loss
    grad_norm: float | None
    is_skipped: bool  # since its scaled gradient overflowed


def train(
    job: Training,
    model: Any,
    optimizer: Any,
    scheduler: Any,
    forward_step: ForwardStep,
    read: Callable[[int], Any],
    *,
    steps: int,
    global_batch_size: int,
    micro_batch_size: int,
    seq_length: int,
    seed: int = 1234,
    track: Iterable[Stateful] = (),
    **options: Any,
) -> Iterator[Result]:
    """Loads the job's state at once, and trains as it is iterated, until `steps` are applied.

    `read(n)` gives microbatch n of the whole run. `options` go to Megatron's schedule.
    """
    chunks, optimizers = model if isinstance(model, list) else [model], state.unchained(optimizer)
    settings.check(job, chunks, optimizers)
    # An interleaved schedule takes microbatches only in whole groups, so each is one batch.
    group = get_model_config(chunks[0]).microbatch_group_size_per_vp_stage if chunks[1:] else 1
    tied, size = job.tied_group.size(), micro_batch_size * group
    if size < 1 or global_batch_size % (size * tied) or global_batch_size < size * job.replicas:
        raise RefusalError(
            f"global_batch_size is {global_batch_size}, but with a micro_batch_size of "
            f"{micro_batch_size} this job needs a multiple of {size * tied}, and at least "
            f"{size * job.replicas}"
        )
    batches, gradients = global_batch_size // size, state.gradients(chunks, optimizers)
    options |= {"micro_batch_size": micro_batch_size, "seq_length": seq_length}
    usual = batches * group / job.replicas
    job.track(*state.to_track(chunks, optimizers, scheduler), *track)
    passes = Passes(chunks, optimizer, gradients, forward_step, read, usual, seed, options)

    def run() -> Iterator[Result]:
        while step := job.begin(steps, global_batches=batches):
            passes.clear()
            for dealt in step.rounds(buffers=gradients, sums=passes.sums):
                numbers = (batch * group + index for batch in dealt for index in range(group))
                passes.run(numbers, len(dealt) * group)
            if not job.reduce(step):
                continue
            tokens, losses = passes.finish(batches // tied)
            is_applied, norm, _ = optimizer.step()
            optimizer.zero_grad()
            if is_applied and scheduler:
                scheduler.step(increment=global_batch_size)
            job.end(step)
            yield Result(step.number + 1, losses, tokens, norm, not is_applied)

    return run()
