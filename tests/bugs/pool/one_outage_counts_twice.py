"""H1, H2, H10: a host's first outage makes it absent, and it returns by itself.

An elastic job has no spare. h1 loses power, is named for its silence, and boots 8 s later.
--control: it boots before it is named.
"""

import time

from kit import main, state, until


def scenario(site, control):
    site.build(n=1, pp=1, spares=0, timeout=600).up()
    time.sleep(3)
    site.power_off("h1")
    site.need(control or until(site.named, 70), "h1 was not named")
    time.sleep(8)
    site.power_on("h1")
    site.need(until(site.plans, 60), "no plan")
    until(lambda: state(site, "h1") == "quarantined", 25)
    site.cli("status")
    site.cli("hosts", "--long")
    return state(site, "h1") == "quarantined", f"after its only outage, h1 is {state(site, 'h1')}"


main(scenario)
