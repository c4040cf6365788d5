"""A writer's agent is suspended just before its rank completes a checkpoint, and its
neighbour's GPU dies just after. The restart passes that checkpoint over.

--control: it dies 8 s later.
"""

import time

from lab import XID, main, until


def scenario(s, control):
    s.build(n=1, dp=1, pp=2, spares=2, timeout=60, script={"watch_saves": True, "every": 40}).up()
    s.order("h0", "await", path=str(s.root / "go"), when="save")
    s.need(until(lambda: s.journal("obeyed"), 60), "nothing was saved")
    time.sleep(2)  # so h0's shard is the last, and only h0 sees the checkpoint complete
    neighbour = s.ranks("h1")
    s.signal([s.procs["h0"].pid, *neighbour], 19)
    (s.root / "go").touch()
    s.need(until(lambda: list(s.root.glob("ckpt/*/step-40/shard-0")), 5, 0.01), "no shard")
    time.sleep(8 if control else 0)
    s.kernel("h1", XID)
    plan = s.need(until(s.plans, 60), "no plan")[0]
    return not plan["restore"], f"the folder has step 40, and the plan loads {plan['restore']}"


main(scenario)
