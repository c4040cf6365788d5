"""An eviction's wait runs out while there is no quorum. The healthy job is then rolled back, just as its joiner is admitted.

h1's rank is killed. While its replacement loads, an operator evicts h0, which waits for that replica. c1 and c2 are then
cut off for 50 s (time-out 20 s, resync_s 20 s), so the ready replacement cannot be admitted. --control: for 10 s.
"""

import time

from lab import main, now, until


def scenario(s, control):
    s.build(n=3, dp=2, pp=1, spares=2, timeout=20, resync=20, script={"every": 1000}).up()
    s.order("s0", "await", path=str(s.root / "go"), when="join", new=True)
    s.signal(s.ranks("h1"), 9)
    s.need(until(lambda: s.ranks("s0"), 30), "no replacement")
    s.need(s.call("c0", "/v1/actions/evict", {"hosts": ["h0"]}, 12)[0] == 200, "no eviction")
    time.sleep(1)
    for c in ("c1", "c2"):
        s.isolate("cs", [c], "mgmt")
    (s.root / "go").touch()
    time.sleep(10 if control else 50)
    held, t = s.journal("step")[-1]["n"], now()
    s.heal("cs")
    plan = s.need(until(lambda: s.plans(t), 90), "no plan")[0]
    return (
        plan["scope"] == "full",
        f"the job was at step {held}; the plan is {plan['scope']}, from checkpoint {plan['restore']}",
    )


main(scenario, limit_s=400)
