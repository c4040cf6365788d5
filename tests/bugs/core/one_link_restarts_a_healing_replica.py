"""One dead link between one coordinator and a spare gets that spare's sound, loading replica restarted again.

The replacement needs 45 s to build its model after `join`, which is within its allowance. c0 and c1 hear it throughout.
--control: the link between c2 and the spares is not cut.
"""

import time

from lab import XID, main, now, until


def scenario(s, control):
    s.build(n=3, dp=2, pp=1, spares=2, timeout=8, resync=8).up()
    if not control:
        s.cut("link", ["c2"], ["s0"], "mgmt")
    s.need(s.cli("spares", "remove", "s1")[0] == 0, "s1 stayed")  # so that s0 is taken first
    time.sleep(8)
    s.order("s0", "sleep", s=45, when="joined", new=True)
    t = now()
    s.kernel("h1", XID)
    s.need(until(lambda: "s0" in s.holders().values(), 30), "s0 got no place")
    s.need(s.cli("spares", "add", "s1")[0] == 0, "s1 did not return")
    s.need(s.whole(120), "the job did not heal")
    plans = [(round(p["t"] - t), s.ledger[p["slot"]]["by"], p["reason"]) for p in s.plans(t)]
    return len(plans) > 1, f"plans for one fault (s, by, reason): {plans}"


main(scenario, limit_s=300)
