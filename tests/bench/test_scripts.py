"""Each script in benchmarks/ still runs to its end, at a small size. None is held to a time."""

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
    "crowded_cluster": ("{folder} --hosts 256", ""),
    "deciding_cost": ("256", ""),
    "frameworks": ("plain --ranks 2 --sequences 1 --steps 5 --rounds 1", "transformers"),
    "long_ledger": ("2000", ""),
    "lost_time": ("", ""),
    "many_posts": ("200", ""),
    "megatron_step": ("--ranks 2 --sequences 1 --steps 5 --rounds 1", "megatron"),
    "replicas": ("--replicas 2 --idle 0.05 --steps 2", "torch"),
    "restart": ("200", ""),
    "seal": ("0.01", "torch"),
    "sit_out_cost": ("", ""),
    "soak": ("2", ""),
    "staged_cluster": ("{folder} --hosts 64 --events 2000 --incidents 2", ""),
    "standby_options": ("", ""),
    "watch_cost": ("1", "torch"),
    "year": ("10", ""),
    "agent_cost": ("", ""),
}


@pytest.mark.parametrize("name", SMALL)
def test_it_runs_and_prints_figures(tmp_path, name):
    arguments, package = SMALL[name]
    if package and not find_spec(package):
        pytest.skip(f"needs {package}")
    script = ROOT / "benchmarks" / f"{name}.py"
    command = sys.executable, script, *arguments.format(folder=tmp_path / "made").split()
    environment = os.environ | {"PYTHONPATH": f"{ROOT}:{ROOT / 'src'}"}
    done = subprocess.run(
        command, cwd=ROOT, env=environment, capture_output=True, text=True, timeout=75
    )
    print(done.stdout)
    assert done.returncode == 0, done.stderr
    assert re.search(r"\d", done.stdout)
