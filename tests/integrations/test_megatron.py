"""Real Megatron-Core on the CPU, with a batch that ramps, against its own step under torchrun."""

import json
from importlib.util import find_spec

import pytest

torch = pytest.importorskip("torch")

from tests.integrations.trainers import under_ddp, under_firstfault  # noqa: E402

pytestmark = [
    pytest.mark.job,
    pytest.mark.skipif(not find_spec("megatron"), reason="needs the megatron extra"),
]

SCRIPT = "with_megatron.py"
ROUNDING = 2e-5  # Adam moves each weight by up to 3e-3 a step


def compare(ours, theirs, ranks):
    """The reference has one replica's ranks, so that it shards its optimizer alike."""
    width = len(list(theirs.glob("end-*")))
    for rank in range(ranks):
        state, log = torch.load(ours / f"end-{rank}")
        right_state, right_log = torch.load(theirs / f"end-{rank % width}")
        torch.testing.assert_close(state, right_state, rtol=0, atol=ROUNDING)
        wanted = {step: right_log[step] for step in log}  # a replacement has missed some
        torch.testing.assert_close(log, wanted, rtol=10 * ROUNDING, atol=0)
        assert log


def saved(folder):
    from torch.distributed import checkpoint

    kinds = checkpoint.FileSystemReader(folder).read_metadata().state_dict_metadata.items()
    state = {name: torch.empty(kind.size) for name, kind in kinds if hasattr(kind, "size")}
    checkpoint.load(state, checkpoint_id=folder, no_dist=True)
    assert any("exp_avg" in name for name in state)
    return state


def test_the_distributed_optimizer_through_faults_from_and_to_megatrons_checkpoint(tmp_path):
    theirs, settings = tmp_path / "theirs", ("sharded", "overlap")
    under_ddp(theirs, SCRIPT, *settings, "steps=2", f"save={tmp_path / 'first'}", ranks=2)
    settings += (f"load={tmp_path / 'first'}",)
    cues = "kill:pass:1:2", "await:pass:2:8", "pause:pass:2:11", "await:pass:0:14"
    cues += "kill 15:after:0:20", "kill 15:after:2:20"
    ours = under_firstfault(
        tmp_path / "ours", SCRIPT, *settings, *cues, "save=last", ranks=4, shape=["--tp=2"]
    )
    compare(ours, under_ddp(theirs, SCRIPT, *settings, "save=last", ranks=2), 4)
    torch.testing.assert_close(saved(ours / "last"), saved(theirs / "last"), rtol=0, atol=ROUNDING)


def test_an_interleaved_pipeline_with_the_loss_for_each_token_and_a_standby(tmp_path):
    settings, cues = ("pp=2", "chunks=2", "per-token"), ("kill:pass:1:3", "await:pass:2:11")
    ours = under_firstfault(
        tmp_path / "ours", SCRIPT, *settings, *cues, ranks=2, standby=1, shape=["--pp=2"]
    )
    compare(ours, under_ddp(tmp_path / "theirs", SCRIPT, *settings, ranks=2), 4)


def test_a_running_pipeline_takes_a_lost_share_with_no_second_round(tmp_path):
    settings = "pp=2", "sharded", "overlap", "steps=12"
    cues = "kill:pass:2:7", "grant:pass:0:7", "grant:pass:4:7", "await:pass:0:9"
    ours = under_firstfault(tmp_path / "ours", SCRIPT, *settings, *cues, ranks=6, shape=["--pp=2"])
    compare(ours, under_ddp(tmp_path / "theirs", SCRIPT, *settings, ranks=2), 6)
    for rank in (0, 1, 4, 5):
        assert json.loads((ours / f"work-{rank}").read_text())["7"] == {"passes": 4, "rounds": 1}


def test_a_save_after_a_break_is_of_one_step_and_a_rerun_may_change_the_microbatch(tmp_path):
    ours, settings = tmp_path / "ours", ("sharded", "overlap")
    shape = {"ranks": 2, "shape": ["--tp=2"]}
    under_firstfault(ours, SCRIPT, *settings, "break=7", "save=left", **shape)
    theirs = under_ddp(tmp_path / "theirs", SCRIPT, *settings, "steps=7", "save=left", ranks=2)
    torch.testing.assert_close(saved(ours / "left"), saved(theirs / "left"), rtol=0, atol=ROUNDING)
    under_firstfault(ours, SCRIPT, *settings, "micro=4", "steps=9", **shape)
    state, log = torch.load(ours / "end-0")
    assert log[9][2] == state["samples"] == 6 * 8 + 3 * 16 and 1 not in log
