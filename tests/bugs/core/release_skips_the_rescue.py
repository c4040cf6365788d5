"""A job is held for want of a host. The operator repairs and releases it, as `status` advises, and the survivors' steps are lost.

Two replicas, min_replicas = 2, no spare, 60 steps since the start. h0 logs an Xid 79 and its rank dies. 70 s later it is released.
The time-out is 20 s; the trigger is a hold of over three time-outs, so --soon (40 s) and --600 (a 600 s time-out) pass.
--control: a spare starts instead of the release. --reboot: h0 is rebooted before its release.
--paused: there are spares, min_replicas = 1 and sit_out = false, but plans are paused until just after the release.
"""

import sys
import time

from lab import XID, main, now, until
from reboots import new_boot


def scenario(s, control):
    paused, timeout = "--paused" in sys.argv, 600 if "--600" in sys.argv else 20
    shape = {"policy": "sit_out = false"} if paused else {"job": "min_replicas = 2"}
    s.build(n=1, dp=2, pp=1, spares=1, timeout=timeout, script={"every": 1000}, **shape).up(
        without=[] if paused else ["s0"]
    )
    s.need(until(lambda: s.journal("step")[-1]["n"] >= 60, 90, 1), "too few steps")
    if paused:
        s.cli("pause")
    t = now()
    s.kernel("h0", XID)
    time.sleep(0.3)
    s.signal(s.ranks("h0"), 9)
    time.sleep(10)
    if "--reboot" in sys.argv:
        s.power_off("h0")
        time.sleep(10)
        new_boot(s, "h0")
        s.power_on("h0")
    time.sleep(t + (40 if "--soon" in sys.argv else 72) - now())
    held = max(r["n"] for r in s.journal("step"))
    s.need(s.ranks("h1") and not s.plans(), "the survivor has died, or the job was not held")
    if not control:
        s.cli("release", "h0")
    elif not paused:
        s.start("s0")
    if paused:
        time.sleep(3)
        s.cli("resume")
    plan = s.need(until(s.plans, 90), "no plan")[0]
    new = s.need(
        until(lambda: [r["n"] for r in s.journal("step", t) if r["gen"] >= plan["epoch"]], 90, 1),
        "no step",
    )
    return new[0] < held, (
        f"replica 1 held step {held}; {len(s.records('Rescue'))} Rescue records; the plan is {plan['scope']},"
        f" {plan.get('escalation')}; new ranks began at step {new[0]}"
    )


main(scenario, limit_s=400)
