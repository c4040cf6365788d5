"""After the writer's replica is replaced, a job with a standby forgets its checkpoints.

Steps 40 and 80 are saved. Replica 0's rank is killed, or with --evict its host is evicted, and the
job is whole again long before step 120. `status` must still list both, and `rollback 40` must work.
--control replaces replica 1, which does not write.
"""

import signal
import sys

from lab import main, now, until


def scenario(s, control):
    s.build(
        n=3,
        dp=2,
        pp=1,
        standby=1,
        spares=2,
        timeout=600,
        script={"batches": 2, "pass_s": 0.1, "every": 40},
    ).up()
    s.order("all", "slow", s=1, since=82)  # so that the next checkpoint is far off
    s.need(
        until(lambda: s.status().get("checkpoints") == [80, 40], 120),
        "two checkpoints are not listed",
    )
    host, began = "h1" if control else "h0", now()
    s.act("evict", hosts=[host]) if "--evict" in sys.argv else s.signal(
        s.ranks(host), signal.SIGKILL
    )
    s.need(
        until(lambda: s.plans(began), 60)
        and until(lambda: s.records("Healed", began), 90)
        and s.whole(60),
        "it did not heal",
    )
    healed = s.status()["step"]
    s.need(until(lambda: s.status()["step"] >= healed + 6, 60), "it does not train")
    status, saved = s.status(), sorted(p.name for p in (s.root / "ckpt/lineage-0").glob("step-*"))
    s.need(status["step"] < 120, "the next checkpoint came too soon")
    code, said = s.cli("rollback", 40, "--yes", "--wait", 0)
    seen = f"{status['condition']} at step {status['step']}; the folder has {saved}; status lists {status['checkpoints']}; `rollback 40` gave {code}"
    return code or 40 not in status["checkpoints"], seen + (f": {said.strip()}" if code else "")


main(scenario)
