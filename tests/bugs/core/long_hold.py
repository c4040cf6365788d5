"""A job is held for over three time-outs for want of a host (min_replicas = 2, no spare), and the host then comes back by itself.

    long_hold.py power|freeze|cut|hang|port

The survivors must be asked to save, and no verdict may name nobody. --short: it comes back after 15 s, just past the time-out. --control: after 6 s. --paused: see release_skips_the_rescue.py.
"""

import sys
import time

from lab import main, now, until
from reboots import new_boot


def scenario(s, control):
    kind, paused = sys.argv[1], "--paused" in sys.argv
    shape = (
        {"policy": "sit_out = false", "spares": 1}
        if paused
        else {"job": "min_replicas = 2", "spares": 0}
    )
    s.build(n=1, dp=2, pp=1, timeout=12, script={"every": 1000}, **shape).up()
    s.need(until(lambda: s.journal("step")[-1]["n"] >= 50, 90, 1), "too few steps")
    if paused:
        s.cli("pause")
    if kind == "power":
        s.power_off("h0")
    elif kind == "freeze":
        s.isolate("x", ["h0"], "mgmt", "train")
        s.signal(s.pids("h0"), 19)
    elif kind == "cut":
        s.isolate("x", ["h0"], "mgmt", "train")
    elif kind == "hang":
        s.order("h0", "await", path=str(s.root / "go"))
    time.sleep(6 if control else 15 if "--short" in sys.argv else 55)
    held = max(r["n"] for r in s.journal("step"))
    s.say(f"back; alive {s.ranks('h1')}; {s.brief()}")
    if kind == "power":
        new_boot(s, "h0")
        s.power_on("h0")
    (s.root / "go").touch()
    s.signal(s.pids("h0"), 18)
    s.heal("x")
    back = now()
    if paused:
        time.sleep(6)
        s.cli("resume")
    s.need(s.whole(90), "the job did not train again")
    first = min(r["n"] for r in s.journal("step", back))
    rootless = [r["verdict"]["summary"] for r in s.records("Ruling") if not r["verdict"]["hosts"]]
    plans = [(p["scope"], p.get("escalation")) for p in s.plans()]
    return (
        first < held,
        f"held {held}; went on at {first}; {len(s.records('Rescue'))} Rescue; plans {plans}; naming nobody {rootless}",
    )


main(scenario, limit_s=400)
