"""The time allowed for a rescue runs out while there is no quorum, so the job rolls back and nobody is asked to save.

Two replicas, min_replicas = 2, 80 steps (24 s) since the checkpoint. c1 and c2 are cut off, and h0's rank is killed.
The quorum returns after 45 s. Replica 1 is alive, and holds every step. --control: the quorum returns after 6 s.
--sitter: min_replicas = 1, and replica 1 sits out for a pause when the last trainer is killed.
"""

import sys
import time

from lab import main, now, until


def scenario(s, control):
    sitter = "--sitter" in sys.argv
    job = "" if sitter else "min_replicas = 2"
    s.build(n=3, dp=2, pp=1, spares=1, timeout=600, job=job, script={"every": 1000}).up()
    s.need(until(lambda: s.journal("step")[-1]["n"] >= 80, 90, 1), "too few steps")
    if sitter:
        s.order("h1", "await", path=str(s.root / "go"), when="between")
        s.need(until(lambda: s.records("SitOut"), 60), "no sit-out")
    for c in ("c1", "c2"):
        s.isolate("cs", [c], "mgmt")
    time.sleep(4)
    t = now()
    s.signal(s.ranks("h0"), 9)
    (s.root / "go").touch()
    time.sleep(6 if control else 45)
    held = max(r["n"] for r in s.journal("step") if r["host"] == "h1")
    s.need(s.ranks("h1"), "replica 1 has died")
    s.heal("cs")
    plan = s.need(until(s.plans, 90), "no plan")[0]
    s.need(s.whole(90), "the job did not train again")
    first = min(r["n"] for r in s.journal("step", t) if r["gen"] == plan["epoch"]) - 1
    return first < held, (
        f"replica 1 held step {held}; {len(s.records('Rescue'))} Rescue records; the job went on from step {first}"
    )


main(scenario, limit_s=400)
