"""`firstfault.torch` with its model on a GPU that runs behind the CPU, and on real NCCL."""

import pytest

torch = pytest.importorskip("torch")

from tests.pytorch.test_loops import ENDLESS, assert_trained_rightly, loop, spans  # noqa: E402, F401
from tests.pytorch.test_transformer import FAULTS, train  # noqa: E402
from tests.run.conftest import run, script, until  # noqa: E402, F401

pytestmark = [
    pytest.mark.job,
    pytest.mark.skipif(not torch.cuda.is_available(), reason="needs a GPU"),
]


@pytest.mark.parametrize("stream", ["own stream", "inner stream"])
def test_a_partial_restart_on_a_side_stream_trains_rightly(loop, stream):  # noqa: F811
    flags = ["--local-hosts=2", "--spares=1"]
    job = loop(ENDLESS, "cuda", stream, "kill", "until whole", flags=flags)
    assert job.blamed == ["node1"]
    assert_trained_rightly(job)


def test_a_checkpoint_holds_the_update_that_a_side_stream_was_still_making(loop):  # noqa: F811
    first = loop(10, "cuda", "own stream")
    assert_trained_rightly(first)
    second = loop(10, "cuda", "own stream")
    assert spans(second) == [(None, 10)] * 2
    assert second.ends[0]["digest"] == first.ends[0]["digest"]


def test_a_pipeline_sends_tensors_from_a_side_stream(loop):  # noqa: F811
    job = loop(10, "cuda", "own stream", flags=["--local-hosts=4", "--pp=2"])
    assert job.blamed == []
    assert_trained_rightly(job, ranks=4)


def test_gradients_cross_replicas_over_nccl_in_order_with_a_side_stream(loop):  # noqa: F811
    job = loop(
        ENDLESS,
        "cuda",
        "nccl",
        "inner stream",
        "kill",
        "until whole",
        flags=["--local-hosts=2", "--spares=1"],
    )
    assert_trained_rightly(job)


ALL_FAULTS = {
    "none": [],
    **FAULTS,
    "stall": ["stall:passes:3:0:3", "stall:reduction:2:1:0"],
    "stop while forming": ["kill:passes:3:0:3", "stop:forming:3:1:0"],
}


@pytest.mark.parametrize("faults", ALL_FAULTS)
def test_a_pipeline_of_fsdp_stages_recovers_on_nccl(run, tmp_path, faults):  # noqa: F811
    ends = train(run, tmp_path / "checkpoints", ALL_FAULTS[faults])
    assert {end["backend"] for end in ends} == {"Nccl"}


def test_sharded_stages_recover_on_nccl(run, tmp_path):  # noqa: F811
    train(run, tmp_path / "checkpoints", ["kill:passes:5:0:3"], shards=2)


PROVES = """
import sys, torch, firstfault.torch
from firstfault.torch.checks import fused
torch.cuda.set_device(0)
torch.manual_seed(0)
job = firstfault.torch.join(sys.argv[1])
model = torch.nn.Linear(300, 300).cuda()
job.track(model, torch.optim.SGD(model.parameters()))
for step in job.steps(5):
    with step:
        model(torch.full([300], step.batch + 1.0).cuda()).sum().backward()
is_fused = (model.weight.device, torch.float32) in fused.PROVED
print("summed by", type(job._runtime.latest_group().backend).__name__, is_fused, flush=True)
"""


def test_nccl_and_the_kernels_prove_themselves_and_are_used(run, tmp_path):  # noqa: F811
    job = run("--elastic", "--local-hosts=2", script(tmp_path, PROVES), tmp_path / "saved")
    until(lambda: job.output.count("summed by ") >= 2)
    assert job.output.count("Nccl True") == 2, job.output
