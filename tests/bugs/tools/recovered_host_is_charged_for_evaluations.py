"""docs/api.md, What an incident cost: a slow host is charged for the steps that it slows.

h2 is slow until it is named, keeps its place since there is no spare, and is then as fast as the rest. The script evaluates
for 3 s every 20 steps. No time may be charged for the minute after. --control: it never evaluates.
"""

import time

from rig import CONTROL, Site, run

JOB = {"hosts": "h[0-2]", "dp": 3, "ranks_per_host": 1, "elastic": True}
SCRIPT = f"""
import os, time, torch, firstfault.torch
job = firstfault.torch.join("ck", checkpoint_steps=1000)
torch.manual_seed(0)
model = torch.nn.Linear(3, 1)
job.track(model, torch.optim.SGD(model.parameters(), 0.01))
for step in job.steps(10**6):
    with step:
        time.sleep(0.6 if os.environ["RIG_NAME"] == "h2" and os.path.exists("slow") else 0.2)
        model(torch.tensor([1.0, step.batch % 7, step.batch % 3]) / 7).square().sum().backward()
    if step.number % 20 == 19:
        time.sleep({0 if CONTROL else 3})
"""


def scenario(site):
    (site.dir / "train.py").write_text(SCRIPT)
    site.up()
    site.start(*site.hosts)
    site.trains()
    time.sleep(10)
    (site.dir / "slow").touch()
    site.need("a verdict", lambda: "slower" in str(site.get("/v1/incidents")), 120)
    (site.dir / "slow").unlink()
    time.sleep(5)
    before_s = site.get("/v1/report")["lost_s"]
    time.sleep(60)
    site.show("report")
    site.show("incidents")
    lost_s = site.get("/v1/report")["lost_s"]
    return (
        lost_s - before_s > 8,
        f"{before_s} s were lost when h2 recovered, and {lost_s} s a minute later",
    )


run(
    lambda: Site(1, ["h0", "h1", "h2"], ["python", "train.py"], job=JOB, timing={"step_s": 0.3}),
    scenario,
)
