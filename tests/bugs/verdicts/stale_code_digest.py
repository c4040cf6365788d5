"""P15: a spare whose `agent.code_file` has changed since its agent started is given a place.

With --control the spare's agent is restarted after the change.
"""

import hashlib
import time

from rig import CONTROL, Rig, main


def story(rig):
    for host in ("firstfault", *rig.everyone):
        (rig.folder / f"{host}.code").write_text("image 1")
    rig.start()
    (rig.folder / "s0.code").write_text("image 2")
    if CONTROL:
        rig.end("s0")
        rig.start_agent("s0")
    time.sleep(65)
    rig.signal_rank(1)
    rig.until("a verdict", rig.incidents)
    rig.trains()
    return rig.holder(
        1
    ) == "s0", f"job.code is image 1, s0 has image 2, and rank 1 runs on {rig.holder(1)}"


code = hashlib.sha256(b"image 1").hexdigest()
main(Rig(22100, dp=2, job={"code": code}, agent={"code_file": "@HOST.code"}), story)
