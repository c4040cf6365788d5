"""A posted record that is dated a year ago convicts its host, since the year is not read.

--control: it is dated a week ago.
"""

import time
from datetime import UTC, datetime, timedelta

from rig import CONTROL, XID, SetupFailed, Site, run

JOB = {"hosts": "h[0-1]", "spares": "s0", "dp": 2, "ranks_per_host": 1, "elastic": True}


def show(site):
    site.up()
    site.must("start", site.job_file(JOB), "--wait", 0)
    time.sleep(3)
    dated = datetime.now(UTC) - timedelta(days=7 if CONTROL else 365)
    line = f"{dated:%Y-%m-%dT%H:%M:%S}+00:00 h0 kernel: {XID}"
    if (answer := site.http("c0", "/v1/events", {"id": "a", "host": "h0", "lines": [line]}))[
        0
    ] != 200:
        raise SetupFailed(answer)
    found = site.wait(lambda: site.get("c0", "/v1/incidents"), 8)
    return found, f"{line!r} gave {found[0]['summary'] if found else 'no verdict'}"


run(lambda: Site(1), show)
