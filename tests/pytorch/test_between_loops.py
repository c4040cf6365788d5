"""A rank that is suspended outside a loop holds up no twin, and loses none of its lines."""

import pytest

pytest.importorskip("torch")

pytestmark = pytest.mark.job

# Replica 1 is woken only once its twin has gone on without it.
SCRIPT = """
from cues import cue
job.track(model, optimizer)
for total in job.phases([3, 9]):
    for step in job.steps(total):
        with step:
            model(torch.ones(2) * step.batch).sum().backward()
        if step.committed:
            note(members=list(step.members), number=step.number)
            cue("after", step.number)
    cue("between", total)
    if (total, job.replica) == (9, 0) and "stop:between:1:9" in sys.argv:
        wait_for(lambda: view().healing)
        cue("end", total)
note(digest=job.digest(), generation=job.generation)
"""


def ends(done):
    found = [(note["digest"], note["generation"]) for note in done.notes if "digest" in note]
    return done.status, len(found), len(set(found))


def test_a_replica_that_is_suspended_between_loops_sits_out_and_comes_back(job):
    done = job(SCRIPT, "stop:between:1:3", "wake:after:0:4", "await:after:0:5")
    members = {note["number"]: note["members"] for note in done.notes if "members" in note}
    assert (members[3], members[8]) == ([0], [0, 1]) and not done.told("Plan")
    assert ends(done) == (0, 2, 1)


def test_one_that_is_suspended_after_the_last_loop_still_runs_its_last_lines(job):
    done = job(SCRIPT, "stop:between:1:9", "wake:end:0:9")
    assert ends(done) == (0, 2, 1) and not done.told("Plan")
