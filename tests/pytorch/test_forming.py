"""A group across replicas that fails to form is tried again, with no word from a coordinator."""

import pytest

pytest.importorskip("torch")

pytestmark = pytest.mark.job

FAILS_TO_FORM = """
from firstfault.torch.transport import links

name = {"before its card": "bind", "after it": "_call"}[sys.argv[1]]
plain, failures = getattr(links, name), [*range(3)] if job.replica == 1 else []

def failing(*arguments):
    if failures:
        note(failure=failures.pop())
        raise RuntimeError("no route to this address")
    return plain(*arguments)

setattr(links, name, failing)
job.track(model, optimizer)
for step in job.steps(3, manual=True):
    with step:
        train(step)
        optimizer.step()
"""


@pytest.mark.parametrize("where", ["before its card", "after it"])
def test_the_twins_form_once_the_cause_has_passed(job, where):
    done = job(FAILS_TO_FORM, where, hosts=3)
    assert done.status == 0, done.output
    assert [note["failure"] for note in done.notes if "failure" in note] == [2, 1, 0]
    assert [note["members"] for note in done.notes if "members" in note] == [3, 3, 3]
    assert not done.told("Verdict")
    assert done.output.count("no route to this address") == 1
