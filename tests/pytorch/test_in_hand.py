"""A script that keeps a part of a stream's item between steps is refused before a wrong step."""

import pytest

from tests.run.conftest import needs_torch

pytestmark = [pytest.mark.job, needs_torch]

SCRIPT = """
even, reader = int(sys.argv[1]), sys.argv[2]
torch.manual_seed(0), model.reset_parameters()
torch.manual_seed(job.replica)
stream = job.stream([torch.randn(8 if at < even else 9, 2) for at in range(99)])

def packed(rest=torch.empty(0, 2)):
    while True:
        while len(rest) < 8:
            rest = torch.cat([rest, next(stream)])
        rows, rest = (rest[:8], rest[8:]) if reader == "splits" else (rest, rest[:0])
        yield rows

batches = packed()
job.track(model, optimizer, own=[stream])
for step in job.steps(9):
    with step:
        model(torch.dropout(next(batches), 0.1, True)).square().sum().backward()
    note() if step.committed else None
"""


@pytest.mark.parametrize(("hosts", "even", "right_steps"), [(2, 0, 0), (2, 4, 5), (1, 0, 1)])
def test_a_generator_that_packs_items_is_refused(job, hosts, even, right_steps):
    done = job(SCRIPT, even, "splits", hosts=hosts)
    assert done.status == 1 and "keeps a part of an item between steps" in done.output
    assert max((note["step"] for note in done.notes), default=0) == right_steps


def test_one_that_keeps_nothing_is_not(job):
    done = job(SCRIPT, 4, "joins")
    assert done.status == 0 and "unverified, since" not in done.output
