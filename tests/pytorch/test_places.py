"""Scripts of several loops, as whole jobs: a new process comes to the place where its job is."""

import pytest

from tests.run.conftest import needs_torch

pytestmark = [pytest.mark.job, needs_torch]


def test_a_replacement_waits_to_see_which_loop_comes_next(job):
    done = job("""
        counts = firstfault.torch.Counts(epochs=0)
        job.track(model, optimizer, counts)
        for epoch in job.phases(range(1, 9)):
            for step in job.steps(5 * epoch):
                with step:
                    train(step, task="first", always=True)
            counts.epochs += 1
            if counts.epochs == 2:
                time.sleep(0.5)
                die_once() if job.replica == 1 else time.sleep(10)
                break
        for step in job.steps(20):
            with step:
                train(step, task="second", always=True)
        note(task="end")
    """)
    late = [note for note in done.notes if note["step"] >= 10]
    assert done.status == 0 and {note["task"] for note in late} == {"second", "end"}
    assert sorted(note["replica"] for note in late if note["task"] == "end") == [0, 1]
    assert len(done.told("Verdict")) == 1


def test_a_restart_does_not_export_an_earlier_stage_again_with_later_weights(job, tmp_path):
    done = job(
        """
        job.track(model, optimizer)
        export = lambda name: job.write(name, lambda file: file.write(b"%d" % job.step))
        export("first")
        for epoch in job.phases([1, 2]):
            for step in job.steps(4 * epoch):
                with step:
                    train(step)
        export("second")
        for step in job.steps(20):
            with step:
                if step.number == 15 and not job.generation:
                    time.sleep(3)
                    die_once()
                train(step)
        export("last")
        """,
        hosts=1,
    )
    held = [(tmp_path / name).read_text() for name in ("first", "second", "last")]
    assert (done.status, held) == (0, ["0", "8", "20"]) and "step-10" in done.output


def test_a_restart_that_never_comes_to_the_jobs_loop_is_refused(job):
    done = job(
        """
        job.track(model, optimizer)
        for total in (3, 20)[: 1 if job.generation else 2]:
            for step in job.steps(total):
                with step:
                    if step.number == 15:
                        time.sleep(3)
                        die_once()
                    train(step)
        """,
        hosts=1,
    )
    assert done.status == 1 and "ended without coming to the loop" in done.output


def test_replicas_in_different_phases_never_average(job):
    done = job("""
        job.track(model, optimizer)
        for epoch in job.phases([1, 2]):
            if epoch == 1 + job.replica:
                for step in job.steps(5):
                    with step:
                        train(step)
    """)
    assert (done.status, done.notes) == (1, []) and "different loops or phases" in done.output


@pytest.mark.parametrize("ends_by", ["a generator's break", "islice"])
def test_a_replacement_tells_two_loops_of_one_total_apart_however_the_first_ended(job, ends_by):
    done = job(
        """
        from itertools import islice
        job.track(model, optimizer, counts)

        def attempts(task):
            for step in islice(job.steps(10**6), 5 if (task, sys.argv[1]) == (1, "islice") else None):
                yield step
                if (task, job.step) == (1, 5) and sys.argv[1] != "islice":
                    break

        for task in (1, 2):
            for step in attempts(task):
                with step:
                    if (step.number, job.replica) == (8, 1):
                        die_once()
                    model(torch.ones(2)).sum().backward()
                if step.committed:
                    note(task=task)
                if until_whole(step, after=7):
                    sys.exit(0)
        """,
        ends_by,
    )
    tasks = {(note["step"] > 5, note["task"]) for note in done.notes}
    assert (done.status, tasks) == (0, {(False, 1), (True, 2)})


@pytest.mark.xfail(strict=True, reason="the weights that gave the earlier scores are gone")
def test_a_restart_passes_the_epochs_of_a_script_that_stops_by_its_score_itself(job):
    done = job(
        """
        job.track(model, optimizer)
        best = math.inf
        for epoch in range(1, 5):
            for step in job.steps(5 * epoch):
                with step:
                    if step.number == 17 and not job.generation:
                        time.sleep(3)
                        die_once()
                    train(step)
            if model.bias.item() >= best:
                break
            best = model.bias.item()
        """,
        hosts=1,
    )
    assert done.status == 0


@pytest.mark.xfail(strict=True, reason="lines between ended loops see the job's present step")
def test_a_rerun_passes_the_epochs_of_a_script_that_stopped_by_its_step(job):
    text = """
        job.track(model, optimizer)
        for epoch in range(1, 5):
            for step in job.steps(100):
                with step:
                    train(step)
                if job.step >= min(5 * epoch, 12):
                    break
            if job.step >= 12:
                break
    """
    assert [job(text, hosts=1).status for _ in range(2)] == [0, 0]


def test_a_rerun_finds_its_epoch_however_a_total_is_counted_from_the_step(job):
    text = """
        job.track(model, optimizer)
        for epoch in range(4):
            first, began_s = job.step, time.monotonic()
            for step in job.steps(first + 10):
                with step:
                    if step.number == 14 and sys.argv[1] == "first":
                        sys.exit(0)
                    train(step, epoch=epoch)
    """
    notes = [note for run in ("first", "again") for note in job(text, run, hosts=1).notes]
    assert [note["epoch"] for note in notes] == [step // 10 for step in range(40)]


def test_a_raised_total_stands_though_the_script_keeps_the_step_for_a_report(job):
    text = """
        job.track(model, optimizer)
        def train_until(total):
            first, began_s = job.step, time.monotonic()
            for step in job.steps(total):
                with step:
                    train(step)
        train_until(5)
        train_until(int(sys.argv[1]))
        note()
    """
    assert [job(text, total, hosts=1).notes[-1]["step"] for total in (10, 15)] == [10, 15]


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="only two replicas make a draft")
def test_an_export_outlasts_the_deaths_of_its_lead_and_its_deputy(job, tmp_path):
    done = job(
        """
        job.track(model, optimizer)
        for epoch in job.phases([1, 2]):
            for step in job.steps(3 * epoch):
                with step:
                    train(step)
            die_once() if epoch == 1 and job.replica < 2 else None
            job.write(f"epoch-{epoch}", lambda file: file.write(b"weights"))
        """,
        hosts=3,
        flags=["--no-sit-out"],
    )
    if done.status or not (tmp_path / "epoch-2").exists():
        raise RuntimeError(done.output)
    assert (tmp_path / "epoch-1").exists()
