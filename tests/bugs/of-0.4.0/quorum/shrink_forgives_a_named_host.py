"""A shrink retires a named host's replica, and its incident is told as recovered.

h2 is slow, and is named. No spare is free, so an operator resizes the job without its replica.
It should then be a suspect, or on probation. --control evicts it in place of the resize.
--dead cuts h2's power in place of slowing it. The webhook then says that its replicas train again,
and the one death gets a second incident and page. Its --control leaves out the resize.
"""

import sys
import time

from lab import WEBHOOK, main, until


def dead(s, control, got):
    s.power_off("h2")
    s.need(until(s.named, 30), "h2 was not named")
    s.need(control or s.act("resize", replicas=2) == 200, "no resize")
    time.sleep(75)
    pages = [x["incident"]["number"] for x in got if x["incident"]]
    overs = [x["text"] for x in got if x["recovered"]]
    trained = {r["replica"] for r in s.journal("step", time.time() - 5)}
    is_untrue = 2 not in trained and any("train again" in text for text in overs)
    return is_untrue or len(pages) > 1, f"pages {pages}, then {overs}; replicas {trained} train"


def scenario(s, control):
    s.build(n=3, dp=3, pp=1, spares=0, timeout=600, script={"pass_s": 0.2}, extra=WEBHOOK)
    got = s.webhook()
    s.up()
    if "--dead" in sys.argv:
        return dead(s, control, got)
    time.sleep(8)
    s.order("h2", "slow", s=0.4, since=0, new=True)
    s.need(until(s.named, 90) == ["h2"], "h2 was not named")
    time.sleep(3)
    code = s.act("evict", hosts=["h2"]) if control else s.act("resize", replicas=2)
    s.need(code == 200 and until(s.plans, 30), "no plan")
    time.sleep(20)
    row = s.get("/v1/hosts?hosts=h2")[0]
    seen = {k: row[k] for k in ("standing", "state", "against", "diagnosis")}
    return row["state"] == "spare" and not row["diagnosis"], f"h2 is {seen}"


main(scenario)
