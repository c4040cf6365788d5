"""torchtitan as an elastic job, run in place of `torchtitan.train`. See docs/torchtitan.md.

Each world is one torchtitan job, whose step runs as it is, with its accumulation, clipping and
logging. The step is decided after its last backward pass.
"""

from pathlib import Path
from typing import Any

import torch

import firstfault.torch
from firstfault.integrations import check_settings, check_version

check_version("torchtitan", "0.2.2", "0.2.3")

from torchtitan import train  # noqa: E402
from torchtitan.models.moe import MoE  # noqa: E402
from torchtitan.tools.logging import logger  # noqa: E402

# firstfault keeps the checkpoints, and this loop has no profiler.
_REFUSED = {
    "checkpoint": ("enable", "initial_load_path", "create_seed_checkpoint"),
    "profiling": ("enable_profiling", "enable_memory_snapshot"),
    "fault_tolerance": ("enable",),
}


class Trainer(train.Trainer):  # type: ignore[misc]
    def init_distributed(self) -> Any:
        config = self.job_config
        folder = Path(config.job.dump_folder, config.checkpoint.folder)
        keep = config.checkpoint.keep_latest_k or None
        self.job = firstfault.torch.join(folder, config.checkpoint.interval, keep)
        keys = ((table, key) for table, keys in _REFUSED.items() for key in keys)
        check_settings("torchtitan", {f"{t}.{k}": getattr(getattr(config, t), k) for t, k in keys})
        return super().init_distributed()  # which finds the world, and divides it

    def forward_backward_step(self, *, global_valid_tokens: Any, **batch: Any) -> torch.Tensor:
        """torchtitan divides by its world's labelled tokens, and the job's are not known yet."""
        most = batch["labels"].numel() * self.gradient_accumulation_steps
        most *= self.dataloader.dp_world_size
        loss = super().forward_backward_step(global_valid_tokens=float(most), **batch)
        self._passes_left -= 1
        if not self._passes_left:
            self._reduce(torch.tensor(int(global_valid_tokens)), most)
        return loss * (most / global_valid_tokens)

    def _reduce(self, tokens: torch.Tensor, most: int) -> None:
        modules = (module for part in self.model_parts for module in part.modules())
        mixtures = (each for each in modules if isinstance(each, MoE) and each.load_balance_coeff)
        self.attempt.reduce(sums=[tokens, *(each.tokens_per_expert for each in mixtures)])
        if (factor := most * len(self.attempt.members) / int(tokens)) != 1:
            for each in (each for part in self.model_parts for each in part.parameters()):
                if each.grad is not None:
                    each.grad.mul_(factor)

    def train(self) -> None:
        job, config = self.job, self.job_config
        stream = job.stream(self._own_loader())
        job.track(*self.model_parts, *self.optimizers, *self.lr_schedulers, own=[stream])
        batches = self.batch_generator(stream)
        for step in job.steps(config.training.steps, manual=True):
            self.step, self.attempt = step.number + 1, step
            self._passes_left: int = self.gradient_accumulation_steps
            self.gc_handler.run(self.step)
            with step:
                self.train_step(batches)
            validates = config.validation.enable and step.committed
            if validates and self.validator.should_validate(self.step):
                self.validator.validate(self.model_parts, self.step)
        logger.info(f"replica {job.replica} has digest {job.digest()[:16]} at step {job.step}")

    def _own_loader(self) -> Any:
        """torchtitan's divides the data within one world, and this one over the whole job."""
        within, tied = self.dataloader, self.job.tied_group.size()
        return self.train_spec.build_dataloader_fn(
            dp_world_size=self.job.replicas // tied * within.dp_world_size,
            dp_rank=self.job.replica // tied * within.dp_world_size + within.dp_rank,
            tokenizer=self.tokenizer,
            job_config=self.job_config,
        )


if __name__ == "__main__":
    train.main(Trainer)
