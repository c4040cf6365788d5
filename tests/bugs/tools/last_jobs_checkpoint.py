"""Promises O3 and O9: the next job may have other code, and `status` tells the truth about it.

An elastic job saves and is stopped. The next job is an unchanged script with `max_full_restarts = 3`, which gives no
hints. Four unrelated faults come, each on another host, and the job trains in between.
--control: the elastic job is first started with `--fresh`, and stopped before it saves.
"""

import os
import time

from rig import CONTROL, TRAIN, Site, run

FIRST = {"hosts": "h0", "dp": 1, "ranks_per_host": 1, "elastic": True}
NEXT = {"name": "other", "hosts": "h[0-3]", "dp": 4, "ranks_per_host": 1}
SCRIPT = """
import time, torch, torch.distributed as d
d.init_process_group("gloo")
while True:
    d.all_reduce(torch.ones(1)); time.sleep(0.2)
"""


def scenario(site):
    site.up()
    site.start("h0")
    site.need("a checkpoint", lambda: site.status().get("checkpoint_step"))
    site.must("stop", "--yes")
    site.shut_down("h0")
    if CONTROL:
        site.must("start", "--fresh", "--yes", "--wait", 0)
        site.must("stop", "--now", "--yes")
    site.command = ["python", "-c", SCRIPT]
    site.start(*site.hosts)
    time.sleep(5)
    site.must("start", site.job_file(NEXT, policy={"max_full_restarts": 3}))
    claimed = site.status()["checkpoint_step"]
    site.show("restart", "--full", "--reason", "only to read the question")
    for number, host in enumerate(site.hosts, 1):
        site.trains()
        time.sleep(3)
        os.kill(next(pid for pid, on in site.ranks().items() if on == host), 9)
        site.need("a verdict", lambda: site.status()["incidents"] >= number)
    is_held = site.wait(lambda: site.status()["condition"] == "held", 8)
    site.show("status")
    return (
        is_held or claimed,
        f"the new job's checkpoint is given as {claimed}; it is held: {is_held}",
    )


run(lambda: Site(1, ["h0", "h1", "h2", "h3"], TRAIN, job=FIRST), scenario)
