"""One coordinator of three restarts a whole job that trains, since it hears none of its trainers.

The time-out is 20 s. c0 loses its management paths to the job's hosts. It still hears c1, c2 and
the spares. A rank is killed, and its replica moves to the spares, one of which takes 110 s to
start. The other two replicas train on meanwhile.
--control: c0 hears every host.
"""

import itertools
import signal
import time

from lab import main, now, until


def scenario(site, control):
    site.build(n=3, dp=3, pp=2, spares=2, timeout=20, step=0.5, script={"every": 1000}).up()
    time.sleep(5)
    if not control:
        site.cut("m", ["c0"], site.hosts, "mgmt")
    time.sleep(6)
    site.order("s1", "sleep", when="import", s=110, new=True)
    t = now()
    site.signal(site.ranks("h1"), signal.SIGKILL)
    site.need(until(site.plans, 30), "no plan for the killed rank")
    full = until(lambda: [plan for plan in site.plans() if plan["scope"] == "full"], 105)
    end = full[0]["t"] if full else now()
    times = [
        t,
        *(r["t"] for r in site.journal("step", t) if r["host"] == "h2" and r["t"] < end),
        end,
    ]
    gap = max(later - sooner for sooner, later in itertools.pairwise(times))
    site.need(gap < 15, f"the job did stand for {gap:.0f} s")
    site.cli("history", "-n", 8)
    trained = f"replicas 1 and 2 took {len(times) - 2} steps with no gap over {gap:.1f} s"
    return full, trained + (f", and were restarted: {full[0]['reason']!r}" if full else "")


main(scenario)
