"""P18, P4: while plans are paused, evicting an idle spare carries out the plan that is held.

With --control nothing is evicted.
"""

import time

from rig import CONTROL, Rig, main


def story(rig):
    rig.start()
    assert rig.cli("pause")[0] == 0
    rig.signal_rank(1)
    rig.until("a verdict", rig.incidents)
    time.sleep(3)
    if not CONTROL:
        print(rig.cli("evict", "s1"))
    time.sleep(8)
    status = rig.status()
    return status[
        "epoch"
    ] > 0, f"paused: {status['paused']}; epoch {status['epoch']}; {rig.incidents()[0]['action']}"


main(Rig(22700, spares=2, elastic=False, policy={"max_full_restarts": 3}), story)
