"""The batch script, with stand-ins for Slurm's programs and for the cluster."""

import json
import os
import subprocess
import sys
from pathlib import Path

import pytest

from firstfault.config.job import load_job
from tests.operator.staged import run, until

SCRIPT = Path(__file__).parents[2] / "deploy/slurm/train.sbatch"
PROGRAMS = {
    "scontrol": "seq -f gpu%02g 34",
    "squeue": "echo 7",
    "srun": "exec /bin/sleep 60",
    "sleep": "echo >>waiting; exec /bin/sleep 0.1",
    "firstfault": 'case $1 in status) cat status.json ;; *) echo "$@" >>calls ;; esac',
}


def stage(folder, job_id, **status):
    """Returns the script's environment."""
    for name, body in PROGRAMS.items():
        (folder / name).write_text(f"#!/bin/sh\n{body}\n")
        (folder / name).chmod(0o755)
    shown = json.loads(run("status", "--json").stdout) | {"job": "slurm-7"} | status
    (folder / "status.json").write_text(json.dumps(shown, separators=(",", ":")))
    path = f"{folder}:{Path(sys.executable).parent}:{os.defpath}"
    return {"PATH": path, "SLURM_JOB_ID": str(job_id), "SLURM_JOB_NODELIST": "any"}


@pytest.mark.parametrize(
    ("status", "code", "reason"),
    [
        ({"condition": "held", "held": 'no spare for "gpu07"'}, 1, 'no spare for "gpu07"'),
        ({"condition": "ended", "headline": "The job has ended (failed): no disk"}, 1, "no disk"),
        ({"condition": "ended", "headline": "The job has ended (finished)."}, 0, ""),
    ],
)
def test_a_job_that_cannot_go_on_gives_up_its_allocation(url, tmp_path, status, code, reason):
    env = stage(tmp_path, 7, **status)
    ended = subprocess.run(["bash", SCRIPT], env=env, capture_output=True, text=True, timeout=60)
    assert ended.returncode == code and ended.stderr.strip().endswith(reason)
    assert ("stop --now" in (tmp_path / "calls").read_text()) == (status["condition"] == "held")


@pytest.mark.parametrize(("job_id", "stops"), [(7, True), (8, False)])
def test_a_cancelled_allocation_stops_its_own_job_and_no_other(url, tmp_path, job_id, stops):
    env = stage(tmp_path, job_id)
    with subprocess.Popen(["bash", SCRIPT], env=env) as script:
        until((tmp_path / "waiting").exists)
        script.terminate()
    assert ("stop --now" in (tmp_path / "calls").read_text()) == stops
    job = load_job(tmp_path / f"job-{job_id}.toml")
    assert (job.dp, job.spares) == (8, ("gpu33", "gpu34"))
