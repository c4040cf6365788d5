"""A spare's agent is down when its monitor logs an Xid, dated with an explicit zone (+00:00), whole hours before the next boot. The host is repaired.
At the boot logrotate's `copytruncate` rotates the log, which is empty as the agent starts. The record is hours older than the boot, so must not count.
--control: the record is 7 minutes older still (no multiple of a quarter of an hour, within a minute)."""

import os
import shutil
import time
import uuid

import psutil
from rig import CONTROL, XID, SetupFailed, Site, run


def sc(s):
    log = s.dir / "monitor.log"

    def date(t):
        return time.strftime("%Y-%m-%dT%H:%M:%S+00:00", time.gmtime(t))

    def ready():
        return "s0" in s.status().get("ready_spares", ())

    age = (int((time.time() - psutil.boot_time()) / 3600) + 3) * 3600 + 420 * CONTROL
    if age > 14 * 3600:
        raise SetupFailed("this machine has been up too long")
    log.write_text(f"{date(time.time() - age - 600)} monitor started\n")
    s.up()
    s.start("h0")
    s.tables["agent"] = {"logs": ["monitor.log"]}
    s.start("s0")
    s.need("a ready spare", ready)
    time.sleep(2)
    s.shut_down("s0")
    with open(log, "a") as f:
        f.write(f"{date(time.time() - age)} {XID}\n")
    shutil.copy(log, s.dir / "monitor.log.1")
    os.truncate(log, 0)
    (s.dir / "boot").mkdir()
    (s.dir / "boot/id").write_text(f"{uuid.uuid4()}\n")
    inner = f'mount --bind {s.dir}/boot/id /proc/sys/kernel/random/boot_id && exec {shutil.which("firstfault")} "$@"'
    (s.dir / "boot/firstfault").write_text(
        f"#!/bin/sh\nexec unshare --mount sh -c '{inner}' sh \"$@\"\n"
    )
    (s.dir / "boot/firstfault").chmod(0o755)
    s.env = s.new | {"PATH": f"{s.dir}/boot:{s.new['PATH']}"}
    s.start("s0")
    s.env = s.new
    bad = s.wait(lambda: s.host("s0").get("standing") == "quarantined", 15)
    s.show("why", "s0")
    if not bad:
        s.need("s0 returns", ready, 40)
    return (
        bad,
        f"record {age / 3600:.2f} h old, {(age - time.time() + psutil.boot_time()) / 3600:.1f} h before the boot; s0 is {s.host('s0')['standing']}",
    )


run(
    lambda: Site(
        1, ["h0", "s0"], job={"hosts": ["h0"], "spares": ["s0"], "dp": 1, "ranks_per_host": 1}
    ),
    sc,
)
