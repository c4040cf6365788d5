"""One rank of h1 waits 65 s for a shared file. The other rank of h1 polls for the marker that says
the file is fetched (the usual "local rank 0 downloads"). h1 is sound.

--control: the other rank does not poll.
"""

import os
import sys
import time

from kit import main, now, state, until, verdicts


def scenario(site, control):
    site.build(n=1, dp=2, pp=1, tp=2, per_host=2, spares=1, timeout=600).up()
    time.sleep(4)
    step, path = site.journal("step", now() - 3)[-1]["n"] + 6, site.root / "shard"
    os.mkfifo(path)
    site.order("rank2", "read", path=str(path), n=step)
    if not control:
        site.order("rank3", "await", path=str(site.root / "fetched"), n=step)
    t = site.need(until(lambda: site.journal("obeyed"), 20), "no wait")[0]["t"]
    time.sleep(65)
    if "--release" in sys.argv:
        os.close(os.open(path, os.O_RDWR))
        (site.root / "fetched").touch()
        time.sleep(3)
    seen = [(round(v["t"] - t), v["outcome"], v["summary"]) for v in verdicts(site, t)]
    return (
        "h1" in site.named(t),
        f"verdicts: {seen}; moves: {[p.get('moves') for p in site.plans(t)]}; h1 is {state(site, 'h1')}",
    )


main(scenario)
