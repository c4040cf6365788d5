"""A spare's Xid gauge shows 79. It is quarantined, rebooted and released. Its GPU falls off the bus again, and that is ignored.

As with dcgm-exporter 4, the gauge has no series until there is an Xid (NVIDIA/dcgm-exporter issue 646).
--control: the exporter shows a 0 after the reboot.
"""

import time

from lab import main, now, until
from reboots import new_boot


def scenario(s, control):
    s.build(n=1, dp=2, pp=1, spares=1, timeout=60, step=1, agent='logs = ["dcgm.log"]')
    for h in s.all_hosts:
        (s.root / h / "dcgm.log").touch()
    s.up()

    def scrape(xid, times=3):
        labels = 'gpu="0",UUID="GPU-1",pci_bus_id="00000000:3B:00.0",device="nvidia0",Hostname="s0"'
        for _ in range(times):
            with open(s.root / "s0/dcgm.log", "a") as log:
                log.write(f"DCGM_FI_DEV_GPU_TEMP{{{labels}}} 41\n")
                log.write(f"DCGM_FI_DEV_XID_ERRORS{{{labels}}} {xid}\n" * (xid is not None))
            time.sleep(1)

    scrape(None)
    scrape(79)
    s.need(until(lambda: s.aside().get("s0") == "quarantined", 20), "79 did not count")
    s.kill_agent("s0", 15)
    s.power_off("s0")
    new_boot(s, "s0")
    s.power_on("s0")
    scrape(0 if control else None, 12)
    s.need(s.cli("release", "s0")[0] == 0, "no release")
    s.need(until(lambda: "s0" in s.status().get("ready_spares", ()), 40), "s0 did not return")
    t = now()
    scrape(79, 10)
    if "s0" in s.named(t):
        return False, "the second fault convicted s0"
    s.signal(s.ranks("h1"), 9)
    until(lambda: s.plans(t), 30)
    scrape(79, 5)
    return "s0" not in s.named(
        t
    ), f"79 again for 15 s; named {s.named(t)}; aside {s.aside()}; places {s.holders()}"


main(scenario, limit_s=300)
