"""Runs a scenario on real coordinators and agents, with simulated ranks of one to a host."""

import json
import subprocess
import sys
import tempfile
from pathlib import Path

CONTROL = "--control" in sys.argv


def fault(kind, target, at_s, **more):
    keys = dict(id=f"{kind}.{target}", kind=kind, target=[target], at_s=at_s, **more)
    return "[[fault]]\n" + "".join(f"{key} = {json.dumps(x)}\n" for key, x in keys.items())


def run(duration_s, faults, packs=2, **job):
    """Returns outcome.json. Steps take 10 s and the time-out is 600 s, as in the main job."""
    root = Path(tempfile.mkdtemp(prefix="limits-"))
    job = {"tp": 1, "ranks_per_host": 1, "coordinators": 3} | job
    (root / "job.toml").write_text(
        f"seed = 81\nduration_s = {duration_s}\n[job]\n"
        + "".join(f"{key} = {json.dumps(value)}\n" for key, value in job.items())
        + "[timing]\nstep_s = 10.0\ncollective_timeout_s = 600.0\nresync_s = 20.0\n"
        + "".join(faults)
    )
    command = ["firstfault", "sim", "run", "job.toml", "--packs", str(packs), "--out", "out"]
    subprocess.run(command, cwd=root, timeout=560)
    path = root / "out/outcome.json"
    outcome = json.loads(path.read_text()) if path.exists() else {}
    if not outcome.get("steps_at_s"):
        print("set-up failed: the job did not train")
        sys.exit(2)
    return outcome


def named_after_s(outcome, host, at_s):
    """From then to the first verdict that names it, or None."""
    return next((v["at_s"] - at_s for v in outcome["verdicts"] if host in v["hosts"]), None)


def conclude(showed, seen):
    print(("BUG: " if showed else "ok: ") + seen)
    sys.exit(int(bool(showed)))
