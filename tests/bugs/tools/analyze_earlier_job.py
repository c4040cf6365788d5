"""Promises A4 and A5: of several runs only the last is judged.

A site runs a job on h0 to h2, whose rank on h2 raises. The next job runs on h0 and h1 only, and its rank on h0 raises at an
earlier step. `analyze` is given the agents' own folders, as they are.
--control: the second job is on all three hosts too.
"""

import time

from rig import CONTROL, Site, run

JOB = {"hosts": "h[0-2]", "dp": 3, "ranks_per_host": 1}
SCRIPT = """
import os, time, torch, torch.distributed as d
fault = open(os.environ["RIG_MARK"] + "/fault").read()
d.init_process_group("gloo")
for step in range(10**6):
    if fault == f"{os.environ['RIG_NAME']} {step}":
        raise KeyError("label") if step > 20 else ZeroDivisionError("division by zero")
    d.all_reduce(torch.ones(1)); time.sleep(0.1); print("step", step, "loss 0.1", flush=True)
"""


def scenario(site):
    (site.dir / "fault").write_text("h2 40")
    site.up()
    site.start(*site.hosts)
    site.need("a verdict", lambda: site.status().get("incidents"))
    time.sleep(3)
    site.must("stop", "--yes")
    (site.dir / "fault").write_text("h0 15")
    site.must(
        "start", site.job_file(JOB if CONTROL else JOB | {"hosts": "h[0-1]", "dp": 2}), "--wait", 0
    )
    site.need("a second verdict", lambda: site.status()["incidents"] > 1)
    time.sleep(3)
    site.show("incidents")
    _, said = site.show("analyze", "data/agents")
    return "Verdict: attributed h0:" not in said, said.splitlines()[0]


run(lambda: Site(1, ["h0", "h1", "h2"], ["python", "-c", SCRIPT], job=JOB), scenario)
