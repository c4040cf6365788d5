"""core-q6 again: a coordinator that was cut off, and has heard no host yet, makes the waiting eviction's plan.

h1's rank is killed. While its replacement loads, an operator evicts h0. All coordinators are then cut off for 45 s
(time-out 20 s, resync_s 20 s), and the job trains and saves. They find each other 4 s before they find the hosts.
--control: the outage lasts 10 s.
"""

import time

from lab import main, now, until


def scenario(s, control):
    s.build(n=3, dp=2, pp=1, spares=2, timeout=20, resync=20).up()
    s.order("s0", "await", path=str(s.root / "go"), when="join", new=True)
    s.signal(s.ranks("h1"), 9)
    s.need(until(lambda: s.ranks("s0"), 30), "no replacement")
    s.need(s.call("c0", "/v1/actions/evict", {"hosts": ["h0"]}, 12)[0] == 200, "no eviction")
    time.sleep(1)
    s.isolate("hosts", s.cs, "mgmt")
    for c in s.cs:
        s.isolate("cs", [c], "mgmt")
    (s.root / "go").touch()
    time.sleep(10 if control else 45)
    saved = max((int(f.parent.name[5:]) for f in s.root.glob("ckpt/*/step-*/shard-0")), default=0)
    held, t = s.journal("step")[-1]["n"], now()
    s.heal("cs")
    time.sleep(4)
    s.heal("hosts")
    plan = s.need(until(lambda: s.plans(t), 90), "no plan")[0]
    new = until(lambda: [r["n"] for r in s.journal("step", t) if r["gen"] >= plan["epoch"]], 40, 1)
    return plan["scope"] == "full", (
        f"at step {held}, with {saved} saved, the plan is {plan['scope']}, from {plan['restore']}; new ranks began at {new[:1]}"
    )


main(scenario, limit_s=400)
