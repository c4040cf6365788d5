"""tools-h5 (T1, T11, C2): after `stop` and `start`, an epoch of `job.step + 10` steps is run in full again.

Each of four epochs takes ten steps from where it begins, and then halves the rate. The job is stopped in the
second. Whether it resumes rightly depends on how the line that reads `job.step` is spelled.
By default it is `first, began = job.step, time.time()`, and with no `job.phases` the job went back to epoch 0.
That form is refused now. --phases: its remedy, where the second epoch got 14 steps.
--control: the line is `first = job.step`.
"""

import sys

from helpers import CONTROL, Kit, run, status, text

HOSTS = ["h0", "h1"]
SCRIPT = f"""
import os, time, torch, firstfault.torch
job = firstfault.torch.join("ck")
model = torch.nn.Linear(4, 1)
optimizer = torch.optim.SGD(model.parameters(), 0.08)
job.track(model, optimizer)
for epoch in {"job.phases(range(4))" if "--phases" in sys.argv else "range(4)"}:
    {"first = job.step" if CONTROL else "first, began = job.step, time.time()"}
    for step in job.steps(first + 10):
        with step:
            model(torch.ones(4)).square().mean().backward()
            if step.number >= 13 and not os.path.exists("resumed"):
                time.sleep(2.5)
        if step.committed and job.replica == 0:
            print(epoch, optimizer.param_groups[0]["lr"], file=open("rows", "a"))
    optimizer.param_groups[0]["lr"] *= 0.5
"""


def show(site):
    def rows():
        return text(site.dir / "rows").splitlines()

    (site.dir / "train.py").write_text(SCRIPT)
    site.start("c0", *HOSTS)
    if "--phases" not in sys.argv:  # refused before its second loop has trained a step
        site.need("the second epoch", lambda: len(rows()) >= 13 or status(site).get("failure"))
        if failure := status(site).get("failure"):
            return len(rows()) > 10 or "job.phases" not in failure, failure
    site.need("the second epoch", lambda: len(rows()) >= 13)
    site.stop_job()
    stopped = len(rows())
    (site.dir / "resumed").touch()
    site.must("start", "--wait", 0)
    site.need("the job ends", lambda: status(site).get("condition") == "ended")
    wanted = [f"{epoch} {0.08 / 2**epoch}" for epoch in range(4) for _ in range(10)]
    epochs = "".join(row[0] for row in rows())
    return rows() != wanted, (
        f"stopped after {stopped} steps; the steps' epochs were {epochs}, and the last rate "
        f"{rows()[-1].split()[1]}. {status(site)['headline']}"
    )


job = {"hosts": "h[0-1]", "dp": 2, "ranks_per_host": 1, "elastic": True}
run(lambda: Kit(1, HOSTS, ["python", "-u", "train.py"], job=job), show)
