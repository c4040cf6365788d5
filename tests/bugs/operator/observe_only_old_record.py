"""A record from an observe-only job gets a new verdict in each later job, and `release` is refused.

h0 has a fatal record. The operator stops the job, repairs h0 and tries to release it. After the
manual's switch-over, the same record quarantines the repaired host and restarts its replica.

--control: h0 is released before the `stop`, while that is still accepted.
"""

import time

from rig import CONTROL, XID, Site, run

JOB = {"hosts": "h[0-1]", "spares": "s0", "dp": 2, "ranks_per_host": 1, "elastic": True}


def show(site):
    site.up()
    site.must("start", site.job_file(JOB, policy={"observe_only": True}), "--wait", 0)
    site.http("c0", "/v1/events", {"id": "a", "host": "h0", "lines": [XID]})
    site.need("a verdict", lambda: site.get("c0", "/v1/incidents"))
    if CONTROL:
        site.must("release", "h0")
    site.must("stop", "--yes")
    released = site.cli("release", "h0")
    site.must("start", "--wait", 0)
    time.sleep(3)
    site.must("stop", "--yes")
    site.must("start", site.job_file(JOB), "--wait", 0)
    time.sleep(3)
    print(site.must("history"))
    verdicts = len(site.get("c0", "/v1/incidents"))
    standing = site.get("c0", "/v1/hosts?hosts=h0")[0]["standing"]
    return (
        verdicts > 1,
        f"`release` after `stop` gave {released}; one record has {verdicts} verdict(s); h0 is {standing}",
    )


run(lambda: Site(1), show)
