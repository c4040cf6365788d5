"""A replica that a plan has replaced trains on for as long as the agents are cut off.

The management network between the coordinators and all hosts is down, and the job trains on. A
monitor posts a fatal record of h1, whose rank is still alive.
--control: the network is mended before the post.
"""

import time

from lab import XID, main, until


def scenario(site, control):
    site.build(n=3, dp=3, pp=1, spares=1, timeout=600).up()
    site.need(until(lambda: site.status().get("step", 0) >= 12, 60), "too few steps")
    site.cut("m", site.cs, site.all_hosts, "mgmt")
    time.sleep(5)
    if control:
        site.heal("m")
        time.sleep(8)
    post = {"id": "dcgm-1", "host": "h1", "lines": [XID]}
    site.need(site.call("c0", "/v1/events", post)[0] == 200, "the post failed")
    time.sleep(30)
    site.heal("m")
    plan = site.need(until(site.plans, 60), "no plan")[0]
    site.need(site.whole(90), "the job is not whole again")
    site.cli("report")
    late = [r["n"] for r in site.journal("step", plan["t"]) if (r["host"], r["gen"]) == ("h1", 0)]
    return len(late) > 2, (
        f"after epoch {plan['epoch']} had replaced it, generation 0 on h1 committed "
        f"{len(late)} steps with its twins"
    )


main(scenario)
