"""core-e5 (V18): a host that keeps losing the training network is never named as flaky.

h1 loses it for 5 s, six times, and logs nothing. Its replica sits out each time.
--control: the same cut, and its kernel logs that the port went down and came up.
"""

import time

from kit import DOWN, UP, main, until  # isort: skip


def scenario(s, control):
    def flaky():
        """Each cut also gets a provisional verdict, which says nothing of the next."""
        findings = (each for r in s.records("Ruling") for each in r["verdict"]["findings"])
        return [host for each in findings if each["rule"] == "flaky_host" for host in each["hosts"]]

    s.build(n=1, dp=3, pp=1, spares=1, timeout=30).up()
    for _ in range(6):
        time.sleep(4)
        if flaky():
            break
        s.kernel("h1", *[DOWN] * control)
        s.isolate("blip", ["h1"], "train")
        time.sleep(5)
        s.heal("blip")
        s.kernel("h1", *[UP] * control)
        s.need(s.whole(60), "the replica did not come back")
    outs = [r["reason"] for r in s.records("SitOut") if r["hosts"] == ["h1"]]
    s.need(len(outs) >= 4, "it sat out too seldom")
    named = until(flaky, 10)
    return named != ["h1"], f"{len(outs)} sit-outs, named {named}; {s.brief()}"


main(scenario)
