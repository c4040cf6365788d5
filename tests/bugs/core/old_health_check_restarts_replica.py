"""A coordinator that last heard a spare fail its health check restarts that spare's replica, though it has since passed.

s0's check fails for a while. The link between c2 and s0 dies, the check passes again, and a fault gives s0 a place.
--control: the link stays.
"""

import time

from lab import XID, main, now, until


def scenario(s, control):
    check = (
        f'health_check = ["sh", "-c", "test ! -e {s.root}/sick-$LAB_HOST"]\nhealth_interval_s = 1'
    )
    s.build(n=3, dp=2, pp=1, spares=1, agent=check).up()
    (s.root / "sick-s0").touch()
    s.need(until(lambda: s.status("c2").get("ready_spares") == [], 20), "s0 stayed ready")
    if not control:
        s.cut("link", ["c2"], ["s0"], "mgmt")
    (s.root / "sick-s0").unlink()
    s.need(until(lambda: s.status("c0").get("ready_spares") == ["s0"], 20), "s0 did not recover")
    time.sleep(10)
    t = now()
    s.kernel("h1", XID)
    s.need(until(s.plans, 30), "no plan")
    time.sleep(3)
    healed = s.whole(45)
    plans = [(round(p["t"] - t), s.ledger[p["slot"]]["by"], p["trigger"]) for p in s.plans(t)]
    return len(
        plans
    ) > 1, f"healed: {healed}; {len(plans)} plans for one fault (s, by, trigger): {plans[:8]}"


main(scenario, limit_s=300)
