"""ledger-f4. Promise (docs/pool.md): a host whose agent was away at its release gets no place until it is diagnosed.

A partition leaves c2, one of five, and the quarantined spare h3 on one side. The operator releases h3 on the other, and 5 s later its
GPU falls off the bus again. c2 rejoins its peers just before h3 does. h3 forgets the line,
and is a ready spare though nothing has tested it.
--paused: h3 is cut off from all, and c2 is only paused. --control: h3 is cut off from all, and c2 does not lag.
"""

import signal
import sys
import time

from common import CONTROL, XID, log_kernel, main, must, need
from kit import BASE

PAUSED = "--paused" in sys.argv


def scenario(rig):
    rig.configure(tuple(f"c{n}" for n in range(5)), proxied=True)
    text = rig.config("h3").read_text()
    for n, side in enumerate(("far", "far", "near", "far", "far")):
        port = BASE + 4 * n + 3
        rig.proxy.link({side}, BASE + 80 + n, port)
        text = text.replace(f"urgent_ports = [{port}]", f"urgent_ports = [{BASE + 80 + n}]")
    rig.config("h3").write_text(text)
    rig.busy_cluster()

    def standing():
        return rig.http("c0", "/v1/hosts", hosts="h3")[1][0]["standing"]

    def is_ready():
        return "h3" in rig.status("c0").get("ready_spares", ())

    need(is_ready, 30, "h3 to be ready")
    time.sleep(3)
    log_kernel(rig, "h3", XID)
    need(lambda: standing() == "quarantined", 20, "the quarantine")
    time.sleep(2)
    rig.proxy.isolate("far", "near" if CONTROL or PAUSED else "c2")
    if PAUSED and not CONTROL:
        rig.send("c2", signal.SIGSTOP)
    time.sleep(1)
    must(rig, "release", hosts=["h3"])
    time.sleep(5)
    log_kernel(rig, "h3", XID)
    time.sleep(3)
    rig.send("c2", signal.SIGCONT)
    rig.proxy.isolate("far")
    time.sleep(4)
    rig.proxy.isolate()
    need(lambda: is_ready() or standing() == "quarantined", 90, "h3 to be heard")
    if standing() == "quarantined" or rig.http("c0", "/v1/hosts", hosts="h3")[1][0]["diagnosis"]:
        return False, "h3 is quarantined again, or was tested first"
    return True, f"h3 logged a dead GPU 5 s after its release, and is a ready {standing()}"


main(scenario)
