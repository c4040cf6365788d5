"""Promise H3, and docs/pool.md: after a fatal record under `observe_only`, "later jobs give it no place".

A site starts in observe-only mode, as docs/deployment.md advises. A monitor posts a dead GPU of the spare s0, which
gets a verdict with the claim `fault`. The job runs on for longer than `keep_hours`, and the coordinators are restarted
one at a time. The site then leaves observe-only mode by the book, and a plan needs a spare.
--control: the coordinators are not restarted.
"""

import time

from rig import CONTROL, XID, Site, run

JOB = {"hosts": "h0", "spares": "s[0-1]", "dp": 1, "ranks_per_host": 1}
SCRIPT = """
import time, torch, torch.distributed as d
d.init_process_group("gloo")
while True:
    d.all_reduce(torch.ones(1)); time.sleep(0.2)
"""


def scenario(site):
    def is_stored():
        return any("fallen off" in str(site.get("/v1/events?hosts=s0", at)) for at in site.names)

    site.up()
    site.start(*site.hosts)
    site.trains()
    assert site.http("c0", "/v1/events", {"host": "s0", "lines": [XID], "id": "1"})[0] == 200
    site.need("a verdict", lambda: (site.status()["last_incident"] or {}).get("claim") == "fault")
    site.need("the event expires", lambda: not is_stored(), 150)
    for name in () if CONTROL else site.names:
        site.shut_down(name)
        site.start(name)
        site.healthy(*site.names)
    site.must("stop", "--yes")
    time.sleep(5)
    site.must("start", site.job_file(JOB, policy={"max_full_restarts": 3}))
    site.must("evict", "h0", "--yes")
    for words in (["history"], ["status"], ["explain", 1], ["hosts", "--long"]):
        site.show(*words)
    row = site.host("s0")
    return row[
        "place"
    ] is not None, f"s0 is {row['state']} and {row['doing']}; against it: {row['against']}"


tables = {"job": JOB, "policy": {"observe_only": True}, "retention": {"keep_hours": 0.005}}
run(lambda: Site(3, ["h0", "s0", "s1"], ["python", "-c", SCRIPT], **tables), scenario)
