"""A coordinator that hears no host gives a place to a spare that the others know to be off the training network.

--control: c2 is not cut off from the hosts.
"""

import time

from lab import XID, main, now, until


def scenario(s, control):
    s.build(n=3, dp=3, pp=1, spares=1, timeout=600).up()
    if not control:
        s.cut("deaf", ["c2"], s.all_hosts, "mgmt")
    s.isolate("stranded", ["s0"], "train")
    s.need(until(lambda: s.status("c0").get("ready_spares") == [], 20), "s0 still counts as ready")
    time.sleep(8)
    t = now()
    s.kernel("h1", XID)
    s.need(until(s.plans, 30), "no plan")
    placed = until(lambda: "s0" in s.holders().values(), 20)
    plans = [
        (round(p["t"] - t, 1), s.ledger[p["slot"]]["by"], p["trigger"], p["moves"])
        for p in s.plans(t)
    ]
    return placed, f"plans (s, by, trigger, moves): {plans}"


main(scenario, limit_s=200)
