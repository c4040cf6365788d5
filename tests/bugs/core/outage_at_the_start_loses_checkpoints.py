"""Coordinators are unreachable from a job's start-up on. It trains and saves, its writer dies, and it restarts from step 0.

The coordinators are cut off while the ranks load. The job saves steps 20, 40 and 60. h0, which writes them, loses power,
and 12 s later so does h1. 5 s later the coordinators are back. --control: they are cut off just after the first step.
Only the job's file can tell them of the folder. --unnamed: it does not. Those files could then be from after the plan,
so no plan may load them. The job must train no step, say why, and resume from the last once an operator starts it.
"""

import sys
import time

from lab import main, now, until


def scenario(s, control):
    is_unnamed = "--unnamed" in sys.argv
    job = "" if is_unnamed else f'checkpoints = "{s.root}/ckpt"'
    s.build(n=3, dp=2, pp=1, spares=2, timeout=30, job=job)
    s.order("all", "await", path=str(s.root / "go"), when="join", new=True)
    s.up(wait=False)
    s.need(until(lambda: len(s.journal("start")) == 2, 60), "no ranks")
    if control:
        (s.root / "go").touch()
        s.need(until(lambda: s.records("Healed"), 90), "no first step")
    s.isolate("cs", s.cs, "mgmt")
    (s.root / "go").touch()
    s.need(until(lambda: any(r["n"] >= 70 for r in s.journal("step")), 120, 1), "too few steps")
    s.power_off("h0")
    time.sleep(12)
    s.power_off("h1")
    time.sleep(5)
    shards = {f: f.read_bytes() for f in (s.root / "ckpt").glob("lineage-*/step-*/shard-0")}
    saved = sorted(int(f.parent.name[5:]) for f in shards)
    t = now()
    s.heal("cs")
    if is_unnamed and not control:
        until(lambda: s.journal("step", t) or s.status().get("condition") == "ended", 200, 1)
        why = s.status().get("failure") or ""
        if s.journal("step", t) or f"step {saved[-1]}" not in why:
            return True, f"the folder had steps {saved}; the job was not held for them: {why}"
        s.need(not s.cli("start", "--wait", 0)[0], "`start` was refused")
    first = (
        s.need(until(lambda: s.journal("step", t), 200, 1), "the job did not train again")[0]["n"]
        - 1
    )
    seen = f"the folder had steps {saved}; the job went on from step {first}"
    if is_unnamed and not control:
        are_whole = all(f.exists() and f.read_bytes() == data for f, data in shards.items())
        return first != saved[-1] or not are_whole, f"{seen}; those files are whole: {are_whole}"
    return first < saved[-1], seen


main(scenario, limit_s=450)
