"""A group across replicas that fails to form is tried again, with no word from a coordinator."""

import pytest

pytest.importorskip("torch")

pytestmark = pytest.mark.job

FAILS_TO_FORM = """
from firstfault.torch.transport.backends import Gloo

form, failures = Gloo._form, [*range(3)] if job.replica == 1 else []

def failing(self, exchange):
    is_due = hasattr(self, "_lanes") == (sys.argv[1] == "later lane")
    if is_due and failures:
        note(failure=failures.pop())
        raise RuntimeError("no route to this address")
    return form(self, exchange)

Gloo._form = failing
job.track(model, optimizer)
for step in job.steps(3, manual=True):
    with step:
        train(step)
        optimizer.step()
"""


@pytest.mark.parametrize("where", ["before its card", "later lane"])
def test_the_twins_form_once_the_cause_has_passed(job, where):
    done = job(FAILS_TO_FORM, where, hosts=3)
    assert done.status == 0, done.output
    assert [note["failure"] for note in done.notes if "failure" in note] == [2, 1, 0]
    assert [note["members"] for note in done.notes if "members" in note] == [3, 3, 3]
    assert not done.told("Verdict")
    assert done.output.count("no route to this address") == 1
