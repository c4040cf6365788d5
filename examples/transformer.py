"""A small transformer, trained with FSDP2 and PyTorch's own pipeline schedule in each replica.

    firstfault run --elastic --local-hosts 4 --spares 2 --nproc-per-node 2 --tp 2 --pp 2 \\
        examples/transformer.py --checkpoints "$(mktemp -d)"

Each replica has --pp stages, and each stage is sharded over --tp ranks. Kill or stop any rank while
it runs. The other replica trains on, and at the end twins print the same digest. The lines that
firstfault adds or changes are marked `# ff`; the rest is an ordinary job of one replica's size.
"""

import argparse
import codecs
import contextlib
import io
import os
import time

import torch
import torch.distributed as dist
from torch import nn
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.fsdp import fully_shard
from torch.distributed.pipelining import PipelineStage, Schedule1F1B

import firstfault.torch  # ff

with contextlib.redirect_stdout(io.StringIO()):
    import this

TEXT = torch.tensor(list(codecs.decode(this.s, "rot13").encode()))
WINDOWS = TEXT.unfold(0, 17, 1)  # 16 characters, and the one after each
CHARACTERS, WIDTH, BATCH_SIZE, MICROBATCHES, MAX_NORM = 128, 32, 32, 4, 1.0


class Stage(nn.Module):
    """One block. The first stage also embeds, and the last also predicts."""

    def __init__(self, index, stages):
        super().__init__()
        torch.manual_seed(index)
        self.embed = nn.Embedding(CHARACTERS, WIDTH) if index == 0 else None
        self.places = nn.Embedding(WINDOWS.size(1), WIDTH) if index == 0 else None
        self.block = nn.TransformerEncoderLayer(
            WIDTH, 4, 4 * WIDTH, dropout=0.0, batch_first=True, norm_first=True
        )
        self.head = nn.Linear(WIDTH, CHARACTERS) if index == stages - 1 else None

    def forward(self, x):
        length = x.size(1)
        if self.embed:
            x = self.embed(x) + self.places(torch.arange(length, device=x.device))
        mask = nn.Transformer.generate_square_subsequent_mask(length, x.device)
        x = self.block(x, mask, is_causal=True)
        return self.head(x).clone() if self.head else x


def loss_of(scores, targets):
    return nn.functional.cross_entropy(scores.flatten(0, 1), targets.flatten())


def optimizer_for(model):
    optimizer = torch.optim.AdamW(model.parameters(), lr=1e-2, eps=1e-4)
    return optimizer, torch.optim.lr_scheduler.LinearLR(optimizer, 0.1, total_iters=10)


def clip(model, pipeline_group):
    """By the norm of the whole model's gradient, over all shards and stages."""
    gradients = [parameter.grad for parameter in model.parameters()]
    squared = nn.utils.get_total_norm(gradients).full_tensor().square()
    dist.all_reduce(squared, group=pipeline_group)
    nn.utils.clip_grads_with_norm_(model.parameters(), MAX_NORM, squared.sqrt())


def run_passes(job, schedule, windows):
    """Only the last stage has a loss."""
    losses = []
    inputs = [windows[:, :-1].contiguous()] if job.stage == 0 else []
    is_last = job.stage == job.pipeline_group.size() - 1
    schedule.step(*inputs, **({"target": windows[:, 1:], "losses": losses} if is_last else {}))
    if losses:
        job.share(loss=sum(losses) / len(losses))  # ff


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--checkpoints", required=True, help="a folder that all hosts reach")
    parser.add_argument("--steps", type=int, default=200)
    parser.add_argument("--pause", type=float, default=0.1, help="seconds to idle in each step")
    parser.add_argument("--reduce-over", choices=["auto", "nccl", "host"], default="auto")
    options = parser.parse_args()
    torch.set_num_threads(1)
    device = torch.device("cpu")
    if torch.cuda.is_available():
        device = torch.device("cuda", int(os.environ["LOCAL_RANK"]) % torch.cuda.device_count())
        torch.cuda.set_device(device)

    job = firstfault.torch.join(options.checkpoints, 50, reduce_over=options.reduce_over)  # ff
    stages, shards = job.pipeline_group.size(), job.tensor_group.size()  # ff
    mesh = init_device_mesh(device.type, (stages, shards), mesh_dim_names=("pp", "fsdp"))
    model = Stage(job.stage, stages).to(device)
    fully_shard(model.block, mesh=mesh["fsdp"])
    fully_shard(model, mesh=mesh["fsdp"])
    stage = PipelineStage(model, job.stage, stages, device, group=mesh.get_group("pp"))
    schedule = Schedule1F1B(stage, MICROBATCHES, loss_fn=loss_of)
    optimizer, scheduler = optimizer_for(model)
    sampler = job.sampler(WINDOWS, BATCH_SIZE, drop_last=True)  # ff
    job.track(model, optimizer, scheduler)  # ff
    print(f"rank {job.rank} is process {os.getpid()}", flush=True)

    shard = mesh.get_local_rank("fsdp")
    for step in job.steps(options.steps, manual=True):  # ff
        with step:  # ff
            windows = WINDOWS[sampler[step.batch][shard::shards]].to(device)  # ff
            run_passes(job, schedule, windows)
            time.sleep(options.pause)
            step.reduce()  # ff
            clip(model, mesh.get_group("pp"))
            optimizer.step()
            scheduler.step()
            optimizer.zero_grad()
        if job.leads and "loss" in step.shared and shard == 0 and step.number % 10 == 0:  # ff
            loss = step.shared["loss"]
            print(f"step {step.number}: loss {loss:.3f}, replicas {step.members}", flush=True)
    place = f"stage {job.stage} shard {shard} of replica {job.replica}"
    print(f"{place}, step {job.step}: {job.digest()[:16]}", flush=True)
    return job, model, sampler


if __name__ == "__main__":
    main()
