"""dcgm-exporter's Xid gauge goes 48, 0 (repaired and released), 48. The second fault is ignored, and the host gets a place.

The lines have the labels err_code and err_msg, as dcgm-exporter has printed them since 3.3.6.
--control: the same values without those two labels.
"""

import time

from lab import main, now, until


def scenario(s, control):
    s.build(n=3, dp=2, pp=1, spares=1, agent='logs = ["dcgm.log"]')
    for h in s.all_hosts:
        (s.root / h / "dcgm.log").touch()
    s.up()

    def scrape(xid, times=3):
        words = {0: "No Error", 48: "Double Bit ECC Error"}[xid]
        labels = 'gpu="0",UUID="GPU-1",pci_bus_id="00000000:3B:00.0",device="nvidia0",Hostname="s0"'
        labels += "" if control else f',err_code="{xid}",err_msg="{words}"'
        for _ in range(times):
            with open(s.root / "s0/dcgm.log", "a") as log:
                log.write(f"DCGM_FI_DEV_XID_ERRORS{{{labels}}} {xid}\n")
            time.sleep(1)

    scrape(0)
    scrape(48)
    s.need(until(lambda: s.aside().get("s0") == "quarantined", 20), "the first fault did not count")
    scrape(0)
    s.need(s.cli("release", "s0")[0] == 0, "no release")
    s.need(until(lambda: "s0" in s.status().get("ready_spares", ()), 30), "s0 did not return")
    scrape(0)
    t = now()
    scrape(48, 10)
    if "s0" in s.named(t):
        return False, "the second fault convicted s0"
    s.cli("status")
    s.signal(s.ranks("h1"), 9)
    until(lambda: s.plans(t), 30)
    scrape(48, 5)
    return (
        "s0" not in s.named(t),
        f"the gauge showed 48 again for 15 s; named {s.named(t)}; aside {s.aside()}; places {s.holders()}",
    )


main(scenario, limit_s=240)
