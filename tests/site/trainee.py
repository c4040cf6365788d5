"""Runs one of the examples as it is, notes each step that it begins, and misbehaves on request.

A request is a file in the site's `requests` folder that holds a Python statement. Its name says
who runs it: `h3` is for that host's next step, once; `rank-2` for that rank in every step,
wherever it runs; `batch-40` for whichever replica reads that batch; and `joined-h3` for that
host, once, as `join` returns.
"""

import importlib.util
import itertools
import json
import os
import sys
import time
from pathlib import Path

FOLDER, HOST = Path(os.environ["SITE_FOLDER"]), os.environ["SITE_HOST"]
RANK = int(os.environ["RANK"])
ATTEMPTS = []  # of this process


def obey(name, once=False):
    request = FOLDER / "requests" / name
    if request.exists():
        statement = request.read_text()
        if once:
            request.unlink()
        exec(statement, {"os": os, "sys": sys, "time": time, "attempts": ATTEMPTS})


def begin(step):
    ATTEMPTS.append(step)
    line = json.dumps([time.monotonic(), HOST, RANK, os.getpid(), step])
    with (FOLDER / "steps").open("a") as steps:
        steps.write(line + "\n")
    obey(HOST, once=True)
    obey(f"rank-{RANK}")


def watch_elastic(example):
    join, read_batch, jobs = example.firstfault.torch.join, example.read_batch, []

    def joining(*arguments, **options):
        jobs.append(join(*arguments, **options))
        obey(f"joined-{HOST}", once=True)
        return jobs[0]

    def reading(number):
        begin(jobs[0].step)
        obey(f"batch-{number}")
        return read_batch(number)

    example.firstfault.torch.join, example.read_batch = joining, reading


def watch_unchanged(example):
    train_step, steps = example.train_step, itertools.count()

    def training(*arguments, **options):
        begin(next(steps))
        train_step(*arguments, **options)

    example.train_step = training


def main():
    os.environ["OMP_NUM_THREADS"] = "1"  # all of the site's hosts share this machine
    sys.argv = sys.argv[1:]
    spec = importlib.util.spec_from_file_location("example", sys.argv[0])
    example = importlib.util.module_from_spec(spec)
    spec.loader.exec_module(example)
    (watch_elastic if hasattr(example, "read_batch") else watch_unchanged)(example)
    example.main()


if __name__ == "__main__":
    main()
