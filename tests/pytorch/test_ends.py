"""The lines around a loop, and reruns of a changed script: nothing is done twice, or lost."""

import pytest

from tests.open_bugs import the_rest_is_an_open_bug
from tests.run.conftest import needs_torch

pytestmark = [pytest.mark.job, needs_torch]


def test_a_second_loop_of_plain_calls_is_refused_as_one_of_steps_is(job):
    text = """
        job.track(model, optimizer)
        for total in (2, 4):
            while step := job.begin(total):
                job.reduce(step) and job.end(step)
    """
    done = job(text, hosts=1)
    assert done.status == 1 and "second loop outside job.phases" in done.output


def test_a_phase_that_a_rerun_has_cut_short_does_not_open_again(job):
    text = """
        job.track(model, optimizer, counts)
        for total in job.phases(eval(sys.argv[1])):
            counts.whole += 1
            for step in job.steps(total):
                with step:
                    train(step)
        note(opened=counts.whole)
    """
    job(text, "[3]", hosts=1)
    assert job(text, "[2, 4]", hosts=1).notes[-1]["opened"] == 2


@pytest.mark.parametrize("when", ["before", "after"])
def test_a_restart_that_leaves_out_an_ended_loop_runs_its_phases_lines_once(job, when):
    text = """
        job.track(model, optimizer, counts)
        for total in job.phases([2, 4]):
            counts.whole += sys.argv[1] == "before"
            if (total, job.generation) == (4, 0):
                await_checkpoint(2), die_once()
            if job.step < total:
                while (job.step < total or sys.argv[1] == "before") and (step := job.begin(total)):
                    job.reduce(step) and job.end(step)
            counts.whole += sys.argv[1] == "after"
        note(phases=counts.whole)
    """
    done = job(text, when, hosts=1)
    assert (done.status, done.notes[-1]["phases"]) == (0, 2)


def test_so_does_one_that_comes_to_a_loop_which_was_left_only_with_its_phase(job):
    text = """
        import itertools
        job.track(model, optimizer, counts)
        for total in job.phases([2, 4]):
            if (total, job.generation) == (4, 0):
                await_checkpoint(2), die_once()
            for step in itertools.islice(steps := iter(job.steps(total)), 2):
                with step:
                    train(step)
            counts.whole += 1
        note(phases=counts.whole)
    """
    done = job(text, hosts=1)
    assert (done.status, done.notes[-1]["phases"]) == (0, 2)


def test_no_checkpoint_holds_what_the_lines_after_its_loop_did_to_the_weights(job, tmp_path):
    text = """
        import itertools
        job.track(model, optimizer)
        for step in itertools.islice(job.steps(99), 12):
            with step:
                train(step)
        model.weight.detach().round_()
    """
    done = job(text, hosts=1)
    assert done.status == 1 and "before it showed that it had left its loop" in done.output
    assert [each.parent.name for each in tmp_path.glob("checkpoints/*/*/shard-0")] == ["step-10"]


def test_nor_what_they_did_through_data(request, job, tmp_path):
    text = """
        import itertools
        job.track(model, optimizer)
        for step in itertools.islice(job.steps(99), 12):
            with step:
                train(step)
        model.weight.data.round_()
    """
    job(text, hosts=1)
    saved = sorted(each.parent.name for each in tmp_path.glob("checkpoints/*/*/shard-0"))
    assert saved[0] == "step-10"
    the_rest_is_an_open_bug(request, "`.data` moves no version")
    assert saved == ["step-10"]


def test_a_run_with_no_loop_exports_no_model_that_its_checkpoint_does_not_fit(job, tmp_path):
    text = """
        job.track(torch.nn.Sequential(model) if sys.argv[1] == "trains" else model, optimizer)
        for step in job.steps(1) if sys.argv[1] == "trains" else ():
            with step:
                train(step)
        job.write("model", lambda file: file.write(sys.argv[1].encode()))
    """
    assert [job(text, role, hosts=1).status for role in ("trains", "exports")] == [0, 1]
    assert (tmp_path / "model").read_text() == "trains"


def test_a_rerun_that_trains_nothing_claims_nothing_and_says_what_it_does_not_write(job, tmp_path):
    text = """
        job.track(model, optimizer)
        job.write("kept", print), job.write("moved", print)
        for step in job.steps(int(sys.argv[1])):
            with step:
                train(step)
        job.write("model", print)
    """
    job(text, 2, hosts=1), (tmp_path / "moved").unlink()
    assert "kept is kept" in job(text, 2, hosts=1).output and (tmp_path / "moved").exists()
    assert not (tmp_path / "checkpoints/lineage-1/claim").exists()
    assert "model is not written" in job(text, 1, hosts=1).output


@pytest.mark.parametrize(
    ("text", "once", "wanted"),
    [("str(job.step)", True, "0"), ("sys.argv[1]", True, "2"), ("sys.argv[1]", False, "2")],
)
def test_a_rerun_keeps_a_file_from_before_the_loop_unless_it_is_told_to_write_it_again(
    request, job, tmp_path, text, once, wanted
):
    """The first two make the same calls with the same bytes, and only one may be replaced."""
    script = f"""
        job.track(model, optimizer)
        text = {text}
        job.write("first", lambda file: file.write(text.encode()), once={once})
        for step in job.steps(2):
            with step:
                train(step)
    """
    runs = [job(script, setting, hosts=1) for setting in (0, 2)]
    assert [done.status for done in runs] == [0, 0]
    assert ("is kept as an earlier run wrote it" in runs[1].output) == once
    assert ("pass once=False" in runs[1].output) == once
    if once and wanted == "2":
        assert (tmp_path / "first").read_text() in ("0", "2")
        the_rest_is_an_open_bug(request, "new settings look just like a later step's number")
    assert (tmp_path / "first").read_text() == wanted


def test_a_rerun_with_another_batch_size_or_fewer_groups_is_refused(job):
    text = """
        groups = [{"params": each} for each in model.parameters()][: int(sys.argv[2])]
        sampler = job.sampler(99, int(sys.argv[1]))
        job.track(model, torch.optim.SGD(groups, 0.1))
        for step in job.steps(job.step + 2):
            with step:
                sampler[step.batch], train(step)
    """
    assert job(text, 4, 2, hosts=1).status == 0
    assert "RefusalError: the checkpoint counts batches of 4" in job(text, 6, 2, hosts=1).output
    assert "does not fit what this script tracks" in job(text, 4, 1, hosts=1).output


def test_a_stop_outlasts_an_attempt_that_does_not_count(job):
    done = job("""
        job.track(model, optimizer)
        for attempt, step in enumerate(job.steps(5)):
            with step:
                job.stop() if attempt == 0 else None
                train(step)
        note()
    """)
    assert (done.status, done.notes[-1]["step"]) == (0, 1)


def test_a_stop_by_a_replica_that_does_not_save_outlasts_a_restart(job):
    text = """
        job.track(model, optimizer)
        for step in job.steps(15):
            with step:
                if step.number == 10 and not job.generation:
                    open(f"ready-{job.replica}", "w").close()
                    await_file("ready-1"), await_checkpoint(10), die_once()
                train(step)
            if step.committed and (job.step, job.replica) == (10, 1):
                job.stop()
        note()
    """
    done = job(text, flags=["--no-sit-out"])
    assert (done.status, done.notes[-1]["step"]) == (0, 11)


def test_no_later_pass_adds_to_an_automatic_blocks_gradient(job):
    text = """
        job.track(model, optimizer)
        for step in job.steps(1):
            with step:
                train(step)
            model(torch.ones(2)).backward()
            own = model.bias.grad.item()
        note(found=[own, model.bias.grad is None])
    """
    assert job(text, hosts=1).notes[-1]["found"] == [1, True]


def test_a_rerun_that_leaves_out_its_ended_phases_by_name_is_refused(job):
    text = """
        job.track(model, optimizer)
        for name in job.phases(list(sys.argv[1])):
            for step in job.steps(job.step + 1):
                with step:
                    train(step)
            if name == "b":
                break
    """
    assert job(text, "abc", hosts=1).status == 0
    assert "would skip 'b', which the job is in" in job(text, "bc", hosts=1).output


def test_a_scheduler_is_found_though_the_script_has_frozen_its_objects(job):
    text = """
        import gc, types
        schedule = type("Schedule", (types.SimpleNamespace,), {})(optimizer=optimizer, count=0)
        gc.freeze()
        job.track(model, optimizer)
        for step in job.steps(job.step + 2):
            with step:
                train(step)
            schedule.count += step.committed
        note(count=schedule.count, is_frozen=all(each is not schedule for each in gc.get_objects()))
    """
    notes = [job(text, hosts=1).notes[-1] for _ in range(2)]
    assert [(note["count"], note["is_frozen"]) for note in notes] == [(2, True), (4, True)]


def test_steps_that_are_trained_again_for_an_error_after_the_loop_are_no_progress(job):
    text = """
        job.track(model, optimizer)
        for step in job.steps(12):
            with step:
                train(step)
        job.generation > 5 or misspelt()
    """
    assert job(text, hosts=1, flags=["--max-restarts=2"]).status == 1


@pytest.mark.parametrize("when", ["before", "after"])
def test_a_restart_that_leaves_out_its_only_loop_exports_what_was_trained(job, tmp_path, when):
    text = """
        job.track(model, optimizer, counts)
        counts.whole += sys.argv[1] == "before"
        for step in job.steps(2) if job.step < 2 else ():
            with step:
                train(step)
        counts.whole += sys.argv[1] == "after"
        await_checkpoint(2), die_once()
        job.write("export", lambda file: file.write(b"%d" % counts.whole))
    """
    assert job(text, when, hosts=1).status == 0 and (tmp_path / "export").read_text() == "1"


def test_a_dated_write_before_that_loop_sends_no_restart_back(job):
    text = """
        job.track(model, optimizer, counts)
        counts.whole += 1
        job.write(f"settings-{os.getpid()}", print)
        for step in job.steps(2):
            with step:
                train(step)
        await_checkpoint(2), die_once()
    """
    done = job(text, hosts=1)
    assert (done.status, [note["step"] for note in done.notes]) == (0, [0, 1])


def test_the_checkpoint_before_a_loops_end_is_kept_until_the_script_ends(job, tmp_path):
    text = """
        job._passage._checkpoints._keep = 1
        job.track(model, optimizer)
        for step in job.steps(12):
            with step:
                train(step)
        await_checkpoint(12), job._passage._checkpoints._prune(view()), die_once()
        print(step.number)
    """
    assert job(text, hosts=1).status == 0
    assert [each.name for each in tmp_path.glob("checkpoints/*/step-*")] == ["step-12"]


def test_a_scheduler_that_is_stepped_at_the_top_counts_only_steps(job):
    done = job("""
        schedule = type("Schedule", (), {})()
        schedule.optimizer, schedule.count = optimizer, 0
        job.track(model, optimizer)
        for step in job.steps(2):
            with step:
                schedule.count += 1
                train(step)
        note(count=schedule.count)
    """)
    assert (done.status, done.notes[-1]["count"]) == (0, 2)


def test_a_rerun_that_writes_after_loading_weights_is_refused_only_if_no_loop_follows(job):
    text = """
        job.track(model, optimizer)
        model.load_state_dict({"bias": torch.zeros(1)}, strict=False)
        job.write(f"file-{sys.argv[1]}", print)
        for step in job.steps(int(sys.argv[1])) if job.step < int(sys.argv[1]) else ():
            with step:
                train(step)
    """
    assert [job(text, total, hosts=1).status for total in (2, 3, 1)] == [0, 0, 1]


MEAN = """
    job.track(model, optimizer)
    for epoch in job.phases(range(1, int(sys.argv[1]) + 1)):
        losses = []
        for step in job.steps(epoch):
            with step:
                train(step)
            losses.append(1)
        print(sum(losses) / len(losses))
"""


@pytest.mark.parametrize(("hosts", "first", "epochs"), [(2, 2, 3), (1, 2, 2), (1, 1, 2)])
def test_a_rerun_leaves_out_an_ended_epoch_whose_mean_loss_it_cannot_print(
    job, hosts, first, epochs
):
    text = MEAN + "    job.write('model', lambda file: note(exported=True))"
    assert job(text, first, hosts=hosts).status == 0
    done = job(text, epochs, hosts=hosts)
    assert (done.status, done.told("Verdict")) == (0, [])
    assert [note["step"] for note in done.notes if "exported" in note] == [epochs]


def test_but_not_if_the_lines_after_its_loop_change_the_state(job):
    text = MEAN + "        model.bias.requires_grad_(epoch != 2)"
    assert job(text, 2, hosts=1).status == 0
    done = job(text, 3, hosts=1, flags=["--max-restarts=1"])
    assert (done.status, done.notes) == (1, []) and "if losses:" in done.output


def test_a_rerun_from_an_epochs_end_can_print_that_epochs_mean_loss(job):
    assert [job(MEAN, epochs, hosts=1, flags=["--max-restarts=0"]).status for epochs in (1, 2)] == [0, 0]  # fmt: skip


def test_a_rerun_can_print_an_epochs_mean_loss_before_it_changes_the_state(job):
    text = (
        MEAN + "        group = optimizer.param_groups[0]; group['lr'] /= 2; note(rate=group['lr'])"
    )
    assert job(text, 1, hosts=1).status == 0
    done = job(text, 2, hosts=1)
    assert (done.status, done.notes[-1]["rate"]) == (0, 0.01 / 4)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no checkpoint has that change")
def test_a_rerun_can_print_an_epochs_mean_loss_before_it_changes_a_tensor(job):
    text = MEAN + "        model.bias.data /= 2"
    assert [job(text, epochs, hosts=1).status for epochs in (1, 2)] == [0, 0]


BREAKS = """
    job.track(model, optimizer)
    for step in job.steps(99):
        with step:
            if (step.number, job.replica) == (11, 1):
                die_once()
            train(step)
        if step.committed and job.step == 12:
            break
    if job.replicas == 1:
        await_checkpoint(12), die_once()
    note(after=True)
"""


def test_a_restart_after_a_break_loads_the_checkpoint_that_its_plan_names(job):
    done = job(BREAKS, hosts=1)
    assert ("of step 12" in done.told("Plan")[0]) == ("/step-12" in done.output)


def test_a_replacement_that_missed_a_break_says_so_and_its_twin_exports(request, job, tmp_path):
    done = job(BREAKS + "    job.write('model', lambda file: file.write(b'%d' % job.step))")
    assert (done.status, (tmp_path / "model").read_text()) == (0, "12")
    ran = sorted(note["replica"] for note in done.notes if "after" in note)
    assert ran in ([0], [0, 1])
    assert ("only its twins run the lines after that loop; job.stop()" in done.output) == (
        ran == [0]
    )
    the_rest_is_an_open_bug(request, "it lacks the variables that the break was made with")
    assert ran == [0, 1]


def test_one_that_missed_a_stop_runs_the_lines_after_the_loop(job):
    done = job(BREAKS.replace("== 12:\n            break", "== 11:\n            job.stop()"))
    assert sorted(note["replica"] for note in done.notes if "after" in note) == [0, 1]
