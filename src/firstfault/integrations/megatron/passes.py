"""A replica's microbatches of one step, through Megatron's own schedule.

A microbatch must add the same to the step whichever replica runs it, and beside however many
others. So its number seeds its dropout, and its loss is not divided by their number.
What Megatron derives from counts over the whole batch waits until the step is decided.
"""

from collections.abc import Callable, Iterator, Mapping, Sequence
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

from firstfault.torch import RefusalError

MAX_LOSSES = 64  # that a loss function reports

ForwardStep = Callable[..., Any]


class Passes:
    def __init__(
        self,
        chunks: list[Any],
        optimizer: Any,
        gradients: list[torch.Tensor],
        forward_step: ForwardStep,
        read: Callable[[int], Any],
        seed: int,
        options: Mapping[str, Any],
    ) -> None:
        self._chunks, self._gradients, self._options = chunks, gradients, options
        self._forward_step, self._read, self._seed = forward_step, read, seed
        self._config = config = get_model_config(chunks[0])
        self._tokens = torch.zeros((), dtype=torch.int64, device="cpu")
        self._losses = torch.zeros(MAX_LOSSES, 2, dtype=torch.float64, device="cpu")
        self._names: list[str] = []  # of those
        self.sums = [self._tokens, self._losses]
        self._running = self._done = 0  # microbatches of this attempt
        scale = config.grad_scale_func or optimizer.scale_loss
        self._finalize_in_world = config.finalize_model_grads_func or finalize_model_grads
        config.finalize_model_grads_func, config.grad_scale_func = self._finalize, scale
        if not config.calculate_per_token_loss:  # Megatron has divided by those that are running
            config.grad_scale_func = lambda loss: scale(loss) * self._running
        if chunks[0].ddp_config.overlap_grad_reduce and config.no_sync_func is None:
            pauses = [chunk.no_sync for chunk in chunks]
            config.no_sync_func = pauses if len(chunks) > 1 else pauses[0]

    def clear(self) -> None:
        self._done = 0
        for each in self.sums:
            each.zero_()
        self._clear_gradients()

    def run(self, numbers: Iterator[int], count: int) -> None:
        """Adds these microbatches to the attempt. A second call is for those of a lost replica.

        Each is drawn only as it begins, which keeps the positions of twins comparable when their
        shares differ.
        """
        if not count:
            return
        if self._done:
            self._clear_gradients()  # they have been set aside, and the buckets must begin anew
        self._running, self._done = count, self._done + count
        copies = tee(numbers, 2 * len(self._chunks))
        data = [map(self._read, each) for each in copies[::2]]
        reports = get_forward_backward_func()(
            forward_step_func=self._seeded(copies[1::2]),
            data_iterator=data if len(data) > 1 else data[0],
            model=self._chunks,
            num_microbatches=count,
            **self._options,
        )
        next(numbers, None)  # which ends the last
        self._note_losses(reports)

    def finish(self, batches: int, group: int) -> tuple[int | None, dict[str, float]]:
        """Once the gradients are a mean over batches of so many microbatches in each rank.

        Returns the tokens and the losses.
        """
        tokens = int(self._tokens) if self._config.calculate_per_token_loss else None
        factor = 1 / group if tokens is None else batches / max(tokens, 1)
        if self._gradients and factor != 1:
            torch._foreach_mul_(self._gradients, factor)
        means = (self._losses[:, 0] / self._losses[:, 1]).tolist()
        return tokens, dict(zip(self._names, means, strict=False))

    def _clear_gradients(self) -> None:
        for chunk in self._chunks:
            chunk.zero_grad_buffer()

    def _seeded(self, numbers: Sequence[Iterator[int]]) -> ForwardStep:
        """Every schedule gives each chunk its microbatches in order."""
        stage = parallel_state.get_pipeline_model_parallel_rank()

        def forward_step(data: Any, chunk: Any, *more: Any) -> Any:
            place = self._chunks.index(chunk)
            key = repr((self._seed, next(numbers[place]), stage, place))
            model_parallel_cuda_manual_seed(xxhash.xxh3_64_intdigest(key.encode()) >> 2)
            return self._forward_step(data, chunk, *more)

        return forward_step

    def _finalize(self, chunks: list[Any], tokens: torch.Tensor | None, **options: Any) -> None:
        if tokens is not None:  # which only the last stage has counted
            dist.all_reduce(tokens, group=parallel_state.get_pipeline_model_parallel_group())
            dist.all_reduce(tokens, group=_data_group())
            self._tokens += tokens.cpu()
        self._finalize_in_world(chunks, None, **options)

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
