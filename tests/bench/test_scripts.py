"""The scripts in benchmarks/ still run, at a small size if they have one. None is held to a time."""

import os
import re
import subprocess
import sys
from importlib.util import find_spec
from pathlib import Path

import pytest

pytestmark = pytest.mark.job
ROOT = Path(__file__).parents[2]

# Arguments, and the package that it needs. tests/pytorch/test_benchmarks.py has two more.
SMALL = {
    "analyze_accuracy": ("--runs 4", ""),
    "analyze_dumps": ("--dp 2", ""),
    "deciding_cost": ("256", ""),
    "frameworks": ("plain --ranks 2 --sequences 1 --steps 5 --rounds 1", "transformers"),
    "long_ledger": ("5000", ""),
    "many_posts": ("200", ""),
    "megatron_step": ("--ranks 2 --sequences 1 --steps 5 --rounds 1", "megatron"),
    "overlapping_faults": ("256 --faults 4 --slowdown 0", ""),
    "replicas": ("--replicas 2 --idle 0.05 --steps 2", "torch"),
    "restart": ("200", ""),
    "seal": ("0.01", "torch"),
    "sit_out_cost": ("", ""),
    "soak": ("2", ""),
    "year": ("10", ""),
}


@pytest.mark.parametrize("name", SMALL)
def test_it_runs_and_prints_figures(name):
    arguments, package = SMALL[name]
    if package and not find_spec(package):
        pytest.skip(f"needs {package}")
    script = ROOT / "benchmarks" / f"{name}.py"
    command = sys.executable, script, *arguments.split()
    environment = os.environ | {"PYTHONPATH": f"{ROOT}:{ROOT / 'src'}"}
    done = subprocess.run(command, cwd=ROOT, env=environment, capture_output=True, text=True)
    print(done.stdout)
    assert done.returncode == 0, done.stderr
    assert re.search(r"\d", done.stdout)


def test_those_that_have_no_small_size_still_find_what_they_import():
    pytest.importorskip("torch")
    names = {each.stem for each in (ROOT / "benchmarks").glob("*.py")} - SMALL.keys()
    imports = ", ".join(f"benchmarks.{name}" for name in sorted(names))
    subprocess.run([sys.executable, "-c", f"import {imports}"], cwd=ROOT, check=True)
