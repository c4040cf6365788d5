"""V13, P5: a healthy job is restarted in full when one coordinator hears no agent for 300 s.

It needs only that one rank was ended by a plain `kill` (SIGTERM) at any earlier time in the job.
The other two coordinators hear every host throughout. With --control that rank gets SIGKILL.
With --all, every coordinator is cut off from the agents, as in a management network's outage.
"""

import signal
import sys
import time

from rig import CONTROL, Rig, main


def story(rig):
    rig.start()
    rig.signal_rank(1, signal.SIGKILL if CONTROL else signal.SIGTERM)
    rig.until(
        "it has recovered",
        lambda: rig.incidents()[-1:] and rig.incidents()[-1]["status"] == "recovered",
    )
    rig.trains(steps=20)
    epoch, pids = rig.status()["epoch"], {each[3] for each in rig.begun(time.time() - 3)}
    cut = rig.names if "--all" in sys.argv else ["c0"]
    for name in cut:
        rig.cut(name)
    rig.say(f"{cut} cut off from the agents")
    rig.until(
        "a new epoch",
        lambda: rig.status()["epoch"] > epoch or rig.status()["condition"] == "ended",
        325,
        False,
    )
    for name in cut:
        rig.cut(name, False)
    time.sleep(10)
    rig.trains(must=False, within_s=60)
    now, status = {each[3] for each in rig.begun(time.time() - 3)}, rig.status()
    return now != pids, (
        f"epoch {epoch} -> {status['epoch']}, {len(pids - now)} of {len(pids)} healthy ranks killed; "
        f"job is {status['condition']} {status['failure']}"
    )


main(Rig(22200, timing={}), story)
