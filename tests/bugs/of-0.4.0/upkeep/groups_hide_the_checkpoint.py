"""With `agent --user`, a full restart trains again from step 0, though the folder holds step 40.

The checkpoint folder lies in a project's folder, which the job's user reaches through a second
group, as on most shared storage. The agents of the job's two hosts are down while their ranks train
on and save. A monitor then posts a dead GPU. The spares' agents are asked to look in the folder.
They take on the user's uid and first group, but not its other groups, and answer that it is empty.

--control: the project's folder belongs to the user's first group.
"""

import os

from rig import CONTROL, PROJECT, UID, XID, Site, run

SCRIPT = """
import os, time, torch, firstfault.torch
root, host = os.environ["RIG_MARK"], os.environ["RIG_NAME"]
job = firstfault.torch.join(root + "/project/run", checkpoint_steps=40)
model = torch.nn.Linear(3, 1)
optimizer = torch.optim.SGD(model.parameters(), 0.01)
job.track(model, optimizer)
for step in job.steps(10**6):
    with step:
        time.sleep(0.2)
        model(torch.tensor([1.0, step.batch % 7, step.batch % 3]) / 7).square().sum().backward()
    if step.committed:
        with open(root + "/home/steps", "a") as steps:
            print(step.number, host, file=steps)
"""
JOB = {"hosts": "h[0-1]", "pp": 2, "spares": "h[2-3]", "ranks_per_host": 1, "elastic": True}
TIMING = {"step_s": 0.3, "collective_timeout_s": 10}


def steps(site, *hosts):
    path = site.dir / "home" / "steps"
    rows = [line.split() for line in path.read_text().split("\n")[:-1]] if path.exists() else []
    return [int(number) for number, host in rows if host in hosts]


def scenario(site):
    site.add_user()
    (site.dir / "train.py").write_text(SCRIPT)
    site.command = [site.python, "train.py"]
    (project := site.dir / "project").mkdir()
    os.chown(project, 0, UID if CONTROL else PROJECT)
    project.chmod(0o2770)
    site.up()
    site.start(*site.hosts)
    site.need("some steps", lambda: len(steps(site, "h0")) > 25, 120)
    site.shut_down("h0", "h1")
    site.need("later steps", lambda: len(steps(site, "h0")) > 50)
    site.need("a checkpoint", lambda: len(list(project.glob("run/*/step-40/shard-*"))) == 2)
    site.need(
        "the post",
        lambda: site.http("c0", "/v1/events", {"id": "a", "host": "h1", "lines": [XID]})[0] == 200,
    )
    first = site.need("the job trains again", lambda: steps(site, "h2", "h3"), 200)[0]
    site.show("history")
    return (
        first < 40,
        f"the folder held the checkpoint of step 40, and the job went on from step {first}",
    )


run(lambda: Site(1, ["h0", "h1", "h2", "h3"], secure=True, job=JOB, timing=TIMING), scenario)
