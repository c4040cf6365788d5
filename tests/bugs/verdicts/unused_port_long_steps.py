"""V10, P3: a port that the job does not use goes down, and a host that trains at full pace is named.

Default timings, with steps of 30 s in pipelines of two stages. With --control no port goes down.
"""

import time

from rig import CONTROL, Rig, main


def story(rig):
    rig.start(trains=False)
    rig.trains(steps=2, within_s=240)
    at = time.time()
    if not CONTROL:
        rig.log("h0", "mlx5_core 0000:5e:00.0 mlx5_7: Port: 1 Link DOWN")
    rig.until("a verdict", rig.incidents, 130, False)
    time.sleep(3)
    steps = [(round(each[0] - at), each[4]) for each in rig.begun(at - 5) if each[1] == "h0"]
    found = [(each["summary"], each["action"]) for each in rig.incidents()]
    return bool(found), f"h0 began (seconds after the line, step) {steps}; verdicts: {found}"


main(Rig(22500, dp=2, pp=2, spares=2, step_s=30, timing={"step_s": 30}), story)
