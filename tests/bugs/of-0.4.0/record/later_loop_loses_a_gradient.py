"""A sound job of two replicas is refused, or trains wrongly, when its second loop divides its data by replica.

The first loop reads by step.batch. The second reads by job.replica, as the manual allows, and replica 1's
first batch is a hard one, with a larger gradient. Nothing fails. The job must finish with plain PyTorch's
weights. With --dropout the weights are not compared. --control has no hard batch.
"""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

import torch

COMMON = f"""
import torch
torch.manual_seed(0)
data = torch.randn(200, 32, 8, dtype=torch.float64)
data[101] *= {1 if "--control" in sys.argv else 3}
layers = torch.nn.Linear(8, 8), torch.nn.Dropout({0.1 if "--dropout" in sys.argv else 0.0}), torch.nn.Linear(8, 1)
model = torch.nn.Sequential(*layers).double()
optimizer = torch.optim.SGD(model.parameters(), lr=0.002)
def loss_of(batch):
    return (model(data[batch]) - data[batch].sum(1, keepdim=True)).square().mean()
"""
SCRIPT = """
import firstfault.torch
job = firstfault.torch.join("saved")
job.track(model, optimizer)
for phase in job.phases(["pretrain", "tune"]):
    if phase == "pretrain":
        for step in job.steps(30):
            with step:
                loss_of(step.batch).backward()
    else:
        for step in job.steps(40):
            with step:
                loss_of(100 + (step.number - 30) * job.replicas + job.replica).backward()
job.write("model.pt", lambda file: torch.save(model.state_dict(), file))
"""

with tempfile.TemporaryDirectory() as folder:
    Path(folder, "train.py").write_text(COMMON + SCRIPT)
    command = ["firstfault", "run", "--elastic", "--local-hosts", "2", "train.py"]
    done = subprocess.run(
        command,
        cwd=folder,
        env=os.environ | {"TMPDIR": folder},
        text=True,
        capture_output=True,
        timeout=300,
    )
    said = [
        line
        for line in (done.stdout + done.stderr).splitlines()
        if line.startswith(("firstfault", "[firstfault"))
    ]
    print(*said, sep="\n")
    if done.returncode:
        print(f"BUG: a sound job ended with status {done.returncode}: {said[-1][:200]}")
        sys.exit(1 if "same data" in said[-1] else 2)
    exec(COMMON)
    for first in [*range(0, 60, 2), *range(100, 120, 2)]:
        optimizer.zero_grad()
        ((loss_of(first) + loss_of(first + 1)) / 2).backward()
        optimizer.step()
    got = torch.load(Path(folder, "model.pt"))
    off = (
        0.0
        if "--dropout" in sys.argv
        else max(float((got[k] - v).abs().max()) for k, v in model.state_dict().items())
    )
    print(
        f"{'BUG' if off > 1e-9 else 'ok'}: the job finished, with weights {off:.1e} from plain PyTorch's"
    )
    sys.exit(int(off > 1e-9))
