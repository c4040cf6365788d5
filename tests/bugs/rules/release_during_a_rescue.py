"""An eviction that needs a full restart is taken back while the survivor is asked to save.

Both replicas must train. One step takes 8 s, as for a slow batch. h0 is evicted in it, and released 3 s later.
--control: the release comes at once, before the survivor has given up its sum.
--pause: plans are paused in place of the release, and the job must train on meanwhile.
"""

import sys
import time

from kit import main, now, until, verdicts


def scenario(s, control):
    s.build(
        n=1,
        dp=2,
        pp=1,
        spares=1,
        step=1,
        timeout=600,
        job="min_replicas = 2",
        script={"every": 1000},
    ).up()
    s.need(until(lambda: s.status().get("step", 0) > 12, 90), "too few steps")
    s.order("all", "sleep", s=8)
    s.need(until(lambda: len(s.journal("obeyed")) == 2, 10), "no long step")
    s.call("c0", "/v1/actions/evict", {"hosts": ["h0"]})
    s.need(until(lambda: s.records("Rescue"), 5, 0.01), "nobody is asked to save")
    time.sleep(0 if control else 3)
    verb, body = ("pause", {}) if "--pause" in sys.argv else ("release", {"hosts": ["h0"]})
    s.need(s.call("c0", f"/v1/actions/{verb}", body)[0] == 200, f"no {verb}")
    t = now()
    trains = s.whole(70)
    seen = [(round(v["t"] - t), v["summary"]) for v in verdicts(s)]
    return (
        s.plans() or not trains,
        f"trains: {trains} after {now() - t:.0f} s; verdicts {seen}; restarts from {[p['restore'] for p in s.plans()]}",
    )


main(scenario)
