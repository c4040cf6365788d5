"""A posted syslog line that names another host convicts the host that the post is about.

--control: the line names the other host as dcgm-exporter does, which is the form that is read.
"""

import time
from datetime import UTC, datetime

from rig import CONTROL, XID, SetupFailed, Site, run

JOB = {"hosts": "h[0-1]", "spares": "s0", "dp": 2, "ranks_per_host": 1, "elastic": True}


def show(site):
    site.up()
    site.must("start", site.job_file(JOB), "--wait", 0)
    time.sleep(3)
    line = f"{datetime.now(UTC):%b %d %H:%M:%S} h1 kernel: {XID}"
    if CONTROL:
        line = 'DCGM_FI_DEV_XID_ERRORS{gpu="0",pci_bus_id="00000000:3B:00.0",Hostname="h1"} 79'
    if (answer := site.http("c0", "/v1/events", {"id": "a", "host": "h0", "lines": [line]}))[
        0
    ] != 200:
        raise SetupFailed(answer)
    print(site.must("events"))
    found = site.wait(lambda: [i for i in site.get("c0", "/v1/incidents") if "h0" in i["hosts"]], 8)
    return (
        found,
        f"{line!r}, posted about h0, gave {found[0]['summary'] if found else 'no verdict on h0'}",
    )


run(lambda: Site(1), show)
