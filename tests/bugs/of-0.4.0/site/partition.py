"""A real Slurm on loopback, from the project's tests/bugs/launch. It needs root and slurm-wlm."""

import os
import sys

sys.path.insert(0, os.path.join(os.environ.get("REPO", "."), "tests/bugs/launch"))

from elastic import script
from kit import CONTROL, XID, SetUpFailed, main, need, until
from slurm import Slurm

__all__ = ["CONTROL", "XID", "SetUpFailed", "Slurm", "main", "need", "script", "until"]

UNCHANGED = """
import os, time, torch, torch.distributed as dist
with open("starts", "a") as file:
    file.write(os.environ["RANK"])
open("pid-" + os.environ["RANK"], "w").write(str(os.getpid()))
dist.init_process_group("gloo")
for step in range(10**6):
    dist.all_reduce(torch.ones(1))
    time.sleep(0.1)
    if dist.get_rank() == 0:
        with open("checkpoint.new", "w") as file:
            file.write(str(step))
        os.replace("checkpoint.new", "checkpoint")
"""


def must(bench, *command):
    if (done := bench.call(*command)).returncode:
        raise SetUpFailed(f"{command}: {done.stdout}{done.stderr}")
    return done.stdout


def tell(bench):
    for words in (("status",), ("hosts",), ("history", "-n", "60")):
        print(bench.call("firstfault", *words).stdout)
    for log in sorted(bench.dir.glob("slurm-*.out")):
        print(
            log.name,
            *[x for x in log.read_text().splitlines() if "level=" not in x][-8:],
            sep="\n  ",
        )
