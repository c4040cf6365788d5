"""ledger-h4. Promise: `status` does not say that a job trains while nothing steps, even when marked stale.

Every host is suspended for 15 s, and so is c0's deciding process, as by a disk that blocks its log.
--whole: all of c0 is, and it wakes with a request waiting.   --control: no coordinator is.
"""

import signal
import sys
import threading
import time

from lab import main


def scenario(s, control):
    s.build(dp=2, pp=1, spares=0, timeout=120).up()
    frozen = [] if control else s.pids("c0") if "--whole" in sys.argv else [s.procs["c0"].pid]
    s.signal(frozen, signal.SIGSTOP)
    time.sleep(1)
    s.signal([pid for host in s.hosts for pid in s.pids(host)], signal.SIGSTOP)
    time.sleep(15)
    if "--whole" in sys.argv:
        threading.Timer(0.5, s.signal, (frozen, signal.SIGCONT)).start()
    said = [s.status("c0").get("condition") for _ in range(5)]
    return "training" in said, f"15 s after the last step, c0 says {said}"


main(scenario)
