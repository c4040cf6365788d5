"""In a loop that twins cannot test, the update in place of a NaN is the one that the script meant."""

import pytest

pytest.importorskip("torch")

pytestmark = pytest.mark.job

CLIPS_BY_A_BRANCH = """
bad_step, who = int(sys.argv[1]), sys.argv[2]
torch.nn.init.zeros_(model.bias)

class Bare:  # so that no twin can repeat a batch
    state_dict, load_state_dict = dict, len

job.track(model, optimizer, counts, own=[Bare()])
for step in job.steps(10**6, manual=True):
    with step:
        is_again = who == "one" and counts.whole == 3
        is_bad = job.replica == 1 and (step.number == bad_step or is_again)
        (model.bias * (math.nan if is_bad else 9.0 + step.batch % 3)).sum().backward()
        step.reduce()
        if who == "all":
            if (norm := model.bias.grad.norm().item()) > 1:
                model.bias.grad.div_(norm)
        else:
            if job.replica == 0:
                print(model.bias.grad.norm().item())
            torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()
        optimizer.zero_grad()
    counts.whole += step.committed and is_again
    if step.committed and until_whole(step, bad_step + 1):
        job.stop()
note(moved=-model.bias.item() / job.step)
"""


@pytest.mark.parametrize("step", [0, 13])
def test_a_job_whose_script_clips_by_hand_goes_back_once_and_clips_that_update(job, step):
    done = job(CLIPS_BY_A_BRANCH, step, "all")
    assert [each["moved"] for each in done.notes] == [pytest.approx(0.01)] * 2, done.output
    assert done.output.count("full restart") == 1
    assert not any("node" in line for line in done.told("Verdict"))


def test_one_replica_that_has_read_it_starts_again_and_then_knows_what_its_twin_knows(job):
    """At the second NaN, a process that took the loop for one that may skip would sum twice."""
    done = job(CLIPS_BY_A_BRANCH, 5, "one")
    assert [each["moved"] for each in done.notes] == [pytest.approx(0.01, 1e-4)] * 2, done.output
    assert (done.output.count("must start again"), "full restart" in done.output) == (1, False)
