"""Ordinary scripts that a fault still trains wrongly, or stops for no need."""

import pytest

torch = pytest.importorskip("torch")

from firstfault.torch import RefusalError  # noqa: E402
from tests.pytorch.test_seal import Process, only_the_script  # noqa: E402, F401

RATE_BY_PROGRESS = """
torch.nn.init.zeros_(model.bias)
job.track(model, optimizer)
for epoch in job.phases(range(1)):
    before = model.bias.item()
    for step in job.steps(job.step + 20):
        with step:
            if step.number == 15 and sys.argv[1] == "restart":
                await_checkpoint(10), die_once()
            model(torch.ones(2) * step.batch).sum().backward()
    optimizer.param_groups[0]["lr"] = before - model.bias.item()
note(rate=optimizer.param_groups[0]["lr"])
"""


@pytest.mark.job
@pytest.mark.parametrize(
    "fault",
    [
        "none",
        pytest.param(
            "restart",
            marks=pytest.mark.xfail(
                strict=True, raises=AssertionError, reason="it is read from later weights"
            ),
        ),
    ],
)
def test_a_number_from_a_phases_opening_is_as_it_first_was_or_is_refused(job, fault):
    done = job(RATE_BY_PROGRESS, fault, hosts=1)
    is_refused = fault == "restart" and done.status == 1 and "`before`" in done.output
    assert is_refused or [note["rate"] for note in done.notes] == [pytest.approx(0.2)]


@pytest.mark.xfail(strict=True, raises=RefusalError, reason="nothing shows that it is never read")
def test_a_new_process_needs_no_output_of_an_earlier_evaluation():
    evaluate = "outputs = model(torch.ones(8)).detach()"
    first = Process(before=evaluate, after=f"if n == 8: {evaluate}")
    second = Process(before=evaluate, after=f"if n == 8: {evaluate}", course=first.saved())
    assert second.course.step == 24
