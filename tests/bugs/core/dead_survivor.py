"""The survivor's host has just died when the other replica's rank is killed. The restart must not wait for a save that nobody makes.

    dead_survivor.py kill|power [GAP_S]
min_replicas = 2, two spares, time-out 600 s, 75 s of unsaved steps. kill: every process on h1 is killed, and its kernel lives.
--control: the gap is 9 s.
"""

import sys
import time

from lab import main, now, until


def scenario(s, control):
    gap = 9 if control else float(sys.argv[2]) if sys.argv[2:] else 3
    s.build(
        n=1, dp=2, pp=1, spares=2, timeout=600, job="min_replicas = 2", script={"every": 100000}
    ).up()
    time.sleep(75)
    s.kill("h1") if sys.argv[1] == "kill" else s.power_off("h1")
    time.sleep(gap)
    t = now()
    s.signal(s.ranks("h0"), 9)
    plan = s.need(until(s.plans, 200), "no plan")[0]
    return (
        plan["t"] - t > 20,
        f"plan after {plan['t'] - t:.0f} s, moves {plan['moves']}; {len(s.records('Rescue'))} Rescue",
    )


main(scenario, limit_s=400)
