"""Restarting the agent of the replica that is saving the job's steps gets that replica killed.

Replica 1 sits out for a pause, and then replica 0's rank is killed. Replica 1 is asked to save its step, which takes
12 s. 2 s into that, its agent is stopped for 3 s. --control: the agent stays.
"""

import time

from lab import main, now, until


def scenario(s, control):
    s.build(
        n=3, dp=2, pp=1, spares=1, timeout=600, script={"every": 1000, "watch_saves": True}
    ).up()
    s.need(until(lambda: s.journal("step")[-1]["n"] >= 80, 90, 1), "too few steps")
    s.order("all", "sleep", s=12, when="save")
    s.order("h1", "await", path=str(s.root / "go"), when="between")
    s.need(until(lambda: s.records("SitOut"), 60), "no sit-out")
    time.sleep(1)
    held = max(r["n"] for r in s.journal("step") if r["host"] == "h1")
    t = now()
    s.signal(s.ranks("h0"), 9)
    s.need(until(lambda: s.records("Rescue") or s.plans(), 30, 0.05), "no rescue and no plan")
    (s.root / "go").touch()
    if not control:
        time.sleep(2)
        s.kill_agent("h1", 15)
        time.sleep(3)
        s.start("h1")
    plan = s.need(until(s.plans, 60), "no plan")[0]
    s.need(s.whole(90), "the job did not train again")
    first = min(r["n"] for r in s.journal("step", t) if r["gen"] == plan["epoch"]) - 1
    by = s.ledger[plan["slot"]]["by"]
    return (
        first < held,
        f"replica 1 held step {held}; {by} planned {plan['t'] - t:.1f} s after the kill; the job went on from step {first}",
    )


main(scenario, limit_s=300)
