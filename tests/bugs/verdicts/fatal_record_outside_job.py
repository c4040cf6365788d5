"""P11, P14, V7: a GPU dies on a host that the current job does not list. The record is dropped.

The next job gives that host a place, and its agent then ignores every further fatal record.
With --control the host is listed as a spare when its GPU dies.
"""

import time

from rig import CONTROL, XID_79, Rig, main


def story(rig):
    rig.start()
    if CONTROL:
        assert rig.cli("spares", "add", "x0")[0] == 0
    rig.log("x0", XID_79)
    rig.until(
        "the record is stored", lambda: rig.get("/v1/events?hosts=x0&role=hardware")["events"]
    )
    time.sleep(3)
    assert rig.cli("stop", "--yes")[0] == 0
    rig.write("next.toml", rig.tables | {"job": rig.tables["job"] | {"hosts": ["h0", "x0"]}})
    started = time.time()
    print(rig.cli("start", "next.toml"))
    rig.trains(steps=10)
    if not any(each[1] == "x0" for each in rig.begun(started)):
        return False, f"x0 got no place, and is {rig.host('x0')['standing']}"
    rig.log("x0", XID_79)  # it names the GPU of x0's rank, so it must convict at once
    named = rig.until(
        "x0 is named", lambda: any("x0" in i["hosts"] for i in rig.incidents()), 65, False
    )
    return True, (
        f"x0 got a place after Xid 79; after a second Xid 79 it is named: {bool(named)}, "
        f"its standing is {rig.host('x0')['standing']}, and `release` says {rig.cli('release', 'x0')}"
    )


main(Rig(22100, dp=2, others=["x0"]), story)
