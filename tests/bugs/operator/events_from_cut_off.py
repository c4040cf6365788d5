"""`events` answers from a coordinator with no quorum, with no warning, and lacks acknowledged events.

--control: c2 is cut off instead, which the command does not ask first.
"""

import time

from rig import CONTROL, CutSite, SetupFailed, run

JOB = {"hosts": "h0", "ranks_per_host": 1}


def show(site):
    site.up()
    site.must("start", site.job_file(JOB), "--wait", 0)
    time.sleep(1)
    site.cut = {lone := "c2" if CONTROL else "c0"}
    time.sleep(3)
    if (answer := site.http("c1", "/v1/events", {"id": "a", "host": "h0", "lines": ["a needle"]}))[
        0
    ] != 200:
        raise SetupFailed(answer)
    time.sleep(5)
    code, page, headers = site.http(lone, "/v1/events")
    print(f"{lone}: {code} {page}, Firstfault-Stale: {headers.get('Firstfault-Stale')}")
    code, said = site.cli("events", "--grep", "needle")
    return (code, said) == (
        0,
        "",
    ), f"5 s after the post was acknowledged, `events` exited {code} with {said!r}"


run(lambda: CutSite(3), show)
