"""A host of a job that must restart whole (min_replicas = 2) reboots. Its kernel is up after 58 s, and its agent 10 s later.

The time-out is the default 600 s, and there are two spares. --control: its agent is heard before its kernel answers probes.
--no-agent: its agent never starts, and the time-out is 90 s.
--no-spare: there is none. --cut: it is only cut off from both networks for 58 s, and the training network returns 10 s sooner.
"""

import sys
import time

from lab import main, now, until
from reboots import new_boot


def scenario(s, control):
    cut = "--cut" in sys.argv
    s.build(
        n=1,
        dp=2,
        pp=1,
        spares=0 if "--no-spare" in sys.argv else 2,
        timeout=90 if "--no-agent" in sys.argv else 600,
        job="min_replicas = 2",
        script={"every": 1000},
    ).up()
    s.need(until(lambda: s.journal("step")[-1]["n"] >= 50, 90, 1), "too few steps")
    s.isolate("mgmt", ["h0"], "mgmt")
    s.isolate("train", ["h0"], "train")
    if not cut:
        s.power_off("h0")
    time.sleep(58)
    s.need(s.named() == ["h0"] and not s.plans(), "the verdict is not held")
    held, back = max(r["n"] for r in s.journal("step")), now()
    if not (control and "--no-agent" in sys.argv):  # then it stays off
        s.heal("off-h0")
    s.heal("mgmt" if control else "train")
    if not cut and not control:
        s.heal("mgmt")
        time.sleep(10)
    if not cut and "--no-agent" not in sys.argv:
        new_boot(s, "h0")
        s.power_on("h0")
    time.sleep(10 if cut or control else 0)
    s.heal("train")
    s.heal("mgmt")
    s.need(s.whole(120), "the job did not train again")
    first = min(r["n"] for r in s.journal("step", back))
    plans = [(p["scope"], p.get("escalation")) for p in s.plans()]
    return first < held or "h1" in s.named(), (
        f"held {held}; went on at {first}; {len(s.records('Rescue'))} Rescue; plans {plans}; named {s.named()}; aside {s.aside()}"
    )


main(scenario, limit_s=400)
