"""An unchanged job with a time-out of 10 s. Every process of h1 is frozen for 20 s, so its peers
time out and the job fails. The coordinator is down meanwhile, and is started after h1 has woken.
h1's agent then reports its pause.

--dark: h1 also answers no packet while it is frozen, like a paused virtual machine.
--brief: the freeze lasts 10.6 s.
--control: the coordinator stays up.
"""

import signal
import sys
import time

from kit import main, now, until, verdicts


def scenario(site, control):
    site.build(n=1, dp=3, pp=1, spares=0, timeout=10, elastic=False, script={"timeout": 10}).up()
    time.sleep(4)
    if not control:
        site.kill("c0")
    t, pids = now(), site.pids("h1")
    if "--dark" in sys.argv:
        site.isolate("dark", ["h1"], "mgmt", "train")
    site.signal(pids, signal.SIGSTOP)
    time.sleep(10.6 if "--brief" in sys.argv else 20)
    site.heal("dark")
    site.signal(pids, signal.SIGCONT)
    time.sleep(3)
    if not control:
        site.start("c0")
    site.need(until(lambda: verdicts(site, t), 70), "no verdict")
    until(lambda: "h1" in site.named(t), 20)
    seen = [(round(v["t"] - t), v["outcome"], v["summary"]) for v in verdicts(site, t)]
    return set(site.named(t)) != {"h1"}, f"verdicts: {seen}"


main(scenario)
