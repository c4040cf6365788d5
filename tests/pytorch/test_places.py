"""Scripts of several loops, as whole jobs: a new process comes to the place where its job is."""

import pytest

from tests.run.conftest import needs_torch

pytestmark = [pytest.mark.job, needs_torch]


def test_a_replacement_has_the_jobs_state_after_track_and_waits_to_see_which_loop_is_next(job):
    done = job("""
        optimizer = torch.optim.Adam(model.parameters())
        job.track(model, optimizer, counts)
        note(at="track", digest=job.digest(), host=job.host)
        for epoch in job.phases(range(1, 5)):
            for step in job.steps(5 * epoch):
                note(at="top", digest=job.digest(), epoch=epoch)
                with step:
                    train(step)
            note(at="left", digest=job.digest())
            counts.whole += 1
            if epoch == 2:
                time.sleep(0.5)
                die_once() if job.replica == 1 else time.sleep(8)
        note(at="end", epochs=counts.whole)
    """)
    seen = {
        at: [note for note in done.notes if note.get("at") == at] for at in ("track", "top", "end")
    }
    new = seen["track"][-1]
    left = [note for note in done.notes if note.get("at") == "left"]
    twins = {(note["step"], note["digest"]) for note in seen["top"] + left if note["replica"] == 0}
    assert done.status == 0 and len(done.told("Verdict")) == 1
    assert new["host"] == "spare0" and new["step"] >= 10 and (new["step"], new["digest"]) in twins
    assert all(note["epoch"] == note["step"] // 5 + 1 for note in seen["top"])
    assert [note["epochs"] for note in seen["end"]] == [4, 4]


def test_a_restart_does_not_export_an_earlier_stage_again_with_later_weights(job, tmp_path):
    done = job(
        """
        job.track(model, optimizer)
        export = lambda name: job.write(name, lambda file: file.write(b"%d" % job.step))
        export("first")
        for total in job.phases([8, 20]):
            export(f"before-{total}")
            for step in job.steps(total):
                with step:
                    if step.number == 15 and not job.generation:
                        await_checkpoint(10)
                        die_once()
                    train(step)
        export("last")
        """,
        hosts=1,
    )
    held = [(tmp_path / name).read_text() for name in ("first", "before-8", "before-20", "last")]
    assert (done.status, held) == (0, ["0", "0", "8", "20"]) and "step-10" in done.output


@pytest.mark.parametrize(
    ("phases", "cause"),
    [("(3, 20)[: 1 if job.generation else 2]", "did not come to the loop"),
     ("(3, 20, 30)[job.step > 0 :]", "would skip 20")],
)  # fmt: skip
def test_a_restart_that_never_comes_to_the_jobs_loop_is_refused(job, phases, cause):
    done = job(
        """
        job.track(model, optimizer)
        for total in job.phases(eval(sys.argv[1])):
            for step in job.steps(total):
                with step:
                    if step.number == 15:
                        await_checkpoint(10)
                        die_once()
                    train(step)
        """,
        phases,
        hosts=1,
    )
    assert done.status == 1 and cause in done.output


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


@pytest.mark.parametrize("ends_by", ["a generator's break", "takewhile"])
def test_a_replacement_tells_two_loops_of_one_total_apart_however_the_first_ended(job, ends_by):
    done = job(
        """
        from itertools import takewhile
        job.track(model, optimizer, counts)

        def attempts(task):
            for step in job.steps(10**6):
                yield step
                if (task, job.step) == (1, 5) and sys.argv[1] != "takewhile":
                    break

        for task in job.phases([1, 2]):
            is_cut = (task, sys.argv[1]) == (1, "takewhile")
            for step in takewhile(lambda _: job.step < 5 or not is_cut, attempts(task)):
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


def test_a_raised_total_stands_in_a_rerun_and_a_restart_takes_the_jobs(job):
    text = """
        job.track(model, optimizer)
        first = job.step
        for step in job.steps(first + 14):
            with step:
                if step.number == 12 and not job.generation:
                    await_checkpoint(10)
                    die_once()
                train(step)
        note()
    """
    assert [job(text, hosts=1).notes[-1]["step"] for _ in range(2)] == [14, 28]


def test_an_export_outlasts_the_deaths_of_all_replicas_but_one(job, tmp_path):
    done = job(
        """
        job.track(model, optimizer)
        for epoch in job.phases([1, 2]):
            for step in job.steps(3 * epoch):
                with step:
                    train(step)
            time.sleep(0.5)
            die_once() if epoch == 1 and job.replica < 2 else None
            wrote = job.write(f"epoch-{epoch}", lambda file: file.write(b"%d" % job.step))
            note(wrote=wrote, found=open(f"epoch-{epoch}").read())
        """,
        hosts=3,
        flags=["--no-sit-out"],
    )
    seen = sorted(
        (n["step"], n["replica"], n["wrote"], n["found"]) for n in done.notes if "wrote" in n
    )
    assert done.status == 0 and seen[0] == (3, 2, True, "3")
    assert sorted(each[2:] for each in seen[1:]) == [(False, "6"), (False, "6"), (True, "6")]


def test_a_write_that_the_lead_never_makes_holds_nobody_up(job, tmp_path):
    done = job("""
        job.track(model, optimizer)
        for step in job.steps(6):
            with step:
                train(step)
            if job.step == 3 + job.replica and step.committed:
                job.write(f"by-{job.replica}", lambda file: file.write(b"%d" % job.replica))
    """)
    held = [(tmp_path / f"by-{replica}").read_text() for replica in (0, 1)]
    assert (done.status, held, done.told("Verdict")) == (0, ["0", "1"], [])


STOPS_EARLY = """
    job.track(model, optimizer)
    for task in job.phases(range(int(sys.argv[2]))):
        stopped_at = None
        for step in job.steps(100 if task == 0 else 18):
            with step:
                if (step.number, job.replica, sys.argv[1]) == (11, 1, "pause") and not job.generation:
                    time.sleep(5)
                    while not os.path.exists("stopped"):
                        time.sleep(0.05)
                model(torch.ones(2)).sum().backward()
            if step.committed and job.step == 13 and task == 0:
                stopped_at = job.step
                open("stopped", "w").close()
                break
        if sys.argv[1] == "kill all" and not job.generation:
            time.sleep(3)
            die_once()
        note(task=task, stopped_at=stopped_at)
"""


@pytest.mark.parametrize(
    ("fault", "tasks", "wanted"),
    [
        ("pause", 1, [(0, 0, 13)]),
        ("pause", 2, [(0, 0, 13), (1, 0, None), (1, 1, None)]),
        ("kill all", 1, [(0, 0, 13), (0, 1, 13)]),
    ],
)
def test_only_a_process_that_ran_a_break_runs_the_lines_after_it(job, fault, tasks, wanted):
    done = job(STOPS_EARLY, fault, tasks)
    ran = sorted((note["task"], note["replica"], note["stopped_at"]) for note in done.notes)
    assert (done.status, ran) == (0, wanted)
    assert fault == "kill all" or not done.told("Verdict: attributed")


@pytest.mark.parametrize("where", ["in the block", "after it"])
def test_one_rank_stops_the_loop_for_all_and_a_replica_that_was_away_runs_the_next_lines(
    job, where
):
    done = job(
        """
        job.track(model, optimizer)
        for step in job.steps(100):
            with step:
                if (step.number, job.rank) == (5, 2):
                    die_once()
                if (step.number, job.rank, sys.argv[1]) == (6, 1, "in the block"):
                    job.stop()
                model(torch.ones(2)).sum().backward()
            if (job.step, job.rank, sys.argv[1]) == (6, 1, "after it") and step.committed:
                job.stop()
        note(digest=job.digest(), stage=job.stage)
        """,
        where,
        hosts=4,
        flags=["--pp=2"],
    )
    assert done.status == 0 and [note["step"] for note in done.notes] == [7] * 4
    assert len({(note["stage"], note["digest"]) for note in done.notes}) == 2


def test_plain_calls_average_any_buffer_and_show_a_framework_only_committed_steps(job):
    done = job("""
        flat, loads = torch.zeros(4), []
        job.track(model, counts, on_load=lambda: loads.append(job.step))
        while step := job.begin(10**6):
            if (step.number, job.replica) == (3, 1):
                die_once()
            flat.fill_(step.batch)
            if not job.reduce(step, buffers=flat.split(2)):
                continue
            model.bias.data += flat[3] * len(step.members)
            job.end(step)
            note(committed=step.committed, is_loaded=not job.generation or step.number >= loads[-1] >= 3)
            if until_whole(step, after=2):
                job.stop()
            if step.number == 0:
                model.bias.data.fill_(1)  # the sum of the first two batches' numbers
        note(off_by=model.bias.item() - sum(range(job.batches)), again=job.begin(10**6))
    """)
    *steps, one, other = sorted(done.notes, key=lambda note: "off_by" in note)
    assert done.status == 0 and all(note["committed"] and note["is_loaded"] for note in steps)
    assert all(abs(end["off_by"]) < 1e-3 and end["again"] is None for end in (one, other))
