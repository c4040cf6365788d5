"""Promise O5: `why` gives a host's errors to the right incident. E2: a resend is stored once.

h1 logs one Xid, and is swapped. A spare logs one in the next epoch. h1's agent is then restarted, as in an upgrade.
--control: it is not.
"""

import time

from rig import CONTROL, TRAIN, XID, Site, run

JOB = {"hosts": "h[0-1]", "spares": "h[2-3]", "dp": 2, "ranks_per_host": 1, "elastic": True}


def scenario(site):
    site.up()
    site.start(*site.hosts)
    for host in ("h1", "h3"):
        site.trains()
        site.log_kernel(host, XID)
        time.sleep(4)
    if not CONTROL:
        site.shut_down("h1")
        site.start("h1")
    time.sleep(8)
    stored = site.show("events", "--host", "h1", "--role", "hardware")[1].count("Xid")
    unexplained = "no verdict explains" in site.show("why", "h1")[1]
    return (
        unexplained,
        f"h1's one Xid is listed {stored} times; `why` calls it unexplained: {unexplained}",
    )


run(lambda: Site(1, ["h0", "h1", "h2", "h3"], TRAIN, job=JOB, timing={"step_s": 0.3}), scenario)
