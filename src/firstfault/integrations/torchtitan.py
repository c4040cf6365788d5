"""torchtitan as an elastic job. Run this module in place of `torchtitan.train`.

Each replica is one torchtitan job of --tp times --pp ranks, so the degrees of parallelism and the
batch sizes in the configuration are those of one replica. firstfault saves the checkpoints, in
torchtitan's folder and at its interval. torchtitan's step, with its accumulation, clipping and
logging, runs as it is.
"""

from operator import attrgetter
from pathlib import Path
from typing import Any

from torchtitan import train
from torchtitan.tools.logging import logger

import firstfault.torch
from firstfault.integrations import check_hooks, check_settings, check_version, join

_HOOKS = "batch_generator forward_backward_step init_distributed train train_step"
_REFUSED = (
    "checkpoint.enable", "checkpoint.initial_load_path", "fault_tolerance.enable",
    "profiling.enable_memory_snapshot", "profiling.enable_profiling",
)  # fmt: skip


class Trainer(train.Trainer):  # type: ignore[misc]
    @property
    def ntokens_seen(self) -> int:
        """It counts a replica's own reading, so it is that replica's own state."""
        return int(self._seen.tokens)

    @ntokens_seen.setter
    def ntokens_seen(self, tokens: int) -> None:
        self._seen.tokens = tokens

    def init_distributed(self) -> Any:
        self._seen: Any = firstfault.torch.Counts(tokens=0)
        config = self.job_config
        folder = Path(config.job.dump_folder, config.checkpoint.folder)
        keep = config.checkpoint.keep_latest_k or None
        # Only after the join does a refusal end the job.
        self.job = join(folder, config.checkpoint.interval, keep)
        check_version("torchtitan", "0.2.2", "0.3")
        check_hooks("torchtitan", train.Trainer, _HOOKS)
        check_settings("torchtitan", {name: attrgetter(name)(config) for name in _REFUSED})
        return super().init_distributed()  # which finds the replica's world, and divides it

    def forward_backward_step(self, **batch: Any) -> Any:
        loss = super().forward_backward_step(**batch)
        self._passes_left -= 1
        if not self._passes_left:
            self._reduce()  # torchtitan then clips, and steps its optimizers
        return loss

    def _reduce(self) -> None:
        """A router's bias moves by the tokens of the whole step, and so of every replica."""
        counts = [each.clone() for each in self._routed]
        self._forget_routed()  # twins would otherwise take one replica's, as of any buffer
        self._attempt.reduce(sums=counts)
        for each, total in zip(self._routed, counts, strict=True):
            each.copy_(total)

    def _forget_routed(self) -> None:
        for each in self._routed:
            each.zero_()

    def train(self) -> None:
        job, config = self.job, self.job_config
        stream = job.stream(self._own_loader())
        shared = *self.model_parts, *self.optimizers, *self.lr_schedulers
        job.track(*shared, own=[stream, self._seen])
        layers = (each for part in self.model_parts for each in part.modules())
        balanced = (each for each in layers if getattr(each, "load_balance_coeff", None))
        self._routed = [each.tokens_per_expert for each in balanced]
        batches = self.batch_generator(stream)
        for step in job.steps(config.training.steps, manual=True):
            self.step, self._attempt = step.number + 1, step
            self._passes_left: int = self.gradient_accumulation_steps
            self.gc_handler.run(self.step)
            with step:
                self._forget_routed()  # by a validation, or by an attempt that was dropped
                self.train_step(batches)
            if config.validation.enable and step.committed:
                self._validate_if_due()
        logger.info(f"replica {job.replica} has digest {job.digest()[:16]} at step {job.step}")

    def _validate_if_due(self) -> None:
        if self.validator.should_validate(self.step):
            self.validator.validate(self.model_parts, self.step)

    def _own_loader(self) -> Any:
        """torchtitan's divides the data within one replica, and this one over the whole job."""
        within = self.dataloader
        return self.train_spec.build_dataloader_fn(
            dp_world_size=self.job.replicas * within.dp_world_size,
            dp_rank=self.job.replica * within.dp_world_size + within.dp_rank,
            tokenizer=self.tokenizer,
            job_config=self.job_config,
        )


if __name__ == "__main__":
    train.main(Trainer)
