"""A rank of h1 waits for a server that does not answer. h1 is sound.

--pool: it waits for a pool's thread that does. --control: it does not wait.
"""

import sys
import time

from kit import main, now, until, verdicts


def scenario(site, control):
    site.build(n=1, dp=2, pp=1, spares=0, timeout=600).up()
    t = now()
    if not control:
        site.order("rank1", "download", in_a_pool="--pool" in sys.argv)
    site.need(until(lambda: verdicts(site, t), 70) or control, "no verdict")
    time.sleep(5)
    seen = [(round(v["t"] - t), v["outcome"], v["summary"]) for v in verdicts(site, t)]
    return "h1" in site.named(t), f"verdicts: {seen}"


main(scenario)
