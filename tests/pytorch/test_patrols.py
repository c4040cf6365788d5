"""What the checks cost a healthy job in passes: one at each patrol, and one after a checkpoint."""

from collections import Counter

import pytest

pytest.importorskip("torch")

from tests.pytorch.test_resumed_witness import SAME

pytestmark = pytest.mark.job

SCRIPT = """
from cues import cue, has
firstfault.rank.numbers.review.PATROL_STEPS = 8
noise, weight = torch.Generator().manual_seed(job.replica), 1.0
job.track(model, optimizer, own=[noise])
for step in job.steps(13, global_batches=7 if has("global") else None):
    with step:
        cue("top", step.number)
        slips = has("slips") and (step.number, job.replica) == (10, 1) and not os.path.exists("slipped")
        open("slipped", "w") if slips else None
        for batch in step.work if has("global") else [step.batch]:
            x = torch.nn.functional.dropout(torch.rand(64, 2, generator=noise) + batch % 3 / 9)
            ((model(x) - 3).square().mean() * weight * (1.02 if slips else 1)).backward()
    weight = 0.9 if has("untracked") and step.number == 3 else weight
    note(number=step.number, generation=job.generation)
"""
RESTART = "kill 10:top:*:12"


def extra_passes(done, replica):
    first_run = (
        each for each in done.notes if (each["replica"], each["generation"]) == (replica, 0)
    )
    passes = Counter(each["number"] for each in first_run)
    return {number: count - 1 for number, count in passes.items() if count > 1}


@pytest.mark.parametrize("how", ["plain", "global"])
def test_a_patrol_is_one_more_pass_in_all_and_a_checkpoint_one_in_a_pair(job, how):
    done = job(SCRIPT, how, RESTART, hosts=5)
    assert done.status == 0 and "unverified" not in done.output and SAME in done.output
    usual, paired = {0: 2, 8: 1}, {0: 2, 8: 1, 10: 1}
    assert [extra_passes(done, r) for r in range(5)] == [usual, paired, paired, usual, usual]


def test_a_slip_in_that_pair_is_not_recorded(job):
    done = job(SCRIPT, "slips", RESTART, hosts=5)
    assert done.status == 0 and SAME in done.output


def test_their_record_shows_state_that_a_restart_has_lost(job):
    done = job(SCRIPT, "untracked", RESTART, hosts=5)
    assert done.status == 1 and "step 10 gives other gradients" in done.output


def test_a_control_is_alike_in_all_though_the_first_replica_has_never_counted(job):
    script = """
        noise = torch.Generator().manual_seed(job.replica)
        job.track(model, optimizer, own=[noise])
        firstfault.rank.numbers.review.PATROL_STEPS = 1
        for step in job.steps(6):
            with step:
                die_once() if job.replica == 0 else None
                await_return() if step.number == 1 and not job.generation else None
                (model(torch.rand(8, 2, generator=noise)) - 3).square().mean().backward()
    """
    done = job(script, hosts=3)
    assert done.status == 0 and "unverified" not in done.output and len(done.told("Verdict")) == 1


@pytest.mark.parametrize(
    ("line", "is_refused"),
    [
        (
            'optimizer.param_groups[0]["lr"] = 0.01 / (1 + step.number); counts.whole = step.number',
            False,
        ),
        ("counts.whole = int(torch.randint(10**6, []))", False),
        ("counts.whole += step.number == 4", True),
    ],
    ids=["sets", "draws", "adds"],
)
def test_a_control_shows_a_change_before_the_reduction_only_if_it_adds_up(job, line, is_refused):
    script = """
        firstfault.rank.numbers.review.PATROL_STEPS = 4
        torch.manual_seed(0)
        job.track(model, optimizer, counts)
        for step in job.steps(6, manual=True):
            with step:
                exec(sys.argv[1])
                (model(torch.ones(2) + step.batch / 99) - 3).square().mean().backward()
                step.reduce()
                optimizer.step(), optimizer.zero_grad()
    """
    done = job(script, line)
    assert (done.status, "changes tracked state before" in done.output) == (is_refused, is_refused)


@pytest.mark.parametrize("hosts", [2, 3])
def test_a_quiet_error_that_enters_with_a_full_restart_is_never_applied(job, hosts):
    script = """
        from cues import cue
        torch.nn.init.zeros_(model.bias)
        job.track(model, optimizer)
        for step in job.steps(14):
            with step:
                cue("top", step.number)
                error = 1.05 if job.host == "node0" and job.generation else 1
                ((model(torch.ones(2) + step.batch / 99).sum()) * error).backward()
            await_own_end() if step.committed and error != 1 else None
        note(bias=model.bias.item())
    """
    done = job(script, RESTART, hosts=hosts, flags=["--spares=2"])
    assert done.status == 0 and "unverified" not in done.output
    assert "node0" in done.told("Verdict")[-1].split()[3]
    assert [each["bias"] for each in done.notes] == [pytest.approx(-0.14, abs=1e-6)] * hosts
