"""While one replica is parked, rank 0 hangs on h0, trains 60 steps on another host, and hangs there.

The second hang is put down to the job's code: that host is not named, and h0 is cleared with no test.
--control: the same two hangs in a job with no parked replica.
"""

from lab import XID, main, now, until


def scenario(s, control):
    s.build(dp=1 if control else 2, pp=2, spares=int(control)).up()
    if not control:
        s.kernel("h3", XID)  # with no spare, replica 1 is parked
        s.need(until(s.plans, 30), "replica 1 was not parked")
    hung = []
    for _ in range(2):
        t = now()
        s.need(
            until(
                lambda: (
                    len([r for r in s.journal("step", t) if r["rank"] == 0]) >= (60 if hung else 10)
                ),
                90,
            ),
            "rank 0 does not train",
        )
        hung.append(s.holders()[0])
        t = now()
        s.order(hung[-1], "sleep", s=1e5)
        verdict = s.need(until(lambda: s.records("Ruling", t), 60), "no verdict")[0]["verdict"]
        s.need(
            len(hung) == 2 or until(lambda: s.holders()[0] not in ("h0", ""), 30),
            "rank 0 did not move",
        )
    aside = s.aside()
    is_cleared = s.records("Release") or any(
        (finding.get("failure") or {}).get("earlier")
        for each in s.records("Ruling")
        for finding in each["verdict"]["findings"]
    )
    has_passed = "h0" not in aside and until(
        lambda: any(
            each["conclusions"].get("h0", {}).get("outcome") == "passed"
            for each in s.records("Diagnosed")
        ),
        5,  # the script's copy of the ledger can lag behind the status
    )
    return (
        verdict["hosts"] != hung[1:] or is_cleared or not ("h0" in aside or has_passed),
        f"{hung} hung, 60 steps apart; the second verdict names {verdict['hosts']} ({verdict['summary'][:110]}); set aside: {aside}",
    )


main(scenario)
