"""Times a real job's saves and its restart: python benchmarks/checkpoints.py [REPLICAS [MB]]

Each replica holds MB of weights in 64 tensors, and twice that in Adam's moments. A pass is a sleep,
as it is for a host whose GPU computes. A save's stall is the time by which its step, and the top
after that, exceed the usual, in the slowest replica. The script's own update is left out.

The job is then run again on its folder, and must load the state that it ended with. The files are
in the page cache, so the bytes that are read say more than the time does.
"""

import json
import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from statistics import median

EVERY, STEPS, PASS_S, TENSORS = 5, 22, 0.3, 64


def bytes_read() -> int:
    return int(Path("/proc/self/io").read_text().split()[1])


def train(megabytes: int) -> None:
    import torch

    import firstfault.torch

    before = bytes_read()
    job = firstfault.torch.join("checkpoints", checkpoint_steps=EVERY)
    in_join = bytes_read() - before
    size = (megabytes << 18) // TENSORS
    noise = torch.randn(2 * size, generator=torch.manual_seed(0))
    model = torch.nn.ParameterList(torch.randn(size + at) for at in range(TENSORS))
    optimizer = torch.optim.Adam(model.parameters(), fused=True)
    began_s, before = time.monotonic(), bytes_read()
    job.track(model, optimizer)
    found = {"load_s": time.monotonic() - began_s, "read": in_join + bytes_read() - before}
    tops, rests, ended_s = {}, {}, time.monotonic()
    for step in job.steps(STEPS, manual=True):
        tops[step.number] = time.monotonic() - ended_s
        with step:
            for each in model:
                each.grad = noise[step.batch :][: len(each)].clone()
            time.sleep(PASS_S)
            began_s = time.monotonic()
            step.reduce()
            reduce_s = time.monotonic() - began_s
            optimizer.step()
            optimizer.zero_grad()
            began_s = time.monotonic()
        ended_s = time.monotonic()
        if step.committed:
            rests[step.number] = reduce_s + ended_s - began_s
    found |= {"digest": job.digest(), "tops": [*tops.values()], "rests": [*rests.values()]}
    Path(f"found-{job.replica}").write_text(json.dumps(found))


def run(folder: Path, replicas: int, megabytes: int) -> list[dict]:
    command = [sys.executable, "-m", "firstfault", "run", "--elastic", f"--local-hosts={replicas}"]
    command += [f"--log-dir={folder}", os.path.abspath(__file__), "train", str(megabytes)]
    done = subprocess.run(command, cwd=folder, capture_output=True, text=True)
    if done.returncode or "sits out" in done.stdout + done.stderr:
        sys.exit(done.stdout + done.stderr)
    return [json.loads((folder / f"found-{each}").read_text()) for each in range(replicas)]


def stalls_s(found: dict) -> tuple[float, float]:
    """At the save's own top, and in all. The first save, which makes the buffers, is left out."""
    tops, rests, saves = found["tops"], found["rests"], range(2 * EVERY, STEPS - 1, EVERY)
    usual = [at for at in range(EVERY, STEPS) if at % EVERY in (2, 3)]
    top_s, rest_s = median(tops[at] for at in usual), median(rests[at] for at in usual)
    whole = (tops[at] + rests[at] + tops[at + 1] - 2 * top_s - rest_s for at in saves)
    return median(tops[at] - top_s for at in saves), median(whole)


def main(replicas: int = 3, megabytes: int = 128) -> None:
    with tempfile.TemporaryDirectory() as name:
        first = run(folder := Path(name), replicas, megabytes)
        stored = sum(each.stat().st_size for each in folder.glob("checkpoints/**/*"))
        again = run(folder, replicas, megabytes)
    if len({each["digest"] for each in first + again}) > 1:
        sys.exit("the job did not load what it had saved")
    at_top_s, whole_s = map(max, zip(*map(stalls_s, first), strict=True))
    state = 3 * megabytes << 20
    print(f"five checkpoints take {stored / state:.2f} times the state")
    read, load_s = sum(each["read"] for each in again), min(each["load_s"] for each in again)
    print(f"a restart reads it {read / state:.2f} times, and track() takes {load_s:.2f} s")
    print(f"a save stalls its top for {at_top_s * 1e3:.0f} ms, and in all {whole_s * 1e3:.0f} ms")


if __name__ == "__main__":
    if sys.argv[1:2] == ["train"]:
        train(int(sys.argv[2]))
    else:
        main(*map(int, sys.argv[1:]))
