"""With a site's defaults, `evict` of a holder is refused, and the `resume` that it asks for does not help.

--control: the job has max_full_restarts = 3.
"""

import time

from rig import CONTROL, Site, run

JOB = {"hosts": "h[0-1]", "spares": "s0", "dp": 2, "ranks_per_host": 1}


def show(site):
    site.up()
    site.start("h0", "h1", "s0")
    site.must(
        "start", site.job_file(JOB, policy={"max_full_restarts": 3} if CONTROL else {}), "--wait", 0
    )
    site.need(
        "a spare", lambda: site.get("c0", "/v1/status")["ready_spares"] and len(site.ranks()) == 2
    )
    code, said = site.cli("evict", "h1", "--yes", "--wait", 0)
    if code and "firstfault resume" in said:
        print(said, site.must("resume"), sep="\n")
        time.sleep(3)
        code, said = site.cli("evict", "h1", "--yes", "--wait", 0)
    return code and "firstfault resume" in said, f"`evict` exited {code}: {said}"


run(lambda: Site(1, ["h0", "h1", "s0"]), show)
