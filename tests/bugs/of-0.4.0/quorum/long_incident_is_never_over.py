"""An incident that lasts over 24 hours is paged, and the webhook never hears that it is over.

A GPU dies with no spare, so its replica is parked. 25 hours later the host is repaired and
released, and the replica trains again. All machines' clocks step together in place of that wait.
--control waits 23 hours.
"""

import time

from lab import WEBHOOK, XID, main, until


def scenario(s, control):
    s.build(n=3, dp=2, pp=1, spares=0, timeout=600, script={"pass_s": 0.2}, extra=WEBHOOK)
    s.set_clocks(s.cs + s.all_hosts)
    got = s.webhook()
    s.up()
    s.kernel("h1", XID)
    s.need(until(lambda: any(x["incident"] for x in got), 30), "no page")
    s.need(until(lambda: s.status()["parked"], 30), "no replica was parked")
    time.sleep(8)
    for m in s.cs + s.all_hosts:
        s.skew(m, (23 if control else 25) * 3600)
    time.sleep(3)
    s.need(s.act("release", hosts=["h1"]) == 200, "no release")
    s.need(
        until(
            lambda: s.get("/v1/incidents/1") and s.get("/v1/incidents")[0]["status"] == "recovered",
            90,
        ),
        "no recovery",
    )
    is_told = until(lambda: any(x["recovered"] for x in got), 60)
    return (
        not is_told,
        f"incident 1 has recovered, and the webhook was {'' if is_told else 'not '}told",
    )


main(scenario)
