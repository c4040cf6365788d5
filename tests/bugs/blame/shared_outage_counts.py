"""Two hosts lose power together, twice, and each time boot a few seconds apart.

--control: they stay off until one verdict has named both.
"""

import time

from kit import DRAIN, drained, main, now, state, until

HOSTS = ["h2", "h3"]


def scenario(site, control):
    site.build(n=1, dp=4, pp=1, spares=0, timeout=10 if control else 600, extra=DRAIN).up()
    for outage in (1, 2):
        t = now()
        site.isolate("feed", HOSTS, "mgmt", "train")
        for host in HOSTS:
            site.power_off(host)
        site.heal("feed")
        site.say(f"outage {outage}")
        until(lambda: site.plans(t), 40) if control else time.sleep(8)
        for host in HOSTS:
            site.power_on(host)
            time.sleep(5)
        whole = site.whole(50 if outage == 1 else 35)
        site.need(whole or outage == 2, "the job did not recover from the first outage")
        time.sleep(3)
    site.cli("status")
    states = {host: state(site, host) for host in HOSTS}
    return (
        "quarantined" in states.values(),
        f"after two shared outages: {states}, drained={drained(site)}, every replica trains: {bool(whole)}",
    )


main(scenario)
