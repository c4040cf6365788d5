"""Megatron-LM's `train`, with the job's attempts inside the schedule that it calls.

Its loop counts iterations in a local variable. So a process that comes back to a later state leaves
that loop, and enters it again at the right iteration.
"""

import json
import time
from collections.abc import Callable
from contextlib import suppress
from functools import partial
from inspect import signature
from itertools import count
from typing import Any

import torch
from megatron.core.num_microbatches_calculator import (
    get_current_global_batch_size,
    update_num_microbatches,
)
from megatron.core.rerun_state_machine import RerunState, get_rerun_state_machine
from megatron.training import get_timers, initialize, training

from firstfault.integrations import check_settings, world
from firstfault.integrations.megatron.lm import reading
from firstfault.integrations.megatron.lm.evaluation import Evaluation
from firstfault.integrations.megatron.lm.logs import Logs
from firstfault.integrations.megatron.lm.origin import Origin
from firstfault.integrations.megatron.lm.replica import one_first
from firstfault.integrations.megatron.lm.saves import Saves
from firstfault.integrations.megatron.passes import Passes
from firstfault.integrations.together import Together
from firstfault.torch import Step
from firstfault.torch.state.tracked import Uncompared

_REPLACED = (
    "build_pretraining_data_loader", "build_train_valid_test_data_iterators",
    "evaluate_and_print_results", "get_forward_backward_func", "load_checkpoint", "save_checkpoint",
    "train", "training_log", "write_args_to_tensorboard",
)  # fmt: skip
HOOKS = " ".join([*_REPLACED, "num_floating_point_operations", "print_rank_last"])


class _Leave(Exception):
    """Megatron-LM's loop is not at the job's iteration, or the job's loop has ended."""


class Progress(Uncompared):
    """As Megatron-LM will have it once the latest iteration, with its evaluation, is over."""

    def __init__(self, args: Any) -> None:
        self.first_iteration = self.iteration = int(args.iteration)
        self.samples, self.validated = args.consumed_train_samples, args.consumed_valid_samples
        self.operations = float(args.num_floating_point_operations_so_far)
        self.totals: dict[str, Any] = {}  # since the latest line of the log

    def state_dict(self) -> dict[str, Any]:
        return vars(self) | {"totals": json.dumps(self.totals, default=float)}

    def load_state_dict(self, state: dict[str, Any]) -> None:
        device, totals = torch.cuda.current_device(), json.loads(state["totals"])
        losses = {
            k: torch.tensor([v], device=device) for k, v in totals.items() if type(v) is float
        }
        vars(self).update(state, totals=totals | losses)


class Loop:
    def __init__(self, together: Together, args: Any, origin: Origin) -> None:
        self._together, self._job, self._args = together, together.job, args
        self._origin = origin
        self._logs, self._saves = Logs(together, args), Saves(together, args)
        self._step: Step | None = None  # that has begun
        self._has_ended = False
        self._validation: Any = None  # its iterator
        self._builds = count()  # of data sets, which each chunk has

    def install(self) -> None:
        self._logs.install()
        for name in _REPLACED:
            setattr(training, name, partial(getattr(self, f"_{name}"), getattr(training, name)))
        plain = initialize._compile_dependencies
        initialize._compile_dependencies = partial(one_first, self._together, "helpers", plain)

    # Before the loop.

    def _load_checkpoint(self, plain: Callable[..., Any], *arguments: Any, **options: Any) -> Any:
        """Once the job has trained, its own state is the later one."""
        return (0, 0) if self._together.has_begun else plain(*arguments, **options)

    def _build_pretraining_data_loader(self, plain: Callable[..., Any], *arguments: Any) -> Any:
        loader = plain(*arguments)
        return None if loader is None else reading.Reader(loader, self._args.seed)

    def _build_train_valid_test_data_iterators(self, plain: Callable[..., Any], source: Any) -> Any:
        found = one_first(self._together, f"data-{next(self._builds)}", partial(plain, source))
        check_settings("Megatron-LM", {"no iterations or data to train": not self._args.do_train})
        return found

    def _write_args_to_tensorboard(self, plain: Callable[[], None]) -> None:
        if self._progress.iteration == self._progress.first_iteration:
            plain()

    # The loop.

    def _train(
        self, plain: Callable[..., Any], *arguments: Any, **options: Any
    ) -> tuple[int, float]:
        given, args = signature(plain).bind(*arguments, **options).arguments, self._args
        hooks = "process_non_loss_data_func", "non_loss_data_func"
        check_settings("Megatron-LM", {name: given[name] for name in hooks})
        chunks, self._validation = given["model"], given["valid_data_iterator"]
        self._passes = Passes(
            self._job, chunks, given["optimizer"], args.micro_batch_size, args.seed
        )
        self._evaluation = Evaluation(self._together, args, self._passes.group)
        self._progress = progress = Progress(args)
        self._passes.track(given["opt_param_scheduler"], [progress])
        if args.load and not self._origin.is_in(args):
            self._saves.check_none_is_newer(progress.iteration)
        get_timers()("interval-time", log_level=0).start()  # as Megatron-LM's loop leaves it
        while self._begin():
            get_timers()("interval-time").stop()
            self._passes.weights.restore_hooks()
            if args.check_weight_hash_across_dp_replicas_interval:  # as its loop begins
                self._passes.weights.gather()
            given["config"].no_sync_func = None
            self._go_to_the_jobs_iteration()
            with suppress(_Leave):
                plain(*arguments, **options)
            get_rerun_state_machine().state = RerunState.NOT_RUNNING_YET
        self._end(given)
        return progress.iteration, progress.operations

    def _begin(self) -> Step | None:
        """The attempt in hand, or the next. None once the job's loop has ended."""
        if not (self._step or self._has_ended):
            args, progress = self._args, self._progress
            update_num_microbatches(progress.samples, consistency_check=True)
            batches = self._passes.batches(get_current_global_batch_size())
            total = args.train_iters - progress.first_iteration
            self._step = self._together.begin(total, batches, args.seed)
            self._has_ended = self._step is None
        return self._step

    def _go_to_the_jobs_iteration(self) -> None:
        args, progress = self._args, self._progress
        args.iteration, args.consumed_train_samples = progress.iteration, progress.samples
        args.consumed_valid_samples = progress.validated
        args.num_floating_point_operations_so_far = progress.operations
        update_num_microbatches(progress.samples, consistency_check=True)

    def _get_forward_backward_func(self, _: Any, **__: Any) -> Callable[..., Any]:
        return self._schedule

    def _schedule(self, data_iterator: Any, model: Any, **options: Any) -> Any:
        if options["forward_only"]:
            is_test = data_iterator is not self._validation  # wherever it has any data
            return self._evaluation.run(is_test, data_iterator, model=model, **options)
        args, passes, progress = self._args, self._passes, self._progress
        forward_step = options.pop("forward_step_func")
        samples = options.pop("num_microbatches") * passes.size // passes.group
        data = partial(reading.read, data_iterator, stride=samples // args.micro_batch_size)
        while True:
            if not (step := self._begin()) or progress.iteration != args.curr_iteration:
                raise _Leave
            began_s = time.monotonic()
            if passes.attempt(step, progress.samples, forward_step, data, **options):
                break
            self._step = None
        self._evaluation.note_step(step.members, time.monotonic() - began_s)
        self._logs.catch_up()
        _, losses = passes.finish(passes.batches(samples))
        device = torch.cuda.current_device()
        return [{name: torch.tensor([mean], device=device) for name, mean in losses.items()}]

    def _training_log(self, plain: Callable[..., Any], *arguments: Any, **options: Any) -> Any:
        """The last of an iteration that changes the job's state."""
        args, progress = self._args, self._progress
        call = signature(plain).bind(*arguments, **options)
        call.arguments["total_loss_dict"] = progress.totals
        if "is_first_iteration" in call.arguments:
            call.arguments["is_first_iteration"] = progress.iteration == progress.first_iteration
        ranks, args.world_size = args.world_size, args.world_size * world.size()  # for throughput
        result = plain(*call.args, **call.kwargs)
        args.world_size = ranks
        samples = args.consumed_train_samples - progress.samples
        progress.operations += training.num_floating_point_operations(args, samples)
        progress.iteration, progress.samples = progress.iteration + 1, args.consumed_train_samples
        progress.validated += _to_validate(args, progress.iteration)
        step, self._step = self._step, None
        if step:
            self._passes.end(step)
        self._logs.commit()
        return result

    def _evaluate_and_print_results(
        self, plain: Callable[..., Any], *arguments: Any, **options: Any
    ) -> None:
        plain(*arguments, **options)
        self._logs.commit()
        self._logs.flush()

    def _save_checkpoint(
        self, plain: Callable[..., Any], iteration: int, *arguments: Any, **options: Any
    ) -> None:
        self._saves.save(iteration, partial(plain, iteration, *arguments, **options))

    def _end(self, given: dict[str, Any]) -> None:
        args, progress = self._args, self._progress
        self._logs.catch_up()
        self._logs.flush()
        self._go_to_the_jobs_iteration()
        self._passes.weights.gather()
        if args.save and progress.iteration:
            parts = (given[name] for name in ("model", "optimizer", "opt_param_scheduler"))
            self._saves.iteration = None  # a process that has just joined may have missed that save
            training.save_checkpoint(
                progress.iteration, *parts, progress.operations, given["checkpointing_context"],
                preprocess_common_state_dict_fn=training.preprocess_common_state_dict,
            )  # fmt: skip


def _to_validate(args: Any, iteration: int) -> int:
    """The samples that Megatron-LM evaluates after that iteration."""
    is_due = args.do_valid and args.eval_interval and iteration % args.eval_interval == 0
    if not is_due or iteration < (getattr(args, "start_eval_at_iter", None) or 0):
        return 0
    return int(args.eval_iters * getattr(args, "eval_global_batch_size", args.global_batch_size))
