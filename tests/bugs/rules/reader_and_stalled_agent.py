"""A rank of the sound h1 is busy for 9 s, and then waits for a file. Its agent is stopped from 8 s to 53 s.

--control: the agent runs on. --at-once: the rank waits for the file from the start, and the agent stops at 5.3 s.
"""

import os
import signal
import sys
import time

from kit import main, now, until, verdicts


def scenario(s, control):
    s.build(n=1, dp=2, pp=1, spares=1, timeout=600).up()
    os.mkfifo(fifo := s.root / "fifo")
    time.sleep(4)
    busy_s, stop_s = (0, 5.3) if "--at-once" in sys.argv else (9, 8)
    s.order("rank1", "work_then_read", s=busy_s, path=str(fifo))
    t = s.need(until(lambda: s.journal("obeyed"), 20), "no wait")[0]["t"]
    time.sleep(t + stop_s - now())
    if not control:
        s.procs["h1"].send_signal(signal.SIGSTOP)
        time.sleep(t + 53 - now())
        s.say("the agent runs again")
        s.procs["h1"].send_signal(signal.SIGCONT)
    until(lambda: "h1" in s.named(t), t + 70 - now())
    seen = [(round(v["t"] - t), v["hosts"], v["summary"]) for v in verdicts(s, t)]
    return "h1" in s.named(t), f"verdicts: {seen}"


main(scenario)
