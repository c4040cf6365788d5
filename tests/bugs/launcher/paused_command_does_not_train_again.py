"""Rank 1 is killed while its node's command is paused for 4 s. Once, the job did not train again.

--control: no pause.
"""

import signal
import time

from kit import CONTROL, SetUpFailed, main
from live import Live


def show(bench):
    job = Live(bench)
    if not CONTROL:
        job.runs[1].send_signal(signal.SIGSTOP)
    job.do(1, "os.kill(os.getpid(), 9)")
    time.sleep(4)
    job.runs[1].send_signal(signal.SIGCONT)
    try:
        job.trains(5)
    except SetUpFailed:
        return True, [job.text("status"), *(bench.read(f"err{n}")[-2000:] for n in range(3))]
    return False, "it trained again"


main(show)
