"""A replica that waits its turn in an eviction hangs on its other host, which is never named.

Replicas have two hosts, and the job has a standby. h0 and h2 are evicted. While h2 waits its turn,
the rank on h3 is suspended. --dead cuts h3's power. --control leaves h2 out of the eviction.
"""

import signal
import sys

from lab import main, now, until


def scenario(s, control):
    s.build(n=3, dp=2, pp=2, standby=1, spares=6, timeout=600, script={"pass_s": 0.25}).up()
    s.order("all", "sleep", when="tracked", s=15, new=True)
    s.need(s.act("evict", hosts=["h0"] if control else ["h0", "h2"]) == 200, "no eviction")
    s.need(until(s.plans, 30), "no move")
    until(lambda: False, 3)
    s.need(len(s.plans()) == 1, "h2 did not wait")
    began = now()
    if "--dead" in sys.argv:
        s.power_off("h3")
    else:
        s.signal(s.ranks("h3"), signal.SIGSTOP)
    is_named = until(lambda: "h3" in s.named(began), 70)
    row = s.get("/v1/hosts?hosts=h3")[0]
    seen = {k: row[k] for k in ("standing", "state", "against", "diagnosis")}
    return not is_named, f"named {s.named()} in {now() - began:.0f} s; h3 is {seen}"


main(scenario)
