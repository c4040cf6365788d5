"""Megatron's training step, which the script sees only once it is committed."""

from collections.abc import Callable, Iterable, Iterator
from typing import Any, NamedTuple

from megatron.core.utils import get_model_config

from firstfault.integrations.megatron.passes import ForwardStep, Passes
from firstfault.torch import Counts, Training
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
    chunks = model if isinstance(model, list) else [model]
    passes = Passes(job, chunks, optimizer, micro_batch_size, seed)
    config = get_model_config(chunks[0])
    if chunks[0].ddp_config.overlap_grad_reduce and config.no_sync_func is None:
        pauses = [chunk.no_sync for chunk in chunks]
        config.no_sync_func = pauses if pauses[1:] else pauses[0]
    options |= {"micro_batch_size": micro_batch_size, "seq_length": seq_length}
    trained: Any = Counts(samples=None)  # since a rerun's batches may have another size
    passes.track(scheduler, [*track, trained])
    passes.weights.gather_for_saves()

    def samples() -> int:
        """A checkpoint of 0.4.0 has only its batches."""
        known: int | None = trained.samples
        return first_sample + (job.batches * passes.size if known is None else known)

    def batches() -> int:
        asked = global_batch_size(samples()) if callable(global_batch_size) else global_batch_size
        return passes.batches(asked)

    def data(numbers: list[int]) -> list[Any]:
        return [map(read, numbers) for _ in chunks]

    def run() -> Iterator[Result]:
        while step := job.begin(steps - first_step, global_batches=batches()):
            total = batches()  # a process that has just joined has a later state than it asked with
            if not passes.attempt(step, before := samples(), forward_step, data, **options):
                continue
            tokens, losses = passes.finish(total)
            _, norm, _ = optimizer.step()
            optimizer.zero_grad()
            if scheduler:
                scheduler.step(increment=total * passes.size)
            trained.samples = before - first_sample + total * passes.size
            passes.end(step)
            yield Result(first_step + step.number + 1, samples(), losses, tokens, norm)
        passes.weights.gather()

    return run()
