"""A GPU dies on h2, and with no spare its replica is parked. As h2 is repaired, its idle neighbour
h3 logs an NVLink error. h3 becomes a suspect, is never tested, and the replica stays parked.

--control: h3 logs nothing.
"""

import time

from kit import NVLINK, XID, main, outcomes, state, until


def scenario(site, control):
    site.build(n=1, dp=2, pp=2, spares=0).up()
    site.kernel("h2", XID)
    site.need(until(site.plans, 20) and site.plans()[0]["parked"], "the replica was not parked")
    time.sleep(8)
    if not control:
        site.kernel("h3", NVLINK)
    time.sleep(5)
    site.need(site.cli("release", "h2")[0] == 0, "h2 was not released")
    whole = site.whole(90)
    site.cli("status")
    site.cli("why", "h3")
    if not whole:
        site.cli("diagnose", "h3", "--wait", 0)
    return (
        not whole and state(site, "h3") == "fenced",
        f"h2 is {state(site, 'h2')}, h3 is {state(site, 'h3')} with diagnoses {outcomes(site, 'h3')}; their replica trains: {bool(whole)}",
    )


main(scenario)
