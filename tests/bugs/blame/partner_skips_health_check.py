"""A spare has helped with another host's diagnosis, and its own part is over. While that host runs
the site's command, the spare's health check never runs, so it gets a place though it would fail it.

--control: there is no diagnosis.
"""

import json
import time

from kit import DIAGNOSIS, XID, main, mark, now, steps, until

CHECK = ["sh", "-c", 'cd "$LAB_ROOT/$LAB_HOST"; touch checked; ! test -e unwell']


def scenario(site, control):
    agent = f"{DIAGNOSIS}health_check = {json.dumps(CHECK)}\nhealth_interval_s = 1"
    site.build(n=1, dp=2, pp=1, spares=2, agent=agent).up()
    if not control:
        mark(site, "s1", "slow")
        site.need(site.cli("diagnose", "s1", "--wait", 0)[0] == 0, "diagnose was refused")
        site.need(until((site.root / "s1/tested").exists, 70), "the site's command did not run")
    mark(site, "s0", "unwell")
    time.sleep(40)
    age = now() - (site.root / "s0/checked").stat().st_mtime
    t = now()
    site.kernel("h1", XID)
    site.need(until(site.plans, 20), "no plan")
    site.whole(40)
    placed = any("s0" in plan["moves"].values() for plan in site.plans())
    return (
        placed,
        f"s0 had been unwell for 40 s, and was last checked {age:.0f} s before the plan (the interval is 1 s); it got a place: {placed}; it took {len(steps(site, 's0', t))} steps",
    )


main(scenario)
