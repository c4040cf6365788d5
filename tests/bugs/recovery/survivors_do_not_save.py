"""A restart for too few replicas goes back past the steps that the survivors hold.

Both replicas must train, and h0's rank is killed. --frozen: h0 loses power instead. --hung: its GPU dies
and its rank hangs, so that its twin is held in their sum. --evict: h0 is evicted while the job moves.
--control: one replica is enough.
"""

import signal
import sys

from kit import XID, main, now, until


def scenario(s, control):
    needed = f"min_replicas = {1 if control else 2}"
    s.build(n=1, dp=2, pp=2, spares=2, timeout=600, job=needed, script={"every": 1000}).up()
    s.need(until(lambda: s.status().get("step", 0) > 50, 90), "too few steps")
    held = max(r["n"] for r in s.journal("step"))
    if "--frozen" in sys.argv:
        s.power_off("h0")
    elif "--hung" in sys.argv:
        s.signal(s.ranks("h0"), signal.SIGSTOP)
        s.call("c0", "/v1/events", {"id": "dead", "host": "h0", "lines": [XID]})
    elif "--evict" in sys.argv:
        s.cli("evict", "h0", "--yes")
    else:
        s.signal(s.ranks("h0"), signal.SIGKILL)
    plan = s.need(until(s.plans, 180), "no plan")[0]
    t = now()
    s.need(until(lambda: len(s.journal("step", t)) > 40, 90), "the job does not go on")
    step = (plan["restore"] or (0, 0))[1] if plan["scope"] == "full" else held
    lost = step < held or len(s.plans()) > 1
    return lost, f"{plan['escalation']}: step {held} was held, and the job goes on from {step}"


main(scenario)
