"""A resize during a rolling eviction moves a live replica's place, and a sound spare is blamed.

Hosts run two replicas each, and the last, s0, has room for one more. h0 and s0 are evicted, and go
in turn. While s0 waits for its turn, an operator adds a replica. Nothing fails.
--control: the resize comes once both have moved.
"""

import time

from lab import main, until


def scenario(site, control):
    site.build(n=1, dp=3, pp=1, per_host=2, spares=4, standby=2, timeout=600, hooks=True).up()
    site.need(until(lambda: site.status().get("step", 0) >= 20, 60), "too few steps")
    site.order("all", "sleep", when="import", s=12, new=True)  # a start that is not instant
    site.cli(
        "evict", "h0,s0", "--reason", "firmware", "--yes", "--wait", 150 * control, timeout=200
    )
    site.need(until(site.plans, 30, 0.05), "no plan")
    time.sleep(2)
    site.unorder("all")
    code, said = site.cli("resize", 4, "--yes", "--wait", 0)
    if code == 1:
        return False, f"the resize was refused: {said.strip()}"
    site.dp = 4
    site.need(site.whole(150), "the job is not whole")
    time.sleep(3)
    said = [verdict["summary"] for verdict in site.verdicts()]
    struck = {h: n for h in site.all_hosts if (n := site.row(h).get("strikes"))}
    return said, f"with no fault, the verdicts are {said}, and the strikes are {struck}"


main(scenario)
