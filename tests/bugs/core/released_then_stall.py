"""A fatal record's verdict gets no plan, the ranks train on, the host is released, and the job stalls later. That stall needs a verdict.

released_then_stall.py sleep|deafhang|cut|mismatch [--observe]     --control: no fatal record.
"""

import sys
import time

from lab import XID, main, now, until


def scenario(s, control):
    kind = sys.argv[1]
    s.build(
        n=1,
        dp=3,
        pp=1,
        spares=0,
        timeout=8,
        elastic=False,
        policy="observe_only = true" * ("--observe" in sys.argv),
    ).up()
    if not control:
        s.kernel("h0", XID)
        s.need(until(s.named, 20), "no verdict")
        time.sleep(3)
        s.cli("release", "h0")
    time.sleep(5)
    s.need(s.whole(10), "it does not train on")
    s.say(s.brief())
    t = now()
    if kind == "sleep":
        s.order("all", "sleep", s=999)
    elif kind == "deafhang":
        s.isolate("x", ["h1", "h2"], "mgmt")
        s.order("h1", "sleep", s=999)
    elif kind == "cut":
        s.cut("x", s.hosts, s.hosts, "train")
    got = until(lambda: s.records("Ruling", t), 70)
    return not got, f"verdict after {got and round(got[0]['t'] - t)} s; {s.brief()}"


main(scenario, limit_s=300)
