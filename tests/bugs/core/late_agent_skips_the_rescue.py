"""A rank dies just after the survivor's agent fell silent for a few seconds. Nobody is asked to save, and the job rolls back.

Two replicas, min_replicas = 2, 60 steps since the start. h1's agent is suspended for 4 s. 0.5 s into that, h0's rank is killed.
--restart: h1's agent is restarted instead (SIGTERM, and a start 2 s later). --control: the rank is killed 3.5 s into 7 s.
"""

import sys
import time

from lab import main, now, until


def scenario(s, control):
    restart = "--restart" in sys.argv
    s.build(
        n=3, dp=2, pp=1, spares=2, timeout=600, job="min_replicas = 2", script={"every": 1000}
    ).up()
    s.need(until(lambda: s.journal("step")[-1]["n"] >= 60, 90, 1), "too few steps")
    victim, agent = s.ranks("h0"), s.procs["h1"]
    agent.send_signal(15 if restart else 19)
    time.sleep(3.5 if control else 0.5)
    t = now()
    s.signal(victim, 9)
    held = s.journal("step")[-1]["n"]
    time.sleep(3.5 if control else 1.5 if restart else 3.5)
    (agent.wait(), s.start("h1")) if restart else agent.send_signal(18)
    plan = s.need(until(s.plans, 90), "no plan")[0]
    new = s.need(
        until(lambda: [r["n"] for r in s.journal("step", t) if r["gen"] >= plan["epoch"]], 120, 1),
        "no step",
    )
    return new[0] < held, (
        f"replica 1 held step {held}; {len(s.records('Rescue'))} Rescue records; plan after {plan['t'] - t:.1f} s;"
        f" new ranks began at step {new[0]}"
    )


main(scenario, limit_s=400)
