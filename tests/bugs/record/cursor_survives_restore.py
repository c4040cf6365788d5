"""A cursor is not refused by a coordinator whose disk was restored from a backup, and gives events a second time.

--control: the coordinator restarts on its own disk.
"""

import json
import shutil

from lab import main, until


def read(s, cursor):
    ids = []
    while True:
        code, data, _ = s.call(
            "c0", f"/v1/events?limit=5000&text=sample&cursor={cursor}", timeout=10
        )
        if code != 200:
            return code, ids, cursor
        page = json.loads(data)
        ids, cursor = ids + [e["id"] for e in page["events"]], page["cursor"]
        if not page["more"] and not page["missing"]:
            return code, ids, cursor


def post(s, id):
    body = {"id": id, "host": "h0", "lines": [f"sample {id} {k}" for k in range(100)]}
    s.need(s.call("c0", "/v1/events", body, timeout=10)[0] == 200, "a post failed")


def scenario(s, control):
    s.build(n=3, dp=1, pp=1, spares=0).up(wait=False)
    s.need(until(lambda: s.records("Begin"), 60), "no job")
    data, backup = s.root / "c0/data", s.root / "backup"
    post(s, "first")
    read(s, "")
    shutil.copytree(data, backup)
    post(s, "second")
    _, seen, cursor = read(s, "")
    s.need(len(seen) == 200, "the first search is short")
    s.kill("c0")
    if not control:
        shutil.rmtree(data)
        shutil.copytree(backup, data)
    s.start("c0")
    s.need(until(lambda: s.healthy("c0"), 60), "c0 did not return")
    post(s, "third")
    code, more, _ = read(s, cursor)
    s.need(code in (200, 421), f"status {code}")
    again = len(set(seen) & set(more))
    return (
        again > 0,
        f"the old cursor got {code} and {len(more)} events, of which {again} had been given before",
    )


main(scenario, limit_s=170)
