"""Times the survivors' pause as a replica rejoins, with its copy of the weights hidden and not.

    python benchmarks/rejoin_pause.py [MEGABYTES [ROUNDS]]

Most of the weights are frozen, and the passes sleep, so that the copy is all that takes time.
"""

import json
import math
import os
import signal
import statistics
import subprocess
import sys
import tempfile
import time
from itertools import pairwise
from pathlib import Path

PASSES_S, KILLED_AT, STEPS_AFTER = 3.0, 2, 2


def train(megabytes: int, hides: bool) -> None:
    import torch

    import firstfault.torch
    from firstfault.rank import copies

    copies.is_worth_hiding = lambda *_: hides
    job, model = firstfault.torch.join("checkpoints", 10**9), torch.nn.Linear(2, 1)
    model.frozen = torch.nn.ParameterList(torch.ones(10**6) for _ in range(megabytes // 4))
    model.frozen.requires_grad_(False)
    job.track(model, torch.optim.SGD(model.parameters(), 0.01))
    steps = []
    for step in job.steps(math.inf):
        with step:
            if (step.number, job.replica, job.generation) == (KILLED_AT, 1, 0):
                os.kill(os.getpid(), signal.SIGKILL)
            model(torch.tensor([1, math.sin(step.batch)])).backward()
            time.sleep(PASSES_S)
        if step.committed and job.replica == 0 and step.number >= KILLED_AT:
            steps.append((time.monotonic(), len(step.members)))
            Path("steps").write_text(json.dumps(steps))
            if sum(members == 2 for _, members in steps) >= STEPS_AFTER:
                job.stop()


def pause_s(megabytes: int, hides: bool) -> float:
    """A job ends well only if its replicas' states are equal."""
    run = "firstfault", "run", "--elastic", "--local-hosts=2", os.path.abspath(__file__)
    with tempfile.TemporaryDirectory() as folder:
        command = [sys.executable, "-m", *run, str(megabytes), str(int(hides))]
        done = subprocess.run(command, cwd=folder, capture_output=True, text=True)
        if done.returncode or "differed" in done.stdout + done.stderr:
            sys.exit(done.stdout + done.stderr)
        steps = json.loads(Path(folder, "steps").read_text())
    took_s = [after[0] - before[0] for before, after in pairwise(steps)]
    whole = [members for _, members in steps[1:]].index(2)
    return sum(each - min(took_s[whole:]) for each in took_s[whole - 1 - hides : whole])


def compare(megabytes: int = 1000, rounds: int = 3) -> None:
    found = [[pause_s(megabytes, hides) for hides in (False, True)] for _ in range(rounds)]
    for name, pauses_s in zip(("waited for", "hidden"), zip(*found, strict=True), strict=True):
        listed = ", ".join(f"{each:.2f}" for each in pauses_s)
        print(f"{name} ({listed}): {statistics.median(pauses_s):.2f} s")


if __name__ == "__main__":
    if "RANK" in os.environ:
        train(int(sys.argv[1]), sys.argv[2] == "1")
    else:
        compare(*map(int, sys.argv[1:]))
