"""A cursor from a coordinator's old disk is taken on its new one, and silently skips events.

A reader pages to the end at c0. c0's disk is replaced and repaired, as the manual allows. The reader
goes on from its cursor. It should get the new events, or be refused.

--control: c0 is restarted on the same disk.
"""

import shutil
import time

from rig import CONTROL, Site, run

JOB = {"hosts": "h0", "ranks_per_host": 1}


def show(site):
    def post(word, count):
        for n in range(count):
            line = {"id": f"{word}{n}", "host": "h0", "lines": [f"{word} {n}"]}
            site.need("a post", lambda: site.http("c0", "/v1/events", line)[0] == 200)

    site.up()
    site.must("start", site.job_file(JOB), "--wait", 0)
    post("before", 100)
    time.sleep(1)
    cursor = site.get("c0", "/v1/events?limit=5000")["cursor"]
    site.kill("c0")
    if not CONTROL:
        shutil.rmtree(site.dir / "data" / "c0")
    site.start("c0")
    site.healthy("c0")
    post("after", 5)
    time.sleep(3)
    code, said = site.cli("events", "--cursor", cursor, "--limit", 0)
    found = said.count(": after ")
    return (
        code == 0 and found < 5,
        f"from the cursor, `events` exited {code} with {found} of the 5 later events",
    )


run(lambda: Site(3), show)
