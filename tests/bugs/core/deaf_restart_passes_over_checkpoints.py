"""A full restart that is asked for while the coordinators hear no host loads an old checkpoint, and not the latest.

The coordinators lose the management network to the hosts for 30 s. The job trains and saves. An operator runs
`restart --full`, and the network returns. --post: a monitor posts a fatal record for h1 instead, which passes.
--control: the request comes 5 s after the network has returned.
"""

import sys
import time

from lab import XID, main, now, until


def saved(s):
    return max((int(f.parent.name[5:]) for f in s.root.glob("ckpt/*/step-*/shard-0")), default=0)


def scenario(s, control):
    post = "--post" in sys.argv
    s.build(n=3, dp=2, pp=1, spares=2, timeout=600, job="min_replicas = 2" * post).up()
    s.need(until(lambda: s.records("Checkpointed"), 60), "no checkpoint")
    s.isolate("hosts", s.cs, "mgmt")
    time.sleep(30)
    if control:
        s.heal("hosts")
        time.sleep(5)
    had, t = saved(s), now()
    if post:
        s.need(
            s.call("c0", "/v1/events", {"id": "x", "host": "h1", "lines": [XID]}, 12)[0] == 200,
            "no post",
        )
    else:
        s.cli("restart", "--full", "--reason", "test", "--yes", "--wait", "3")
    time.sleep(3)
    s.heal("hosts")
    if not until(s.plans, 40):
        return False, "no plan"
    plan = s.plans()[0]
    new = s.need(
        until(lambda: [r["n"] for r in s.journal("step", t) if r["gen"] >= plan["epoch"]], 90, 1),
        "no step",
    )
    return (
        new[0] <= had,
        f"step {had} was saved; the plan is from {plan['restore']}; new ranks began at step {new[0]}",
    )


main(scenario, limit_s=400)
