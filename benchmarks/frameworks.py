"""Times a healthy step of Hugging Face's Trainer, Lightning or a plain loop, beside its own DDP.

    python benchmarks/frameworks.py transformers|lightning|plain|global [--size large] [--threads 6]

Each rank trains a GPT-2 with AdamW and clipping, on two batches a step. The small one has 3.7
million parameters, and the large one has distilgpt2's 82 million. The two kinds of run take turns,
and must end with the same weights. So there is no dropout, whose draws would differ.
"global" is the plain loop with `global_batches`.
"""

import argparse
import os
import subprocess
import sys
import tempfile
import time
from contextlib import nullcontext
from pathlib import Path
from typing import NamedTuple

import numpy as np

UNTIMED, BATCHES, LENGTH = 3, 2, 128
ROUNDING = 0.01  # of how far training moved the weights; Adam magnifies the sum's rounding


class Size(NamedTuple):
    words: int
    width: int
    layers: int
    heads: int


SIZES = {"small": Size(2048, 256, 4, 4), "large": Size(50_257, 768, 6, 12)}


class Record:
    """When each step ended, and how far training moved a sample of the weights."""

    def __init__(self, model):
        self.model, self.times_s = model, []  # on the clock, and of this process's CPU
        self.first = self.sample()

    def sample(self):
        return np.concatenate([each.detach().flatten()[::997] for each in self.model.parameters()])

    def stepped(self, *_, **__):
        self.times_s.append((time.monotonic(), time.process_time()))

    def save(self):
        if os.environ["RANK"] == "0":
            np.savez("record", times_s=self.times_s, moved=self.sample() - self.first)


def tokens(options, rows, seed):
    """A few words are far more common than the rest, as in text."""
    import torch

    drawn = np.random.default_rng(seed).zipf(1.2, (rows, LENGTH))
    return torch.from_numpy(drawn % SIZES[options.size].words)


def with_transformers(options, model, rows, record):
    import transformers

    from firstfault.integrations.transformers import Trainer

    timer = transformers.TrainerCallback()
    timer.on_step_end = record.stepped
    arguments = transformers.TrainingArguments(
        "out", use_cpu=True, max_steps=options.steps, per_device_train_batch_size=options.sequences,
        gradient_accumulation_steps=BATCHES, save_strategy="no", ddp_find_unused_parameters=False,
    )  # fmt: skip
    kind = Trainer if options.elastic else transformers.Trainer
    kind(model, arguments, train_dataset=rows, callbacks=[timer]).train()


def with_lightning(options, model, rows, record):
    import lightning
    import torch

    from firstfault.integrations.lightning import Strategy

    class Module(lightning.LightningModule):
        def training_step(self, batch):
            self.log("loss", loss := self.model(**batch).loss)
            return loss

        def on_before_optimizer_step(self, _):
            record.stepped()

        def configure_optimizers(self):
            return torch.optim.AdamW(self.parameters(), 5e-5)

    (module := Module()).model = model
    lightning.Trainer(
        strategy=Strategy() if options.elastic else "ddp", accelerator="cpu", devices=options.ranks,
        max_steps=options.steps, accumulate_grad_batches=BATCHES, gradient_clip_val=1.0,
        logger=False, enable_checkpointing=False,
    ).fit(module, torch.utils.data.DataLoader(rows, options.sequences))  # fmt: skip


def with_plain_loop(options, model, rows, record):
    import torch

    import firstfault.torch

    optimizer = torch.optim.AdamW(model.parameters(), 5e-5, fused=True)
    batches = list(torch.utils.data.DataLoader(rows, options.sequences))

    def passes(forward, number, no_sync=nullcontext):
        for part in range(BATCHES):
            with no_sync() if part < BATCHES - 1 else nullcontext():
                (forward(**batches[number * BATCHES + part]).loss / BATCHES).backward()

    def update():
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()
        optimizer.zero_grad()

    if options.elastic:
        job = firstfault.torch.join("out")
        job.track(model, optimizer)
        total = BATCHES * options.ranks if options.loop == "global" else None
        for step in job.steps(options.steps, manual=True, global_batches=total):
            with step:
                if total:
                    for batch in step.work:
                        model(**batches[batch]).loss.backward()
                else:
                    passes(model, step.batch)
                    step.reduce()
                update()
            if step.committed:
                record.stepped()
    else:
        torch.distributed.init_process_group()
        wrapped = torch.nn.parallel.DistributedDataParallel(model, gradient_as_bucket_view=True)
        for number in range(options.steps):
            passes(wrapped, number * options.ranks + int(os.environ["RANK"]), wrapped.no_sync)
            update()
            record.stepped()
        torch.distributed.barrier()
        torch.distributed.destroy_process_group()


LOOPS = {"transformers": with_transformers, "lightning": with_lightning, "plain": with_plain_loop}
LOOPS["global"] = with_plain_loop


def train(options):
    import torch
    import transformers

    torch.manual_seed(0)
    size = SIZES[options.size]
    config = transformers.GPT2Config(
        vocab_size=size.words, n_positions=LENGTH, n_embd=size.width, n_layer=size.layers,
        n_head=size.heads, resid_pdrop=0.0, embd_pdrop=0.0, attn_pdrop=0.0,
    )  # fmt: skip
    record = Record(model := transformers.GPT2LMHeadModel(config))
    rows = [{"input_ids": row, "labels": row} for row in tokens(options, 20_000, 0)]
    LOOPS[options.loop](options, model, rows, record)
    record.save()


def run(options, launcher, *flags):
    """One run's timed steps and their CPU time in ms, and how far its weights moved."""
    command = [sys.executable, "-m", *launcher, os.path.abspath(sys.argv[0]), *sys.argv[1:], *flags]
    with tempfile.TemporaryDirectory() as folder:
        environment = os.environ | {"OMP_NUM_THREADS": str(options.threads)}
        done = subprocess.run(command, cwd=folder, env=environment, capture_output=True, text=True)
        if done.returncode or "unverified, since" in done.stdout + done.stderr:
            sys.exit(done.stdout + done.stderr)
        record = np.load(Path(folder, "record.npz"))
        return 1000 * np.diff(record["times_s"][UNTIMED - 1 :], axis=0).T, record["moved"]


def take_turns(options):
    torchrun = ["torch.distributed.run", "--standalone", "--local-addr=127.0.0.1"]
    elastic = ["firstfault", "run", "--elastic", f"--local-hosts={options.ranks}"]
    ratios = []
    for _ in range(options.rounds):
        ddp_ms, expected = run(options, [*torchrun, f"--nproc-per-node={options.ranks}"])
        ours_ms, moved = run(options, elastic, "--elastic")
        apart = np.linalg.norm(moved - expected) / np.linalg.norm(expected)
        for name, (ms, cpu_ms) in ("DDP", ddp_ms), ("firstfault", ours_ms):
            print(f"{name} {np.median(ms):.0f} ms ({ms.min():.0f}-{ms.max():.0f})", end=", ")
            print(f"CPU {np.median(cpu_ms):.0f} ms", end="; ")
        print(f"weights {apart:.0e} apart", flush=True)
        if not apart < ROUNDING:
            sys.exit("The two runs did not train alike.")
        ratios.append(np.median(ours_ms[0]) / np.median(ddp_ms[0]))
    print(f"{np.median(ratios):.3f} times DDP's step")


def common_parser():
    parser = argparse.ArgumentParser()
    parser.add_argument("--size", choices=SIZES, default="small")
    parser.add_argument("--ranks", type=int, default=4)
    parser.add_argument("--threads", type=int, default=1, help="in each rank")
    parser.add_argument("--sequences", type=int, default=4, help="of 128 tokens, in each batch")
    parser.add_argument("--steps", type=int, default=20)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--elastic", action="store_true", help=argparse.SUPPRESS)
    return parser


if __name__ == "__main__":
    parser = common_parser()
    parser.add_argument("loop", choices=LOOPS)
    (train if "RANK" in os.environ else take_turns)(parser.parse_args())
