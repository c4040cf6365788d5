"""An unchanged job (dp 4), default timing. Every process of h3 is frozen, and 1 s later h2's rank and agent are (its stand-in speaks).
h3 must be named in 60 s, or be a lead of h2's verdict: with its agent alone stalled, the evidence is the same. --restart: the coordinator restarts 17 s in. --control: h2 is left alone."""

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

    def is_told():
        verdicts = [each["verdict"] for each in s.records("Ruling")]
        leads = [x["host"] for v in verdicts if "h2" in v["hosts"] for x in v["leads"]]
        return "h3" in s.named() + leads

    until(is_told, 62)
    return not is_told(), f"{[r['verdict']['summary'] for r in s.records('Ruling')]}"


main(scenario, limit_s=150)
