"""An unchanged job (dp 4), default timing. Every process of h3 is frozen, and 1 s later h2's rank and agent are (its stand-in speaks).
h3 needs a verdict in 60 s. --restart: the coordinator restarts 17 s in. --control: h2 is left alone."""

import sys
import time

from lab import main, until


def scenario(s, control):
    s.build(n=1, dp=4, pp=1, spares=0, elastic=False, timeout=0, step=0.3).up()
    time.sleep(3)
    s.order("h2", "sleep", s=0 if control else 999)
    time.sleep(0.35)
    s.signal(s.pids("h3"), 19)
    time.sleep(1)
    if not control:
        s.signal([*s.ranks("h2"), s.procs["h2"].pid], 19)
    time.sleep(16)
    if "--restart" in sys.argv:
        s.kill("c0")
        s.start("c0")
    until(lambda: "h3" in s.named(), 62)
    return "h3" not in s.named(), f"{[r['verdict']['summary'] for r in s.records('Ruling')]}"


main(scenario, limit_s=150)
