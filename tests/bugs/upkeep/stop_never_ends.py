"""`stop` does not end a job. dp = min_replicas = 2.
late (default): no spare. h0 loses power 2 s before `stop`. --control: the stop comes after the verdict.
paused: one spare. Plans are paused, h1's GPU dies, then `stop`. --control: no spare."""

import os
import sys
import time
from contextlib import suppress

from rig import CONTROL, TRAIN, XID, Site, run

PAUSED = "paused" in sys.argv
WAIT = int(os.environ.get("WAIT", 90))
S = ["s0"] * (PAUSED and not CONTROL)
JOB = {
    "hosts": ["h0", "h1"],
    "spares": S,
    "dp": 2,
    "ranks_per_host": 1,
    "elastic": True,
    "min_replicas": 2,
}


def sc(s):
    s.new["CK"] = "1000"
    s.up()
    s.start(*s.hosts)
    s.trains()

    def top():
        return max(int(l.split()[0]) for l in (s.dir / "steps").read_text().splitlines())

    s.need("steps", lambda: (s.dir / "steps").exists() and top() > 40)
    if PAUSED:
        pid = {h: p for p, h in s.ranks().items()}
        s.must("pause")
        s.log_kernel("h1", XID)
        with suppress(OSError):
            os.kill(pid["h1"], 9)
        time.sleep(5)
    else:
        s.power_off("h0")
        time.sleep(2)
        if CONTROL:
            s.need("verdict", lambda: s.status().get("incidents"))
    t = time.time()
    c, said = s.cli("stop", "--yes", "--wait", WAIT, timeout=WAIT + 30)
    t = time.time() - t
    print(said[-400:])
    s.show("history")
    s.show("status")
    st = s.status()
    return (
        c != 0 or t > 80,
        f"stop exits {c} after {t:.0f} s; {st['condition']}, checkpoint {st['checkpoint_step']}, trained to {top()}",
    )


run(
    lambda: Site(
        1,
        ["h0", "h1", *S],
        TRAIN,
        job=JOB,
        timing={"step_s": 0.5, "collective_timeout_s": 20, "resync_s": 60},
    ),
    sc,
)
