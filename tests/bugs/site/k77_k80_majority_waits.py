"""K77 to K80. Two of three coordinators are up, on intact disks, and still nothing works.

    k77_k80_majority_waits.py [77|78|79|80] [--control]

77: two were down together.   78: one restarts 1 s after the third died.
79: one restarts just after the third is excused, and /healthz stays 503.
80: the excused one returns just as another is lost.
--control: c1 restarts once `status` says that it may.
"""

import sys
import time

from lab import main, until


def scenario(s, control):
    case = "control" if control else next((a for a in sys.argv[1:] if a.isdigit()), "77")
    s.build(dp=2, pp=1, spares=0).up()

    def covered():
        return any("cover for" in note for note in s.status("c0").get("notes", ()))

    s.kill("c2")
    if case in ("control", "80"):
        s.need(until(covered, 30), "c2 was never excused")
    time.sleep({"78": 1, "79": 4.4}.get(case, 0))
    s.kill("c1")
    s.start("c2" if case == "80" else "c1")
    decides = until(
        lambda: s.call("c0", "/v1/actions/resume", {"request_id": "one"}, timeout=12)[0] == 200, 30
    )
    healthy = until(lambda: sum(map(s.healthy, s.cs)) == 2, 20)
    return (
        not (decides and healthy),
        f"case {case}: two are up; an action is decided: {bool(decides)}; both are healthy: {bool(healthy)}; {s.brief()}",
    )


main(scenario)
