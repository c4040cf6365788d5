"""A small data-parallel job on Gloo, in which one rank meets FAULT at step 6."""

import datetime
import logging
import os
import signal
import sys
import time

import torch
import torch.distributed as dist

env = os.environ.get
RANK, FAULT = int(env("RANK")), env("FAULT", "")
FAULTY = int(env("FAULT_RANK", -1)) == RANK and env("TORCHELASTIC_RESTART_COUNT") in env(
    "FAULT_RUNS", "0123"
)
logging.basicConfig(
    level=logging.INFO, stream=sys.stdout, format="%(asctime)s %(levelname)s %(message)s"
)


def misbehave():
    if FAULT == "raise":
        raise ValueError("shard 17 has a record of the wrong length")
    if FAULT == "power":  # the whole host, with its launcher
        launcher = os.getppid()
        ranks = set(map(int, open(f"/proc/{launcher}/task/{launcher}/children").read().split()))
        for pid in (launcher, *(ranks - {os.getpid()})):
            os.kill(pid, signal.SIGKILL)
    if FAULT in ("hup", "term"):  # the launcher loses its terminal, or its pod is evicted
        os.kill(os.getppid(), signal.SIGHUP if FAULT == "hup" else signal.SIGTERM)
    if FAULT in ("hang", "hup", "term"):
        time.sleep(40)
    if FAULT.startswith("exit"):
        sys.exit(int(FAULT[4:]))
    if number := {"kill": 9, "power": 9, "segv": 11, "stop": 19, "abort": 6}.get(FAULT):
        os.kill(os.getpid(), number)


def main():
    exec(env("BEFORE", ""), globals())
    dist.init_process_group("gloo", timeout=datetime.timedelta(seconds=120))
    dist.barrier()
    group = dist.new_group(timeout=datetime.timedelta(seconds=float(env("TIMEOUT_S", 5))))
    for step in range(1, int(env("STEPS", 12))):
        if step == 6:
            exec(env("AT_STEP_6", ""), globals(), locals())
            if FAULTY:
                misbehave()
        loss = torch.rand(4096)
        dist.all_reduce(loss, group=group)
        if env("LOGGERS", "all") == "all" or env("LOGGERS") == str(RANK):
            logging.info("step %d loss %.4f", step, loss.mean().item())
        time.sleep(0.1)


main()
