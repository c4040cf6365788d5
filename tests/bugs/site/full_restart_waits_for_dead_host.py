"""h1 has lost power, there is no spare, and two of three replicas train on. Then comes `restart --full`.

The plan keeps h1 in its place, its replica neither sits out nor is parked, and nobody trains.
--agent: only h1's agent is dead. --control: there is a spare.
"""

import sys
import time

from lab import main, now, until


def scenario(s, control):
    s.build(dp=3, pp=1, spares=int(control), timeout=600, resync=120).up()
    time.sleep(3)  # the defaults
    s.kill_agent("h1") if "--agent" in sys.argv else s.power_off("h1")
    time.sleep(5)
    t = now()
    s.need(
        s.cli("restart", "--full", "--reason", "a test", "--yes", "--wait", 0)[0] == 0,
        "the restart was refused",
    )
    s.need(until(lambda: len(s.journal("joining", t)) >= 2, 90), "the new ranks did not start")
    trains, status = until(lambda: [r for r in s.journal("step", t) if r["gen"]], 75), s.status()
    return (
        not trains,
        f"within 75 s of the new ranks' start, a step: {bool(trains)}; {status['headline']!r}; attention: {status['attention']}; notes: {status['notes']}",
    )


main(scenario)
