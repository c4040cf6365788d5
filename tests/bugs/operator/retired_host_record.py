"""A fatal record of a host that the present job does not list is acknowledged, and convicts nobody.

A later job gets that host. The stored record then convicts it at the next restart of a coordinator.

--control: the job in between lists h1 as a spare.
"""

import time

from rig import CONTROL, XID, SetupFailed, Site, run

BIG = {"hosts": "h[0-1]", "spares": "s0", "dp": 2, "ranks_per_host": 1}
SMALL = {"hosts": "h0", "spares": "s0,h1" if CONTROL else "s0", "ranks_per_host": 1}


def show(site):
    def run_job(job, ranks):
        site.must("start", site.job_file(job), "--wait", 0)
        site.need("its ranks run", lambda: len(site.ranks()) == ranks)

    def stop():
        site.must("stop", "--yes")
        site.need("its ranks end", lambda: not site.ranks())
        time.sleep(2)

    site.up()
    site.start("h0", "h1", "s0")
    run_job(BIG, 2)
    stop()
    run_job(SMALL, 1)
    if (answer := site.http("c0", "/v1/events", {"id": "a", "host": "h1", "lines": [XID]}))[
        0
    ] != 200:
        if 400 <= answer[0] < 500:
            return False, f"the post was refused: {answer[1]}"
        raise SetupFailed(answer)
    time.sleep(5)
    print(site.must("why", "h1"))
    stop()
    run_job(BIG, 2)
    time.sleep(8)
    hosts, before = sorted(site.ranks().values()), len(site.get("c0", "/v1/incidents"))
    site.kill("c0")
    site.start("c0")
    site.healthy("c0")
    time.sleep(8)
    print(site.must("history"))
    late = len(site.get("c0", "/v1/incidents")) - before
    return "h1" in hosts, (
        f"after h1's fatal record the next job ran on {hosts}; restarting c0 then gave {late} new verdict(s)"
    )


run(lambda: Site(3, ["h0", "h1", "s0"]), show)
