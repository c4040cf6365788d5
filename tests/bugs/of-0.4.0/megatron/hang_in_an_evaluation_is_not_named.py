"""A rank that hangs in one of Megatron-LM's evaluations gets no verdict, and the whole job stands.

The script declares no section. Two replicas of two tensor-parallel ranks. Rank 3 stops in a forward pass,
and its peer waits for it in an all-reduce. --control has the same hang in a training pass.
"""

import sys
import time

from lab import CONTROL, end, firstfault, scratch

WATCH_S = 660 if "--to-the-end" in sys.argv else 100
folder, where = scratch(), "pass" if CONTROL else "eval"
arguments = "--global-batch-size 8 --train-iters 4000 --save-interval 5000 --eval-interval 20 --tensor-model-parallel-size 2"
shape = "--local-hosts=2 --nproc-per-node=2 --tp=2 --spares=1"
run, mark = (
    firstfault(folder, arguments, shape, FAULTS=f"sleep9999:{where}:3:19"),
    folder / f"fault-{where}-3-19",
)
limit = time.time() + 240
while not mark.exists():
    if run.process.poll() is not None or time.time() > limit:
        end(2, f"set-up: the hang never came: {run.told()[-1:]}")
    time.sleep(0.2)
began = mark.stat().st_mtime
while time.time() < began + WATCH_S and not run.told("Verdict: attributed"):
    time.sleep(0.5)
took, verdicts = time.time() - began, run.told("Verdict")
latest = [key for key, _ in run.figures() if key.startswith("iteration")][-1]
print(run.command("status").stdout)
run.process.terminate()
run.wait(60)
is_right = took <= 60 and any("attributed node1" in each for each in verdicts)
end(
    int(not is_right),
    f"{took:.0f} s after the hang in iteration 20, the log is at {latest[:-1]}, and the verdicts are {verdicts}",
)
