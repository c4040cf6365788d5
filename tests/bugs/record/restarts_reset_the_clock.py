"""A host that has stopped is not named in 60 s if the coordinators restart one at a time. The quorum is never lost.

h2 loses power. From 20 s on, the coordinators restart, each after the last is healthy, and at 42 s the other agents
restart, as in an upgrade. --frozen: h2's processes are suspended instead. --keep-agents: no agent restarts.
--control: nothing restarts.
"""

import signal
import sys
import time

from lab import main, now, until


def scenario(s, control):
    frozen = "--frozen" in sys.argv
    s.build(n=3, dp=2, pp=2, spares=2, timeout=600).up()
    time.sleep(4)
    s.signal(s.pids("h2"), signal.SIGSTOP) if frozen else s.power_off("h2")
    t = now()
    s.need(until(lambda: s.records("SitOut"), 20), "no sit-out")
    time.sleep(max(0, t + 20 - now()))
    for c in () if control else s.cs:
        s.kill(c)
        s.start(c)
        s.need(until(lambda: s.healthy(c), 30), f"{c} did not return")
    time.sleep(max(0, t + 42 - now()))
    for h in (
        () if control or "--keep-agents" in sys.argv else [h for h in s.all_hosts if h != "h2"]
    ):
        s.kill_agent(h, signal.SIGTERM)
        s.start(h)
    s.say(f"restarts are over, {now() - t:.0f} s after the fault")
    until(lambda: "h2" in s.named(), t + 115 - now())
    s.say(s.brief())
    first = [round(r["t"] - t) for r in s.records("Ruling")]
    named = [round(r["t"] - t) for r in s.records("Ruling") if "h2" in r["verdict"]["hosts"]]
    return not named or named[
        0
    ] > 60, f"verdicts came after {first} s, and h2 was named after {named} s"


main(scenario, limit_s=178)
