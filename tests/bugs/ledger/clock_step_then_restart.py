"""A wrong clock at a start deletes fresh events, and the coordinator then calls itself repaired.

c0 starts once with its wall clock two days ahead (libfaketime; files keep their real times).
`--all`: every coordinator does, in a rolling restart that waits for /healthz.
Control: the clock is two hours ahead.
"""

import glob
import os
import sys
import time

from rig import CONTROL, SetupFailed, main


def scenario(rig):
    if not (found := glob.glob("/usr/lib/*/faketime/libfaketimeMT.so.1")):
        raise SetupFailed("libfaketime is not installed")
    clock = {
        "LD_PRELOAD": found[0], "FAKETIME": "+2h" if CONTROL else "+2d",
        "NO_FAKE_STAT": "1", "FAKETIME_DONT_FAKE_MONOTONIC": "1",
    }  # fmt: skip
    rig.configure(("c0", "c1", "c2"))
    rig.idle_cluster()
    for n in range(12):  # more than one file's worth
        lines = [f"marker {os.urandom(1000).hex()}" for _ in range(500)]
        assert rig.post("c0", f"p{n}", lines)[0] == 200
    time.sleep(3)
    stepped = rig.names if "--all" in sys.argv else ("c0",)
    for name in stepped:
        rig.kill(name)
        rig.start(name, env=clock)
        rig.await_health()
    time.sleep(20)
    held = {name: rig.events(name, text="marker") for name in rig.names}
    counts = {
        name: (len(events), f"missing={missing}") for name, (events, missing, _) in held.items()
    }
    return len(held["c0"][0]) < 6000 and not held["c0"][1], (
        f"of 6000 events acknowledged a minute ago, with keep_hours=24: {counts}; "
        f"c0's /healthz is 200: {rig.healthy('c0')}"
    )


main(scenario)
