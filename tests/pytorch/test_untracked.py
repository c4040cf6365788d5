"""Whole jobs that change what they do not track: refused at once, or where a process lacks it."""

import pytest

from tests.run.conftest import needs_torch

pytestmark = [pytest.mark.job, needs_torch]

AVERAGES = """
    begins, fault, remedy = int(sys.argv[1]), *sys.argv[2:]
    average = torch.zeros(2)
    job.track(
        model, optimizer, counts, *[type(counts)(average=average)] * (remedy == "track"),
        ignore=["average"] * (remedy == "ignore"),
    )
    for step in job.steps(10**6, manual=True):
        with step:
            if (step.number, job.replica, fault) == (13, job.replicas - 1, "kill"):
                await_checkpoint(10)
                die_once()
            # Replicas that scale apart are never verified, so no witness shows the average.
            scale = (1 + job.replica * (fault != "none")) * (1 + average.sum())
            (model(torch.ones(2) * step.batch) * scale).sum().backward(), step.reduce()
            optimizer.step(), optimizer.zero_grad()
        if step.committed:
            note(members=step.members, generation=job.generation)
            if step.number >= begins:
                average += 1 + job.replica * (remedy == "apart")
        if until_whole(step, after=13):
            job.stop()
"""


def test_a_change_in_the_first_steps_is_refused_and_its_line_lets_the_job_train(job):
    done = job(AVERAGES, 0, "none", "")
    assert done.status == 1 and not done.told("Verdict")
    assert 'ignore=["average"]' in done.told("the job has failed")[0]
    assert job(AVERAGES, 0, "none", "ignore").status == 0


def test_a_later_one_stops_no_job_by_itself(job):
    done = job(AVERAGES, 7, "none", "")
    assert done.status == 0 and "by step 8 the script has changed `average`" in done.output


@pytest.mark.parametrize("hosts", [1, 2])
def test_a_new_process_that_lacks_it_is_refused_and_a_rerun_may_track_it(job, hosts):
    done = job(AVERAGES, 7, "kill", "", hosts=hosts)
    assert done.status == 1 and "lacks `average`" in done.told("the job has failed")[0]
    new = [note for note in done.notes if note["generation"]]
    assert not any(note["replica"] in note["members"] for note in new)
    trained = 10 if hosts == 1 else max(note["step"] for note in done.notes)
    assert "lacks `average`" in job(AVERAGES, 7, "later", "", hosts=hosts).output
    mended = job(AVERAGES, 7, "later", "track", hosts=hosts)
    assert mended.status == 0 and mended.notes[0]["step"] == trained + 1


@pytest.mark.parametrize("remedy", ["ignore", "apart"])
def test_not_if_it_ignores_that_or_its_twins_have_differed_anyway(job, remedy):
    done = job(AVERAGES.replace(" * (1 + average.sum())", ""), 7, "kill", remedy)
    assert done.status == 0 and any(note["generation"] for note in done.notes)


def test_nor_does_one_that_comes_between_two_loops_go_unnoticed(job):
    done = job("""
        bias = torch.zeros(2)
        job.track(model, optimizer)
        for epoch in job.phases([1, 2, 3]):
            for step in job.steps(6 * epoch):
                with step:
                    model(bias + step.batch).sum().backward()
                note(is_right=bias.tolist() == [epoch - 1] * 2) if job.replica in step.members else 0
            bias += 1
            die_once() if (epoch, job.replica) == (2, 1) else None
    """)
    assert done.status == 1 and "lacks `bias`" in done.told("the job has failed")[0]
    assert all(note["is_right"] for note in done.notes)


def test_what_each_phase_builds_or_sets_anew_is_sound(job):
    done = job("""
        level = torch.zeros(2)
        job.track(model, optimizer)
        for epoch in job.phases([1, 2, 3]):
            level, scale = torch.full([2], float(epoch)), torch.full([2], 1 / epoch)
            for step in job.steps(7 * epoch):
                with step:
                    die_once() if (step.number, job.replica) == (10, 1) else None
                    x = level * scale * step.batch
                    model(x).sum().backward()
                if step.number == 8:
                    y = model.weight.detach() + 1
            y = x = model.weight.clone()
    """)
    assert done.status == 0 and len(done.told("Plan")) == 1


def test_an_item_from_a_warm_up_does_not_keep_the_last_phases_settings(job):
    done = job("""
        class Levelled(torch.utils.data.IterableDataset):
            def __iter__(self):
                return ((at, float(self.level)) for at in range(job.replica, 999, 2))

        stops = 0
        job.track(model, optimizer, own=[items := job.stream(source := Levelled())])
        for source.level in job.phases([1, 2]):
            for step in job.steps(10**6):
                with step:
                    die_once() if (step.number, job.replica) == (6, 1) else None
                    at, level = next(items)
                    model(torch.ones(2) * at).sum().backward()
                    if step.is_warm_up and source.level == 1:
                        open("warm", "w").close()
                        await_file("stopped")
                if step.committed and job.replica in step.members:
                    note(at=at, is_stale=level != source.level)
                time.sleep(0.05)
                if step.committed and source.level == 1 and os.path.exists("warm"):
                    open("stopped", "w").close() if stops else job.stop()
                    stops += 1
                if step.committed and source.level == 2 and 1 in step.members:
                    job.stop()
    """)
    own = [note for note in done.notes if note["replica"] == 1]
    assert done.status == 0 and not any(note["is_stale"] for note in own)
    assert [note["at"] for note in own] == [*range(1, 2 * len(own), 2)] and len(own) > 6


def test_a_steps_tensors_are_not_kept_alive_into_the_next(job):
    done = job(
        """
        import weakref

        def main(best=None):
            job.track(model, optimizer)
            last = lambda: None
            for step in job.steps(8):
                with step:
                    logits = model(torch.ones(2, 2))
                    note(is_kept=last() is not None)
                    logits.sum().backward()
                last = weakref.ref(logits)
                if step.number == 6:
                    break
            note(is_kept=False, shape=[*logits.shape])

        main()
        """,
        hosts=1,
    )
    assert done.status == 0 and [note["is_kept"] for note in done.notes] == [False] * 8


@pytest.mark.parametrize("batches", [None, 4])
def test_a_replacement_that_copies_later_weights_as_its_phase_opens_is_refused(
    job, tmp_path, batches
):
    done = job(f"""
        job.track(model, optimizer)
        for total in job.phases([3, 10**6]):
            start = model.weight.detach().clone()
            for step in job.steps(total, global_batches={batches}):
                with step:
                    die_once() if (step.number, job.replica) == (6, 1) else time.sleep(0.02)
                    for batch in step.work if {batches} else [step.batch]:
                        model(torch.ones(2) * (batch % 3 + 1)).sum().backward()
                note() if step.committed else None
            print(model.weight - start)
    """)
    assert done.status == 1 and "lacks `start`" in done.told("the job has failed")[0]
    assert f"step-{done.notes[-1]['step']}" in {p.name for p in tmp_path.glob("checkpoints/*/*")}
