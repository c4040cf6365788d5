"""What the checks cost a healthy job in passes: one at each patrol, and none at a checkpoint."""

from collections import Counter

import pytest

pytest.importorskip("torch")

pytestmark = pytest.mark.job

SCRIPT = """
from cues import has
firstfault.rank.numbers.review.PATROL_STEPS = 8
noise = torch.Generator().manual_seed(job.replica)
job.track(model, optimizer, own=[noise])
for step in job.steps(12, global_batches=7 if has("global") else None):
    with step:
        for batch in step.work if has("global") else [step.batch]:
            x = torch.nn.functional.dropout(torch.rand(8, 2, generator=noise) + batch % 3)
            model(x).square().mean().backward()
    note(number=step.number)
"""


@pytest.mark.parametrize("how", ["plain", "global"])
def test_a_patrol_takes_one_more_pass_and_a_checkpoint_none(job, how):
    done = job(SCRIPT, how, hosts=3)
    assert done.status == 0 and "unverified" not in done.output
    for replica in range(3):
        passes = Counter(each["number"] for each in done.notes if each["replica"] == replica)
        assert {number: count for number, count in passes.items() if count > 1} == {0: 3, 8: 2}


def test_a_control_is_alike_in_all_though_the_first_replica_has_never_counted(job):
    """It is away from the job's first step, and its witness is the step before a patrol."""
    script = """
        noise = torch.Generator().manual_seed(job.replica)
        job.track(model, optimizer, own=[noise])
        firstfault.rank.numbers.review.PATROL_STEPS = 1
        for step in job.steps(6):
            with step:
                die_once() if job.replica == 0 else None
                await_return() if step.number == 1 else None
                model(torch.rand(8, 2, generator=noise) + step.batch).square().mean().backward()
    """
    done = job(script, hosts=3)
    assert done.status == 0 and "unverified" not in done.output and len(done.told("Verdict")) == 1
