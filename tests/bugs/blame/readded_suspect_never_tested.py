"""A host hangs and is swapped. While it is away, an operator removes it from the pool, and adds it
again once it is back. It is never tested, and so stays fenced.

--control: it is not removed and added.
"""

import time

from kit import main, outcomes, state, until


def scenario(site, control):
    site.build(n=1, dp=3, pp=1, spares=1).up()
    site.order("h1", "sleep", s=10**6)
    site.need(until(site.plans, 60, 0.01), "no plan")
    site.power_off("h1")
    site.unorder("h1")
    time.sleep(13)
    site.need(state(site, "h1") == "fenced", "h1 is not fenced")
    if not control and site.cli("spares", "remove", "h1")[0]:
        return False, "the removal was refused"
    site.power_on("h1")
    time.sleep(5)
    if not control:
        site.need(site.cli("spares", "add", "h1")[0] == 0, "it could not be added")
    back = until(lambda: state(site, "h1") in ("probation", "spare"), 75, 1)
    site.cli("status")
    site.cli("why", "h1")
    return not back and state(
        site, "h1"
    ) == "fenced", f"h1 is {state(site, 'h1')}; its diagnoses: {outcomes(site, 'h1')}"


main(scenario)
