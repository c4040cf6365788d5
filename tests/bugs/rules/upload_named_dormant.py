"""After the last loop, rank 0 uploads its model for 70 s in a thread that it joins. That writes
all the time, on little CPU. Nothing is wrong, and nobody waits.

--child: in subprocess.run(capture_output=True) instead.
--control: the same upload runs in the rank's main thread.
"""

import sys
import time

from kit import main, state, until, verdicts


def scenario(site, control):
    site.build(n=1, dp=2, pp=1, spares=0, timeout=600, script={"steps": 10})
    site.order(
        "rank0",
        "upload",
        when="end",
        s=70,
        how="main" if control else "child" if "--child" in sys.argv else "thread",
        new=True,
    )
    site.up(wait=False)
    t = site.need(until(lambda: site.journal("obeyed"), 150), "no upload")[0]["t"]
    done = until(lambda: site.journal("uploaded"), 100)
    time.sleep(6)
    site.cli("status")
    site.cli("incidents")
    seen = [(round(v["t"] - t), v["outcome"], v["summary"]) for v in verdicts(site, t)]
    return bool(
        site.named(t)
    ), f"verdicts: {seen}; uploaded: {bool(done)}; h0 is {state(site, 'h0')}"


main(scenario)
