"""Saving and copying the state, in whole jobs: what a checkpoint keeps, and who waits meanwhile."""

import pytest

from tests.run.conftest import needs_torch

pytestmark = [pytest.mark.job, needs_torch]


def test_a_checkpoint_keeps_the_mean_of_what_was_shared_just_after_its_step(job):
    done = job("""
        job.track(model, optimizer)
        for step in job.steps(18):
            with step:
                if step.number == 15 and not job.generation:
                    await_checkpoint(10)
                    die_once()
                model(torch.ones(2)).sum().backward()
            if step.committed and job.step == 10:
                job.share(score=job.replica + 1)
            if step.committed and step.shared:
                note(again=job.generation > 0, **step.shared)
    """)
    seen = {(note["again"], note["step"], note["score"]) for note in done.notes}
    assert (done.status, seen) == (0, {(False, 11, 1.5), (True, 11, 1.5)})


def test_a_hang_in_taking_the_state_for_a_checkpoint_is_named(job):
    done = job(
        """
        def hang(*_):
            is_saving = any(frame.name == "for_a_checkpoint" for frame in traceback.extract_stack())
            if is_saving and not job.generation:
                time.sleep(3600)

        import traceback
        model.register_state_dict_pre_hook(hang if job.replica == 0 else lambda *_: None)
        job.track(model, optimizer)
        for step in job.steps(15):
            with step:
                train(step)
        """,
        flags=["--collective-timeout=10"],
    )
    assert done.status == 0 and "node0" in done.told("Verdict")[0]


def test_a_replicas_ranks_wait_for_each_other_through_a_long_section(job):
    done = job("""
        gloo = torch.distributed.group.WORLD._get_backend(torch.device("cpu"))
        note(days=gloo.options._timeout.days)
        job.track(model, optimizer)
        for step in job.steps(1):
            with step:
                train(step)
    """)
    assert done.status == 0 and done.notes[0]["days"] == 24


@pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a joiner is in the step that it copies"
)
def test_survivors_train_on_while_a_joiner_loads_their_state(job):
    done = job(
        """
        def load_slowly(*_):
            before, give_up_s = os.path.getsize("notes"), time.monotonic() + 5
            while os.path.getsize("notes") < before + 200 and time.monotonic() < give_up_s:
                time.sleep(0.1)
            note(others_went_on=os.path.getsize("notes") >= before + 200)

        if job.generation:
            model.register_load_state_dict_post_hook(load_slowly)
        job.track(model, optimizer, counts)
        for step in job.steps(math.inf):
            with step:
                if (step.number, job.replica) == (3, 1):
                    die_once()
                model(torch.ones(2)).sum().backward()
            note()
            if until_whole(step, after=2):
                break
    """,
        flags=["--no-sit-out"],
    )
    went_on = [note["others_went_on"] for note in done.notes if "others_went_on" in note]
    if done.status or not went_on:
        raise RuntimeError(done.output)
    assert all(went_on)
