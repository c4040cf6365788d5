"""dcgm-exporter's Xid gauge keeps showing 79 after the GPU's repair. Each release is undone by the next scrape.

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
        words = {0: "No Error", 79: "GPU has fallen off the bus"}[xid]
        labels = 'gpu="0",UUID="GPU-1",pci_bus_id="00000000:3B:00.0",device="nvidia0",Hostname="s0"'
        labels += "" if control else f',err_code="{xid}",err_msg="{words}"'
        for _ in range(times):
            with open(s.root / "s0/dcgm.log", "a") as log:
                log.write(f"DCGM_FI_DEV_XID_ERRORS{{{labels}}} {xid}\n")
            time.sleep(1)

    scrape(0)
    scrape(79)
    s.need(until(lambda: s.aside().get("s0") == "quarantined", 20), "the first fault did not count")
    t = now()
    s.need(s.cli("release", "s0")[0] == 0, "no release")
    scrape(79, 8)
    return "s0" in s.named(
        t
    ), f"with the gauge unchanged, named after the release: {s.named(t)}; aside {s.aside()}"


main(scenario, limit_s=240)
