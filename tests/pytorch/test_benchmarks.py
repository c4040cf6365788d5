"""The benchmarks of a healthy step still run. Nothing here holds them to a time."""

import re
import subprocess
import sys
from pathlib import Path

import pytest

pytest.importorskip("torch")

pytestmark = pytest.mark.job
BENCHMARKS = Path(__file__).parents[2] / "benchmarks"


def output_of(name, flags):
    command = sys.executable, BENCHMARKS / name, *flags.split()
    done = subprocess.run(command, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    return done.stdout


def test_the_comparison_with_ddp_trains_a_model_that_has_the_kernels():
    flags = "--systems firstfault gloo --gpt 3m --replicas 2 --runs 1 --steps 2 --signal none"
    said = output_of("torchft/compare.py", f"{flags} --timeout 60")
    assert re.search(r"firstfault's step over DDP's: \d", said)


def test_the_checks_are_timed_with_and_without_their_kernels():
    assert len(re.findall(r"^all +\d", output_of("checks.py", "cpu 3m float32"), re.M)) == 2
