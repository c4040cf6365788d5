"""What one real PyTorch rank pays as the replicas grow: for a step, and for a kill and its rejoin.

    python benchmarks/replicas.py --replicas 8 192 --kills 10
    python benchmarks/replicas.py --replicas 192 --systems firstfault torchft ddp --venv VENV

Each replica is one rank, whose step is a sleep and a small pass. VENV holds torchft, as for
`torchft/compare.py`. Ranks may outnumber the cores, and wall times then add up
all their work, so one rank's CPU time is the figure that carries over to a real job. Every run
checks that all replicas have equal weights after each step.
"""

import argparse
import itertools
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
import zlib
from collections import defaultdict
from contextlib import ExitStack, suppress
from datetime import timedelta
from pathlib import Path
from statistics import mean, median
from typing import NamedTuple

import psutil

SETTLING_STEPS = 4  # after a start or a rejoin, in which twins compare more than usual
PATIENCE_S = 400


class Commit(NamedTuple):
    replica: int
    pid: int
    step: int
    members: int
    at_s: float
    cpu_s: float
    weights: int


def work(system, folder, idle_s, own_bytes):
    os.nice(15)  # or so many ranks would starve their agents
    import torch
    import torch.distributed as dist
    from torch import nn

    torch.manual_seed(0)
    replica, size = int(os.environ["RANK"]), int(os.environ["WORLD_SIZE"])
    model = nn.Sequential(nn.Linear(256, 160), nn.ReLU(), nn.Linear(160, 256))
    commits = (folder / "commits").open("a", buffering=1)

    def compute(forward, batch):
        model.zero_grad()
        x = torch.randn(32, 256, generator=torch.Generator().manual_seed(batch))
        time.sleep(idle_s)
        nn.functional.mse_loss(forward(x), x).backward()

    def update():  # torch.optim's imports would take 90 MB more in each rank
        for each in model.parameters():
            each.data -= 0.01 * each.grad

    def note(step, members):
        weights = zlib.crc32(model[0].weight.detach().numpy())
        row = replica, os.getpid(), step, members, time.monotonic(), time.process_time(), weights
        commits.write(json.dumps(row) + "\n")

    if system == "ddp":
        dist.init_process_group("gloo", rank=replica, world_size=size)
        wrapped = nn.parallel.DistributedDataParallel(model, gradient_as_bucket_view=True)
        for step in itertools.count():
            compute(wrapped, step * size + replica)
            update()
            note(step, size)
    if system == "torchft":
        manager = torchft_manager(model, replica)
        while True:
            manager.start_quorum()
            compute(model, manager.current_step() * size + replica)
            flat = torch.cat([each.grad.flatten() for each in model.parameters()])
            manager.allreduce(flat).wait()
            if manager.should_commit():
                parts = flat.split([each.numel() for each in model.parameters()])
                for each, part in zip(model.parameters(), parts, strict=True):
                    each.grad = part.view_as(each)
                update()
                note(manager.current_step(), manager.num_participants())

    import firstfault.torch

    job = firstfault.torch.join(folder / "checkpoints", checkpoint_steps=10**9)
    order = torch.randint(256, [own_bytes], dtype=torch.uint8)
    place = firstfault.torch.Counts(read=0, order=order)
    job.track(model, own=[place] * bool(own_bytes))
    for step in job.steps(10**9, manual=True):
        with step:
            place.read += 1
            compute(model, step.batch)
            step.reduce()
            update()
        if step.committed:
            note(step.number, len(step.members))


def torchft_manager(model, replica):
    import torch
    import torchft
    from torchft.checkpointing.pg_transport import PGTransport

    timeout, patience = (timedelta(seconds=s) for s in (float(os.environ["TIMEOUT_S"]), PATIENCE_S))
    store = torch.distributed.TCPStore("127.0.0.1", 0, is_master=True, wait_for_workers=False)
    group = torchft.ProcessGroupGloo(timeout=timeout)
    manager = torchft.Manager(
        group, model.load_state_dict, model.state_dict, min_replica_size=1,
        checkpoint_transport=PGTransport(group, timeout, torch.device("cpu")),
        timeout=timeout, connect_timeout=patience, quorum_timeout=patience, rank=0, world_size=1,
        store_addr="127.0.0.1", store_port=store.port, hostname="127.0.0.1",
        replica_id=f"replica{replica:04}", init_sync=False,
    )  # fmt: skip
    manager.served_store = store
    return manager


class Trial:
    def __init__(self, system, replicas, options, stack):
        from firstfault.cli.run.local import free_ports

        self.system, self.replicas, self.options, self.stack = system, replicas, options, stack
        self.folder = Path(stack.enter_context(tempfile.TemporaryDirectory()))
        self.log = stack.enter_context((options.log or self.folder / "log").open("w"))
        self.file = stack.enter_context((self.folder / "commits").open("a+"))
        self.commits, self.port = defaultdict(list), free_ports(1)
        self.script = __file__, "work", system, self.folder, options.idle, options.own_bytes

    def spawn(self, *command, **more):
        more |= {"GLOO_SOCKET_IFNAME": "lo", "OMP_NUM_THREADS": 1}
        environment = os.environ | {name: str(value) for name, value in more.items()}
        process = subprocess.Popen(
            list(map(str, command)), env=environment, stdout=self.log, stderr=self.log
        )
        self.stack.callback(end, process)

    def start(self):
        options = self.options
        if self.system == "firstfault":
            return self.spawn(
                sys.executable, "-m", "firstfault", "run", "--elastic", "--log-dir", self.folder,
                f"--local-hosts={self.replicas}", f"--spares={options.kills}",
                f"--step-time={options.idle + 0.01}", *self.script,
            )  # fmt: skip
        if self.system == "torchft":
            self.spawn(
                options.venv / "bin/torchft_lighthouse", f"--bind=127.0.0.1:{self.port}",
                f"--min_replicas={self.replicas - 1}", "--heartbeat_timeout_ms=1000",
                f"--join_timeout_ms={int(options.timeout * 1000)}", "--quorum_tick_ms=5",
            )  # fmt: skip
        for replica in range(self.replicas):
            self.start_worker(replica)

    def start_worker(self, replica):
        python = self.options.venv / "bin/python" if self.system == "torchft" else sys.executable
        self.spawn(
            python, "-P", *self.script, RANK=replica, WORLD_SIZE=self.replicas,
            MASTER_ADDR="127.0.0.1", MASTER_PORT=self.port, TIMEOUT_S=self.options.timeout,
            TORCHFT_LIGHTHOUSE=f"http://127.0.0.1:{self.port}",
        )  # fmt: skip

    def await_steps(self, replica, count, after_s=0.0, other_than=None):
        """So many with every replica."""
        give_up_s = time.monotonic() + PATIENCE_S
        while time.monotonic() < give_up_s:
            for commit in (Commit(*json.loads(line)) for line in self.file.readlines()):
                self.commits[commit.replica].append(commit)
            new = (c for c in self.commits[replica] if c.at_s > after_s and c.pid != other_than)
            if len(found := [c for c in new if c.members == self.replicas]) >= count:
                return found
            time.sleep(0.2)
        raise TimeoutError(Path(self.log.name).read_text()[-3000:])

    def between(self, first, last):
        """The wall and CPU time of each process that committed both steps."""
        by_step = ({c.step: c for c in own} for own in self.commits.values())
        pairs = [(own[first], own[last]) for own in by_step if first in own and last in own]
        times = [(b.at_s - a.at_s, b.cpu_s - a.cpu_s) for a, b in pairs if a.pid == b.pid]
        return list(zip(*times, strict=True))

    def measure(self):
        self.start()
        steps = self.options.steps
        last = self.await_steps(0, SETTLING_STEPS + steps + 1)[-2].step
        walls, cpus = self.between(last - steps, last)
        step_s, cpu_s, most_s = median(walls) / steps, median(cpus) / steps, max(cpus) / steps
        found = {"step s": step_s, "CPU ms": 1e3 * cpu_s, "in the busiest rank": 1e3 * most_s}
        ranks = (psutil.Process(own[-1].pid) for own in self.commits.values())
        found["most descriptors"] = max(each.num_fds() for each in ranks)
        kills = self.options.kills * (self.system != "ddp")
        if costs := [self.kill(step_s, cpu_s) for _ in range(kills)]:
            lost, cpu, back = zip(*costs, strict=True)
            found |= {"lost s": mean(lost), "at worst": max(lost), "back s": median(back)}
            found["a kill's CPU ms"] = 1e3 * median(cpu)
        weights = {(c.step, c.weights) for own in self.commits.values() for c in own}
        if len(weights) != len(dict(weights)):
            raise RuntimeError("replicas had different weights after a step")
        return found

    def kill(self, step_s, cpu_s):
        """What the survivors lose until they have settled again, and when the replica is back."""
        victim = random.randrange(self.replicas)
        before = self.await_steps(victim, 1, time.monotonic())[-1]
        time.sleep(random.uniform(0, step_s))
        os.kill(before.pid, signal.SIGKILL)
        killed_s = time.monotonic()
        if self.system == "torchft":  # which leaves restarting to a scheduler. This is an ideal one
            self.start_worker(victim)
        back, *_, after, _ = self.await_steps(victim, SETTLING_STEPS, other_than=before.pid)
        (walls, cpus), steps = self.between(before.step, after.step), after.step - before.step
        return median(walls) - steps * step_s, median(cpus) - steps * cpu_s, back.at_s - killed_s


def end(process):
    with suppress(psutil.NoSuchProcess):
        for each in (process, *psutil.Process(process.pid).children(recursive=True)):
            with suppress(psutil.NoSuchProcess):
                each.kill()
    process.wait()


def main():
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    systems = ["firstfault", "torchft", "ddp"]
    parser.add_argument("--systems", nargs="+", choices=systems, default=systems[:1])
    parser.add_argument("--replicas", type=int, nargs="+", default=[8, 192])
    parser.add_argument("--idle", type=float, default=2.0, help="seconds, in each step")
    parser.add_argument("--own-bytes", type=int, default=0, help="of each replica's own state")
    parser.add_argument("--steps", type=int, default=8, help="to find the usual step from")
    parser.add_argument("--kills", type=int, default=1)
    parser.add_argument("--runs", type=int, default=1)
    parser.add_argument("--timeout", type=float, default=20.0, help="torchft's")
    parser.add_argument("--venv", type=Path, default=Path(sys.prefix), help="with torchft")
    parser.add_argument("--log", type=Path, help="a file for the last run's output")
    options = parser.parse_args()
    for _, replicas, system in itertools.product(
        range(options.runs), options.replicas, options.systems
    ):
        with ExitStack() as stack:
            found = Trial(system, replicas, options, stack).measure()
        figures = ", ".join(f"{name} {value:.4g}" for name, value in found.items())
        print(f"{system} with {replicas} replicas: {figures}", flush=True)


if __name__ == "__main__":
    if sys.argv[1:2] == ["work"]:
        work(sys.argv[2], Path(sys.argv[3]), float(sys.argv[4]), int(sys.argv[5]))
    else:
        main()
