"""docs/recovery.md, Full restarts: an eviction waits for the replicas that are out, while the job moves.

Replica 1 is healing, so the eviction of h0, the only holder, waits. One coordinator of three is paused for 7 s, up to
eight times. --restart: it is killed and started instead. --control: it is left alone.
"""

import signal
import sys
import time

from lab import main, now, until


def scenario(s, control):
    s.build(dp=2, pp=1, spares=2, timeout=600, step=2, script={"every": 1000}).up()
    gate = s.root / "loaded"
    s.order("s0", "await", path=str(gate), when="import", new=True)  # a start-up that takes a while
    s.signal(s.ranks("h1"), signal.SIGKILL)
    s.need(until(s.plans, 20), "no plan")
    time.sleep(6)
    began = now()
    s.need(s.call("c0", "/v1/actions/evict", {"hosts": ["h0"]})[0] == 200, "refused")
    time.sleep(3)
    s.need(not s.plans(began), "the eviction did not wait")
    for turn in range(1, 9):  # noqa: B007
        if "--restart" in sys.argv:
            s.kill("c2"), s.start("c2")
            until(lambda: s.healthy("c2"), 30)
        else:
            pids = [] if control else s.pids("c2")
            s.signal(pids, signal.SIGSTOP)
            time.sleep(7)
            s.signal(pids, signal.SIGCONT)
        if until(lambda: s.plans(began), 4):
            break
    gate.touch()
    plan = s.need(until(lambda: s.plans(began), 90), "h0 never left")[0]
    step = max(r["n"] for r in s.journal("step"))
    by = s.ledger[plan["slot"]]["by"]
    return (
        plan["scope"] == "full",
        f"after {turn} turns, {by} made a {plan['scope']} plan at step {step}, restore {plan['restore']}",
    )


main(scenario)
