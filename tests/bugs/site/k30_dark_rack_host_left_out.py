"""K30. h2 and h3 lose power together, under a time-out of 3 s, and h2 had no agent. It is left out.

It depends on when h2 last refused a probe, so most runs pass. --control: its agent was running.
"""

import time

from lab import main, until


def scenario(s, control):
    s.build(dp=3, pp=2, spares=2, timeout=3, job="hosts_per_rack = 2").up()
    if not control:
        s.kill_agent("h2")
        time.sleep(4)
    s.isolate("rack", ["h2", "h3"], "mgmt", "train")
    s.power_off("h2")
    s.power_off("h3")
    until(lambda: {"h2", "h3"} <= set(s.named()), 60)
    return set(s.named()) != {
        "h2",
        "h3",
    }, f"h2 and h3 lost power, and 60 s later the verdicts name {s.named()}"


main(scenario)
