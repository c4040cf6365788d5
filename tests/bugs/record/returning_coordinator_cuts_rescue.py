"""docs/recovery.md, Full restarts: a replica that sits out with a later step is first asked to save it.

c2 is cut off from the hosts. Replica 1 sits out for a pause, and replica 0's rank is killed. Replica 1 is asked to save,
which takes 15 s. Meanwhile the cut heals, all at once. --stagger: the link to h1 heals 3 s after the others.
--control: the cut heals only after the plan.
"""

import sys
import time

from lab import main, now, until


def scenario(s, control):
    s.build(
        dp=2, pp=1, spares=2, timeout=600, step=2, script={"every": 1000, "watch_saves": True}
    ).up()
    s.need(until(lambda: s.journal("step")[-1]["n"] >= 14, 90, 1), "too few steps")
    s.cut("most", ["c2"], {*s.all_hosts} - {"h1"}, "mgmt")
    s.cut("h1", ["c2"], ["h1"], "mgmt")
    s.order("all", "sleep", s=15, when="save")
    s.order("h1", "await", path=str(s.root / "go"), when="between")
    s.need(until(lambda: s.records("SitOut"), 60), "no sit-out")
    time.sleep(6)
    held, t = max(r["n"] for r in s.journal("step") if r["host"] == "h1"), now()
    s.signal(s.ranks("h0"), 9)
    s.need(until(lambda: s.records("Rescue"), 30, 0.05), "no rescue")
    (s.root / "go").touch()
    if not control:
        s.heal("most")
        time.sleep(3 * ("--stagger" in sys.argv))
        s.heal("h1")
    plan = s.need(until(s.plans, 60), "no plan")[0]
    s.heal("most"), s.heal("h1")
    s.need(s.whole(90), "the job did not train again")
    first = min(r["n"] for r in s.journal("step", t) if r["gen"] == plan["epoch"]) - 1
    return (
        first < held,
        f"replica 1 held step {held}; {s.ledger[plan['slot']]['by']} planned; the job went on from step {first}",
    )


main(scenario)
