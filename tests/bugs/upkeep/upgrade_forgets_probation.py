"""Promises U1, H2 and H9: a host that goes silent a second time within a week is quarantined.

Both releases promise that. The first outage is under the previous release, and the second after the upgrade.
--control: the site runs this release throughout, and is only restarted. --previous: likewise, the previous.
"""

import sys
import time

from rig import CONTROL, TRAIN, Site, run

JOB = {"hosts": "h[0-2]", "dp": 3, "ranks_per_host": 1, "elastic": True}
TIMING = {"step_s": 0.3, "collective_timeout_s": 8}


def outage(site):
    site.trains()
    step = site.status()["step"]
    site.need("some steps", lambda: site.status()["step"] > step + 10)
    site.power_off("h1")
    site.need("h1 is set aside", lambda: site.host("h1").get("standing") not in (None, "holding"))
    return site.host("h1")["standing"]


def scenario(site):
    if not CONTROL:
        site.use_previous_release()
    site.listen()
    site.up()
    site.start(*site.hosts)
    first = outage(site)
    site.start("h1")
    site.need("h1 returns", lambda: site.host("h1").get("standing") == "holding")
    site.trains()
    site.must("stop", "--yes")
    time.sleep(2)
    site.shut_down(*site.hosts, *site.names)
    if "--previous" not in sys.argv:
        site.use_this_release()
    site.up()
    site.start(*site.hosts)
    site.need("the job starts", lambda: site.cli("start", "--wait", 0)[0] == 0)
    second = outage(site)
    site.wait(site.drains, 5)
    site.show("history")
    drained = [each["host"] for each in site.drains()]
    return (
        second != "quarantined",
        f"h1 was {first} after its first outage, and {second} after its second; drained: {drained}",
    )


run(lambda: Site(1, ["h0", "h1", "h2"], TRAIN, job=JOB, timing=TIMING), scenario)
