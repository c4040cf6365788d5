"""One replica of the same data-parallel job, under firstfault, torchft or plain Gloo.

Appends a line to FOLDER/commits for each step that it commits.
"""

import os
import sys
import time
from datetime import timedelta
from pathlib import Path

import torch
import torch.distributed as dist
from torch import nn

system, folder, compute_s = sys.argv[1], Path(sys.argv[2]), float(sys.argv[3])
replica = int(os.environ["RANK"])
commits = (folder / "commits").open("a", buffering=1)
torch.set_num_threads(1)
torch.manual_seed(0)
model = nn.Sequential(nn.Linear(256, 512), nn.ReLU(), nn.Linear(512, 256))
optimizer = torch.optim.AdamW(model.parameters())


def compute():
    x = torch.randn(32, 256)
    nn.functional.mse_loss(model(x), x).backward()
    time.sleep(compute_s)


def committed(members):
    commits.write(f"{replica} {os.getpid()} {time.monotonic()} {members}\n")


def flat_gradients():
    return nn.utils.parameters_to_vector(p.grad for p in model.parameters())


def step_with(flat):
    nn.utils.vector_to_parameters(flat, [p.grad for p in model.parameters()])
    optimizer.step()


def under_firstfault():
    import firstfault.torch

    job = firstfault.torch.join(folder / "checkpoints", checkpoint_steps=10**9)
    job.track(model, optimizer)
    for step in job.steps(10**9):
        with step:
            compute()
        if step.committed:
            committed(len(step.members))


def under_torchft():
    import torchft

    def load(state):
        model.load_state_dict(state["model"])
        optimizer.load_state_dict(state["optimizer"])

    timeout = timedelta(seconds=float(os.environ["TIMEOUT_S"]))
    store = dist.TCPStore("127.0.0.1", 0, is_master=True, wait_for_workers=False)
    manager = torchft.Manager(
        pg=torchft.ProcessGroupGloo(timeout=timeout),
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
    while True:
        manager.start_quorum()
        optimizer.zero_grad()
        compute()
        flat = flat_gradients()
        manager.allreduce(flat).wait()
        if manager.should_commit():
            step_with(flat)
            committed(manager.num_participants())


def under_gloo():
    size = int(os.environ["WORLD_SIZE"])
    dist.init_process_group("gloo", f"file://{folder}/store", rank=replica, world_size=size)
    while True:
        optimizer.zero_grad()
        compute()
        flat = flat_gradients()
        dist.all_reduce(flat)
        step_with(flat / size)
        committed(size)


{"firstfault": under_firstfault, "torchft": under_torchft, "gloo": under_gloo}[system]()
