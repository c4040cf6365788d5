"""A rank waits for a shared file, and its agent is restarted after the stall limit. h1 is sound.

--control: the agent runs on.
"""

import os
import time

from kit import main, now, until, verdicts


def scenario(site, control):
    site.build(n=1, dp=2, pp=1, spares=0, timeout=600).up()
    time.sleep(4)
    os.mkfifo(path := site.root / "shard")
    site.order("rank1", "read", path=str(path), n=site.journal("step", now() - 3)[-1]["n"] + 6)
    t = site.need(until(lambda: site.journal("obeyed"), 20), "no wait")[0]["t"]
    time.sleep(53)
    if not control:
        site.kill_agent("h1")
        time.sleep(5)
        site.start("h1")
    time.sleep(12)
    seen = [(round(v["t"] - t), v["outcome"], v["summary"]) for v in verdicts(site, t)]
    return "h1" in site.named(t), f"verdicts: {seen}"


main(scenario)
