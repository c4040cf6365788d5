"""P10, P9: a port that comes up while an idle host has no agent for five minutes stays down for good.

h1's port dies and its replica is parked. Its agent is stopped for the repair, the port comes up, and
the agent is started 310 s later. With --control it is started after 20 s.
"""

import time

from rig import CONTROL, Rig, main


def story(rig):
    rig.start()
    rig.ask("h1", "time.sleep(3600)")  # its traffic stops with its port
    rig.log("h1", "mlx5_core 0000:5e:00.0 mlx5_3: Port: 1 Link DOWN")
    rig.until("its replica is parked", lambda: rig.status()["parked"] == [1])
    assert rig.host("h1")["standing"] == "absent", rig.host("h1")
    time.sleep(3)
    rig.end("h1")
    rig.log("h1", "mlx5_core 0000:5e:00.0 mlx5_3: Port: 1 Link ACTIVE")
    time.sleep(20 if CONTROL else 310)
    rig.start_agent("h1")
    if rig.until("the replica refills", lambda: not rig.status()["parked"], 40, False):
        return False, "h1 returned, and its replica refilled"
    before = rig.host("h1")["standing"]
    print(rig.cli("release", "h1"))
    refilled = rig.until("the replica refills", lambda: not rig.status()["parked"], 30, False)
    return (
        not refilled,
        f"h1 stayed {before}; after `release`, refilled: {bool(refilled)}; h1 is {rig.host('h1')['doing']!r}",
    )


main(Rig(22800, dp=2, spares=0), story)
