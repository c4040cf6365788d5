"""After the upgrade from 0.3.0, the phase in which the job was stopped ends early, in silence.

Each epoch trains until the data set has been used once more, so the script works its total out from
`job.step` and `job.batches`. That is right under 0.3.0, where both are current. It is right under
0.4.0, where both are as the phase began. From a checkpoint of 0.3.0, `job.step` is as the phase began
and `job.batches` is current, so the steps that the phase has trained are taken off twice.

--control: this release throughout, with the same stop and restart. --previous: 0.3.0 throughout.
A refusal that says what to change is right too.
"""

import sys
import time

from rig import CONTROL, Site, run

SCRIPT = """
import os, time, torch, firstfault.torch
root = os.environ["RIG_MARK"]
job = firstfault.torch.join(root + "/ck")
data = torch.randn(400, 3, generator=torch.Generator().manual_seed(0))
model = torch.nn.Linear(3, 1)
optimizer = torch.optim.SGD(model.parameters(), 0.01)
sampler = job.sampler(data, batch_size=4)
job.track(model, optimizer)
for epoch in job.phases([1, 2]):
    left = epoch * len(sampler) - job.batches
    for step in job.steps(job.step + left // job.replicas):
        with step:
            time.sleep(0.15)
            model(data[sampler[step.batch]]).square().mean().backward()
    job.write(f"{root}/epoch-{epoch}", lambda file: file.write(b"%d" % job.batches))
"""
JOB = {"hosts": "h[0-1]", "dp": 2, "ranks_per_host": 1, "elastic": True}


def scenario(site):
    (site.dir / "train.py").write_text(SCRIPT)
    if not CONTROL:
        site.use_previous_release()
    site.up()
    site.start(*site.hosts)
    site.need("the second epoch", lambda: site.status().get("step", 0) >= 65, 150)
    site.must("stop", "--yes")
    stopped = site.status()["checkpoint_step"]
    time.sleep(2)
    site.shut_down(*site.hosts, *site.names)
    if "--previous" not in sys.argv:
        site.use_this_release()
    site.up()
    site.start(*site.hosts)
    site.need("the job starts", lambda: site.cli("start", "--wait", 0)[0] == 0)
    site.need("the job ends", lambda: site.status().get("condition") == "ended", 150)
    site.show("history", "-n", 6)
    if failure := site.status()["failure"]:
        return "RefusalError" not in failure, f"the job failed: {failure}"
    trained = int((site.dir / "epoch-2").read_text())
    seen = f"stopped at step {stopped}, the job finished with {trained} of its 200 batches trained"
    return trained != 200, seen


run(
    lambda: Site(1, ["h0", "h1"], ["python", "train.py"], job=JOB, timing={"step_s": 0.3}), scenario
)
