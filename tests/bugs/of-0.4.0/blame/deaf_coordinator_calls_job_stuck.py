"""One coordinator that hears only a spare rules, again and again, that a training job is stuck.

c0 loses its management paths to the job's hosts. It still hears c1, c2 and the spare. Then h1
waits for a slow file, so its replica sits out, and the other three train on.
--control: c0 hears every host.
"""

import itertools
import os
import time

from lab import main, now, until


def scenario(site, control):
    site.build(n=3, dp=4, pp=1, spares=1, timeout=600, step=0.5, hooks=True).up()
    site.need(until(lambda: site.status().get("step", 0) >= 12, 60), "too few steps")
    if not control:
        site.cut("m", ["c0"], site.hosts, "mgmt")
    time.sleep(8)
    os.mkfifo(site.root / "slow-file")
    site.order("h1", "read", path=str(site.root / "slow-file"))
    site.need(until(lambda: site.records("SitOut"), 30), "h1's replica did not sit out")
    t = now()
    time.sleep(100)
    times = [t, *(row["t"] for row in site.journal("step", t) if row["host"] == "h0"), now()]
    gap = max(later - sooner for sooner, later in itertools.pairwise(times))
    site.need(gap < 15 or site.plans(), f"the job did stand for {gap:.0f} s")
    false = [each for each in site.verdicts() if each["summary"].startswith("the job")]
    pages = sum(
        bool(page["incident"]) and ": the job" in page["text"].split("\n")[0] for page in site.pages
    )
    return false, (
        f"the job took {len(times) - 2} steps with no gap over {gap:.1f} s, and got "
        f"{len(false)} verdicts and {pages} pages that it is stuck or held up"
    )


main(scenario)
