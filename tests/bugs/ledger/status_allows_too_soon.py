"""Just after a replacement starts, `status` shows it as voting, with no warning, though it is unrepaired.

Control: c0's status is first read a second after it shows c1's return.
"""

import os
import time

from rig import CONTROL, main, need


def scenario(rig):
    rig.configure(("c0", "c1", "c2"))
    rig.idle_cluster()
    for n in range(40):
        assert rig.post("c0", f"p{n}", [os.urandom(1000).hex() for _ in range(300)])[0] == 200
    early = 0
    for turn in range(8):
        rig.await_health()
        time.sleep(1 + turn * 0.13)
        rig.kill("c1")
        rig.wipe("c1")
        need(lambda: rig.status("c0")["quorum"]["members"][1]["state"] == "unreachable", 9, "c1")
        rig.start("c1")
        for _ in range(5000):
            if (status := rig.status("c0"))["quorum"]["members"][1]["state"] == "voting":
                break
            time.sleep(0.01)
        if CONTROL:
            time.sleep(1)
            status = rig.status("c0")
        warned = any("Do not take down" in note for note in status["notes"])
        early += (
            not warned and not rig.healthy("c1") and not any((rig.dir / "c1").glob("bulk-0/*2.log"))
        )
    return (
        early,
        f"in {early} of 8 replacements, status gave no warning while c1 lacked its bulk events",
    )


main(scenario)
