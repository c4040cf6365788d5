"""The one part of `Trainer` that is replaced is its loop over steps.

No hook lets that run a step again, or jump to a later one.
"""

import copy
import math
import os
import shutil
import time
from collections.abc import Sized
from dataclasses import dataclass
from functools import partial
from itertools import chain, filterfalse
from pathlib import Path
from typing import Any

import torch
import transformers
from torch.utils.data import DataLoader, DistributedSampler, IterableDataset

from firstfault.integrations import check_settings, draws, resumes, world
from firstfault.integrations.batches import Batches
from firstfault.integrations.layout import Layout
from firstfault.integrations.meetings import AFTER, BEFORE, Place, alone
from firstfault.integrations.openings import Openings
from firstfault.integrations.orders import Orders, draws_of
from firstfault.integrations.together import LONG_S, Together
from firstfault.integrations.transformers import loaders, ranks, settings
from firstfault.integrations.transformers.gathers import Whole
from firstfault.integrations.transformers.progress import Progress
from firstfault.integrations.transformers.settings import NAME
from firstfault.torch import Counts, Step
from firstfault.torch.loop.work import seed_for

CHECKPOINT_STEPS = 100
LOSS, FLOS, TOKENS, ITEMS = range(4)  # places in the sums of a step; the rest are like the last


@dataclass
class _OneRanks:
    """Stands for a rank's loader under DDP, where only its length is asked for."""

    dataset: Sized
    length: int

    def __len__(self) -> int:
        return self.length


class Trainer(transformers.Trainer):  # type: ignore[misc]
    control: Any
    gather_function: Any

    def __init__(self, model: Any = None, args: Any = None, *more: Any, **options: Any) -> None:
        args = args or transformers.TrainingArguments("tmp_trainer")
        by_steps = args.save_strategy == "steps" and 1 <= args.save_steps < CHECKPOINT_STEPS
        every = int(args.save_steps) if by_steps else CHECKPOINT_STEPS
        self._together = Together.join(NAME, Path(args.output_dir, "firstfault"), every)
        self.job, self._rotation = self._together.job, self._together.rotation
        settings.check(args)
        self._progress, self._ranks = Progress(self), self.job.replicas
        self._rounds: loaders.Rounds | None = None  # of the evaluation that is running
        # `index` counts one rank's batches. `items` are those of the step with batch `items_from`.
        self._place = Counts(epoch=0, index=0, items=[], items_from=-1)
        self._draft: Path | None = None  # that this replica is saving into
        self._trained_s, self._is_stopping, self._has_led = 0.0, False, False
        self._hook = ""  # of the callbacks, that is running
        self._is_in_its_loop = False
        super().__init__(model, args, *more, **options)
        handler = self.callback_handler
        handler.call_event = partial(self._call_event, handler.call_event)
        accelerator = self.accelerator  # which is to wrap the model in all but DDP
        accelerator.prepare_model = partial(accelerator.prepare_model, evaluation_mode=True)

    # The whole job, in place of accelerate's one process.

    def is_world_process_zero(self) -> bool:
        world.Lead.asked += 1
        return self.job.leads

    is_local_process_zero = is_world_process_zero

    def _call_event(self, plain: Any, event: str, *arguments: Any, **options: Any) -> Any:
        outer, self._hook = self._hook, event
        was_read, Whole.is_read = Whole.is_read, event == "on_prediction_step"
        try:
            return plain(event, *arguments, **options)
        finally:
            self._hook, Whole.is_read = outer, was_read

    def _meeting_place(self) -> Place | None:
        """A process that joins runs an epoch's opening hook late, and must find its records."""
        if ranks.is_in_a_training_pass():
            return None
        if self._hook == "on_epoch_begin":
            return Place(self._hook, self._place.epoch)
        return Place(self._hook, self.state.global_step) if self._is_in_its_loop else BEFORE

    def get_total_train_batch_size(self, args: Any) -> int:
        return int(super().get_total_train_batch_size(args)) // self.job.replicas * self._ranks

    def set_initial_training_values(self, args: Any, dataloader: Any) -> Any:
        is_loader = isinstance(dataloader, DataLoader) and dataloader.batch_sampler is not None
        is_stream = is_loader and isinstance(dataloader.dataset, IterableDataset)
        sampler = getattr(getattr(dataloader, "batch_sampler", None), "sampler", None)
        unsupported = {
            "a training loader that accelerator.prepare has not made": (
                not hasattr(dataloader, "end_of_dataloader")
            ),
            "a DistributedSampler, since accelerate divides the data": (
                isinstance(sampler, DistributedSampler)
            ),
            "a training loader that is no DataLoader of batches": not is_loader,
            "an IterableDataset, since any replica must be able to read any batch": is_stream,
        }
        check_settings(NAME, unsupported)
        size, samples = getattr(dataloader.batch_sampler, "batch_size", 0), len(dataloader.dataset)
        asked = Layout(self.job.replicas, size or 0, args.gradient_accumulation_steps, samples)
        layout = self._together.layout(asked)
        self._ranks = layout.ranks
        if layout[1:] != asked[1:]:
            args.gradient_accumulation_steps = layout.accumulated
            args.per_device_train_batch_size = self._train_batch_size = layout.batch_size
            dataloader = self.get_train_dataloader()
        self._batches = self._batches_of(dataloader, layout)
        one_ranks = _OneRanks(dataloader.dataset, self._batches.length)
        return super().set_initial_training_values(args, one_ranks)

    def _batches_of(self, loader: Any, layout: Layout) -> Batches:
        args, length = self.args, loaders.rounds_in(loader.batch_sampler, layout.ranks)
        check_settings(NAME, {"too few samples for one batch in each replica": not length})
        sampler = getattr(loader.batch_sampler, "sampler", loader.batch_sampler)
        if layout.ranks > 1 and not args.accelerator_config.use_seedable_sampler:
            loaders.give_a_generator(sampler)
        first = self._together.first("draws", draws_of(sampler))
        draw = partial(loaders.order, loader.batch_sampler, length * layout.ranks)
        orders = Orders(draw, sampler, first, takes_seeds=not loader.persistent_workers)
        seed = args.seed if args.data_seed is None else args.data_seed
        return Batches(loader, orders, layout, length, seed)

    def _follow_the_lead(self) -> None:
        """The callbacks that report set themselves up as training begins, and only in the lead."""
        state = self.state
        state.is_world_process_zero = state.is_local_process_zero = leads = self.job.leads
        if leads and not self._has_led:
            self._has_led = True
            for each in filter(_reports, self.callback_handler.callbacks):
                each._initialized = False
            self._tell_reporters("on_train_begin")
            self._openings.catch_up(self._progress.keeping)
        if leads:
            self._together.log.catch_up()

    def log(self, logs: dict[str, float], start_time: float | None = None) -> None:
        if self.is_in_train:
            is_ours = self._together.log.is_ours(partial(self._tell_reporters, "on_log", logs=logs))
            self.state.is_world_process_zero = self.state.is_local_process_zero = is_ours
        super().log(logs, start_time)

    def _tell_reporters(self, event: str, **more: Any) -> None:
        self._tell(list(filter(_reports, self.callback_handler.callbacks)), event, **more)

    @alone()
    def _tell(self, callbacks: list[Any], event: str, **more: Any) -> None:
        handler = copy.copy(self.callback_handler)
        handler.callbacks = callbacks
        type(handler).call_event(handler, event, self.args, self.state, self.control, **more)

    # Training.

    def train(
        self, resume_from_checkpoint: Any = None, trial: Any = None, *more: Any, **options: Any
    ) -> Any:
        check_settings(NAME, {"hyperparameter_search": trial is not None})
        self._together.begin_training("train()")
        resumes.check(
            self._together, "resume_from_checkpoint", resume_from_checkpoint, self._is_the_latest
        )
        self._progress.note_callbacks()
        self._together.meetings.place = self._meeting_place
        resumed = None if self._together.has_begun else resume_from_checkpoint
        try:
            return super().train(resumed, None, *more, **options)
        except BaseException:
            self._together.note_failure()
            raise

    def _is_the_latest(self, checkpoint: str) -> bool:
        folder = self._get_output_dir(None)
        latest = os.path.isdir(folder) and transformers.trainer_utils.get_last_checkpoint(folder)
        return bool(latest) and os.path.realpath(str(latest)) == checkpoint

    def _prepare_for_training(self, *arguments: Any, **options: Any) -> Any:
        prepared = super()._prepare_for_training(*arguments, **options)
        accumulated = self.args.gradient_accumulation_steps
        epoch, steps = divmod(self.state.global_step, -(-self._batches.length // accumulated))
        index = 0 if self.args.ignore_data_skip else steps * accumulated
        self._place.epoch, self._place.index = epoch, index
        syncs = any(isinstance(each, torch.nn.SyncBatchNorm) for each in self.model.modules())
        check_settings(NAME, {"SyncBatchNorm": syncs and world.job().dp > 1})
        self._openings = Openings(
            self._together, self.model, lambda: [self.optimizer, self.lr_scheduler]
        )
        for each in filterfalse(_reports, self.callback_handler.callbacks):
            self._openings.watch(each, ["on_train_begin"])
        handler = self.callback_handler
        handler.on_epoch_begin = partial(self._open_epoch, handler.on_epoch_begin)
        self._has_led = self.state.is_world_process_zero
        self._first_step = self._together.first("step", self.state.global_step)
        self._together.say_offset(self._first_step)
        rest = filter(None, [self.lr_scheduler, self.accelerator.scaler])
        counts = self._place, self._batches.orders.evaluations, self._progress
        self._together.track(self.model, self.optimizer.optimizer, *rest, *counts)
        return prepared

    def _run_epoch(self, *, model: Any, ignore_keys_for_eval: Any, **_: Any) -> None:
        """Runs them all."""
        job, args, state, progress = self.job, self.args, self.state, self._progress
        progress.restore()
        self.accelerator.gradient_state._set_sync_gradients(True)
        self._together.meetings.begin_training()
        self._is_in_its_loop, loaded = True, progress.loaded
        total = state.max_steps - self._first_step
        self._epoch, self._stepped_at_s, begun = self._place.epoch, time.time(), (-1, -1)
        while step := self._together.begin(total, self._batches.in_a_step, args.seed):
            self._follow_the_lead()
            if loaded is not progress.loaded:
                loaded = progress.loaded
                self._together.meetings.count_afresh()
                self._batches.begin_again()
            if self._epoch != self._place.epoch and not self._is_stopping:  # it was away
                self._begin_epoch()
                progress.restore()
            if begun != (step.number, id(progress.loaded)) and not self._is_stopping:
                begun = step.number, id(progress.loaded)
                with draws.alike("on_step_begin", args.seed, state.global_step, args.device):
                    self._call("on_step_begin")
            model.zero_grad()
            sums = self._run_passes(model, step)
            is_decided = job.reduce(step)
            if loaded is progress.loaded and (
                not is_decided or self._together.is_past_the_stop(step)
            ):
                progress.moving.go_to(0)
            if not is_decided:
                continue
            self._follow_the_lead()
            if self._together.is_past_the_stop(step):
                self._is_stopping = False
                model.zero_grad()
                job.end(step)
            else:
                self._finish_step(model, step, sums.tolist(), ignore_keys_for_eval)
        self._follow_the_lead()
        self._together.meetings.place, Whole.is_read = lambda: AFTER, False
        seed_for(f"after {args.seed}", state.global_step, [args.device])
        self._openings.end_epoch()
        self.control.should_training_stop = True

    def _run_passes(self, model: Any, step: Step) -> torch.Tensor:
        """A loss is divided by the items in its whole step, so those are counted a step ahead."""
        place, batches = self._place, self._batches
        Whole.is_read = True  # a subclass may gather as it counts a batch's items
        batches.begin_step(place.epoch, place.index, step.share)
        now, ahead = batches.of_step(place.epoch, place.index), self._ahead()
        groups = 1 if self.args.average_tokens_across_devices else self._ranks
        items = place.items
        if (place.items_from, len(items)) != (now.start, groups):
            items = [sum(map(self._count_items, now[group::groups])) for group in range(groups)]
        self.current_gradient_accumulation_steps = len(now) // self._ranks
        sums = torch.zeros(ITEMS + groups, dtype=torch.float64)
        (moving := self._progress.moving).begin_step(self.model)
        moving.note(0)
        for share in step.rounds(sums=[sums]):
            for at in (batch % batches.in_a_step for batch in share):
                if at < len(now):
                    with moving.in_pass(at // self._ranks):
                        inputs = batches.read(now[at])
                        sums[:ITEMS] += self._run_pass(model, inputs, items[at % groups])
                if at < len(ahead):
                    sums[ITEMS + at % groups] += self._count_items(ahead[at])
            moving.go_to(len(now) // self._ranks)
        return sums

    def _ahead(self) -> range:
        """The next step's batches, unless an epoch's opening hooks may yet change them."""
        after = self._batches.after(self._place.epoch, self._place.index)
        return self._batches.of_step(*after) if after[1] else range(0)

    def _run_pass(self, model: Any, inputs: Any, items: float) -> torch.Tensor:
        state, device = self.state, self.args.device
        counted = None if math.isnan(items) else torch.tensor(items, device=device)
        with ranks.in_a_pass(self._ranks, is_training=True):
            loss = float(self.training_step(model, inputs, counted))
        if self.args.logging_nan_inf_filter and not math.isfinite(loss):
            loss = float(self._tr_loss) / (1 + state.global_step - self._globalstep_last_logged)
        seen = state.num_input_tokens_seen
        self._track_num_input_tokens(inputs)
        tokens, state.num_input_tokens_seen = state.num_input_tokens_seen - seen, seen
        found = loss / self._ranks, float(self.floating_point_ops(inputs)), tokens
        return torch.tensor(found, dtype=torch.float64)

    def _count_items(self, number: int) -> float:
        _, items = self.get_batch_samples(iter([self._batches.peek(number)]), 1, self.args.device)
        return math.nan if items is None else float(items)

    def _finish_step(self, model: Any, step: Step, sums: list[float], ignored: Any) -> None:
        state, place = self.state, self._place
        self._tr_loss += sums[LOSS]
        Whole.is_read = False
        self.current_flos += sums[FLOS]
        state.num_input_tokens_seen += int(sums[TOKENS])
        seed_for(f"update {self.args.seed}", state.global_step, [self.args.device])
        norm, rate = self._update(model)
        place.items, place.items_from = sums[ITEMS:], next(iter(self._ahead()), -1)
        place.epoch, place.index = self._batches.after(place.epoch, place.index)
        state.global_step += 1
        state.epoch = place.epoch + place.index / self._batches.length
        self.job.end(step)
        began_s, self._stepped_at_s = self._stepped_at_s - self._trained_s, time.time()
        self._trained_s = self._stepped_at_s - began_s

        def conclude(event: str) -> None:
            self._call(event)
            self._maybe_log_save_evaluate(
                self._tr_loss, norm, model, None, self._epoch, ignored, began_s, learning_rate=rate
            )

        conclude("on_step_end")
        if self.control.should_epoch_stop and place.index:
            place.epoch, place.index = place.epoch + 1, 0
        if self.control.should_training_stop or not place.index:
            conclude("on_epoch_end")
            if not self.control.should_training_stop:
                self._begin_epoch()
        is_over = self.control.should_training_stop or place.epoch >= state.num_train_epochs
        if is_over and state.global_step < state.max_steps:
            self._is_stopping = True
            self._together.stop()

    def _update(self, model: Any) -> tuple[Any, float]:
        """Returns the gradient's norm, and the rate that it was applied at."""
        gradients = [each.grad for each in self._parameters(model) if each.grad is not None]
        if gradients and (accumulated := self.args.gradient_accumulation_steps) > 1:
            torch._foreach_mul_(gradients, accumulated)  # the job's mean is over batches, not ranks
        for _ in range(1, self.current_gradient_accumulation_steps):
            self._call("on_substep_end")
        norm = self._clip_grad_norm(model) if self.args.max_grad_norm > 0 else None
        norm = self._get_grad_norm(model, grad_norm=norm)
        self._call("on_pre_optimizer_step")
        self.optimizer.step()
        self._call("on_optimizer_step")
        rate = self._get_learning_rate()
        plateau = torch.optim.lr_scheduler.ReduceLROnPlateau
        by_metric = plateau, getattr(transformers.optimization, "GreedyLR", plateau)
        if not (self.optimizer.step_was_skipped or isinstance(self.lr_scheduler, by_metric)):
            self.lr_scheduler.step()
        model.zero_grad()
        return norm, rate

    def _parameters(self, model: Any) -> dict[torch.Tensor, None]:
        groups = self.optimizer.param_groups
        return dict.fromkeys(chain(model.parameters(), *(each["params"] for each in groups)))

    def _open_epoch(self, plain: Any, *arguments: Any, **options: Any) -> Any:
        args, epoch = self.args, self._place.epoch
        callbacks = self.callback_handler.callbacks
        drawing = partial(draws.alike, "on_epoch_begin", args.seed, epoch, args.device)

        def open_again(callback: Any) -> None:
            with drawing():
                self._tell([callback], "on_epoch_begin")

        self._openings.note_epoch("on_epoch_begin", callbacks, open_again)
        with drawing():
            control = plain(*arguments, **options)
            loaders.tell_the_data_set(self._batches.loader, self._ranks, epoch)
        self._batches.begin_again()
        return control

    def _begin_epoch(self) -> None:
        self._epoch = self._place.epoch
        self._call("on_epoch_begin")

    def _call(self, event: str) -> None:
        self.control = getattr(self.callback_handler, event)(self.args, self.state, self.control)

    def _finalize_training(self, trial: Any, num_train_samples: float, start_time: float) -> Any:
        if self.state.best_model_checkpoint:  # `Trainer` would do this in all replicas at once
            self._rotate(keeps_latest=self.args.save_total_limit != 1)
        self._rotation.end()
        self._together.sweep(self.args.output_dir)
        return super()._finalize_training(trial, num_train_samples, time.time() - self._trained_s)

    # Evaluating. Each replica does all of it, so none waits for another.

    def _evaluate(self, trial: Any, ignore_keys_for_eval: Any, skip_scheduler: bool = False) -> Any:
        if skip_scheduler and self._together.has_begun:  # for `eval_on_start`, which is long past
            return {}
        return super()._evaluate(trial, ignore_keys_for_eval, skip_scheduler)

    def evaluation_loop(self, dataloader: Any, *arguments: Any, **options: Any) -> Any:
        if self.is_in_train:
            seed_for(f"evaluation {self.args.seed}", self.state.global_step, [self.args.device])
            self._batches.orders.note_evaluation(self._place.epoch, self._place.index)
        count = partial(super()._get_num_items_in_batch, device=self.args.device)
        if self.gather_function == self.accelerator.gather:  # which leaves a filled batch uncut
            self.gather_function = self.accelerator.gather_for_metrics
        if hasattr(dataloader, "end_of_dataloader"):  # or DDP's ranks would not share it either
            dataloader = self._rounds = loaders.Rounds(dataloader, self._ranks, count)
        was_read = Whole.is_read
        with self.job.long_section(LONG_S):
            try:
                output = super().evaluation_loop(dataloader, *arguments, **options)
            finally:
                self._rounds, Whole.is_read = None, was_read
            if self.is_in_train:  # devices round differently, and all must take the same turn
                output.metrics.update(self._together.agree(output.metrics))
        return output

    def prediction_step(self, *arguments: Any, **options: Any) -> Any:
        seen = self._ranks if self._rounds is not None else 1
        with self.job.long_section(LONG_S), ranks.in_a_pass(seen, is_training=False):
            return super().prediction_step(*arguments, **options)

    def _get_num_items_in_batch(self, batch_samples: Any, device: Any) -> Any:
        if self._rounds is not None and self.args.average_tokens_across_devices:
            return self._rounds.items
        return super()._get_num_items_in_batch(batch_samples, device)

    # Saving.

    def save_model(self, output_dir: str | None = None, _internal_call: bool = False) -> None:
        save = partial(super().save_model, _internal_call=_internal_call)
        if self._draft:
            return save(output_dir)  # type: ignore[no-any-return]
        return self._together.write(output_dir or self.args.output_dir, lambda to: save(str(to)))

    def _get_output_dir(self, trial: Any) -> str:
        return str(self._draft or self._together.placed(self.args.output_dir))

    def _save_checkpoint(self, model: Any, trial: Any) -> None:
        state, plain = self.state, super()._save_checkpoint
        self.store_flos()
        best = Path(self._get_output_dir(None), f"checkpoint-{state.best_global_step}")
        if state.best_model_checkpoint:  # which may be from before the job
            self._rotation.note(Path(state.best_model_checkpoint))
        if state.best_global_step == state.global_step or best.exists():
            state.best_model_checkpoint = str(best)
            self._rotation.note(best, int(self.job.step))

        def save(draft: Path) -> None:
            self._draft, best = draft, state.best_model_checkpoint
            try:
                plain(model, trial)
            finally:
                self._draft, state.best_model_checkpoint = None, best
            state.save_to_json(draft / f"checkpoint-{state.global_step}" / "trainer_state.json")

        self._together.write(self.args.output_dir, save)
        self._rotate(keeps_latest=True)

    def _save_rng_state(self, output_dir: str) -> None:
        """The stock `Trainer` looks for a file of each rank."""
        super()._save_rng_state(output_dir)
        first = Path(output_dir, "rng_state_0.pth")
        for rank in range(1, self.args.world_size):
            shutil.copyfile(first, first.with_stem(f"rng_state_{rank}"))

    def _rotate(self, keeps_latest: bool) -> None:
        """A replica may be behind the job, so it leaves alone all that is later than its step."""
        state, limit = self.state, self.args.save_total_limit or 0
        found = map(Path, transformers.trainer_utils.sort_checkpoints(self._get_output_dir(None)))
        past = [each for each in found if _step_of(each) <= state.global_step]
        spared = [*past[-1:] * keeps_latest, Path(state.best_model_checkpoint or "")]
        excess = max(len(past) - limit, 0) if limit > 0 else 0
        for each in [each for each in past if each not in spared][:excess]:
            self._rotation.remove(each, int(self.job.step))


def _step_of(checkpoint: Path) -> float:
    number = checkpoint.name.removeprefix("checkpoint-")
    return int(number) if number.isdecimal() else math.inf


def _reports(callback: object) -> bool:
    modules = (kind.__module__ for kind in type(callback).__mro__)
    is_an_integration = any(each.startswith("transformers.integrations") for each in modules)
    printers = transformers.ProgressCallback, transformers.PrinterCallback
    return is_an_integration or isinstance(callback, printers)
