"""h0 trains on under an Xid 79 that is older than the time-out (15 s), with no spare and min_replicas = 2. `stop` must end the job with every step.
plain | hang (h0 then hangs for good: it must only end) | deaf (the stop comes 18 s into a 22 s outage of the management network) | reboot (the coordinator is restarted just after the stop)
| pause (all ranks stand still for 12 s, from just before the stop). --control: no Xid."""

import sys
import time

from lab import XID, main, now, until


def scenario(s, control):
    kind = sys.argv[1]
    s.build(
        n=1, dp=2, pp=1, spares=0, timeout=15, job="min_replicas = 2", script={"every": 1000}
    ).up()
    time.sleep(3)
    if not control:
        s.kernel("h0", XID)
    time.sleep(4 if kind == "deaf" else 18)
    if kind == "hang":
        s.order("h0", "sleep", s=999)
        time.sleep(2)
    if kind in ("pause", "reboot"):
        s.order("all", "sleep", s=12 if kind == "pause" else 6)
        time.sleep(1)
    if kind == "deaf":
        s.isolate("x", s.hosts, "mgmt")
        time.sleep(18)
    t = now()
    s.say(str(s.call("c0", "/v1/actions/stop", {}, 12)[:2]))
    if kind == "deaf":
        time.sleep(4)
        s.heal("x")
    if kind == "reboot":
        s.kill("c0")
        s.start("c0")
    end = until(lambda: s.records("End"), 70)
    time.sleep(8)
    held = max(r["n"] for r in s.journal("step"))
    kept = end and (end[0].get("checkpoint") or (0, 0))[1]
    disk = max((int(f.parent.name[5:]) for f in s.root.glob("ckpt/*/step-*/shard-0")), default=0)
    return (
        not end or (disk < held and kind != "hang"),
        f"end after {end and round(end[0]['t'] - t)} s; applied {held}, recorded {kept}, in the folder {disk}; failure {s.status().get('failure')!r}",
    )


main(scenario, limit_s=200)
