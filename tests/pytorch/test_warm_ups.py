"""A new process's first attempt, in whole jobs: what it may take, and that nothing of it counts."""

import pytest

from tests.run.conftest import needs_torch

pytestmark = [pytest.mark.job, needs_torch]


def test_what_a_replacement_shares_in_its_warm_up_is_dropped(job):
    done = job("""
        job.track(model, optimizer, counts)
        for step in job.steps(math.inf):
            with step:
                if (step.number, job.replica) == (3, 1):
                    die_once()
                model(torch.ones(2)).sum().backward()
                step.reduce()
                if job.generation and model.bias.item() > -1:
                    job.share(of_untrained_weights=1)
                if step.number == 0:
                    model.bias.data.fill_(-2)
            if step.committed:
                note(shared=list(step.shared))
            if until_whole(step, after=2):
                break
    """)
    assert done.status == 0 and done.notes and not any(note["shared"] for note in done.notes)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a warm-up's weights are untrained")
def test_a_guard_on_the_gradient_does_not_end_a_replacements_loop(job):
    done = job("""
        job.track(model, optimizer, counts)
        for step in job.steps(math.inf):
            with step:
                if (step.number, job.replica) == (3, 1):
                    die_once()
                (model(torch.zeros(2)) - 100).square().sum().backward()
                step.reduce()
                if (step.number or job.generation) and model.bias.grad.abs().item() > 150:
                    note(diverged=True)
                    break
                model.bias.data.fill_(100)
            notes = open("notes").read() if os.path.exists("notes") else ""
            if until_whole(step, after=2) or "diverged" in notes:
                break
    """)
    assert not done.notes


def test_a_start_may_take_its_time_out_and_a_warm_up_what_the_first_attempt_took(job):
    done = job(
        """
        def allowed_s():
            return max(job._runtime.tracker._section_ends_s, default=0) - time.monotonic()

        note(at="start", allowed_s=allowed_s())
        job.track(model, optimizer, counts)
        for step in job.steps(math.inf):
            with step:
                if (step.number, job.replica) == (3, 1):
                    die_once()
                in_passes_s = allowed_s()
                time.sleep(6 * (step.number == 0 and not job.generation))
                model(torch.ones(2)).sum().backward()
            note(at="step" if step.committed else "warm-up", allowed_s=in_passes_s, new=job.generation)
            if until_whole(step, after=2):
                break
        """,
        flags=["--startup-timeout=7200"],
    )
    starts = [note["allowed_s"] for note in done.notes if note["at"] == "start"]
    warm_up = next(note for note in done.notes if note.get("new"))
    assert done.status == 0 and min(starts) > 3600 and 1 < warm_up["allowed_s"] < 1000
    assert max(note["allowed_s"] for note in done.notes if note["at"] == "step") < 1000


@pytest.mark.parametrize("dies", ["in its passes", "after reduce()"])
def test_what_a_warm_up_gives_to_own_state_is_dropped(job, dies):
    done = job(
        """
        carried = firstfault.torch.Counts(is_trained=True)
        job.track(model, optimizer, counts, own=[carried])
        for step in job.steps(math.inf):
            with step:
                found, dies = carried.is_trained, (step.number, job.replica) == (4, 1)
                model(torch.ones(2)).sum().backward()
                die_once() if dies and sys.argv[1] == "in its passes" else None
                step.reduce()
                die_once() if dies else None
                if step.number == 0:
                    model.bias.data.fill_(-2)
                carried.is_trained, carried.step = model.bias.item() < -1, step.number
            if step.committed:
                note(found=found)
            if until_whole(step, after=4):
                break
        """,
        dies,
    )
    assert done.status == 0 and {note["found"] for note in done.notes} == {True}


@pytest.mark.parametrize(
    "count",
    [
        "1 + 2 * (step.number > 4)",
        pytest.param(
            "1 + 2 * (model.bias.item() < -1)",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="it has no weights"),
        ),
    ],
)
def test_a_warm_up_leaves_the_scripts_generator_where_the_last_batch_did(job, count):
    done = job(
        """
        def items(place):
            for item in range(place.at, 10**6):
                place.at = item + 1
                yield item

        job.track(model, optimizer, counts, own=[place := firstfault.torch.Counts(at=0)])
        reader = items(place)
        for step in job.steps(math.inf):
            with step:
                read = [next(reader) for _ in range(eval(sys.argv[1]))]
                if (step.number, job.replica) == (5, 1):
                    die_once()
                model(torch.ones(2)).sum().backward()
                step.reduce()
                model.bias.data.fill_(-2)
            if step.committed and job.replica == 1:
                note(read=read)
            if until_whole(step, after=5):
                break
        """,
        count,
        flags=["--no-sit-out"],
    )
    read = [item for note in done.notes for item in note["read"]]
    assert done.status == 0 and len(read) > 10 and read == list(range(len(read)))
