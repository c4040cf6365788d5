"""A posted fatal record is acknowledged and then ignored, if its coordinator has missed a release.

s0 is quarantined, repaired and released while c0's deciding process is frozen. Another of its GPUs then
fails, and the monitor posts that to c0, which answers 200 once c1 and c2 have synced it.

--control: the second record is posted to c1.
"""

import os
import signal
import time

from rig import CONTROL, XID, Site, run

JOB = {"hosts": "h[0-1]", "spares": "s0", "dp": 2, "ranks_per_host": 1, "elastic": True}


def show(site):
    def standing():
        return site.get("c1", "/v1/hosts?hosts=s0")[0]["standing"]

    site.up()
    site.must("start", site.job_file(JOB), "--wait", 0)
    time.sleep(1)
    site.http("c0", "/v1/events", {"id": "first", "host": "s0", "lines": [XID]})
    site.need("s0 is quarantined", lambda: standing() == "quarantined")
    time.sleep(1)
    os.kill(site.processes["c0"].pid, signal.SIGSTOP)
    site.must("release", "s0")
    time.sleep(2)
    post = {"id": "second", "host": "s0", "lines": [XID.replace("3b", "5e")]}
    code, answer, _ = site.http("c1" if CONTROL else "c0", "/v1/events", post, timeout=30)
    print("the second post:", code, answer)
    os.kill(site.processes["c0"].pid, signal.SIGCONT)
    if code != 200:
        print("its retry at c1:", site.http("c1", "/v1/events", post)[:2])
    convicted = site.wait(lambda: standing() == "quarantined", 20)
    print(site.must("events", "--lane", "urgent"), site.must("why", "s0"), sep="\n")
    return (
        not convicted,
        f"20 s after a fatal record that came after its release, s0 is {standing()}",
    )


run(lambda: Site(3), show)
