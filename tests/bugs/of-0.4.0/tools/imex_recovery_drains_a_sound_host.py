"""A driver's request to recover the IMEX domain gets its host called broken, and drained.

That action is of the domain, which spans hosts and rests on a daemon. The lines are model-labelled.

--control has the line with which the driver says that no action is needed.
"""

import time

from rig import CONTROL, Site, run

JOB = {"hosts": "h0", "spares": "s[0-2]", "ranks_per_host": 1}
ACTION = "0x0 (None)" if CONTROL else "0x5 (Recover IMEX Domain)"
LINE = f"NVRM: Xid (PCI:0000:3b:00): 154, GPU recovery action changed from 0x0 (None) to {ACTION}"


def scenario(site):
    site.listen()
    site.up()
    site.start(*site.hosts)
    site.need("the spares are ready", lambda: len(site.status().get("ready_spares", ())) == 3)
    for host in site.hosts[1:]:
        site.log_kernel(host, LINE)
    time.sleep(8)
    site.show("incidents")
    broken = sorted(host for each in site.get("/v1/incidents") for host in each["broken"])
    drained = sorted(each["host"] for each in site.drains())
    return broken, f"shown to be broken: {broken}; drained: {drained}"


run(lambda: Site(1, ["h0", "s0", "s1", "s2"], job=JOB), scenario)
