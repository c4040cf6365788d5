"""Real replicas of several hosts, in which one rank's error reaches the others' gradients."""

from pathlib import Path

import pytest

pytest.importorskip("torch")

pytestmark = pytest.mark.job

LOOP = """
optimizer = torch.optim.SGD(model.parameters(), 0.01)
job.track(model, optimizer)
for step in job.steps(math.inf):
    with step:
        is_broken = step.number >= 4 and job.host == sys.argv[1]
        passes(step.batch)
        time.sleep(0.05)
    if step.committed and len(step.members) < job.replicas:
        break
"""

# The last stage spoils only what it sends back, so its own gradient is right.
BACKWARD = f"""
import torch.distributed as dist
sys.path.insert(0, {str(Path(__file__).parents[2] / "examples")!r})
from train import Stage, forward_backward, read_batch
model = Stage(job.tensor_group, job.pipeline_group)
dist.send = lambda x, **to: dist.isend(x * (1000 if is_broken else 1), **to).wait()
passes = lambda batch: forward_backward(model, read_batch(batch))
"""

# DTensor waits for its collectives in C++.
DTENSOR = """
from torch import nn
from torch.distributed.device_mesh import DeviceMesh
from torch.distributed.tensor.parallel import ColwiseParallel, RowwiseParallel, parallelize_module
torch.manual_seed(0)
model = nn.Sequential(*(nn.Linear(8, 8) for _ in range(4)))
plan = {str(at): RowwiseParallel() if at % 2 else ColwiseParallel() for at in range(4)}
parallelize_module(model, DeviceMesh.from_group(job.tensor_group, "cpu"), plan)
model[2].register_forward_hook(lambda _, __, y: y * (math.nan if is_broken else 1))
draw = lambda batch: torch.randn(16, 8, generator=torch.Generator().manual_seed(batch))
passes = lambda batch: model(draw(batch)).square().mean().backward()
"""


@pytest.mark.parametrize(
    ("model", "shape", "began"),
    [
        (BACKWARD, "--pp=2", "rank 3 at step 4, batch 13, in "),
        (DTENSOR, "--tp=2", "rank 3 at step 4, batch 13, in 0.weight"),
    ],
    ids=["sent back to the first stage", "in a tensor group"],
)
def test_only_the_host_where_the_error_began_is_named(job, model, shape, began):
    done = job(model + LOOP, "node3", hosts=6, flags=[shape])
    (verdict,) = done.told("Verdict")
    assert f"attributed node3: node3 computes wrong gradients: {began}" in verdict
    assert "rank 2's gradient for batch 13 of step 4 is wrong" in done.output
    assert done.status == 0
