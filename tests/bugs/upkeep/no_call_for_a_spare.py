"""A plain job, no spare, a site diagnosis that takes long (as `dcgmi diag -r 3`). h1's rank dies of an NVLink error, so h1 is a suspect.
two (default): h0's GPU also falls off the bus, so h0 is quarantined, and no test of h1 can let the job restart. --control: only h0's fault.
health: h1 fails its health check from then on (the tests are the built-in ones alone). --control: it passes, and the job restarts.
Only an operator can mend this job, so `status` must ask for one, and the webhook get `no_plan`."""

import os
import sys
import time
from contextlib import suppress

from rig import CONTROL, XID, Site, run

HEALTH = "health" in sys.argv
WAIT = int(os.environ.get("WAIT", 60))
LINK = "NVRM: Xid (PCI:0000:3b:00): 74, pid={}, name=sleep, NVLink: fatal error detected on link 6(0x0, 0x0, 0x10000, 0x0, 0x0, 0x0, 0x0)"


def make():
    s = Site(
        1,
        ["h0", "h1"],
        job={"hosts": ["h0", "h1"], "dp": 2, "ranks_per_host": 1},
        policy={"max_full_restarts": 3},
    )
    s.tables["agent"] = (
        {"health_check": ["sh", "-c", f"! test -e {s.dir}/sick-$RIG_NAME"], "health_interval_s": 2}
        if HEALTH
        else {"diagnosis": ["sleep", "3000"]}
    )
    s.listen()
    return s


def sc(s):
    s.up()
    s.start(*s.hosts)
    s.need("ranks", lambda: len(s.ranks()) == 2)
    time.sleep(6)
    pid = {h: p for p, h in s.ranks().items()}
    if HEALTH and not CONTROL:
        (s.dir / "sick-h1").touch()
    if HEALTH or not CONTROL:
        s.log_kernel("h1", LINK.format(pid["h1"]))
        time.sleep(0.3)
        os.kill(pid["h1"], 9)
        s.need("a suspect", lambda: s.host("h1").get("standing") == "suspect", 20)
    if not HEALTH:
        time.sleep(3)
        s.log_kernel("h0", XID)
        time.sleep(0.3)
        with suppress(OSError):
            os.kill(pid["h0"], 9)
    time.sleep(WAIT)
    code, _ = s.show("status")
    s.show("history")
    st = s.status()
    alarms = [p["alarm"]["kind"] for p in s.posts if p["alarm"]]
    return (
        len(s.ranks()) < 2 and "no_plan" not in alarms,
        f"after {WAIT} s: {st['condition']}, status exits {code}, attention {st['attention']}, alarms {alarms}, aside {[(a['host'], a['standing']) for a in st['aside']]}",
    )


run(make, sc)
