"""A survivor is asked to save before a full restart, and does. Its host then falls silent, and the restart loads an older checkpoint.

Two replicas, min_replicas = 2. h0's rank is killed at about step 60, with no checkpoint yet. Replica 1 is asked to save.
Its agent is killed while it saves (the save takes 2 s). The save ends, and the checkpoint is complete in the folder.
--power: h1 loses power just after the save instead. --control: nothing happens to h1.
"""

import sys

from lab import main, now, until


def saved(s):
    return max((int(f.parent.name[5:]) for f in s.root.glob("ckpt/*/step-*/shard-0")), default=0)


def scenario(s, control):
    power = "--power" in sys.argv
    script = {"every": 1000, "watch_saves": True}
    s.build(n=3, dp=2, pp=1, spares=2, timeout=600, job="min_replicas = 2", script=script).up()
    s.need(until(lambda: s.journal("step")[-1]["n"] >= 60, 90, 1), "too few steps")
    s.order("h1", "sleep", s=2, when="save")
    t = now()
    s.signal(s.ranks("h0"), 9)
    s.need(until(lambda: s.journal("obeyed", t), 30, 0.05), "replica 1 did not begin to save")
    if not control:
        s.isolate("off-h1", ["h1"], "mgmt") if power else s.kill_agent("h1")
    step = s.need(until(lambda: saved(s), 20, 0.02), "no checkpoint")
    s.say(f"step {step} is in the folder")
    if power and not control:
        s.power_off("h1")
    plan = s.need(until(s.plans, 120), "no plan")[0]
    new = s.need(
        until(lambda: [r["n"] for r in s.journal("step", t) if r["gen"] >= plan["epoch"]], 120, 1),
        "no step",
    )
    return new[0] <= step, (
        f"replica 1 saved step {step}; {plan['t'] - t:.0f} s after the kill the plan is from {plan['restore']};"
        f" new ranks began at step {new[0]}"
    )


main(scenario, limit_s=400)
