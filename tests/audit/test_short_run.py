"""The outside check, cut down to one tiny cluster."""

import importlib.util
import subprocess
import sys
from pathlib import Path

import pytest


@pytest.mark.processes
@pytest.mark.skipif(not importlib.util.find_spec("torch"), reason="its ranks need PyTorch")
def test_the_promises_hold_through_a_few_failures(tmp_path):
    options = ["--short", "--failures", "8", "--seed", "1", "--out", str(tmp_path / "run")]
    done = subprocess.run(
        [sys.executable, "-m", "audit", *options],
        cwd=Path(__file__).parents[2],
        capture_output=True,
        text=True,
    )
    assert done.returncode == 0, done.stdout + done.stderr
