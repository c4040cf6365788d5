"""An unchanged job with a time-out of 10 s. Every process of h1 is frozen for 20 s, so its peers time
out. All else is up. h1 is named, and when it wakes the same failure gets a verdict that names nobody.

--control: h1 also answers no packet while it is frozen.
"""

import signal
import sys
import time

from kit import main, now, state, verdicts


def scenario(site, control):
    site.build(
        n=1,
        dp=3,
        pp=1,
        spares=1,
        timeout=10,
        elastic=False,
        script={"timeout": 10},
        policy="max_full_restarts = 3" * ("--restarts" in sys.argv),
    ).up()
    time.sleep(4)
    t, pids = now(), site.pids("h1")
    if control:
        site.isolate("dark", ["h1"], "mgmt", "train")
    site.signal(pids, signal.SIGSTOP)
    time.sleep(20)
    site.heal("dark")
    site.signal(pids, signal.SIGCONT)
    time.sleep(15)
    site.cli("incidents")
    seen = [
        (round(v["t"] - t), v["outcome"], v["summary"])
        for v in site.need(verdicts(site, t), "no verdict")
    ]
    return any(
        x[1] != "attributed" for x in seen
    ), f"verdicts: {seen}; h1 is {state(site, 'h1')}; {site.brief()}"


main(scenario)
