"""H9: an outage does not count if another host went away with it, however far apart they come back.

h0 reboots once by itself. Later the whole site loses power, and h0 is the first host to boot.
--control: the coordinator keeps its power.
"""

import time

from kit import DRAIN, drained, main, now, state


def scenario(site, control):
    site.build(n=1, pp=1, spares=0, timeout=600, extra=DRAIN).up()
    time.sleep(3)
    first = now()
    site.power_off("h0")
    time.sleep(6)
    site.power_on("h0")
    site.need(site.whole(60), "the job did not recover from h0's own outage")
    time.sleep(max(0, first + 60 - now()))
    site.isolate("feed", site.hosts, "mgmt", "train")
    control or site.kill("c0")
    for host in site.hosts:
        site.power_off(host)
    site.heal("feed")
    site.say("the site has lost power")
    time.sleep(8)
    control or site.start("c0")
    for host in site.hosts:
        site.power_on(host)
        time.sleep(8)
    whole = site.whole(25)
    site.cli("hosts", "--long")
    seen = (
        f"h0 is {state(site, 'h0')}, drained={drained(site)}, every replica trains: {bool(whole)}"
    )
    return state(site, "h0") == "quarantined", f"after an outage of the whole site, {seen}"


main(scenario)
