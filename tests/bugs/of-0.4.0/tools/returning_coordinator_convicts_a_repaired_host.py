"""After a restore, the coordinator that was away returns, and convicts a host that was repaired.

After a backup, s0 logs an Xid, and is quarantined, repaired and released. Two disks are lost while
c2 is away. The runbook's restore follows, and s0 is a ready spare. Then c2 returns on its own disk.

--control has c2 return on an empty disk.
"""

import shutil
import time

from rig import CONTROL, XID, Site, run

JOB = {"hosts": "h0", "spares": "s0", "ranks_per_host": 1}


def work(site, records):
    for _ in range(records):
        site.http("c0", "/v1/actions/resume", {})


def scenario(site):
    site.listen()
    site.up()
    site.start(*site.hosts)
    site.need("s0 is ready", lambda: site.status().get("ready_spares"))
    work(site, 3)
    site.must("backup", "copy", "--name", "c0")
    site.log_kernel("s0", XID)
    site.need("s0 is drained", site.drains)
    site.must("release", "s0")
    site.need("s0 is ready again", lambda: site.status().get("ready_spares"))
    time.sleep(2)
    site.kill(*site.names)
    for name in site.names if CONTROL else ("c0", "c1"):
        shutil.rmtree(site.dir / "data" / name)
    shutil.copytree(site.dir / "copy", site.dir / "data" / "c0")
    site.start("c0", "c1")
    time.sleep(10)
    site.must("recover", "--yes", "--absent-lost")
    site.must("start", "--wait", 0)
    site.need("s0 is ready after the restore", lambda: site.status().get("ready_spares"))
    work(site, 20)
    site.start("c2")
    site.healthy("c2")
    site.wait(lambda: site.drains()[1:], 15)
    site.show("history", "-n", 12)
    standing, drains = site.host("s0").get("standing"), len(site.drains()) - 1
    return standing == "quarantined", f"s0 is {standing}, with {drains} drains since its repair"


run(lambda: Site(3, ["h0", "s0"], job=JOB), scenario)
