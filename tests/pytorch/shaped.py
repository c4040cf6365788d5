"""Runs a script with cues under torchrun or as an elastic job. Each rank saves `end-RANK`."""

import os
import subprocess
import sys
from pathlib import Path

import torch

from tests.run.conftest import Run

PATIENCE_S = 400


def _options(folder):
    folder.mkdir(exist_ok=True)
    path = os.pathsep.join([str(Path(__file__).parent), os.environ.get("PYTHONPATH", "")])
    more = {"PYTHONPATH": path, "XDG_CONFIG_HOME": str(folder), "OMP_NUM_THREADS": "1"}
    return {"cwd": folder, "env": os.environ | more}


def _ends(folder, ranks):
    return [torch.load(folder / f"end-{rank}") for rank in range(ranks)]


def plain(folder, ranks, script, *arguments):
    torchrun = [sys.executable, "-m", "torch.distributed.run", f"--nproc-per-node={ranks}"]
    command = [*torchrun, "--standalone", "--local-addr=127.0.0.1", script, "plain", *arguments]
    subprocess.run(command, check=True, timeout=PATIENCE_S, **_options(folder))
    return _ends(folder, ranks)


def elastic(folder, ranks, flags, script, *arguments, status=0):
    """With one rank on each host. Every cue must have come, and every check have been on."""
    options = _options(folder)
    command = ["--elastic", f"--local-hosts={ranks}", "--spares=2", *flags, script, *arguments]
    run = Run(folder / f"run{len(list(folder.glob('run*')))}", command, **options)
    try:
        assert run.process.wait(PATIENCE_S) == status
    finally:
        run.end()
        print(run.output)
    if not status:
        assert "unverified, since" not in run.output and "differed" not in run.output
        for _, where, rank, step in (each.split(":") for each in arguments if ":" in each):
            assert list(folder.glob(f"cued-{where}-{rank}-{step}"))
        run.ends = _ends(folder, ranks)
    return run


def assert_alike(ours, theirs, within):
    """A replacement has logged only the steps that it was there for."""
    for (state, log), (right_state, right_log) in zip(ours, theirs, strict=True):
        torch.testing.assert_close(state, right_state, rtol=0, atol=within)
        wanted = {step: right_log[step] for step in log}
        torch.testing.assert_close(log, wanted, rtol=10 * within, atol=0)
        assert log
