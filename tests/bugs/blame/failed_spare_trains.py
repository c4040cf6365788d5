"""A spare fails its burn-in while the other spares' tests go on. A plan then gives it a place, its
failure is forgotten, and it trains on with nothing against it.

--control: the other spares' tests end before the fault.
"""

import time

from kit import DIAGNOSIS, XID, main, mark, now, outcomes, state, steps, until


def scenario(site, control):
    site.build(n=1, dp=2, pp=1, spares=3, agent=DIAGNOSIS).up()
    mark(site, "s0", "broken")
    for host in ("s1", "s2"):
        mark(site, host, "slow", not control)
    site.need(site.cli("diagnose", "s[0-2]", "--wait", 0)[0] == 0, "diagnose was refused")
    log = site.root / "s0/out.log"
    site.need(
        until(lambda: "GPU 3 failed" in log.read_text(), 100), "s0 did not fail the site's command"
    )
    site.say("the agent on s0 has logged that the site's command failed")
    time.sleep(10)
    site.kernel("h1", XID)
    site.need(until(site.plans, 20) and site.whole(40), "the job did not recover")
    for host in ("s1", "s2"):
        mark(site, host, "slow", False)
    site.need(until(lambda: outcomes(site, "s0"), 20), "the diagnosis did not end")
    time.sleep(15)
    count = len(steps(site, "s0", now() - 5))
    site.cli("why", "s0")
    return count > 0, (
        f"s0 failed the site's test; its diagnosis is {outcomes(site, 's0')}, it is {state(site, 's0')}, "
        f"and it took {count} steps in the last 5 s"
    )


main(scenario)
