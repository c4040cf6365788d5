"""An elastic job of one replica, and a spare. Plans are paused. h0 logs an Xid 79 that its rank outlives, and the job trains on for longer than its time-out (20 s).
`stop` must save the last step. `two`: dp = 2, and both hosts log one. `nospare`: no spare and no pause. --control: `stop` comes 3 s after the Xid."""

import sys
import time

from rig import CONTROL, TRAIN, XID, Site, run

H = ["h0", "h1"][: 1 + ("two" in sys.argv)]
NO = "nospare" in sys.argv
S = ["s0"] * (not NO)


def sc(s):
    s.new |= {"CK": "1000", "STEP": "2"}
    s.up()
    s.start(*s.hosts)
    s.trains()

    def top():
        return max(int(l.split()[0]) for l in (s.dir / "steps").read_text().splitlines())

    s.need("steps", lambda: (s.dir / "steps").exists() and top() > 2)
    if not NO:
        s.must("pause")
    for h in H:
        s.log_kernel(h, XID)
    time.sleep(3 if CONTROL else 25)
    c, _ = s.show("stop", "--yes", "--wait", 60)
    s.show("history")
    time.sleep(2)
    disk = max([int(p.name[5:]) for p in s.dir.glob("ck/*/step-*")], default=0)
    return (
        disk < top() or not s.status()["checkpoint_step"],
        f"the ledger has step {s.status()['checkpoint_step']}; stop exits {c}; failure {s.status()['failure']!r}; trained to step {top()}, saved step {disk}",
    )


run(
    lambda: Site(
        1,
        H + S,
        TRAIN,
        job={"hosts": H, "spares": S, "dp": len(H), "ranks_per_host": 1, "elastic": True},
        timing={"step_s": 2, "collective_timeout_s": 20, "resync_s": 60},
    ),
    sc,
)
