"""The training network splits between two replicas of two hosts each, with no spare, for 75 s.
The time-out is the default.

Often there is no verdict while it lasts. As it heals, a host that others reach is named on stale probes.
It depends on which probes were asked for, so a run can pass. --control: h2 and h3 cannot reach each other either.
"""

import time

from lab import main, now, until


def scenario(s, control):
    s.build(dp=2, pp=2, spares=0, timeout=600, resync=120).up()
    time.sleep(3)
    t = now()
    s.cut("split", ["h2", "h3"], s.all_hosts if control else ["h0", "h1"], "train")
    during = until(lambda: s.records("Ruling"), 75)
    waited_s, status = now() - t, s.status()
    s.heal("split")
    time.sleep(5)
    later = [r["verdict"]["summary"] for r in s.records("Ruling")[len(during) :]]
    full = [p["escalation"] for p in s.plans() if p["scope"] == "full"]
    return not during or later or full, (
        f"after {waited_s:.0f} s of the cut, verdicts: {[r['verdict']['summary'] for r in during]}; status: {status['headline']!r}, "
        f"attention {status['attention']}; verdicts as it healed: {later}; full restarts: {full}"
    )


main(scenario)
