"""docs/api.md, What an incident cost: a pause of the coordinator costs a healthy job nothing.

The coordinator is paused for 20 s, within the script's own evaluation of 25 s. --control: it is not paused.
"""

import signal
import time

from rig import CONTROL, Site, run

JOB = {"hosts": "h[0-1]", "dp": 2, "ranks_per_host": 1, "elastic": True}
SCRIPT = """
import time, torch, firstfault.torch
job = firstfault.torch.join("ck", checkpoint_steps=1000)
torch.manual_seed(0)
model = torch.nn.Linear(3, 1)
job.track(model, torch.optim.SGD(model.parameters(), 0.01))
for step in job.steps(10**6):
    with step:
        time.sleep(0.2)
        model(torch.tensor([1.0, step.batch % 7, step.batch % 3]) / 7).square().sum().backward()
    if step.number == 50:
        open("evaluates", "w").close()
        for _ in range(250):
            time.sleep(0.1)
            with torch.no_grad():
                model(torch.ones(3))
"""


def scenario(site):
    (site.dir / "train.py").write_text(SCRIPT)
    site.up()
    site.start(*site.hosts)
    site.need("the evaluation", (site.dir / "evaluates").exists)
    for number, seconds in ((signal.SIGSTOP, 20), (signal.SIGCONT, 20)):
        if not CONTROL:
            site.signal("c0", number)
        time.sleep(seconds)
    site.show("report")
    lost_s = site.get("/v1/report")["lost_s"]
    return lost_s > 10, f"no rank was held up; the report has {lost_s} s lost"


run(
    lambda: Site(1, ["h0", "h1"], ["python", "train.py"], job=JOB, timing={"step_s": 0.3}), scenario
)
