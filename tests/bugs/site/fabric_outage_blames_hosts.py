"""The whole training network drops every packet for 15 s, under a time-out of 10 s.

No host stands out, yet hosts are named as certain, struck and replaced. --control: the outage is 5 s.
With --default-timeout (600 s) the outage is 65 s, and hosts are named but keep their places.
"""

import sys
import time

from lab import main


def scenario(s, control):
    default = "--default-timeout" in sys.argv
    s.build(dp=4, pp=1, spares=2, timeout=600 if default else 10).up()
    s.cut("fabric", s.all_hosts, s.all_hosts, "train")
    time.sleep(5 if control else 65 if default else 15)
    s.heal("fabric")
    time.sleep(12)
    struck = [row["host"] for row in s.get("/v1/hosts") if row["strikes"]]
    verdicts = [(r["verdict"]["outcome"], r["verdict"]["hosts"]) for r in s.records("Ruling")]
    named = {h for outcome, hosts in verdicts if outcome == "attributed" for h in hosts}
    return (
        named,
        f"all of {s.hosts} were cut off alike; verdicts: {verdicts}; struck: {struck}; plans: {[(p['scope'], p['replicas']) for p in s.plans()]}",
    )


main(scenario)
