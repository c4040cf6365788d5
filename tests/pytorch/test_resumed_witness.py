"""A job that loads a checkpoint shows that its next step is the one that the job took before."""

import pytest

pytest.importorskip("torch")

pytestmark = pytest.mark.job

SCRIPT = """
total, has = int(sys.argv[1]), sys.argv[2:].__contains__
torch.manual_seed(os.getpid())
loader = torch.utils.data.DataLoader(
    torch.arange(400.0).view(-1, 2).sin()[job.replica :: 2], 4, True, num_workers=2
)
stream, weight = job.stream(loader), 1.0
job.track(model, optimizer, own=[stream])
for step in job.steps(total, manual=True):
    with step:
        if step.number == 14 and has("all die") and not job.generation:
            await_checkpoint(10)
            die_once()
        items = torch.nn.functional.dropout(next(stream).add_(1), 0.5)
        (model(items).square().mean() * weight).backward()
        time.sleep(0.05)
        step.reduce()
        optimizer.step(), optimizer.zero_grad()
        weight = 0.9 if has("untracked") and step.number == 3 else weight
"""
SAME = "step 10 gives the same gradient as in the run that saved the checkpoint"


@pytest.mark.parametrize("hosts", [1, 2])
def test_a_sound_script_with_dropout_and_workers_passes_after_a_full_restart(job, hosts):
    done = job(SCRIPT, 16, "all die", hosts=hosts)
    assert done.status == 0, done.output
    assert SAME in done.output
    assert "unverified, since" not in done.output


def test_a_lone_replica_is_held_to_its_kept_gradient_too(job):
    done = job(SCRIPT, 16, "all die", "untracked", hosts=1)
    assert done.status == 1 and "step 10 gives other gradients" in done.output


def test_a_restart_from_a_checkpoint_that_no_step_followed_says_that_it_is_unverified(job):
    done = job(SCRIPT.replace("== 14", "== 10"), 12, "all die", hosts=1)
    assert done.status == 0 and "the restarted job is unverified" in done.output


def test_one_that_has_lost_state_is_refused_and_a_rerun_is_told_so(job):
    done = job(SCRIPT, 16, "all die", "untracked")
    assert done.status == 1
    assert "after the restart from a checkpoint, step 10 gives other gradients" in done.output
    again = job(SCRIPT, 16, "untracked")
    assert again.status == 0, again.output
    assert "expected only if the script or its data has changed" in again.output


def test_a_kept_step_of_global_batches_is_applied_as_it_was_dealt(job):
    script = """
        counts.used = []
        job.track(model, optimizer, counts)
        for step in job.steps(16, global_batches=6):
            with step:
                if (step.number, job.replica, job.generation) == (9, 2, 0):
                    time.sleep(1)
                    die_once()
                if (step.number, job.generation) == (12, 0):
                    await_checkpoint(10)
                    die_once()
                for batch in step.work:
                    (loss := model(torch.ones(2) + batch % 3).sum()).backward()
                    job.share(loss=loss)
            if step.committed:
                counts.used += sum(step.batches.values(), ())
                counts.loss = step.shared["loss"]
        note(used=sorted(counts.used))
    """
    done = job(script, hosts=3)
    assert done.status == 0 and "step 10 gives the same update" in done.output
    assert [note["used"] for note in done.notes] == [list(range(96))] * 3


def test_after_a_break_a_plan_names_the_checkpoint_that_the_ranks_load(job):
    done = job("""
        job.track(model, optimizer)
        for step in job.steps(99):
            with step:
                model(torch.ones(2)).sum().backward()
            if job.step == 14:
                break
        if not job.generation:
            time.sleep(1)  # in which the ledger could be told of step 14
            await_checkpoint(10)
            die_once()
    """)
    assert done.status == 0 and "lineage-0/step-10" in done.output
    (plan,) = done.told("Plan")
    assert "from the checkpoint of step 10" in plan


def test_a_bare_loader_that_the_kept_step_left_out_trains_each_item_once_and_at_once(job):
    script = """
        class Place:
            at = 0
            state_dict = lambda self: {"at": self.at}
            load_state_dict = lambda self, state: vars(self).update(state)

        wait_for(lambda: view().lineage or not job.generation)
        model.tally, place = torch.nn.Parameter(torch.zeros(20)), Place()
        job.track(model, torch.optim.SGD([model.tally], 0.01), own=[place])
        for step in job.steps(14):
            with step:
                if (job.replica, step.number) in ((1, 8), (0, 12)) and not job.generation:
                    wait_for(lambda: job.replica or view().recorded)
                    die_once()
                (model.tally[place.at] * job.replica).backward()
                place.at += 1
            if step.committed and step.number == 10 and job.generation:
                note(members=len(step.members))
        note(times=(model.tally / -0.005).round().tolist())
    """
    done = job(script)
    assert done.status == 0, done.output
    assert done.notes[0]["members"] == 2
    times = done.notes[-1]["times"]
    assert times == sorted(times, reverse=True) and set(times) == {0, 1} and sum(times) > 8
