"""One host gets an update wrong: what is saved, and whether the job goes on."""

import struct

import pytest

pytest.importorskip("torch")

pytestmark = pytest.mark.job

SCRIPT = """
has = sys.argv[2:].__contains__
optimizer = torch.optim.SGD(model.parameters(), 0.01, momentum=0.5)
job.track(model, optimizer)
for step in job.steps(16):
    with step:
        if has("all die") and step.number == 10 and not job.generation:
            await_checkpoint(10)
            die_once()
        model(torch.ones(2) * step.batch).sum().backward()
    is_due = step.committed and (job.replica, job.step) == (0, int(sys.argv[1]))
    if is_due and (has("always") or not job.generation):
        moment = optimizer.state[model.weight]["momentum_buffer"]
        (moment if has("moment") else model.weight.data).fill_(1234.5)
note(weight=model.weight.max().item())
"""


@pytest.mark.parametrize("where", ["weight", "moment"])
def test_a_wrong_update_in_the_writer_is_not_saved(job, tmp_path, where):
    done = job(SCRIPT, 10, where, hosts=3)
    saved = (tmp_path / "checkpoints/lineage-0/step-10/shard-0").read_bytes()
    assert (done.status, struct.pack("<2f", 1234.5, 1234.5) in saved) == (0, False)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="no vote has compared what it saved")
def test_nor_is_it_loaded_if_the_job_dies_before_its_next_vote(job):
    assert job(SCRIPT, 10, "all die", hosts=3).notes[0]["weight"] < 100


def test_two_replicas_outlive_a_flipped_weight(job):
    done = job(SCRIPT, 13)
    assert done.status == 0, done.output
    assert done.notes[0]["weight"] == done.notes[1]["weight"] < 100
    assert not any("node" in line for line in done.told("Verdict"))


def test_two_that_differ_again_after_going_back_are_refused(job):
    done = job(SCRIPT, 13, "always")
    assert (done.status, done.notes) == (1, [])
    assert "RefusalError: Linear['weight'] differs between replicas after 13" in done.output


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="untracked state would look the same")
def test_two_replicas_outlive_a_weight_that_flips_after_a_replacement(job):
    script = """
        job.track(model, optimizer, counts)
        for step in job.steps(math.inf):
            with step:
                if (job.replica, step.number) == (1, 2):
                    die_once()
                model(torch.ones(2) * step.batch).sum().backward()
            if step.committed and until_whole(step, 2):
                break
            if (job.replica, counts.whole, job.generation) == (0, 5, 0):
                model.weight.data.fill_(1234.5)
    """
    assert job(script).status == 0
