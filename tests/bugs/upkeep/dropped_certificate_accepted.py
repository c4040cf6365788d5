"""Promise S8: coordinators read their files again within seconds, and after `drop` old certificates are refused.

A spare is off during all three steps. Half a minute after the last, its agent starts with the old
folder. The coordinators take its events, and go on taking them.
--control: the coordinators are restarted after the last step.
"""

import time

from folders import Folders
from rig import CONTROL, run

JOB = {"hosts": "h0", "spares": "s0", "dp": 1, "ranks_per_host": 1}


def scenario(site):
    site.up()
    site.give("s0")
    site.start(*site.hosts)
    site.need("the spare is ready", lambda: site.status().get("ready_spares"))
    site.power_off("s0")
    for step in ("trust", "issue", "drop"):
        site.rotate(step)
    for name in site.names if CONTROL else ():
        site.shut_down(name)
        site.start(name)
        site.healthy(*site.names)
    time.sleep(20)
    site.start("s0")
    time.sleep(12)
    for number in range(200):
        site.log_kernel(
            "s0", f"mlx5_core 0000:3b:00.0: written under the dropped authority {number}"
        )
    time.sleep(8)
    site.show("status")
    stored = {
        c: len(site.get("/v1/events?text=dropped&limit=5000", c)["events"]) for c in site.names
    }
    return any(
        stored.values()
    ), f"events stored from the agent with the dropped certificate: {stored}"


run(lambda: Folders(3, ["h0", "s0"], secure=True, job=JOB), scenario)
