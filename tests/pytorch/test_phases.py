"""What the phases that a new process skips, or leaves early, would have done."""

import pytest

torch = pytest.importorskip("torch")

from firstfault.torch.state.setup import Setup  # noqa: E402

GUARDED = """
    job.track(model, optimizer, counts)
    for total in job.phases([2, 4]):
        if job.step >= 2:
            LEAVE
        for step in job.steps(total):
            with step:
                train(step)
        sys.argv[1:] and (await_checkpoint(2), die_once())
        counts.whole += CHANGE
    job.write("export", lambda file: file.write(b"%d" % counts.whole))
"""
# A test of the state, unlike one of `job.step`, can leave out the loop that the checkpoint ends.
BY_STATE = GUARDED.replace("job.step >= 2", "model.bias.item() < 0").replace(
    "    job.track", "    torch.nn.init.zeros_(model.bias)\n    job.track"
)


@pytest.mark.job
@pytest.mark.parametrize("text", [GUARDED, BY_STATE], ids=["step", "state"])
def test_a_restart_that_leaves_an_ended_phase_at_its_top_loses_no_line(job, tmp_path, text):
    done = job(text.replace("LEAVE", "continue").replace("CHANGE", "1"), "dies", hosts=1)
    assert (done.status, (tmp_path / "export").read_text()) == (0, "1")


@pytest.mark.job
@pytest.mark.parametrize("change", [0, 1])
def test_a_rerun_that_does_so_is_refused_if_those_lines_changed_the_state(job, tmp_path, change):
    text = BY_STATE.replace("LEAVE", "break").replace("CHANGE", str(change))
    assert [job(text, hosts=1).status for _ in range(2)] == [0, change]
    assert (tmp_path / "export").read_text() == str(change)


@pytest.mark.job
@pytest.mark.parametrize(("text", "status"), [(GUARDED, 0), (BY_STATE, 1)], ids=["step", "state"])
def test_a_rerun_runs_the_lines_in_which_the_earlier_run_died_or_is_refused(
    job, tmp_path, text, status
):
    text = text.replace("LEAVE", "break").replace("CHANGE", "1")
    runs = [job(text, "dies", hosts=1, flags=["--max-restarts=0"]) for _ in range(2)]
    assert [done.status for done in runs] == [1, status]
    assert ("even if no step is left" in runs[1].output) == bool(status)
    assert [each.read_text() for each in tmp_path.glob("export")] == ["1"] * (not status)


@pytest.mark.job
@pytest.mark.parametrize("how", ["restart", "rerun", "replacement"])
def test_a_phase_opens_at_the_step_and_batch_at_which_it_first_did(job, tmp_path, how):
    text = """
        job.track(model, optimizer)
        for name in job.phases(["a", "b" * 11, "ccc"]):
            note(opens=[name[0], job.step, job.batches // job.replicas], at=job.resumed_step)
            exported = {"step": job.step}
            for step in job.steps(job.step + len(name)):
                with step:
                    is_due = (step.number, job.replica) == (4, job.replicas - 1)
                    if is_due and not os.path.exists(f"died-{job.replica}"):
                        await_checkpoint(2), die_once()
                    train(step)
            job.write(name, lambda file: torch.save(exported | {"end": job.step}, file))
    """
    hosts, flags = 1 + (how == "replacement"), ["--max-restarts=0"] * (how == "rerun")
    done = job(text, hosts=hosts, flags=flags)
    done = job(text, hosts=hosts) if how == "rerun" else done
    second = [note for note in done.notes if note.get("opens", "a")[0] == "b"]
    assert done.status == 0 and second[-1]["at"] > 1
    assert [note["opens"] for note in second] == [["b", 1, 1]] * len(second)
    assert torch.load(tmp_path / ("b" * 11)) == {"step": 1, "end": 12}
    assert torch.load(tmp_path / "ccc") == {"step": 12, "end": 15}


@pytest.mark.job
@pytest.mark.parametrize("totals", ["[job.step + 12]", "job.phases([job.step + 12])"])
def test_a_rerun_only_finishes_a_loop_that_was_counted_from_the_scripts_top(job, totals):
    text = f"""
        job.track(model, optimizer)
        for total in {totals}:
            for step in job.steps(total):
                with step:
                    sys.argv[1:] and step.number == 11 and (await_checkpoint(10), die_once())
                    train(step)
    """
    assert job(text, "dies", hosts=1, flags=["--max-restarts=0"]).status == 1
    assert [note["step"] for note in job(text, hosts=1).notes] == [10, 11]


@pytest.mark.job
def test_a_test_of_the_step_keeps_a_rerun_out_of_a_loop_that_the_script_had_stopped(job):
    text = """
        job.track(model, optimizer)
        for end in job.phases(range(2, int(sys.argv[1]), 2)):
            if job.step >= end:
                continue
            for step in job.steps(9):
                with step:
                    step.number + 1 == end and job.stop()
                    train(step, end=end)
    """
    job(text, 3, hosts=1)
    assert [(n["step"], n["end"]) for n in job(text, 5, hosts=1).notes] == [(2, 4), (3, 4)]


@pytest.mark.job
@pytest.mark.parametrize("hosts", [1, 2])
def test_a_phase_opens_with_the_groups_and_flags_that_skipped_ones_left(job, hosts):
    text = """
        model.bias.requires_grad_(False)
        job.track(model, optimizer := torch.optim.SGD([model.weight], 0.01))
        for total in job.phases([1, 4]):
            if total == 1:
                optimizer.add_param_group({"params": model.bias.requires_grad_(), "scale": 2})
            note(opens=[optimizer.param_groups[-1].get("scale"), model.bias.requires_grad])
            for step in job.steps(total):
                with step:
                    if (step.number, job.replica) == (3, job.replicas - 1):
                        await_checkpoint(2), die_once()
                    train(step)
    """
    done = job(text, hosts=hosts)
    opens = [note["opens"] for note in done.notes if "opens" in note]
    assert (done.status, opens) == (0, [[2, True]] * (2 * hosts + 1))


ADDS_A_GROUP = """
    job.track(model, optimizer := torch.optim.SGD([model.weight], 1.0))
    for total in job.phases(range(1, int(sys.argv[1]))):
        if job.step < total:
            total == 1 and optimizer.add_param_group({"params": model.bias})
            optimizer.param_groups[0]["lr"] /= BEFORE
            for step in job.steps(total):
                with step:
                    train(step, rates=[each["lr"] for each in optimizer.param_groups])
        optimizer.param_groups[0]["lr"] /= AFTER
"""


@pytest.mark.job
def test_the_phase_after_one_that_added_a_group_and_is_left_out_keeps_its_opening(job):
    text = ADDS_A_GROUP.replace("BEFORE", "2").replace("AFTER", "1")
    job(text, 2, hosts=1)
    assert job(text, 3, hosts=1).notes[0]["rates"] == [0.25, 1.0]


@pytest.mark.job
def test_the_lines_after_an_ended_loop_that_had_added_a_group_run_once(job):
    text = ADDS_A_GROUP.replace("BEFORE", "1").replace("AFTER", "2")
    job(text, 3, hosts=1)
    assert job(text, 4, hosts=1).notes[0]["rates"] == [0.25, 1.0]


@pytest.mark.job
def test_lines_after_it_that_ran_before_the_checkpoint_fitted_are_not_undone_in_silence(job):
    text = ADDS_A_GROUP.replace("BEFORE", "1").replace("AFTER", "2")
    text = text.replace("job.step <", "job.resumed_step <")
    job(text, 3, hosts=1)
    done = job(text, 4, hosts=1)
    assert (done.status, done.notes) == (1, []) and "even if no step is left" in done.output


@pytest.mark.job
def test_a_restart_that_is_given_no_phase_loses_no_line(job, tmp_path):
    text = GUARDED.replace("LEAVE", "pass").replace("CHANGE", "1")
    done = job(text.replace("[2, 4]", "2 for _ in [0] if job.step < 2"), "dies", hosts=1)
    assert (done.status, (tmp_path / "export").read_text()) == (0, "1")


@pytest.mark.job
def test_on_load_is_called_alike_in_stages_of_which_one_has_added_a_group(job):
    text = ADDS_A_GROUP.replace("BEFORE", "1").replace("AFTER", "1")
    text = text.replace("total == 1", "total == job.stage")
    text = text.replace("1.0))", "1.0), on_load=lambda: note(loaded=job.stage))")
    job(text, 2, flags=["--pp=2"])
    loads = [note.get("loaded") for note in job(text, 3, flags=["--pp=2"]).notes]
    assert loads.count(0) == loads.count(1)


@pytest.mark.job
@pytest.mark.parametrize(
    ("each_phase", "first", "test", "counts"),
    [
        (True, None, "step", [1]),
        (False, None, "step", [3]),
        (True, "Ramp()", "resumed_step", [1]),
        (False, "Ramp()", "resumed_step", [3]),
        (True, None, "resumed_step", []),
    ],
)
def test_only_a_scheduler_that_outlasts_an_ended_phase_gets_its_count(
    job, each_phase, first, test, counts
):
    text = f"""
        class Ramp:
            def __init__(self):
                self.optimizer, self.count = optimizer, 0
        job.track(model, optimizer)
        ramp = {first}
        for total in job.phases(range(2, int(sys.argv[1]))):
            if job.{test} < total:
                ramp = Ramp() if {each_phase} or not ramp else ramp
                for step in job.steps(total, manual=True):
                    with step:
                        train(step, count=ramp.count + 1)
                        ramp.count += 1
    """
    job(text, 3, hosts=1)
    done = job(text, 4, hosts=1)
    assert [note["count"] for note in done.notes] == counts
    assert ("has only now built its Ramp" in done.output) == (not counts)


@pytest.mark.job
@pytest.mark.parametrize(("items", "status"), [("shown(passed(P))", 1), ("flat(P)", 0)])
def test_phases_are_not_counted_through_a_progress_bar(job, items, status):
    text = f"""
        def shown(items):
            for each in items:
                yield each
        def passed(items):
            yield from items
        def flat(items):
            for total in items:
                yield from loop(total)
        job.track(model, optimizer)
        P, loop = job.phases([2]), job.steps
        for _, given in enumerate({items}):
            for step in loop(given) if given == 2 else [given]:
                with step:
                    train(step)
    """
    done = job(text, hosts=1)
    assert (done.status, "would start again" in done.output) == (status, bool(status))


@pytest.mark.job
def test_a_process_that_joins_at_a_loops_end_finds_its_last_steps_metrics(job):
    done = job("""
        job.track(model, optimizer)
        for step in job.steps(9):
            with step:
                if (step.number, job.replica, job.generation) == (4, 1, 0):
                    die_once()
                if job.generation:
                    open("warming", "w").close(), await_file("last")
                elif step.number == 6:
                    with job.long_section(120):
                        await_file("warming")
                job.share(score=step.number), train(step)
            if step.committed and job.step == 9:
                open("last", "w").close()
        note(last=[step.number, step.shared["score"]])
    """)
    assert [note["last"] for note in done.notes if "last" in note] == [[8, 8]] * 2


def built(*groups):
    weights = [torch.nn.Parameter(torch.zeros(1)) for _ in range(3)]
    optimizer = torch.optim.SGD([{"params": [weights[at] for at in each]} for each in groups])
    (setup := Setup(lambda: weights, [optimizer])).note_first()
    return setup, optimizer, weights


def test_a_group_that_training_has_extended_or_dropped_is_restored_so():
    old, optimizer, weights = built([0], [1])
    optimizer.param_groups.pop(), optimizer.param_groups[0]["params"].append(weights[2])
    new, optimizer, _ = built([0], [1])
    held = optimizer.param_groups[0]
    new.restore(old.changes(), may_shrink=False)
    assert new.whole()["groups"] == [[[0, 2]]] and optimizer.param_groups[0] is held


def test_a_group_that_only_a_rerun_has_is_not_dropped():
    new, optimizer, weights = built([0])
    optimizer.add_param_group({"params": weights[1]})
    new.restore(built([0])[0].changes(), may_shrink=False)
    assert new.whole()["groups"] == [[[0], [1]]]


def test_a_late_process_may_still_add_a_skipped_phases_group_itself():
    old, optimizer, weights = built([0])
    (
        optimizer.add_param_group({"params": weights[1]}),
        optimizer.add_param_group({"params": weights[2]}),
    )
    old.note_opening()
    new, optimizer, weights = built([0])
    new.note_loaded(old.changes()), new.restore_opening()
    optimizer.add_param_group({"params": iter(weights[1:2]), "lr": 7})
    assert (new.whole()["groups"], optimizer.param_groups[1]["lr"]) == ([[[0], [1], [2]]], 7)
