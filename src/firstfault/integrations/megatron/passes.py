"""A replica's microbatches of one step, through Megatron's own schedule.

A microbatch must add the same to the step whichever replica runs it, and beside however many
others. So its number seeds its dropout, and its loss is not divided by their number.
What Megatron derives from counts over the whole batch waits until the step is decided.
"""

from collections.abc import Callable, Iterable, Iterator, Mapping, Sequence
from contextlib import contextmanager, nullcontext
from functools import partial
from itertools import tee
from typing import Any

import torch
import torch.distributed as dist
import xxhash
from megatron.core import parallel_state
from megatron.core.distributed import finalize_model_grads
from megatron.core.pipeline_parallel import get_forward_backward_func
from megatron.core.tensor_parallel import model_parallel_cuda_manual_seed
from megatron.core.utils import get_model_config

from firstfault.integrations.megatron import settings, state
from firstfault.integrations.megatron.experts import Experts
from firstfault.integrations.megatron.room import Room
from firstfault.integrations.megatron.weights import Weights
from firstfault.torch import RefusalError, Step, Training
from firstfault.torch.checks.seal import EVERYTHING
from firstfault.torch.loop.work import Work
from firstfault.torch.state.tracked import Stateful

MAX_LOSSES = 64  # that a loss function reports

ForwardStep = Callable[..., Any]
Data = Callable[[list[int]], list[Any]]  # for each chunk, an iterator over those microbatches


class Passes:
    """The job's *batch* has a microbatch for each of Megatron's data-parallel ranks in a replica.

    An interleaved schedule takes only whole groups of those, so a batch is then one such group.
    """

    def __init__(
        self, job: Training, chunks: list[Any], optimizer: Any, micro_batch_size: int, seed: int
    ) -> None:
        self._optimizers = optimizers = state.unchained(optimizer)
        settings.check(chunks, optimizers)
        self._job, self._chunks, self._seed = job, chunks, seed
        self._config = config = get_model_config(chunks[0])
        self._scale_loss, self._gradients = (
            optimizer.scale_loss,
            state.gradients(chunks, optimizers),
        )
        self.weights, self._experts = Weights(chunks, optimizers), Experts(chunks)
        self.group = int(config.microbatch_group_size_per_vp_stage) if chunks[1:] else 1
        self._inner, self._micro = parallel_state.get_data_parallel_group(), micro_batch_size
        self.size = micro_batch_size * self.group * int(self._inner.size())  # of a batch
        self._tokens = torch.zeros((), dtype=torch.int64, device="cpu")
        self._losses = torch.zeros(MAX_LOSSES, 2, dtype=torch.float64, device="cpu")
        self._names: list[str] = []  # of those
        self._are_clear = False  # the gradients
        self._sums = [self._tokens, self._losses, *self._experts.sums]

    def track(self, scheduler: Any, others: Iterable[Stateful]) -> None:
        shared = *self.weights.modules(), *state.to_track(self._optimizers, scheduler), *others
        self._job.track(*shared, on_load=self.weights.on_load, ignore=[EVERYTHING])

    def batches(self, samples: int) -> int:
        """In a step of so many."""
        if samples < self.size or samples % self.size:
            raise RefusalError(
                f"global_batch_size is {samples}, but with a micro_batch_size of {self._micro} "
                f"this job needs a multiple of {self.size}"
            )
        return samples // self.size

    def numbers(self, first_sample: int, batches: Iterable[int]) -> list[int]:
        """This rank's microbatches in those batches, which count from that sample."""
        if first_sample % self._micro:
            raise RefusalError(
                f"{first_sample} samples are trained, which is no multiple of the "
                f"micro_batch_size of {self._micro}"
            )
        first, width = first_sample // self._micro + self._inner.rank(), self._inner.size()
        places = (batch * self.group + index for batch in batches for index in range(self.group))
        return [first + place * width for place in places]

    def attempt(
        self, step: Step, first_sample: int, forward_step: ForwardStep, data: Data, **options: Any
    ) -> bool:
        """Returns whether the step is decided. `options` go to Megatron's schedule."""
        first_batch, room = self._job.batches, Room(self._chunks, options)

        def numbered(batches: Iterable[int]) -> list[int]:
            return self.numbers(first_sample, (each - first_batch for each in batches))

        def fill(dealt: Work, numbers: list[int]) -> tuple[int, Any]:
            numbers += (gained := numbered(dealt.fill()))
            return len(gained), data(gained)[0] if gained else None

        self.weights.begin_attempt()
        self._experts.clear()
        for each in self._sums:
            each.zero_()
        self._clear_gradients()
        for dealt in step.rounds(buffers=self._gradients, sums=self._sums):
            if not len(dealt):
                continue
            self._clear_gradients()  # any have been set aside, and the buckets must begin anew
            self._are_clear = False
            numbers, spare = numbered(dealt.to_do), dealt.keep_room() if room.is_possible else 0
            # Each is drawn only as it begins, so twins' positions compare when their shares differ.
            drawn = (batch for batch in dealt for _ in range(self.group))
            paced = (number for _, number in zip(drawn, numbers, strict=True))
            iterators, places = data(list(numbers)), len(numbers) + spare
            seeded = self._seeded(forward_step, tee(paced, len(self._chunks)))
            roomy = room.after(len(numbers), seeded, partial(fill, dealt, numbers))
            with self._summing(places, room), roomy if spare else nullcontext(seeded) as each_pass:
                reports = get_forward_backward_func()(
                    forward_step_func=each_pass,
                    data_iterator=iterators if iterators[1:] else iterators[0],
                    model=self._chunks,
                    num_microbatches=places,
                    **options,
                )
            next(paced, None)  # which ends the last
            self._note_losses(reports[: len(numbers)])
        self._are_clear = False
        return self._job.reduce(step)

    def finish(self, batches: int) -> tuple[int | None, dict[str, float]]:
        """Once the gradients are a mean over so many batches. Returns the tokens and the losses."""
        tokens = int(self._tokens) if self._config.calculate_per_token_loss else None
        factor = 1 / self.group if tokens is None else batches / max(tokens, 1)
        if self._gradients and factor != 1:
            torch._foreach_mul_(self._gradients, factor)
        self._experts.finish()
        means = (self._losses[:, 0] / self._losses[:, 1]).tolist()
        return tokens, dict(zip(self._names, means, strict=False))

    def end(self, step: Step) -> None:
        """After the update. A gradient that outlasts its step is copied and saved as state."""
        self._clear_gradients()
        self._job.end(step)

    @contextmanager
    def _summing(self, running: int, room: Room) -> Iterator[None]:
        config = self._config
        before = config.grad_scale_func, config.finalize_model_grads_func
        scale = config.grad_scale_func or self._scale_loss
        divisor = 1 if config.calculate_per_token_loss else running  # which Megatron applies
        config.grad_scale_func = lambda loss: scale(loss) * divisor
        config.finalize_model_grads_func = partial(
            self._finalize, before[1] or finalize_model_grads, room
        )
        try:
            yield
        finally:
            config.grad_scale_func, config.finalize_model_grads_func = before

    def _clear_gradients(self) -> None:
        for chunk in () if self._are_clear else self._chunks:
            chunk.zero_grad_buffer()
        self._are_clear = True

    def _seeded(self, plain: ForwardStep, numbers: Sequence[Iterator[int]]) -> ForwardStep:
        """Every schedule gives each chunk its microbatches in order."""
        stage = parallel_state.get_pipeline_model_parallel_rank()

        def forward_step(data: Any, chunk: Any, *more: Any) -> Any:
            place = self._chunks.index(chunk)
            key = repr((self._seed, next(numbers[place]), stage, place))
            model_parallel_cuda_manual_seed(xxhash.xxh3_64_intdigest(key.encode()) >> 2)
            return plain(data, chunk, *more)

        return forward_step

    def _finalize(
        self, plain: Any, room: Room, chunks: list[Any], tokens: torch.Tensor | None, **options: Any
    ) -> None:
        room.begin_sums()
        if tokens is not None:  # which only the last stage has counted
            dist.all_reduce(tokens, group=parallel_state.get_pipeline_model_parallel_group())
            dist.all_reduce(tokens, group=_data_group())
            self._tokens += tokens.cpu()
        with self._experts.counting():
            plain(chunks, None, **options)

    def _note_losses(self, reports: Sequence[Mapping[str, Any]]) -> None:
        """Each is a number, or a sum and a count, as in Megatron-LM."""
        if not reports:
            return
        self._names = sorted(reports[0])
        found = torch.zeros_like(self._losses, device=next(self._chunks[0].parameters()).device)
        for place, name in enumerate(self._names):
            rows = torch.stack([torch.as_tensor(each[name]).detach().view(-1) for each in reports])
            if rows.shape[1] not in (1, 2) or place >= MAX_LOSSES:
                raise RefusalError(
                    f"the loss function reports {name!r}, but may report only {MAX_LOSSES} values, "
                    "each of which is a number, or a tensor of a sum and a count"
                )
            found[place, 1] = len(rows)
            found[place, : rows.shape[1]] = rows.double().sum(0)
        dist.all_reduce(found, group=_data_group())
        self._losses += found.cpu()


def _data_group() -> Any:
    return parallel_state.get_data_parallel_group(with_context_parallel=True)
