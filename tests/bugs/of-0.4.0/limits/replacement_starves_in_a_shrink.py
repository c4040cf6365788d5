"""While a shrink waits for its plan (blame-1), a replaced replica never trains again.

A job of 4 replicas has a global batch and 8 s steps. An operator runs `resize 3`, and the GPU of
h1 then dies. A spare is ready. --control: there is no resize.
"""

import time

from lab import XID, main, now, until


def scenario(site, control):
    site.build(n=3, dp=4, pp=1, spares=1, timeout=600, step=4, script={"global_batches": 8}).up()
    site.need(until(lambda: site.status().get("step", 0) >= 3, 120), "too few steps")
    if not control:
        code, said = site.cli("resize", 3, "--yes", "--wait", 4)
        if code == 1:
            return False, f"it was refused: {said.strip()}"
    t = now()
    site.kernel("h1", XID)
    site.signal(site.ranks("h1"), 9)
    site.need(until(lambda: site.plans(t), 30), "the dead GPU got no plan")
    time.sleep(3)
    back = until(lambda: [x for x in site.journal("step", t + 3) if 1 in x["members"]], 150, 1)
    site.cli("status")
    steps = len({each["n"] for each in site.journal("step", t)})
    return not back, (
        f"replica 1 {'trained again' if back else 'had not trained'} {now() - t:.0f} s and {steps} "
        f"steps after its fault; {len(site.records('Withdraw', t))} withdrawals"
    )


main(scenario)
