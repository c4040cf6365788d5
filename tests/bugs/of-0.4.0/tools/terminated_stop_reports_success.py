"""`stop` exits 0, and nothing says that steps were lost, if the ranks get SIGTERM before they save.

An elastic job has trained some steps, and has no checkpoint. An operator runs `stop`. While the step
in flight still runs, every rank gets SIGTERM, as at a time limit, a preemption or a shutdown.

--control sends no signal, so the job saves. A `stop` that exits with another status is right too.
"""

import os
import signal
import threading
import time

from rig import CONTROL, TRAIN, Site, run

JOB = {"hosts": "h[0-1]", "ranks_per_host": 1, "dp": 2, "elastic": True}


def scenario(site):
    site.env |= {"CK": "1000", "STEP": "4"}
    site.up()
    site.start(*site.hosts)
    site.need("three steps", lambda: site.status().get("step", 0) >= 3)
    result = []
    stop = threading.Thread(target=lambda: result.extend(site.show("stop", "--yes")))
    stop.start()
    site.need("the job stops", lambda: site.status().get("condition") == "stopping")
    trained = site.status()["step"]
    if not CONTROL:
        for pid in site.ranks():
            os.kill(pid, signal.SIGTERM)
    stop.join()
    time.sleep(3)
    code, _ = site.show("status")
    site.show("history")
    saved = max((int(x.name[5:]) for x in site.dir.glob("ck/lineage-*/step-*")), default=0)
    seen = f"`stop` exited {result[0]} and `status` {code}; step {trained} trained, {saved} saved"
    return result[0] == 0 and saved < trained, seen


run(lambda: Site(1, ["h0", "h1"], TRAIN, job=JOB, timing={"step_s": 4}), scenario)
