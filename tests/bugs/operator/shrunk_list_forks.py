"""After a dead coordinator is dropped from the list, one lost disk loses a confirmed record.

Five coordinators. c3 and c4 die for good, so the operator lists only c0 to c2 and restarts them all,
keeping their data. Later, while c2 is cut off, an eviction is confirmed by c0 and c1.
Then c0 is cut off, and c1 gets a new disk: the only disk that is lost. c1 must now wait for c0.

--rename: three coordinators. c2 dies for good, and a new machine is listed in its place as c3.
--control: the list is changed in the same way, but those that leave go down with the rest.
"""

import shutil
import sys
import time

from rig import CONTROL, CutSite, SetupFailed, run

JOB = {"hosts": "h[0-1]", "spares": "s[0-1]", "dp": 2, "ranks_per_host": 1, "elastic": True}
RENAME = "--rename" in sys.argv
GONE, THIRD = (["c2"], "c3") if RENAME else (["c3", "c4"], "c2")


def texts(site, name):
    return [row["text"] for row in site.get(name, "/v1/history")]


def show(site):
    site.up()
    site.must("start", site.job_file(JOB), "--wait", 0)
    if not CONTROL:
        site.kill(*GONE)
        time.sleep(8)
    site.kill(*site.processes)
    site.names = ["c0", "c1", THIRD]
    site.up()
    time.sleep(3)
    print("status, with all three up:", site.get("c0", "/v1/status")["notes"])

    site.cut = {THIRD}
    evict = site.http("c0", "/v1/actions/evict", {"hosts": ["s0"], "reason": "bad GPU"})
    if evict[0] != 200:
        raise SetupFailed(evict)
    slot, confirmed = evict[1]["entry"]["slot"], evict[1]["entry"]["text"]
    site.cut = {"c0", THIRD}
    site.kill("c1")
    shutil.rmtree(site.dir / "data" / "c1")
    site.cut = {"c0"}
    site.start("c1")
    repaired = site.wait(lambda: site.http("c1", "/healthz")[0] == 200, 15)
    second = site.http("c1", "/v1/actions/pause", {"reason": "later"})
    print(f"c1 on its empty disk, with c0 cut off: healthy {repaired}; pause -> {second[:2]}")
    site.cut = set()
    time.sleep(8)
    for name in site.names:
        print(name, texts(site, name))
    print(site.cli("status", "-e", f"127.0.0.1:{site.port('c1') + 1}")[1])
    lost = [
        name for name in site.names if texts(site, name)[slot : slot + 1] not in ([confirmed], [])
    ]
    if lost:
        return (
            True,
            f"slot {slot} was confirmed as {confirmed!r}, and {lost} hold {texts(site, lost[0])[slot]!r}",
        )
    return False, f"slot {slot} is {confirmed!r} everywhere"


run(lambda: CutSite(3 if RENAME else 5), show)
