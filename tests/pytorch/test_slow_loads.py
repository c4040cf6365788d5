"""No twin loads the state, so nothing shows how long a joiner's `load_state_dict` should take."""

import pytest

from tests.run.conftest import needs_torch

pytestmark = [pytest.mark.job, needs_torch]


def test_a_joiner_whose_load_outlasts_the_stall_limit_is_not_named(job):
    done = job(
        """
        if job.generation:
            note(generation=job.generation)
        if job.generation == 1:
            model.register_load_state_dict_post_hook(lambda *_: time.sleep(14))
        job.track(model, optimizer, counts)
        for step in job.steps(math.inf):
            with step:
                if (step.number, job.replica) == (3, 1):
                    die_once()
                model(torch.ones(2)).sum().backward()
            if until_whole(step, after=2):
                break
        """,
        flags=["--collective-timeout=10"],
    )
    assert [note["generation"] for note in done.notes if "generation" in note] == [1], done.output
    assert done.status == 0
