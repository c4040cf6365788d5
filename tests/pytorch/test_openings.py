"""A number from a phase's opening is as it first was, does not matter, or is refused."""

import pytest

pytest.importorskip("torch")

pytestmark = pytest.mark.job

SCRIPT = """
torch.nn.init.zeros_(model.bias)
kept = firstfault.torch.Counts(before=0.0)
job.track(model, optimizer, {tracked})
for epoch in job.phases(range(1)):
    {opening}
    for step in job.steps(job.step + 20):
        with step:
            if step.number == 15 and sys.argv[1] == "restart":
                await_checkpoint(10), die_once()
            model(torch.ones(2) * step.batch).sum().backward()
    {after}
note(rate=optimizer.param_groups[0]["lr"])
"""
SCORE = "before = model.bias.item()"
BY_PROGRESS = 'optimizer.param_groups[0]["lr"] = {} - model.bias.item()'
HALVE = 'optimizer.param_groups[0]["lr"] /= 2'


def played(job, opening, after, fault="restart", tracked="", hosts=1):
    return job(SCRIPT.format(opening=opening, after=after, tracked=tracked), fault, hosts=hosts)


def rates(done):
    assert done.status == 0, done.output
    return [pytest.approx(each["rate"]) for each in done.notes]


def test_with_no_fault_it_is_used_as_it_is(job):
    assert rates(played(job, SCORE, BY_PROGRESS.format("before"), "none")) == [0.2]


def test_after_a_restart_it_is_refused_and_ignoring_it_lets_a_rerun_end(job):
    done = played(job, SCORE, BY_PROGRESS.format("before"))
    assert (done.status, done.notes) == (1, []) and 'ignore=["before"]' in done.output
    assert played(job, SCORE, BY_PROGRESS.format("before"), tracked='ignore=["before"]').status == 0


def test_one_that_is_tracked_is_as_it_first_was(job):
    done = played(job, f"kept.{SCORE}", BY_PROGRESS.format("kept.before"), tracked="kept")
    assert rates(done) == [0.2]


def test_one_that_ends_the_phases_is_refused_too(job):
    done = played(job, SCORE, "if before - model.bias.item() < 0.15: break")
    assert done.status == 1 and "`before`" in done.output


def test_one_that_only_goes_to_a_log_stops_nothing(job):
    done = played(job, SCORE, "if job.leads: print(before)")
    assert rates(done) == [0.01] and "with another `before`" in done.output


def test_nor_does_a_time_a_replicas_own_number_or_one_that_is_not_read_again(job):
    opening = f"{SCORE}; print(before); own = job.replica + 0.5; began = time.time()"
    done = played(job, opening, f"print(own, time.time() - began); {HALVE}", hosts=2)
    assert rates(done) == [0.005] * 2 and "with another" not in done.output


def test_nor_a_time_in_a_job_of_one_replica(job):
    opening = "began = time.perf_counter(), time.time_ns(), int(time.time()), time.monotonic()"
    assert rates(played(job, opening, f"print(began); {HALVE}")) == [0.005]


def test_one_that_would_have_ended_the_phases_is_refused(job):
    done = played(job, SCORE, "if before - model.bias.item() > 0.15: break")
    assert done.status == 1 and "`before`" in done.output
