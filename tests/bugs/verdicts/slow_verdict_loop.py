"""V17, V18, B14: one coordinator that hears no agent contradicts the others about a slow host, without end.

c0 is cut off from the agents, and not from c1 and c2. Then h1 becomes three times slower, with no
spare. With --control nothing is cut.
"""

import time

from rig import CONTROL, Rig, main


def story(rig):
    rig.start()
    time.sleep(20)  # every coordinator has timed every host
    if not CONTROL:
        rig.cut("c0")
    rig.ask("h1.always", "time.sleep(1.0)")
    rig.until("h1 is named", rig.incidents)
    time.sleep(15)
    count, found = rig.status()["incidents"], rig.incidents()
    resumed = sum(each["closed"] == "resumed" for each in found)
    return (
        count > 1 or resumed,
        f"{count} verdicts in 15 s for one slow host, {resumed} closed as resumed",
    )


main(Rig(22300, spares=0), story)
