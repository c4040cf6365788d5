"""P9, P10, L2: a silent host that comes back while there is no quorum never returns to the pool.

The coordinators are cut off from each other for 12 s. Afterwards the replica stays parked, although
the host is heard, healthy and answers probes. With --control the quorum is back before the host is.
"""

import signal
import time
import tomllib

from rig import CONTROL, Relay, Rig, main


def story(rig):
    tables = tomllib.loads((rig.folder / "firstfault.toml").read_text())
    members = tables["coordinator"]
    relays = [Relay(rig.port + 20 + i, each["port"]) for i, each in enumerate(members)]
    for own in members:  # each reaches the others through a relay
        seen = [each if each is own else each | {"port": rig.port + 20 + i, "api_port": each["port"] + 1}
                for i, each in enumerate(members)]  # fmt: skip
        rig.write(f"{own['name']}.toml", tables | {"coordinator": seen})
    rig.start_coordinator = lambda name: rig._spawn(
        name, "coordinator", "-c", f"{name}.toml", "--name", name
    )
    rig.start()
    rig.signal_all("h1", signal.SIGSTOP)
    rig.until("its replica is parked", lambda: rig.status()["parked"] == [1])
    assert rig.host("h1")["standing"] == "absent"
    time.sleep(25)  # it is away for over twice the time-out, so nobody probes it any more
    for relay in relays:
        relay.cut()
    time.sleep(2)
    if not CONTROL:
        rig.signal_all("h1", signal.SIGCONT)
    time.sleep(10)
    for relay in relays:
        relay.cut(False)
    for name in rig.names:
        rig.healthy(name)
    time.sleep(5)
    rig.signal_all("h1", signal.SIGCONT)
    back = rig.until("h1 returns", lambda: rig.host("h1")["standing"] != "absent", 120, False)
    status = rig.status()
    return (
        not back,
        f"h1 is {rig.host('h1')['standing']}; parked {status['parked']}; unheard {status['unheard']}",
    )


main(Rig(22400, spares=0), story)
