"""docs/recovery.md, Who may have a place: a spare must be heard by some coordinator.

c2 is paused. Meanwhile the only spare's agent stops, and h1 has a fatal record, so replica 1 is parked. c2 then wakes.
--control: c2 is paused only after it has missed the spare.
"""

import signal
import time

from lab import XID, main, now, until


def scenario(s, control):
    s.build(dp=2, pp=1, spares=1, timeout=600, step=2).up()
    time.sleep(3)
    if control:
        s.kill("s0")
        time.sleep(5)
    s.signal(s.pids("c2"), signal.SIGSTOP)
    s.kill("s0")
    lost = now()
    time.sleep(10)
    s.kernel("h1", XID)
    s.need(until(s.plans, 20) and s.plans()[0]["parked"], "replica 1 is not parked")
    time.sleep(10)
    s.signal(s.pids("c2"), signal.SIGCONT)
    placed = until(lambda: s.plans()[1:], 12)
    time.sleep(5)
    s.cli("status")
    return (
        placed,
        f"s0 got a place {placed[0]['t'] - lost:.0f} s after its agent stopped"
        if placed
        else "s0 got no place",
    )


main(scenario)
