"""Promises O4 and O5, and docs/pool.md: what `explain`, the ticket and `why` say of broken hosts.

incident_texts.py FORM [--control]

to-do     Four spares' GPUs die at once. `explain --full` says to repair three. Control: three die.
ticket    A released spare logs its Xid again. The second ticket dates it before the release. Control: another Xid.
unlisted  A host that the job does not list is quarantined. `why` denies it. Control: it is a spare.
"""

import re
import signal
import sys
import time
from datetime import datetime

from rig import CONTROL, XID, Site, run

JOB = {"hosts": "h0", "spares": "s[0-3]", "dp": 1, "ranks_per_host": 1}


def scenario(site):
    site.up()
    site.start(*site.hosts)
    site.need("ready spares", lambda: len(site.status().get("ready_spares", ())) == 4)
    time.sleep(2)
    if "to-do" in sys.argv:
        broken = site.hosts[1 : 4 if CONTROL else 5]
        site.signal("c0", signal.SIGSTOP)  # so that one verdict has them all
        for host in broken:
            site.log_kernel(host, XID)
        time.sleep(1)
        site.signal("c0", signal.SIGCONT)
        site.need(
            "one verdict", lambda: (site.status()["last_incident"] or {}).get("hosts") == broken, 10
        )
        _, said = site.show("explain", "--full")
        left = [host for host in broken if f"Have {host} repaired" not in said]
        return left and "more" not in said.splitlines()[-1], f"no advice for {left}"
    host = "x0" if "unlisted" in sys.argv and not CONTROL else "s0"
    site.log_kernel(host, XID)
    site.need("a quarantine", lambda: site.status()["aside"])
    if "unlisted" in sys.argv:
        site.show("status")
        code, said = site.show("why", host)
        return code != 0, said.splitlines()[0]
    site.must("release", "s0")
    released_s = time.time()
    site.need("s0 is ready", lambda: "s0" in site.status()["ready_spares"])
    site.log_kernel("s0", XID.replace("3b", "5e") if CONTROL else XID)
    site.need("a second verdict", lambda: site.status()["incidents"] == 2)
    _, said = site.show("report", "--incident", 2)
    times = [
        datetime.fromisoformat(at).timestamp() - released_s
        for at in re.findall(r"logged +(2\S+Z)", said)
    ]
    return max(
        times
    ) < 0, f"the ticket's records are at {[round(each, 1) for each in times]} s from the release"


run(lambda: Site(1, ["h0", "s0", "s1", "s2", "s3", "x0"], job=JOB), scenario)
