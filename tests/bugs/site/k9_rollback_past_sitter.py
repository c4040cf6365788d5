"""K9. Replica 0 pauses for 3 s and sits out, and replica 1's rank is killed meanwhile.

The job goes back to its checkpoint, though replica 0 holds a much later state. --control: no pause.
"""

import signal
import time

from lab import main, now, until


def scenario(s, control):
    s.build(dp=2, pp=1, spares=1, timeout=600, script={"every": 1000}).up()
    s.need(until(lambda: s.journal("step")[-1]["n"] >= 30, 40), "too few steps")
    paused, held = [] if control else s.ranks("h0"), s.journal("step")[-1]["n"]
    s.signal(paused, signal.SIGSTOP)
    time.sleep(2)
    s.signal(s.ranks("h1"), signal.SIGKILL)
    time.sleep(1)
    s.signal(paused, signal.SIGCONT)
    s.need(until(s.plans, 70), "no plan")
    t = now()
    s.need(s.whole(60), "the job did not recover")
    went_on, plan = min(r["n"] for r in s.journal("step", t)) - 1, s.plans()[0]
    return (
        went_on < held,
        f"replica 0 held step {held}; after a {plan['scope']} plan ({plan['escalation']}) the job went on from step {went_on}",
    )


main(scenario)
