"""V10, H3: the gauge of a GPU's last Xid goes 48, (release), 13, 48. The second 48 is a new fault.

--control: it goes through 0, and not 13.
"""

import time

from rig import CONTROL, PLAIN, Site, run

JOB = {"hosts": "h[0-1]", "spares": "s0", "dp": 2, "ranks_per_host": 1}


def scrape(site, xid):
    labels = 'gpu="0",pci_bus_id="00000000:3B:00.0",Hostname="s0"'
    for _ in range(2):
        with (site.dir / "dcgm.log").open("a") as log:
            log.write(f"DCGM_FI_DEV_XID_ERRORS{{{labels}}} {xid}\n")
        time.sleep(1)


def scenario(site):
    (site.dir / "dcgm.log").touch()
    site.up()
    site.start("h0", "h1")
    site.tables["agent"] = {"logs": ["dcgm.log"]}
    site.start("s0")
    site.trains()
    scrape(site, 48)
    site.need("a quarantine", lambda: site.host("s0")["standing"] == "quarantined", 20)
    site.must("release", "s0")
    scrape(site, 0 if CONTROL else 13)
    site.need("s0 returns", lambda: site.status()["ready_spares"], 20)
    scrape(site, 48)
    out = site.wait(lambda: site.host("s0")["standing"] == "quarantined", 15)
    return not out, f"after the second Xid 48, the ready spares are {site.status()['ready_spares']}"


run(lambda: Site(1, ["h0", "h1", "s0"], PLAIN, job=JOB), scenario)
