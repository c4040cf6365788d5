"""Promise S8: the credentials change in three steps while a job trains, and nothing restarts.

The hosts run `firstfault run --config`. After the three steps the job finishes, but no command ends.
--control: the credentials are not changed.
"""

import time

from rig import CONTROL, Site, run

JOB = {"hosts": "h[0-1]", "dp": 2, "ranks_per_host": 1}
SCRIPT = """
import os, time, torch, torch.distributed as dist
dist.init_process_group("gloo")
while True:
    dist.all_reduce(done := torch.tensor(float(os.path.exists("finish"))))
    if done:
        break
    time.sleep(0.2)
dist.destroy_process_group()
"""


def scenario(site):
    (site.dir / "train.py").write_text(SCRIPT)
    site.up()
    commands = [
        site.spawn(h, "run", "--config", site.config(h), "--host", h, "train.py")
        for h in site.hosts
    ]
    site.trains()
    for step in () if CONTROL else ("trust", "issue", "drop"):
        site.say(site.must("init", "--rotate", step))  # all share one folder, so nothing is copied
        time.sleep(10)
        site.need("no change is under way", lambda: "credentials" not in site.must("status"))
    site.trains()
    (site.dir / "finish").touch()
    site.need("the job ends", lambda: site.status().get("condition") == "ended")
    site.show("status")
    site.wait(lambda: None not in [each.poll() for each in commands], 40)
    codes = [each.poll() for each in commands]
    print(site.log("h0")[-1500:])
    seen = f"{site.status()['headline']} Within 40 s the commands' statuses were {codes}"
    return codes != [0, 0], seen


run(lambda: Site(1, ["h0", "h1"], secure=True, job=JOB), scenario)
