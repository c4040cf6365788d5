"""Spare places at the end of Megatron's pipeline schedule, which a part of a lost share can fill.

The schedule fixes its number of microbatches as it begins, so it is told of those places too. One
that stays empty passes zeros through the stages, and touches no weight.
"""

from collections.abc import Callable, Iterator, Sequence
from contextlib import contextmanager
from functools import cache
from itertools import count
from typing import Any

import torch
from megatron.core import parallel_state
from megatron.core.pipeline_parallel.schedules import get_tensor_shapes
from megatron.core.utils import get_attr_wrapped_model, get_model_config

# With these, what passes between stages is not just Megatron's usual tensor.
_OTHER_SHAPES = "adjust_tensor_shapes_fn", "p2p_communicator", "pg_collection"
# These expect every microbatch to run the model.
_COUNTING = "cpu_offloading", "fine_grained_activation_offloading", "moe_paged_stash"


class Room:
    def __init__(self, chunks: Sequence[Any], options: dict[str, Any]) -> None:
        self._chunk, self._config, self._options = chunks[0], get_model_config(chunks[0]), options
        self._overlaps = bool(self._chunk.ddp_config.overlap_grad_reduce)
        self._inputs: list[torch.Tensor | None] = []
        self._ends_empty = False
        width = parallel_state.get_data_parallel_world_size(with_context_parallel=True)
        self.is_possible = not (
            chunks[1:]  # an interleaved schedule takes only whole groups, which fill it anyway
            or parallel_state.get_pipeline_model_parallel_world_size() == 1
            or (self._overlaps and width > 1)  # that sum overlaps only the last place's passes
            or any(getattr(self._config, name, False) for name in _COUNTING)
            or any(map(options.get, _OTHER_SHAPES))
        )

    @contextmanager
    def after(
        self, usual: int, plain: Callable[..., Any], fill: Callable[[], tuple[int, Any]]
    ) -> Iterator[Callable[..., Any]]:
        """Gives the forward step of a round with spare places after so many microbatches.

        `fill` gives the number of those places that are taken, and an iterator over their data.
        """
        places, gained = count(), cache(fill)
        set_input = get_attr_wrapped_model(self._chunk, "set_input_tensor")

        def forward_step(data: Any, *more: Any) -> Any:
            if (place := next(places)) < usual:
                return plain(data, *more)
            taken, data = gained()
            self._ends_empty = place >= usual + taken
            return self._empty_pass() if self._ends_empty else plain(data, *more)

        def note(inputs: list[torch.Tensor | None]) -> None:
            """The schedule gives a stage's input only to the model."""
            self._inputs = inputs
            set_input(inputs)

        self._chunk.set_input_tensor = note
        try:
            yield forward_step
        finally:
            del self._chunk.set_input_tensor
            self._inputs, self._ends_empty = [], False

    def _empty_pass(self) -> tuple[torch.Tensor, Callable[[torch.Tensor], Any]]:
        """In place of the forward step. The schedule sends back whatever gradient an input has."""
        for each in (each for each in self._inputs if each is not None):
            each.grad = torch.zeros_like(each)
        shape = () if parallel_state.is_pipeline_last_stage() else self._shape() or (1, 1, 1)
        kind, device = self._config.pipeline_dtype, torch.cuda.current_device()
        return torch.zeros(shape, dtype=kind, device=device, requires_grad=True).clone(), _no_loss

    def begin_sums(self) -> None:
        """Those within the replica that the last backward pass begins, unless it was empty."""
        groups = self._chunk.bucket_groups + self._chunk.expert_parallel_bucket_groups
        for group in groups if self._overlaps and self._ends_empty else ():
            if not (group.grad_reduce_handle or getattr(group, "grad_reduce_finished", False)):
                group.start_grad_sync()

    def _shape(self) -> Any:
        """Empty if stages tell each other their shapes."""
        options = self._options
        return get_tensor_shapes(
            seq_length=options["seq_length"],
            micro_batch_size=options["micro_batch_size"],
            decoder_seq_length=options.get("decoder_seq_length"),
            config=self._config,
            tp_group=parallel_state.get_tensor_model_parallel_group(),
            cp_group=parallel_state.get_context_parallel_group(),
        )[0]


def _no_loss(zero: torch.Tensor) -> tuple[torch.Tensor, dict[str, Any]]:
    return zero, {}
