"""An eviction waits for the other replica's replacement, and gives up at a short stillness, so the job rolls back.

Two replicas, time-out 600 s. h1's rank is killed. While its replacement starts, an operator evicts h0.
default: the joiner's load of the state takes 12 s, as that of a large model does.
--pause: instead, h0 has one slow step of 12 s before the joiner is ready. --control: the load or the step takes 1 s.
"""

import sys
import time

from lab import main, now, until


def scenario(s, control):
    s.build(
        n=1, dp=2, pp=1, spares=2, timeout=600, script={"every": 1000, "watch_loads": True}
    ).up()
    s.need(until(lambda: s.journal("step")[-1]["n"] >= 30, 60, 1), "too few steps")
    s.order("s0", "await", path=str(s.root / "go"), when="join", new=True)
    s.signal(s.ranks("h1"), 9)
    s.need(until(lambda: s.ranks("s0"), 30), "no replacement")
    s.need(s.call("c0", "/v1/actions/evict", {"hosts": ["h0"]}, 12)[0] == 200, "no eviction")
    time.sleep(8)
    s.need(len(s.plans()) == 1, "the eviction did not wait")
    t, seconds = now(), 1 if control else 12
    if "--pause" in sys.argv:
        s.order("h0", "sleep", s=seconds)
        time.sleep(seconds + 2)
    else:
        s.order("rank1", "sleep", s=seconds, when="load", new=True)
    (s.root / "go").touch()
    plan = s.need(until(lambda: s.plans(t), 90), "no plan")[0]
    s.need(s.journal("obeyed", t), "nothing was slow")
    held = max(r["n"] for r in s.journal("step") if r["host"] == "h0")
    new = until(lambda: [r["n"] for r in s.journal("step", t) if r["gen"] >= plan["epoch"]], 60, 1)
    return (
        plan["scope"] == "full",
        f"at step {held} the plan is {plan['scope']}, from {plan['restore']}; new ranks began at {new[:1]}",
    )


main(scenario, limit_s=400)
