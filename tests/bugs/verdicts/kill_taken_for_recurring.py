"""V11, V15, P12: while a replica is parked, two unrelated kills are put down to the job's code.

Rank 0 is killed on h0, moves to s0, trains for 60 steps and three checkpoints, and is killed there.
With --control the job has no second replica, so none is parked.
"""

import time

from rig import CONTROL, Rig, main


def story(rig):
    rig.start()
    if not CONTROL:
        rig.cli("evict", "h2,h3", "--yes", "--wait", 5)
        rig.until("replica 1 is parked", lambda: rig.status()["parked"] == [1])
    for count in (1, 2):
        rig.trains([0, 1], steps=60)
        host = rig.holder(0)
        rig.signal_rank(0)
        rig.until(f"a verdict for the kill on {host}", lambda: len(rig.incidents()) >= count)
    time.sleep(2)
    first, second = rig.incidents()[:2]
    return second["hosts"] != [
        host
    ], f"{second['summary']!r}; the first is cleared by {first['cleared_by']}"


main(Rig(22300, dp=1 if CONTROL else 2, pp=2, spares=1), story)
