"""Hosts' kernel logs lie in one shared folder, named after them: kern/gpu1 and kern/gpu10. gpu10 logs an Xid 79.
gpu1's log is then rotated by rename, and gpu1 must not be named. `empty`: no rotation, but gpu1's log is empty as its agent starts. --control: the files end in .log."""

import os
import sys
import time

from rig import CONTROL, XID, Site, run

END = ".log" * CONTROL
EMPTY = "empty" in sys.argv


def sc(s):
    (s.dir / "kern").mkdir()

    def log(h, text):
        with open(s.dir / f"kern/{h}{END}", "a") as f:
            f.write(
                time.strftime("%Y-%m-%dT%H:%M:%S+00:00", time.gmtime()) + f" {h} kernel: {text}\n"
            )

    s.up()
    for h in s.hosts:
        (s.dir / f"kern/{h}{END}").touch() if EMPTY and h == "gpu1" else log(h, "eth0: renamed")
        time.sleep(0.1)
    for h in s.hosts:
        s.tables["agent"] = {"kernel_log": f"kern/{h}{END}"}
        s.start(h)
    s.need("spares", lambda: len(s.status().get("ready_spares", ())) == 2)
    log("gpu10", XID)
    s.need("gpu10 is named", lambda: s.host("gpu10").get("standing") == "quarantined", 20)
    time.sleep(2)
    if not EMPTY:
        os.rename(s.dir / f"kern/gpu1{END}", s.dir / f"kern/gpu1{END}.1")
        log("gpu1", "audit: rotated")
    time.sleep(10)
    s.show("incidents")
    s.show("why", "gpu1")
    return s.host("gpu1")["standing"] == "quarantined", f"gpu1 is {s.host('gpu1')['standing']}"


run(
    lambda: Site(
        1,
        ["h0", "gpu1", "gpu10"],
        job={"hosts": ["h0"], "spares": ["gpu1", "gpu10"], "dp": 1, "ranks_per_host": 1},
    ),
    sc,
)
