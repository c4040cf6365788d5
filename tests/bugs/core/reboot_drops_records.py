"""A spare reboots. A fatal record is logged in the NEW boot, before its agent is up. It is dropped with no event, and the host gets a place.

default: an AMD GPU's record in kern.log. --control: an NVIDIA record there.
--zone: an Xid in a monitor's log, dated in local time with no zone (UTC-12 here, since this machine's real boot is hours old;
  on a host that has just booted, any zone west of the agent's will do). The agent runs in UTC, as in a container.
  --control: the line is dated in UTC.
--same-boot: no reboot, only the agent's restart. That passes with either line.
"""

import sys
import time

from lab import XID, main, now, until
from reboots import new_boot

AMD = "amdgpu 0000:3b:00.0: amdgpu: 2 uncorrectable hardware errors detected in umc block"


def scenario(s, control):
    s.build(n=1, dp=2, pp=1, spares=1, timeout=60, step=1, agent='logs = ["monitor.log"]')
    for h in s.all_hosts:
        (s.root / h / "monitor.log").write_text("monitor started\n")
        s.kernel(h, "Linux version 6.8.0")
    s.up()
    s.need(until(lambda: "s0" in s.status().get("ready_spares", ()), 30), "no spare")
    s.kill_agent("s0", 15)
    s.power_off("s0")
    s.kernel("s0", "Linux version 6.8.0")
    if "--zone" in sys.argv:
        date = time.strftime(
            "%Y-%m-%d %H:%M:%S", time.gmtime(now() - (0 if control else 12 * 3600))
        )
        with open(s.root / "s0/monitor.log", "a") as log:
            log.write(f"{date} monitor started\n{date} {XID}\n")
    else:
        s.kernel("s0", XID if control else AMD)
    if "--same-boot" not in sys.argv:
        new_boot(s, "s0", TZ="UTC")
    time.sleep(3)
    t = now()
    s.power_on("s0")
    if until(lambda: "s0" in s.aside(), 25):
        return False, f"aside {s.aside()}"
    s.need("s0" in s.status()["ready_spares"], "s0 did not return")
    s.signal(s.ranks("h1"), 9)
    until(lambda: s.plans(t), 30)
    kinds = [e["kind"] for e in s.get("/v1/events?hosts=s0&limit=5000")["events"]]
    return (
        "s0" in s.holders().values(),
        f"named {s.named(t)}; places {s.holders()}; kinds of s0's events {kinds}",
    )


main(scenario, limit_s=300)
