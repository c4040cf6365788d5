"""Under DTensor's tensor parallelism, a gradient need not be placed as its parameter is."""

import re

import pytest

from tests.run.conftest import needs_torch, run, script  # noqa: F401

pytestmark = [pytest.mark.job, needs_torch]

TRAIN = """
import copy, sys, torch, firstfault.torch
from torch.distributed.device_mesh import init_device_mesh
from torch.distributed.tensor import Replicate, Shard, parallel

job = firstfault.torch.join(sys.argv[1])
torch.manual_seed(0)
model = torch.nn.Sequential(torch.nn.Embedding(8, 4), torch.nn.LayerNorm(4), torch.nn.Linear(4, 8))
alone = copy.deepcopy(model)
plan = {
    "0": parallel.RowwiseParallel(input_layouts=Replicate(), output_layouts=Shard(1)),
    "1": parallel.SequenceParallel(),
    "2": parallel.ColwiseParallel(input_layouts=Shard(1), output_layouts=Replicate()),
}
parallel.parallelize_module(model, init_device_mesh("cpu", (2,)), plan)
optimizer, its_optimizer = (torch.optim.SGD(each.parameters(), 0.1) for each in (model, alone))

def backward(model, batch, weight=1):
    for half in torch.randint(8, (2, 3, 4), generator=torch.Generator().manual_seed(batch)):
        (model(half).square().mean() * weight).backward()

job.track(model, optimizer, ignore=["alone", "its_optimizer"])
for step in job.steps(5):
    with step:
        backward(model, step.batch)
    if not step.committed:
        continue
    for batch in step.batches.values():
        backward(alone, batch, 1 / len(step.batches))
    its_optimizer.step()
    its_optimizer.zero_grad()
pairs = zip(model.parameters(), alone.parameters())
print("off by", max((own.full_tensor() - other).abs().max().item() for own, other in pairs))
"""


def test_replicated_and_partial_gradients_of_sharded_layers_are_averaged(run, tmp_path):  # noqa: F811
    shape = "--local-hosts=2", "--nproc-per-node=2", "--tp=2", "--max-restarts=0"
    job = run("--elastic", *shape, script(tmp_path, TRAIN), tmp_path / "checkpoints")
    assert job.wait() == 0
    errors = list(map(float, re.findall(r"off by (\S+)", job.output)))
    assert len(errors) == 4 and max(errors) < 1e-6
