"""A rank hangs, and 10 s later its agent alone is stopped for 30 s. The host is due within 60 s.

--control: the agent runs on.
"""

import signal
import time

from kit import main, now, until, verdicts


def scenario(site, control):
    site.build(n=1, dp=2, pp=1, spares=0, timeout=600).up()
    time.sleep(4)
    site.order("rank1", "sleep", s=10**6)
    t = site.need(until(lambda: site.journal("obeyed"), 20), "no hang")[0]["t"]
    time.sleep(10)
    if not control:
        site.procs["h1"].send_signal(signal.SIGSTOP)
        time.sleep(30)
        site.procs["h1"].send_signal(signal.SIGCONT)
    until(lambda: "h1" in site.named(t), t + 90 - now())
    seen = [(round(v["t"] - t), v["hosts"], v["summary"]) for v in verdicts(site, t)]
    return not any(s <= 60 and hosts == ["h1"] for s, hosts, _ in seen), f"verdicts: {seen}"


main(scenario)
