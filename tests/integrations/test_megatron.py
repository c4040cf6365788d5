"""Real Megatron-Core on the CPU. Its oracle is Megatron's own step under torchrun."""

from importlib.util import find_spec
from pathlib import Path

import pytest

pytest.importorskip("torch")

from tests.pytorch.shaped import assert_alike, elastic, plain

pytestmark = [
    pytest.mark.job,
    pytest.mark.skipif(not find_spec("megatron"), reason="needs the megatron extra"),
]

SCRIPT = Path(__file__).with_name("with_megatron.py")
ROUNDING = 2e-5  # Adam moves each weight by up to 3e-3 a step


def faults(other):
    """The first replica dies and returns. Then it dies with that rank of the other."""
    return (
        "kill:pass:1:3",
        f"await:pass:{other}:11",
        "kill 15:after:0:18",
        f"kill 15:after:{other}:18",
    )


def test_tensor_and_pipeline_parallelism_through_a_kill_and_a_restart(tmp_path):
    settings = "tp=2", "pp=2", "chunks=2", "per-token"
    run = elastic(tmp_path / "ours", 8, ["--tp=2", "--pp=2"], SCRIPT, *settings, *faults(4))
    theirs = plain(tmp_path / "theirs", 8, SCRIPT, *settings)
    assert_alike(run.ends, [theirs[rank] for rank in (0, 1, 4, 5, 2, 3, 6, 7)], ROUNDING)
    assert "replica 0 has rejoined" in run.output and "gives the same update" in run.output


def test_experts_and_the_distributed_optimizer_through_a_kill_and_a_restart(tmp_path):
    settings = "ep=2", "sharded", "overlap"
    run = elastic(tmp_path / "ours", 4, ["--ep=2", "--shard=2"], SCRIPT, *settings, *faults(2))
    theirs = plain(tmp_path / "theirs", 2, SCRIPT, *settings)  # so that it shards as a world does
    assert_alike(run.ends, theirs * 2, ROUNDING)
    assert "replica 0 has rejoined" in run.output and "gives the same update" in run.output


def test_dropout_main_weights_and_the_loss_scale_are_as_with_no_fault(tmp_path):
    settings = "fp16", "sharded", "dropout"
    run = elastic(tmp_path / "faulty", 2, [], SCRIPT, *settings, *faults(1))
    assert_alike(run.ends, elastic(tmp_path / "healthy", 2, [], SCRIPT, *settings).ends, ROUNDING)
    assert 0 < run.ends[0][0]["samples"] < 24 * 16  # some steps have overflowed


def test_a_setting_that_cannot_work_is_refused_by_name(tmp_path):
    run = elastic(tmp_path, 1, [], SCRIPT, "sharded", "overlap", "overlap-gather", status=1)
    assert "cannot run Megatron with overlap_param_gather" in run.output
    assert not run.told("Verdict")
