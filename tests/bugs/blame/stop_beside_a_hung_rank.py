"""A GPU falls off the bus and its rank hangs, with no spare and min_replicas = dp. `stop` is
recorded, and the job does not end.

--control: the rank dies. --first: `stop` comes before the kernel's line.
--paused: plans are paused, and the rank dies. The job ends with no step saved.
"""

import sys
import time

from kit import XID, main, now, until


def scenario(site, control):
    site.build(
        n=1, dp=2, pp=1, spares=0, timeout=0, job="min_replicas = 2", script={"every": 1000}
    ).up()
    time.sleep(8)
    if paused := "--paused" in sys.argv:
        site.cli("resume" if control else "pause")
    site.order("h1", "die" if control or paused else "sleep", s=10**6)
    site.need(until(lambda: site.journal("obeyed"), 10), "the rank went on")
    if "--first" in sys.argv:
        site.cli("stop", "--yes", "--wait", 0)
    site.kernel("h1", XID)
    site.need(until(site.named, 70) == ["h1"], "h1 was not named")
    t = now()
    site.cli("stop", "--yes", "--wait", 0)
    ends = until(lambda: site.records("End"), 70)
    site.cli("status")
    held = max(each["n"] for each in site.journal("step"))
    saved = [(each.get("checkpoint") or [0, 0])[1] for each in ends]
    return saved != [held], f"{now() - t:.0f} s after `stop` at step {held}, it ended at {saved}"


main(scenario)
