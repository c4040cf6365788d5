"""A rack of two hosts loses its uplink on the training network, so h0 and h1 reach only each other.

Three sound replicas and two spares are outside it. Sound hosts are named and set aside as suspects,
and the job is rolled back. --control: h0 and h1 cannot reach each other either.
The time-out is 10 s, or 600 s with --default-timeout, under which the plan waits.
The job has sit_out = false. With --sit-out, the default policy, it shows in only some runs.
"""

import sys
import time

from lab import main, until


def scenario(s, control):
    rack = ["h0", "h1"]
    s.build(
        dp=5,
        pp=1,
        spares=2,
        timeout=600 if "--default-timeout" in sys.argv else 10,
        job="hosts_per_rack = 2",
        policy="" if "--sit-out" in sys.argv else "sit_out = false",
    ).up()
    time.sleep(3)
    s.cut("uplink", rack, [h for h in s.all_hosts if control or h not in rack], "train")
    until(lambda: s.records("Ruling"), 62)
    time.sleep(10)
    sound = set(s.hosts) - set(rack)
    sat_out = sorted(
        {f"h{replica}" for r in s.records("SitOut") for replica in r["replicas"]} & sound
    )
    aside, full = (
        {h: how for h, how in s.aside().items() if h in sound},
        [p["escalation"] for p in s.plans() if p["scope"] == "full"],
    )
    missed = sorted(set(rack) - set(s.named()))
    return full or missed or len(sound & set(s.named())) > 1, (
        f"sound hosts that sat out: {sat_out}; that are named: {sorted(sound & set(s.named()))}; that are set aside: {aside}; "
        f"full restarts: {full}; cut-off hosts not named: {missed}; status: {s.status().get('headline')}"
    )


main(scenario)
