"""K1. The writer is killed just after it saves step 60. A later full restart ignores that checkpoint.

--control: it is killed three steps later.
"""

import time

from lab import main, until


def scenario(s, control):
    s.build(dp=2, pp=1, spares=1, step=0.3, script={"every": 60}).up()
    # A thread writes the checkpoint, so the writer first waits for that, and still dies before a vote.
    s.order("h0", "await", n=60, path=str(s.root / "ckpt/lineage-0/step-60/shard-0"))
    s.order("rank0", "die", n=63 if control else 60)
    s.need(until(s.plans, 60), "the replica was not replaced")
    time.sleep(6)
    saved = [int(p.parent.name[5:]) for p in s.root.glob("ckpt/lineage-*/step-*/shard-0")]
    s.need(saved and max(saved) == 60, f"the checkpoints on disk are {saved}")
    s.cli("restart", "--full", "--reason", "a test", "--yes", "--wait", 90)
    began = (
        min(
            r["n"]
            for r in s.need(
                until(lambda: [r for r in s.journal("step") if r["gen"] == 2], 30),
                "no step after the restart",
            )
        )
        - 1
    )
    return began < 60, f"step 60 is complete on disk, and the full restart began at step {began}"


main(scenario)
