"""A monitor posts the same undated line every 10 s, as one that forwards `dmesg | tail` does.

An elastic job has no spare. h1 was repaired and released, and passes every diagnosis.
--control: the line is posted again only once.
"""

import time

from rig import CONTROL, TRAIN, XID, Site, run

JOB = {"hosts": "h[0-1]", "dp": 2, "ranks_per_host": 1, "elastic": True}


def post(site, name):
    site.http("c0", "/v1/events", {"id": name, "host": "h1", "lines": [XID]})


def scenario(site):
    site.up()
    site.start(*site.hosts)
    site.trains()
    post(site, "first")
    site.need("a quarantine", lambda: site.host("h1")["standing"] == "quarantined")
    post(site, "repeat")
    time.sleep(3)
    site.must("release", "h1")
    site.need("a refill", lambda: site.status()["epoch"] == 2)
    site.trains()
    for number in range(7):
        if not (CONTROL and number):
            post(site, f"again-{number}")
        time.sleep(10)
    site.show("history")
    site.show("status")
    plans = site.status()["epoch"] - 2
    return plans > 2, f"one old line cost {plans} plans in 70 s"


run(lambda: Site(1, ["h0", "h1"], TRAIN, job=JOB), scenario)
