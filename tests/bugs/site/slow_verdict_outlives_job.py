"""A slow host gets its verdict, with no spare to swap it for. The job is stopped, and started again
with the host back to speed. The verdict never closes, and `status` says ACT NOW for good.

--control: the host gets back to speed with no stop and start.
"""

import time

from lab import main, until


def scenario(s, control):
    s.build(dp=3, pp=1, spares=0).up()
    s.order("h1", "slow", s=0.3)
    s.need(until(s.named, 120) == ["h1"], "the slow host was not named")
    if not control:
        s.need(s.cli("stop", "--yes", "--wait", 60)[0] == 0, "the job did not stop")
    s.unorder("h1")
    if not control:
        s.need(s.cli("start", "--wait", 80)[0] == 0, "the job did not start")
    until(lambda: not s.status()["attention"], 60, 1)
    time.sleep(1)
    (code, _), status, closed = s.cli("status"), s.status(), s.get("/v1/incidents")[0]["closed"]
    return (
        status["attention"] or not closed,
        f"with h1 back to speed, incident 1 is closed as {closed!r}, `status` exits {code}, and attention is {status['attention']}",
    )


main(scenario)
