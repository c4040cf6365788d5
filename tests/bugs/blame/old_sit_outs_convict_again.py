"""A host freezes four times, is named as flaky, is swapped, and passes its diagnosis. When it next
gets a place, the same four sit-outs name it again, and that second origin quarantines and drains it.

--control: an operator releases it before it gets the place, which forgets the sit-outs.
"""

import signal
import time

from kit import DRAIN, drained, main, now, state, until, verdicts


def scenario(site, control):
    site.build(n=1, dp=3, pp=1, spares=1, timeout=600, extra=DRAIN).up()
    time.sleep(3)
    for _ in range(6):
        t, pids = now(), site.pids("h1")
        site.isolate("freeze", ["h1"], "mgmt", "train")
        site.signal(pids, signal.SIGSTOP)
        until(lambda: site.records("SitOut", t), 10)
        site.heal("freeze")
        site.signal(pids, signal.SIGCONT)
        time.sleep(3)
        site.need(site.whole(40), "the replica did not come back")
        if site.plans():
            break
        time.sleep(3)
    site.need(site.plans() and site.named() == ["h1"], "h1 was not swapped as flaky")
    site.need(until(lambda: state(site, "h1") == "probation", 50), "h1 did not pass its diagnosis")
    if control:
        site.cli("release", "h1")
    time.sleep(3)
    t = now()
    site.order("h2", "die")
    site.need(
        until(lambda: "h1" in site.holders().values() or "h1" in site.named(t), 20),
        "h1 got no place",
    )
    until(lambda: "h1" in drained(site), 30)
    again = [v["summary"] for v in verdicts(site, t) if "h1" in v["hosts"]]
    new = [r for r in site.records("SitOut", t) if "h1" in r["hosts"]]
    return (
        again and not new,
        f"h1 has had {len(new)} new sit-outs; new verdicts on it: {again}; it is {state(site, 'h1')}; drained={drained(site)}",
    )


main(scenario)
