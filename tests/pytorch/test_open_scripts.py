"""Ordinary scripts that a fault still stops for no need."""

import pytest

torch = pytest.importorskip("torch")

from firstfault.torch import RefusalError  # noqa: E402
from tests.pytorch.test_seal import Process, only_the_script  # noqa: E402, F401


@pytest.mark.xfail(strict=True, raises=RefusalError, reason="nothing shows that it is never read")
def test_a_new_process_needs_no_output_of_an_earlier_evaluation():
    evaluate = "outputs = model(torch.ones(8)).detach()"
    first = Process(before=evaluate, after=f"if n == 8: {evaluate}")
    second = Process(before=evaluate, after=f"if n == 8: {evaluate}", course=first.saved())
    assert second.course.step == 24
