"""A spare reboots. Its monitor logs a fatal record before the agent is up. The agent never reads it, and tells of no gap.

The reboot is a kill of all the host's processes, an empty run folder, and a new boot_id in the agent's own mount namespace.
--control: the same with the old boot_id, as in a restart of the agent.
--kernel: the record is the last line of the old boot in kern.log, written after the agent was stopped for the reboot.
"""

import os
import shutil
import sys
import time
import uuid

from lab import XID, main, now, until


def scenario(s, control):
    s.build(n=1, dp=2, pp=1, spares=1, timeout=60, step=1, agent='logs = ["monitor.log"]')
    for h in s.all_hosts:
        (s.root / h / "monitor.log").write_text("monitor started\n")
        s.kernel(h, "Linux version 6.8.0")
    s.up()
    s.need(until(lambda: "s0" in s.status().get("ready_spares", ()), 30), "no spare")
    s.kill_agent("s0", 15)
    s.power_off("s0")
    if "--kernel" in sys.argv:
        s.kernel("s0", XID)
    else:
        with open(s.root / "s0/monitor.log", "a") as log:
            log.write(f"monitor started\n{XID}\n")
    s.kernel("s0", "Linux version 6.8.0")
    if not control:
        (s.root / "boot").mkdir()
        (s.root / "boot/id").write_text(f"{uuid.uuid4()}\n")
        inner = f'mount --bind {s.root}/boot/id /proc/sys/kernel/random/boot_id && exec {shutil.which("firstfault")} "$@"'
        (s.root / "boot/firstfault").write_text(
            f"#!/bin/sh\nexec unshare --mount sh -c '{inner}' sh \"$@\"\n"
        )
        (s.root / "boot/firstfault").chmod(0o755)
        s.env["s0"] = {"PATH": f"{s.root}/boot:{os.environ['PATH']}"}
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
