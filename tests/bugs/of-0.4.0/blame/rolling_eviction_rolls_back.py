"""A rolling eviction with a standby restarts the whole job, and throws away unsaved steps.

A healthy job has dp = 2, min_replicas = 2, one standby, and spares for every host. An operator
evicts its three hosts for firmware. Nothing fails.
--some: dp = min_replicas = 4, and three of the five hosts are evicted.
--control: min_replicas is one less.
"""

import sys
import time

from lab import main, now, until


def scenario(site, control):
    dp = 4 if "--some" in sys.argv else 2
    site.build(
        n=1, dp=dp, pp=1, spares=5, standby=1, timeout=600,
        job=f"min_replicas = {dp - control}", script={"every": 1000},
    ).up()  # fmt: skip
    site.need(until(lambda: site.status().get("step", 0) >= 60, 90), "too few steps")
    site.need(until(lambda: len(site.status()["ready_spares"]) == 4, 30), "spares are not ready")
    t, hosts = now(), "h0,h1,h2" if dp == 4 else "h0,h1,s0"
    code, said = site.cli(
        "evict", hosts, "--reason", "firmware", "--yes", "--wait", 150, timeout=200
    )
    if code == 1 and not site.records("Evict"):
        return False, f"it was refused: {said.strip()}"
    site.whole(60)
    time.sleep(3)
    full = [plan for plan in site.plans(t) if plan["scope"] == "full"]
    if not full:
        return False, f"the hosts went in turn, in {len(site.plans(t))} partial plans"
    trained = max(row["n"] for row in site.journal("step") if row["gen"] < full[0]["epoch"])
    again = trained - (full[0].get("restore") or (0, 0))[1]
    return True, (
        f"with no fault, the eviction became a full restart ({full[0]['escalation']}: "
        f"{full[0]['reason']!r}), and {again} of {trained} steps were lost"
    )


main(scenario)
