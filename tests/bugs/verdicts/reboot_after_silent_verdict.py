"""P6: a host that was named as silent comes back rebooted, and the loss of its ranks gets no plan.

Default timings, no spare. The ranks are known to be
gone, so the plan is due at once. With --control it reboots within 20 s, before any verdict.
"""

import signal
import time

from rig import CONTROL, Rig, main


def story(rig):
    rig.start()
    rig.signal_all("h1", signal.SIGSTOP)  # silent on both networks, as with no power
    if CONTROL:
        time.sleep(20)
    else:
        rig.until("h1 is named", rig.incidents, 70)
    rig.power_off("h1")
    rig.start_agent("h1")
    rig.until(
        "h1 reports its ranks lost", lambda: rig.get("/v1/events?hosts=h1&kind=lost")["events"]
    )
    lost = time.time()
    rig.until("a plan", lambda: rig.status()["epoch"], 600, False)
    took_s = time.time() - lost
    rig.trains(steps=20, must=False)
    found = [(each["summary"], each["action"]) for each in rig.incidents()]
    return (
        took_s > 15,
        f"the plan came {took_s:.0f} s after the report that the ranks are gone; {found}; h1 is now {rig.host('h1')['standing']}, and runs rank 1: {rig.holder(1) == 'h1'}",
    )


main(Rig(22700, spares=0, timing={}), story)
