"""P15: a full restart gives a new place to an idle host whose health check fails.

Replica 1 is parked, and its other host, h3, then fails its check. When h0 breaks too, h3 is moved
into h0's place. With --control h3 passes its check.
"""

import time

from rig import CONTROL, XID_79, Rig, main


def story(rig):
    rig.start()
    if not CONTROL:
        (rig.folder / "h3.sick").touch()
    rig.log("h2", XID_79)
    rig.until("replica 1 is parked", lambda: rig.status()["parked"] == [1])
    time.sleep(6)
    last, since = (rig.folder / "h3.checks").read_text().split()[-1], time.time()
    rig.log("h0", XID_79)
    rig.until("a second verdict", lambda: rig.incidents()[1:])
    time.sleep(2)
    rig.trains([0, 1], within_s=40, must=False)
    ranks = sorted({each[2] for each in rig.begun(since) if each[1] == "h3"})
    return last == "fail" and bool(
        ranks
    ), f"h3's last check: {last}; it then ran ranks {ranks}; {rig.incidents()[1]['action']}"


check = (
    "if [ -e @HOST.sick ]; then echo fail >> @HOST.checks; exit 1; fi; echo pass >> @HOST.checks"
)
main(
    Rig(
        22300,
        dp=2,
        pp=2,
        spares=0,
        agent={"health_check": ["sh", "-c", check], "health_interval_s": 1},
    ),
    story,
)
