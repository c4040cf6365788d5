"""A sound replica sits out as "silent on both networks" if its agent is paused while a path between two others dies.

h1's agent is suspended, and its ranks and stand-in run on. A moment later the path between h2 and h3 is cut.
--control: the agent is not suspended.
"""

import signal
import time

from lab import main, now


def scenario(s, control):
    s.build(n=3, dp=4, pp=1, spares=0, timeout=600).up()
    for gap_s in (0.3, 1.0, 0.0, 2.0):
        s.need(s.whole(40), "the job is not whole")
        time.sleep(3)
        t, agent = now(), [] if control else [s.procs["h1"].pid]
        s.signal(agent, signal.SIGSTOP)
        time.sleep(gap_s)
        s.cut("path", ["h2"], ["h3"], "train")
        time.sleep(8)
        s.signal(agent, signal.SIGCONT)
        s.heal("path")
        if wrong := [r["reason"] for r in s.records("SitOut", t) if 1 in r["replicas"]]:
            return (
                True,
                f"with the cut {gap_s} s after the pause, sound replica 1 sat out: {wrong[0]}",
            )
    return False, f"only these sat out: {[r['replicas'] for r in s.records('SitOut')]}"


main(scenario, limit_s=175)
