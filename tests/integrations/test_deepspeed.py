"""The worked example for DeepSpeed, with the real package."""

import json
import re
from importlib.util import find_spec
from pathlib import Path

import pytest

torch = pytest.importorskip("torch")

from tests.pytorch.shaped import elastic, plain  # noqa: E402

pytestmark = [
    pytest.mark.job,
    pytest.mark.skipif(not find_spec("deepspeed"), reason="needs DeepSpeed"),
]

SCRIPT = Path(__file__).with_name("with_deepspeed.py")


def test_zero_trains_the_batches_that_counted_through_a_kill_and_a_restart(tmp_path):
    faults = "kill:pass:1:3", "await:pass:2:15", "kill 20:pass:0:22", "kill 20:pass:2:22"
    run = elastic(tmp_path / "ours", 4, ["--shard=2"], SCRIPT, "stage2", *faults)
    assert "replica 0 has rejoined" in run.output and "step 20 gives the same update" in run.output
    used = dict(re.findall(r"step (\d+) on (\[.*\])", run.output))
    (tmp_path / "batches").write_text(str([json.loads(used[str(step)]) for step in range(1, 25)]))
    (theirs,) = plain(tmp_path / "theirs", 1, SCRIPT, "stage2")
    torch.testing.assert_close(run.ends[0], theirs, rtol=0, atol=1e-5)


@pytest.mark.parametrize(
    ("mistake", "advice"),
    [
        ("no-buffers", "found no gradient to average. If a framework keeps them outside .grad"),
        ("no-optimizer", "holds the tensors in AdamW.state, so a restart would lose them"),
    ],
)
def test_a_mistake_gets_the_right_advice(tmp_path, mistake, advice):
    assert advice in elastic(tmp_path, 2, [], SCRIPT, "stage1", mistake, status=1).output
