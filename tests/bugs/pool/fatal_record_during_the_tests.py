"""H3, V10, E11: a fatal record convicts its host, which then gets no place.

A job has no spare. h1 logs an NVLink error, so its ranks are ended and it is tested. Meanwhile a
monitor posts that its GPU has fallen off the bus. No verdict says so, and the job restarts on h1.
--kernel: its own kernel logs that. There is no restart, and no verdict or quarantine for 65 s.
--control: no NVLink error comes first.
"""

import sys
import time

from rig import CONTROL, LINK, PLAIN, XID, Site, run

JOB = {"hosts": "h[0-1]", "dp": 2, "ranks_per_host": 1}
TEST = "touch $RIG_MARK/testing; until [ -e $RIG_MARK/done ]; do sleep 0.3; done"


def is_convicted(site):
    rows = site.get("/v1/history?last=80")
    return any(r["kind"] in ("ruling", "setaside") and "incident 2" in r["text"] for r in rows) or (
        site.host("h1")["standing"] == "quarantined" or "h1 is broken" in site.cli("status")[1]
    )


def scenario(site):
    site.up()
    site.start(*site.hosts)
    site.trains()
    if not CONTROL:
        site.log_kernel("h1", LINK)
        site.need("a verdict", lambda: site.status()["incidents"])
        site.wait((site.dir / "testing").exists, 20)
    if "--kernel" in sys.argv:
        site.log_kernel("h1", XID)
    else:
        post = {"id": "x", "host": "h1", "lines": [XID]}
        site.need("the post", lambda: site.http("c0", "/v1/events", post)[0] == 200)
    time.sleep(8)
    (site.dir / "done").touch()
    convicted = site.wait(lambda: time.sleep(2) or is_convicted(site), 57)
    restarted = bool(site.wait(lambda: site.status()["epoch"], 3))
    for words in (["history"], ["status"], ["why", "h1"]):
        site.show(*words)
    return (
        restarted or not convicted,
        f"convicted: {convicted}; the job restarted on h1: {restarted}",
    )


tables = {
    "job": JOB,
    "policy": {"max_full_restarts": 3},
    "agent": {"diagnosis": ["sh", "-c", TEST]},
}
run(lambda: Site(1, ["h0", "h1"], PLAIN, **tables), scenario)
