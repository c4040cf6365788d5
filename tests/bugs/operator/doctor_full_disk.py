"""`doctor` says "it votes", and exits 0, for a coordinator that cannot write and casts no vote.

The disk fault is a file size limit on c1's deciding process, so that each write to its ledger fails.

--control: no limit. Then "it votes" is true.
"""

import resource
import time

from rig import CONTROL, Site, run


def show(site):
    site.up()
    if not CONTROL:
        resource.prlimit(
            site.processes["c1"].pid, resource.RLIMIT_FSIZE, (1, resource.RLIM_INFINITY)
        )
    site.must("pause")
    site.must("resume")
    time.sleep(2)
    state = next(
        m["state"] for m in site.get("c1", "/v1/status")["quorum"]["members"] if m["name"] == "c1"
    )
    code, said = site.cli("doctor")
    print(said)
    line = " ".join([each for each in said.splitlines() if each.split()[1:2] == ["c1"]][-1].split())
    return state != "voting" and "it votes" in line, (
        f"c1 is {state} (/healthz {site.http('c1', '/healthz')[0]}); doctor exited {code} with {line!r}"
    )


run(lambda: Site(3), show)
