"""An Xid 94 from before a reboot makes a script's CUDA error a `fault`, long after its 60 s.

h1, up for a week, logs a contained error that harms no rank. It reboots, and trains again. Over 70 s after the
line, its rank raises a CUDA error of the script's own. --control: the machine's uptime does not go back.
"""

import os
import time

from lab import main, now, until

XID94 = "NVRM: Xid (PCI:0000:3b:00): 94, pid='<unknown>', name=<unknown>, Contained: CE User Channel (0x9). RST: No, D-RST: No"


def scenario(s, control):
    s.build(n=3, dp=3, pp=1, spares=0)
    if not control:  # h1's first boot has been up for a week
        real = next(
            p for d in os.environ["PATH"].split(":") if os.access(p := f"{d}/firstfault", os.X_OK)
        )
        (s.root / "week").mkdir()
        (s.root / "week/firstfault").write_text(
            f'#!/bin/sh\nexec unshare --time --monotonic 604800 --fork {real} "$@"\n'
        )
        (s.root / "week/firstfault").chmod(0o755)
        s.env["h1"] = {"PATH": f"{s.root}/week:{os.environ['PATH']}"}
    s.up()
    s.kernel("h1", XID94)
    logged = now()
    time.sleep(4)
    s.need(not s.named(), "the contained error convicted at once")
    s.power_off("h1")
    s.env.clear()
    s.power_on("h1")
    s.need(until(s.plans, 60) and s.whole(90), "h1 did not train again")
    time.sleep(max(0, logged + 70 - now()))
    t = now()
    s.order("h1", "raise", text="CUDA error: an illegal memory access was encountered")
    verdict = s.need(until(lambda: s.records("Ruling", t), 40), "no verdict")[0]["verdict"]
    time.sleep(2)
    seen = f"{t - logged:.0f} s after the Xid 94: {verdict['summary']!r} [{verdict['claim']}]; aside {s.aside()}"
    return verdict["claim"] == "fault", seen


main(scenario, limit_s=300)
