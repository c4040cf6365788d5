"""h2's agent is down, and its rank trains on. Then h2's twin, on h0, raises an error of its own.

Replica 1 goes on for dozens of steps, yet the verdict says that no twin has reached that point.
Nobody is named, and the whole job is rolled back. --control: h2's agent runs.
"""

import time

from lab import main, now, until


def scenario(s, control):
    s.build(dp=2, pp=2, spares=2, script={"every": 1000}).up()
    time.sleep(3)
    if not control:
        s.kill_agent("h2")
    time.sleep(3)
    t = now()
    s.order("h0", "raise", text="a bad file on this host")
    plan = s.need(until(s.plans, 70), "no plan")[0]
    went_on = len([r for r in s.journal("step", t) if r["rank"] == 2 and r["members"] == [1]])
    verdicts = [(r["verdict"]["outcome"], r["verdict"]["summary"]) for r in s.records("Ruling")]
    return (
        plan["scope"] == "full",
        f"replica 1 trained {went_on} steps alone; verdicts: {verdicts}; the plan is {plan['scope']} ({plan['escalation']})",
    )


main(scenario)
