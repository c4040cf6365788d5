"""dcgm-exporter's last-Xid gauge on a spare goes 0, 95 (quarantined, reset, released), 94, 95. The second 95 is ignored.

Xid 94 is a contained error, which does no harm. --control: the gauge shows 13 (a user's error) in place of 94.
--fatal: it shows 79 in between, which is convicted and released too.
--unproven: it shows 159 in between, which proves nothing.
"""

import sys
import time

from lab import main, now, until


def scenario(s, control):
    s.build(n=1, dp=2, pp=1, spares=1, timeout=60, step=1, agent='logs = ["dcgm.log"]')
    for h in s.all_hosts:
        (s.root / h / "dcgm.log").touch()
    s.up()

    def scrape(xid, times=3):
        labels = 'gpu="0",UUID="GPU-1",pci_bus_id="00000000:3B:00.0",device="nvidia0",Hostname="s0"'
        for _ in range(times):
            with open(s.root / "s0/dcgm.log", "a") as log:
                log.write(f"DCGM_FI_DEV_XID_ERRORS{{{labels}}} {xid}\n")
            time.sleep(1)

    def fault(xid):
        scrape(xid)
        s.need(until(lambda: s.aside().get("s0") == "quarantined", 20), f"{xid} did not count")
        s.need(s.cli("release", "s0")[0] == 0, "no release")
        s.need(until(lambda: "s0" in s.status().get("ready_spares", ()), 30), "s0 did not return")

    scrape(0)
    fault(95)
    between = 159 if "--unproven" in sys.argv else 94
    fault(79) if "--fatal" in sys.argv and not control else scrape(13 if control else between)
    t = now()
    scrape(95, 10)
    if "s0" in s.named(t):
        return False, "the second fault convicted s0"
    s.signal(s.ranks("h1"), 9)
    until(lambda: s.plans(t), 30)
    scrape(95, 5)
    return "s0" not in s.named(
        t
    ), f"95 again for 15 s; named {s.named(t)}; aside {s.aside()}; places {s.holders()}"


main(scenario, limit_s=300)
