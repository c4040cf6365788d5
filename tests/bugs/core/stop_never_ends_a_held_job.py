"""`stop` never ends an elastic job that is held for want of a spare, and the job is later restarted only to stop.

--control: no fault, so the job is not held.
"""

import time

from lab import XID, main, now, until


def scenario(s, control):
    s.build(n=1, dp=2, pp=1, spares=0, job="min_replicas = 2").up()
    time.sleep(9)
    if not control:
        s.kernel("h1", XID)
        s.signal(s.ranks("h1"), 9)
        s.need(until(lambda: s.status().get("condition") == "held", 30), "the job is not held")
    code, said = s.cli("stop", "--yes", "--wait", "80", timeout=120)
    if s.records("End"):
        return False, "the job ended"
    said += s.cli("status")[1]
    t = now()
    s.cli("release", "h1")
    until(lambda: s.records("End"), 60)
    return (
        True,
        f"`stop` exits {code} after 80 s; `--now` is advised: {'--now' in said}; plans after a later release: {[p['scope'] for p in s.plans(t)]}",
    )


main(scenario, limit_s=300)
