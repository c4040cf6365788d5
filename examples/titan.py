"""torchtitan 0.2.2 with partial restart. It takes torchtitan's own configuration and options.

    firstfault run --elastic --local-hosts 2 --spares 1 --nproc-per-node 8 --tp 8 \\
        examples/titan.py --job.config-file llama3_8b.toml

Each replica is one torchtitan job of --tp times --pp ranks, so the degrees of parallelism and the
batch sizes in the configuration are those of one replica. firstfault saves the checkpoints, in
torchtitan's folder and at its interval. torchtitan's step, with its accumulation, clipping and
logging, runs as it is.
"""

from pathlib import Path

from torchtitan.tools.logging import logger
from torchtitan.train import Trainer, main

import firstfault.torch


class ElasticTrainer(Trainer):
    @property
    def ntokens_seen(self):
        """It counts a replica's own reading, so it is that replica's own state."""
        return self._seen.tokens

    @ntokens_seen.setter
    def ntokens_seen(self, tokens):
        self._seen.tokens = tokens

    def init_distributed(self):
        self._seen = firstfault.torch.Counts(tokens=0)
        config = self.job_config
        if config.checkpoint.enable or config.checkpoint.initial_load_path:
            raise SystemExit("firstfault keeps the checkpoints, so turn torchtitan's own off")
        if config.profiling.enable_profiling or config.profiling.enable_memory_snapshot:
            raise SystemExit("this loop has no profiler; profile one replica under torchrun")
        folder = Path(config.job.dump_folder, config.checkpoint.folder)
        keep = config.checkpoint.keep_latest_k or None
        self.job = firstfault.torch.join(folder, config.checkpoint.interval, keep)
        return super().init_distributed()  # which finds the replica's world, and divides it

    def forward_backward_step(self, **batch):
        loss = super().forward_backward_step(**batch)
        self._passes_left -= 1
        if not self._passes_left:
            self._attempt.reduce()  # torchtitan then clips, and steps its optimizers
        return loss

    def train(self):
        job, config = self.job, self.job_config
        stream = job.stream(self._own_loader())
        shared = *self.model_parts, *self.optimizers, *self.lr_schedulers
        job.track(*shared, own=[stream, self._seen])
        batches = self.batch_generator(stream)
        for step in job.steps(config.training.steps, manual=True):
            self.step, self._attempt = step.number + 1, step
            self._passes_left = self.gradient_accumulation_steps
            self.gc_handler.run(self.step)
            with step:
                self.train_step(batches)
            if config.validation.enable and step.committed:
                self._validate_if_due()
        logger.info(f"replica {job.replica} has digest {job.digest()[:16]} at step {job.step}")

    def _validate_if_due(self):
        if self.validator.should_validate(self.step):
            self.validator.validate(self.model_parts, self.step)

    def _own_loader(self):
        """torchtitan's divides the data within one replica, and this one over the whole job."""
        within = self.dataloader
        return self.train_spec.build_dataloader_fn(
            dp_world_size=self.job.replicas * within.dp_world_size,
            dp_rank=self.job.replica * within.dp_world_size + within.dp_rank,
            tokenizer=self.tokenizer,
            job_config=self.job_config,
        )


if __name__ == "__main__":
    main(ElasticTrainer)
