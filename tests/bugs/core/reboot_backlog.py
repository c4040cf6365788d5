"""A spare's agent is stopped (as between Slurm jobs), and the host reboots (new boot_id in the agent's mount namespace).
default: meanwhile a GPU failed 30 days ago by its date, and was replaced. The operator tries `release` before the agent starts.
--released: the agent saw the fault, more lines followed, and the host was released while it was off.
--big: no fault, but 400 MB of harmless dcgm-exporter lines. --control: nothing is logged."""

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

    def ready():
        return "s0" in s.status().get("ready_spares", ())

    s.need(until(ready, 60), "no spare")
    if "--released" in sys.argv:
        s.kernel("s0", XID)
        s.need(until(lambda: "s0" in s.aside(), 25), "not aside")
    s.kill_agent("s0", 15)
    s.power_off("s0")
    if control:
        pass
    elif "--big" in sys.argv:
        with open(s.root / "s0/monitor.log", "a") as log:
            for n in range(60000):
                log.write(
                    "".join(
                        f'DCGM_FI_DEV_{k}{{gpu="{g}",UUID="GPU-604ac76c-d9cf-fef3-62e9-d92044ab6e5{g}",pci_bus_id="00000000:3{g}:00.0",device="nvidia{g}",modelName="NVIDIA H100 80GB HBM3",Hostname="s0",DCGM_FI_DRIVER_VERSION="550"}} {v}\n'
                        for k, v in (
                            ("XID_ERRORS", 0),
                            ("GPU_TEMP", 40 + n % 30),
                            ("TOTAL_ENERGY_CONSUMPTION", n * 977),
                            ("ROW_REMAP_FAILURE", 0),
                        )
                        for g in range(8)
                    )
                )
    else:
        with open(s.root / "s0/kern.log", "a") as log:
            for days, line in ((30, XID), (29, "Linux version 6.8.0"), (10, "Linux version 6.8.0")):
                log.write(
                    time.strftime("%Y-%m-%dT%H:%M:%S+00:00", time.gmtime(now() - days * 86400))
                    + f" s0 kernel: {line}\n"
                )
    (s.root / "boot").mkdir()
    (s.root / "boot/id").write_text(f"{uuid.uuid4()}\n")
    inner = f'mount --bind {s.root}/boot/id /proc/sys/kernel/random/boot_id && exec {shutil.which("firstfault")} "$@"'
    (s.root / "boot/firstfault").write_text(
        f"#!/bin/sh\nexec unshare --mount sh -c '{inner}' sh \"$@\"\n"
    )
    (s.root / "boot/firstfault").chmod(0o755)
    s.env["s0"] = {"PATH": f"{s.root}/boot:{os.environ['PATH']}"}
    until(lambda: not ready(), 20)
    if "--big" not in sys.argv:
        print("release:", s.cli("release", "s0"))
    t = now()
    s.power_on("s0")
    if "--big" in sys.argv:
        until(ready, 200)
        took = now() - t
        (s.root / "s0/monitor.log").unlink()
        return took > 30, f"ready after {took:.0f} s"
    until(lambda: s.named(t), 25)
    return (
        "s0" in s.named(t),
        f"{[(r['verdict']['claim'], r['verdict']['summary']) for r in s.records('Ruling')]} aside {s.aside()} ready {ready()}",
    )


main(scenario, limit_s=400)
