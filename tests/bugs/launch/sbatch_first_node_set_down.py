"""Promise R12: under Slurm, the job trains on if the script's node is lost.

An elastic job has a spare. Its first node is set down, as an administrator or a health check does.
--control: the second node is. This needs root and Debian's slurm-wlm.
"""

import time

from kit import CONTROL, main, need
from slurm import Slurm

SCRIPT = """
import time, torch, firstfault.torch
job = firstfault.torch.join("ck", checkpoint_steps=1000)
model = torch.nn.Linear(3, 1)
job.track(model, torch.optim.SGD(model.parameters(), 0.01))
for step in job.steps(10**6):
    with step:
        time.sleep(0.2)
        model(torch.tensor([1.0, step.batch % 7, step.batch % 3]) / 7).square().sum().backward()
"""


def show(bench):
    slurm, node = Slurm(bench, conf=""), "h1" if CONTROL else "h0"
    bench.write("train.py", SCRIPT)
    job = slurm.submit("python train.py", elastic="true")
    need("some steps", lambda: bench.ask("status").get("step", 0) > 20, 90)
    bench.call("scontrol", "update", f"nodename={node}", "state=down", "reason=test")
    time.sleep(30)
    status = bench.ask("status")
    return slurm.is_over(job), (
        f"{node} was set down; the job is {slurm.state(job)}; firstfault has it as {status['condition']}"
        f" at step {status['step']}, with {status['incidents']} incidents"
    )


main(show)
