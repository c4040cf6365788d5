"""Easy mistakes in a port, in whole jobs: each is refused by its effect, and nobody is blamed."""

import shutil

import pytest

from tests.run.conftest import needs_torch

pytestmark = [pytest.mark.job, needs_torch]


def assert_refused(done, cause):
    assert done.status == 1 and not done.told("Verdict")
    assert cause in done.told("the job has failed")[0]


@pytest.mark.parametrize(
    "data",
    ["torch.ones(2) * torch.distributed.get_rank()", "torch.manual_seed(0) and torch.rand(2)"],
)
def test_data_that_is_the_same_in_every_replica_is_refused(job, data):
    text = """
        job.track(model, optimizer)
        for step in job.steps(5):
            with step:
                model(eval(sys.argv[1])).sum().backward()
    """
    assert_refused(job(text, data), "the same gradient")


def test_batches_that_happen_to_be_equal_after_a_join_refuse_nothing(job):
    done = job("""
        counts = firstfault.torch.Counts(whole=0)
        job.track(model, optimizer, counts, own=[items := job.stream(range(job.replica, 9, 2))])
        for step in job.steps(100_000):
            with step:
                if (step.number, job.replica) == (5, 1):
                    die_once()
                item = next(items)
                model(torch.ones(2) * (item if step.number < 5 else 1)).sum().backward()
                time.sleep(0.02)
            counts.whole += step.committed and len(step.members) == 2
            if counts.whole == 10:
                break
    """)
    assert done.status == 0 and len(done.told("Plan")) == 1


def test_a_script_that_joins_and_keeps_its_own_loop_is_refused(job):
    text = """
        for _ in range(3):
            model(torch.ones(2)).sum().backward(), optimizer.step()
        raise SystemExit
    """
    assert_refused(job(text), "never job.steps()")


def test_a_script_that_only_exports_a_checkpoint_needs_no_loop(job, tmp_path):
    text = """
        job.track(model, optimizer)
        for step in job.steps(3) if sys.argv[1] == "trains" else ():
            with step:
                train(step)
        job.write(sys.argv[1], lambda file: file.write(job.digest().encode()))
    """
    assert [job(text, role).status for role in ("trains", "exports")] == [0, 0]
    assert (tmp_path / "trains").read_text() == (tmp_path / "exports").read_text()


def test_weights_that_are_not_finite_are_never_saved_over_sound_checkpoints(job, tmp_path):
    done = job("""
        model.register_buffer("mask", torch.tensor(-math.inf))
        job.track(model, optimizer)
        for step in job.steps(90, manual=True):
            with step:
                step.reduce()
                model.bias.data += math.nan if step.number == 24 else 1
    """)
    assert_refused(done, "Linear['bias'] is not finite")
    assert sorted(path.name for path in tmp_path.glob("checkpoints/*/step-*")) == [
        "step-10",
        "step-20",
    ]


def test_a_break_after_an_attempt_that_did_not_count_is_pointed_out(job):
    done = job("""
        job.track(model, optimizer)
        for step in job.steps(5):
            with step:
                train(step)
            break
    """)
    assert done.status == 0 and "under `if step.committed:`" in done.output


def test_a_replacement_that_forgot_the_best_loss_does_not_replace_the_best_export(job, tmp_path):
    done = job("""
        job.track(model, optimizer, counts)
        best = math.inf
        for step in job.steps(math.inf):
            with step:
                if (step.number, job.replica) == (5, 0):
                    die_once()
                model(torch.ones(2)).sum().backward()
            if step.committed and (loss := abs(job.step - 3)) < best:
                best = loss
                job.write("best", lambda file: file.write(b"%d" % job.step))
            if until_whole(step, after=5):
                job.stop()
    """)
    assert done.status == 0 and (tmp_path / "best").read_text() == "3"


def test_an_export_from_before_a_restart_is_kept_when_it_is_first_replaced(job, tmp_path):
    text = """
        job.track(model, optimizer)
        best = math.inf
        for step in job.steps(int(sys.argv[1])):
            with step:
                model(torch.ones(2)).sum().backward()
            if step.committed and (loss := 0 if job.step == 3 else 20 - job.step) < best:
                best = loss
                job.write("best", lambda file: file.write(b"%d" % job.step))
    """
    assert [job(text, total).status for total in ("5", "8")] == [0, 0]
    (kept,) = (tmp_path / "checkpoints/replaced").rglob("best")
    assert (kept.read_text(), (tmp_path / "best").read_text()) == ("3", "8")
    shutil.rmtree(tmp_path / "checkpoints/replaced")
    (tmp_path / "checkpoints/replaced").touch()  # so that it takes no copy, as if it were full
    assert job(text, "9").status == 0
    assert [each.read_text() for each in sorted(tmp_path.glob("best*"))] == ["9", "8"]


def test_a_counter_that_fell_behind_in_a_pause_is_found_before_a_gradient_counts(job):
    done = job("""
        job.track(model, optimizer)
        seen, has_paused = 0, False
        if job.generation > 1:  # the first replacement has failed its witness too
            open("replaced", "w").close()
        for step in job.steps(math.inf):
            with step:
                if (step.number, job.replica, has_paused) == (20, 1, False):
                    has_paused = True
                    while not os.path.exists("went-on"):
                        time.sleep(0.1)
                (model(torch.ones(2)).sum() * (100 + seen)).backward()
                time.sleep(0.05)
            seen += step.committed
            if step.committed and job.replica == 0:
                note(members=len(step.members))
                if job.step == 24:
                    open("went-on", "w").close()
                if os.path.exists("replaced") or (job.step > 24 and len(step.members) == 2):
                    job.stop()
    """)
    assert {each["members"] for each in done.notes if each["step"] > 20} == {1}
    assert any("does not train as its twins do" in line for line in done.told("Verdict"))
