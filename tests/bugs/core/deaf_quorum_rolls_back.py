"""Coordinators that have a quorum, and hear no host, restart a job that trains, from a checkpoint that it has long passed.

Two replicas, min_replicas = 2, time-out 75 s. h1's rank stands still for 50 s, so it gets a verdict, whose plan is held
until the time-out. The coordinators then lose the management network to the hosts (they keep each other), and the rank
goes on. The job trains and saves for 45 s. Then the network returns.
--lone: one coordinator. --outage: they lose each other too, and find each other 4 s before they find the hosts.
--spares-heard: only the hosts that train are lost, so no coordinator is deaf.
--polls: the rank polls for a file, so the verdict has h1 only as a lead.
--control: the network returns after 8 s.
"""

import signal
import sys
import time

from lab import main, now, until


def saved(s):
    return max((int(f.parent.name[5:]) for f in s.root.glob("ckpt/*/step-*/shard-0")), default=0)


def scenario(s, control):
    s.build(
        n=1 if "--lone" in sys.argv else 3, dp=2, pp=1, spares=2, timeout=75, job="min_replicas = 2"
    ).up()
    s.need(until(lambda: s.records("Checkpointed"), 60), "no checkpoint")
    polls, go = "--polls" in sys.argv, s.root / "go"
    s.order("h1", "await" if polls else "hang", path=str(go))
    s.need(until(lambda: s.records("Ruling") if polls else "h1" in s.named(), 70), "no verdict")
    time.sleep(6)
    s.need(not s.plans(), "the plan was not held")
    t = now()
    s.cut("hosts", s.cs, s.hosts if "--spares-heard" in sys.argv else s.all_hosts, "mgmt")
    for c in s.cs if "--outage" in sys.argv else ():
        s.isolate("cs", [c], "mgmt")
    if polls:
        go.touch()
    else:
        s.signal(s.ranks("h1"), signal.SIGUSR1)
    s.need(s.whole(10), "the job did not resume")
    time.sleep(8 if control else 45)
    s.heal("cs")
    time.sleep(4)
    had, held = saved(s), s.journal("step")[-1]["n"]
    s.heal("hosts")
    if not until(s.plans, 25):
        return False, f"no plan; {s.brief()}"
    plan = s.plans()[0]
    new = until(lambda: [r["n"] for r in s.journal("step", t) if r["gen"] >= plan["epoch"]], 60, 1)
    return True, (
        f"the job trained at step {held}, with {had} saved. The plan is {plan['scope']}, from {plan['restore']};"
        f" new ranks began at step {new[:1]}; aside {s.aside()}"
    )


main(scenario, limit_s=400)
