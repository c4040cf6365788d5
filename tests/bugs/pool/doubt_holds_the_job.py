"""H1, H5: a host in doubt that trains on is never tested, even once the job is held for want of it.

A job allows three restarts, and has no spare. A monitor posts an undated line about h1 again, after
its release. A rank on h0 is then killed. The job must restart, at the latest after a test of h1.
--control: the line is not posted again.
"""

import time

from rig import CONTROL, PLAIN, XID, Site, run

JOB = {"hosts": "h[0-1]", "dp": 2, "ranks_per_host": 1}


def post(site, name):
    site.say(site.http("c0", "/v1/events", {"id": name, "host": "h1", "lines": [XID]})[:2])


def scenario(site):
    site.up()
    site.start(*site.hosts)
    site.trains()
    site.must("stop", "--yes")
    site.need("its ranks end", lambda: not site.ranks())
    post(site, "first")
    site.need("a quarantine", lambda: site.host("h1")["standing"] == "quarantined")
    post(site, "repeat")
    site.must("release", "h1")
    time.sleep(3)
    site.must("start", "--wait", 0)
    site.trains()
    if not CONTROL:
        post(site, "second")
    time.sleep(5)
    epoch = site.status()["epoch"]
    (site.dir / "do-h0").write_text("os.kill(os.getpid(), 9)")
    restarted = site.wait(lambda: site.status()["epoch"] > epoch, 60)
    for words in (["history"], ["status"], ["hosts", "--long"]):
        site.show(*words)
    if not restarted:
        site.show("evict", "h1", "--yes")
        site.show("diagnose", "h1", "--wait", 0)
    return not restarted, f"after a killed rank, the job restarted: {restarted}"


run(lambda: Site(1, ["h0", "h1"], PLAIN, job=JOB, policy={"max_full_restarts": 3}), scenario)
