"""A sound replica that waits for its turn in an eviction is not asked to save before a rollback.

A job has dp = 2, min_replicas = 2 and one standby. h0 and h1 are evicted, and go in turn. While
h0's replica restarts, the rank on s0 is killed. h1's replica is sound, and holds the latest step.
--control: only h0 is evicted.
"""

import signal
import time

from lab import main, now, until


def scenario(site, control):
    site.build(
        n=1, dp=2, pp=1, spares=5, standby=1, timeout=600,
        job="min_replicas = 2", script={"every": 1000},
    ).up()  # fmt: skip
    site.need(until(lambda: site.status().get("step", 0) >= 60, 90), "too few steps")
    site.order("all", "sleep", when="import", s=8, new=True)  # a start that is not instant
    site.cli("evict", "h0" if control else "h0,h1", "--reason", "firmware", "--yes", "--wait", 0)
    site.need(until(site.plans, 30, 0.05), "no plan")
    time.sleep(3)
    site.need(len(site.plans()) == 1, "h1 did not wait for its turn")
    t, held = now(), max(row["n"] for row in site.journal("step") if row["host"] == "h1")
    site.signal(site.ranks("s0"), signal.SIGKILL)
    site.need(until(lambda: site.plans(t), 90), "no plan for the killed rank")
    site.need(site.whole(120), "the job does not train again")
    first = min(row["n"] for row in site.journal("step", t) if row["gen"]) - 1
    asked = "was asked" if site.records("Rescue", t) else "was not asked"
    return (
        first < held,
        f"h1 held step {held} and {asked} to save; the job went on from step {first}",
    )


main(scenario)
