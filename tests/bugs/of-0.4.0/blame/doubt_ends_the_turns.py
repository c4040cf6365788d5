"""One host in doubt makes every host of a rolling eviction go at once.

s1 was repaired and released. Four of six replicas are evicted, and go in turn behind a standby.
s1 takes the first place. A monitor then posts s1's old, undated line again.
--control: it does not.
"""

import time

from lab import XID, main, now, until


def scenario(site, control):
    def post(name):
        body = {"id": name, "host": "s1", "lines": [XID]}
        site.need(site.call("c0", "/v1/events", body)[0] == 200, "the post failed")

    site.build(n=1, dp=5, pp=1, spares=6, standby=1, timeout=600).up()
    site.need(until(lambda: site.status().get("step", 0) >= 20, 60), "too few steps")
    post("round-1")
    site.need(until(lambda: "s1" in site.aside(), 20), "s1 was not set aside")
    time.sleep(2)
    site.cli("release", "s1")
    site.need(until(lambda: len(site.status()["ready_spares"]) == 5, 30), "s1 is not ready")
    site.order("all", "sleep", when="import", s=4, new=True)  # a start that is not instant
    t = now()
    site.cli("evict", "h[0-3]", "--reason", "firmware", "--yes", "--wait", 0)
    site.need(until(site.plans, 30, 0.05), "no plan")
    site.need(site.holders()[0] == "s1", "s1 did not take the first place")
    time.sleep(2)
    if not control:
        post("round-2")

    def has_moved():
        return not {"h0", "h1", "h2", "h3"} & set(site.holders().values())

    site.need(until(has_moved, 200) and site.whole(90), "the moves did not end")
    short = {r["n"]: len(r["batches"]) for r in site.journal("step", t) if len(r["batches"]) < 5}
    return len(short) > 1, (
        f"the plans restarted {[plan['replicas'] for plan in site.plans(t)]}; {len(short)} steps "
        f"were short, with as few as {min(short.values(), default=5)} of 5 batches"
    )


main(scenario)
