"""Hosts' kernel logs lie in one folder, named after them: kern/gpu1 and kern/gpu12. gpu12 logs an Xid 79.
Both are then rotated as logrotate's `dateext` does (NAME-YYYYMMDD, RHEL's default). gpu1 must not be named.
--control: rotated by count (NAME.1)."""

import os
import time

from rig import CONTROL, XID, Site, run

END = ".1" if CONTROL else time.strftime("-%Y%m%d")


def sc(s):
    (s.dir / "kern").mkdir()

    def log(h, text):
        with open(s.dir / f"kern/{h}", "a") as f:
            f.write(
                time.strftime("%Y-%m-%dT%H:%M:%S+00:00", time.gmtime()) + f" {h} kernel: {text}\n"
            )

    s.up()
    for h in s.hosts:
        log(h, "eth0: renamed")
    for h in s.hosts:
        s.tables["agent"] = {"kernel_log": f"kern/{h}"}
        s.start(h)
    s.need("spares", lambda: len(s.status().get("ready_spares", ())) == 2)
    log("gpu12", XID)
    s.need("gpu12 is named", lambda: s.host("gpu12").get("standing") == "quarantined", 20)
    time.sleep(2)
    for h in s.hosts:
        os.rename(s.dir / f"kern/{h}", s.dir / f"kern/{h}{END}")
    for h in s.hosts:
        log(h, "audit: rotated")
    time.sleep(8)
    s.show("incidents")
    s.show("why", "gpu1")
    return s.host("gpu1")["standing"] == "quarantined", f"gpu1 is {s.host('gpu1')['standing']}"


run(
    lambda: Site(
        1,
        ["h0", "gpu1", "gpu12"],
        job={"hosts": ["h0"], "spares": ["gpu1", "gpu12"], "dp": 1, "ranks_per_host": 1},
    ),
    sc,
)
