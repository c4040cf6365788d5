"""dp = 2, one spare. Plans are paused, h1 logs an Xid 79 that its rank outlives, then `stop`. All ranks vote, save and leave the loop.
The script's last lines (an export) take 35 s, and must be let finish. `nospare`: no spare, no pause, min_replicas 2. `min1`: min_replicas = 1. --control: no Xid."""

import sys
import time

from rig import CONTROL, HERE, TRAIN, XID, SetupFailed, Site, run

NO = "nospare" in sys.argv
S = ["s0"] * (not NO)
JOB = {
    "hosts": ["h0", "h1"],
    "spares": S,
    "dp": 2,
    "ranks_per_host": 1,
    "elastic": True,
    "min_replicas": 1 if "min1" in sys.argv else 2,
}


def sc(s):
    s.up()
    s.start(*s.hosts)
    s.trains()
    s.need(
        "steps",
        lambda: (s.dir / "steps").exists() and len((s.dir / "steps").read_text().splitlines()) > 60,
    )
    if not NO:
        s.must("pause")
    if not CONTROL:
        s.log_kernel("h1", XID)
    time.sleep(3)
    t = time.time()
    c, _said = s.show("stop", "--yes", "--wait", 100)
    t = time.time() - t
    s.show("history")
    if not (s.dir / "left-h0").exists():
        raise SetupFailed("h0 never left its loop")
    s.wait((s.dir / "exported-h0").exists, 40)
    return (
        not (s.dir / "exported-h0").exists(),
        f"stop exits {c} after {t:.0f} s; failure {s.status()['failure']!r}; files {sorted(p.name for p in s.dir.glob('*-h?'))}",
    )


run(
    lambda: Site(
        1,
        ["h0", "h1", *S],
        [*TRAIN[:2], str(HERE / "exporter.py")],
        job=JOB,
        timing={"step_s": 0.5, "collective_timeout_s": 20, "resync_s": 60},
    ),
    sc,
)
