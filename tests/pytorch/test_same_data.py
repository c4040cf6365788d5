"""Replicas whose samplers give equal batches, behind dropout."""

import pytest

pytest.importorskip("torch")

pytestmark = pytest.mark.job

SCRIPT = """
torch.manual_seed(job.replica)
rows, sampler = torch.arange(800.0).view(400, 2) / 800, job.sampler(400, 8)
job.track(model, optimizer)
for step in job.steps(6):
    with step:
        model(torch.nn.functional.dropout(rows[eval(sys.argv[1])])).square().sum().backward()
"""


def test_a_sampler_that_is_read_by_the_steps_number_is_refused(job):
    done = job(SCRIPT, "sampler[step.number]")
    assert done.status == 1 and "all replicas read the same data" in done.output


@pytest.mark.parametrize(
    "chosen",
    ["sampler[step.number][job.replica :: 2]", "sampler[0] + torch.randint(400, [8]).tolist()"],
)
def test_but_not_if_each_replica_trains_on_other_samples(job, chosen):
    assert job(SCRIPT, chosen).status == 0
