"""B11: a verdict names the root of some trouble. A spare that is switched off broke nothing.

h1's rank is killed, and its whole replica moves to spares. The sound h0 is heard and ready in the pool. Once the job is
whole, h0 is switched off, and one coordinator of three restarts. --control: no coordinator restarts.
"""

import time

from lab import main, until


def scenario(s, control):
    s.build(dp=2, pp=2, spares=2, timeout=20).up()
    s.signal(s.ranks("h1"), 9)
    s.need(until(s.plans, 20) and s.whole(80), "no recovery")
    s.need(until(lambda: "h0" in s.status()["ready_spares"], 20), "h0 is no spare")
    s.power_off("h0")
    time.sleep(3)
    if not control:
        s.kill("c2")
        s.start("c2")
    until(lambda: "h0" in s.named(), 45)
    s.cli("incidents")
    return "h0" in s.named(), f"named {s.named()}, aside {s.aside()}"


main(scenario)
