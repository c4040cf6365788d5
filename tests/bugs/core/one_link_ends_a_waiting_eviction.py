"""An eviction that waits for a healing replica becomes a rollback, if one coordinator cannot hear the host that trains.

Replica 1 is healing, and needs 25 s. An operator evicts h0 at c0, which lets it train until then.
--control: the link between c2 and h0 is not cut.
"""

import time

from lab import XID, main, until


def scenario(s, control):
    s.build(n=3, dp=2, pp=1, spares=2, timeout=600, script={"every": 1000}).up()
    if not control:
        s.cut("link", ["c2"], ["h0"], "mgmt")
    time.sleep(10)
    s.order("rank1", "sleep", s=25, when="import", new=True)
    s.kernel("h1", XID)
    s.need(until(s.plans, 30), "no plan")
    time.sleep(4)
    s.unorder("rank1")
    code, _data, _ = s.call("c0", "/v1/actions/evict", {"hosts": ["h0"]}, timeout=15)
    s.need(
        code == 200
        and until(lambda: s.records("Evict"), 5)
        and not s.records("Evict")[0].get("plan"),
        "the eviction did not wait",
    )
    plan = s.need(until(lambda: s.plans()[1:], 90), "no second plan")[0]
    step = s.journal("step")[-1]["n"]
    return (
        plan["scope"] == "full",
        f"{s.ledger[plan['slot']]['by']} made a {plan['scope']} plan at step {step}, with checkpoint {plan.get('restore')}",
    )


main(scenario, limit_s=300)
