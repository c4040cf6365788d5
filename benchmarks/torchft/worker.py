"""One replica of the same data-parallel job, under firstfault, torchft or plain DDP.

Appends a line to FOLDER/commits for each step that it commits.
"""

import os
import resource
import sys
import time
from datetime import timedelta
from pathlib import Path

import torch
import torch.distributed as dist
from gpt import GPT
from torch import nn


class SideBySide(nn.ModuleList):
    def forward(self, x):
        return torch.stack([layer(x) for layer in self]).mean(0)


system, folder, compute_s = sys.argv[1], Path(sys.argv[2]), float(sys.argv[3])
replica = int(os.environ["RANK"])
commits = (folder / "commits").open("a", buffering=1)
torch.set_num_threads(1)
torch.manual_seed(0)
if os.environ["PIN"]:
    cores = sorted(os.sched_getaffinity(0))
    for thread in os.listdir("/proc/self/task"):
        os.sched_setaffinity(int(thread), [cores[replica % len(cores)]])
layers, gpt = int(os.environ["LAYERS"]), os.environ["GPT"]
small_layers = int(os.environ["TENSORS"]) // 2
if gpt:
    model = GPT(gpt)
elif small_layers:
    model = SideBySide(nn.Linear(8, 8) for _ in range(small_layers))
elif layers:  # each has 50 MB of state under AdamW
    model = nn.Sequential(*(nn.Linear(2048, 2048, bias=False) for _ in range(layers)))
else:
    model = nn.Sequential(nn.Linear(256, 160), nn.ReLU(), nn.Linear(160, 256))
optimizer = torch.optim.AdamW(model.parameters(), fused=True)
torch.manual_seed(1 + replica)  # for its data


def compute(forward):
    time.sleep(compute_s)
    if gpt:
        return forward(model.random_tokens()).backward()
    x = torch.randn(1, 2048) if layers else torch.randn(32, 8 if small_layers else 256)
    nn.functional.mse_loss(forward(x), x).backward()


def committed(members):
    peak_gib = resource.getrusage(resource.RUSAGE_SELF).ru_maxrss / 2**20
    times = f"{time.monotonic()} {time.process_time()}"
    commits.write(f"{replica} {os.getpid()} {times} {members} {peak_gib}\n")


def under_firstfault():
    import firstfault.torch

    job = firstfault.torch.join(folder / "checkpoints", checkpoint_steps=10**9)
    job.track(model, optimizer)
    for step in job.steps(10**9, manual=True):
        with step:
            optimizer.zero_grad()
            compute(model)
            step.reduce()
            optimizer.step()
        if step.committed:
            committed(len(step.members))


def under_torchft():
    import torchft
    from torchft.checkpointing.pg_transport import PGTransport

    def load(state):
        model.load_state_dict(state["model"])
        optimizer.load_state_dict(state["optimizer"])

    timeout = timedelta(seconds=float(os.environ["TIMEOUT_S"]))
    store = dist.TCPStore("127.0.0.1", 0, is_master=True, wait_for_workers=False)
    group = torchft.ProcessGroupGloo(timeout=timeout)
    manager = torchft.Manager(
        pg=group,
        checkpoint_transport=PGTransport(group, timeout, torch.device("cpu")),
        load_state_dict=load,
        state_dict=lambda: {"model": model.state_dict(), "optimizer": optimizer.state_dict()},
        min_replica_size=1,
        timeout=timeout,
        connect_timeout=timeout,
        rank=0,
        world_size=1,
        store_addr="127.0.0.1",
        store_port=store.port,
        hostname="127.0.0.1",
        replica_id=f"replica{replica}",
        heartbeat_interval=timedelta(milliseconds=50),
        init_sync=False,
    )
    # In place, and overlapped with the backward pass. Its DDP wrapper raises when a peer dies.
    works = []
    for parameter in model.parameters():
        parameter.register_post_accumulate_grad_hook(
            lambda each: works.append(manager.allreduce(each.grad))
        )
    while True:
        manager.start_quorum()
        optimizer.zero_grad()
        compute(model)
        while works:
            works.pop(0).wait()
        if manager.should_commit():
            optimizer.step()
            committed(manager.num_participants())


def under_gloo():
    size = int(os.environ["WORLD_SIZE"])
    dist.init_process_group("gloo", f"file://{folder}/store", rank=replica, world_size=size)
    wrapped = nn.parallel.DistributedDataParallel(model, gradient_as_bucket_view=True)
    while True:
        optimizer.zero_grad()
        compute(wrapped)
        optimizer.step()
        committed(size)


{"firstfault": under_firstfault, "torchft": under_torchft, "gloo": under_gloo}[system]()
