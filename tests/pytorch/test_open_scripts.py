"""Ordinary scripts that a fault must not stop, beside those that look like them."""

import pytest

torch = pytest.importorskip("torch")

from firstfault.torch import RefusalError  # noqa: E402
from tests.pytorch.test_seal import Process, only_the_script  # noqa: E402, F401


@pytest.mark.parametrize("then", ["", "; print(outputs.mean())"])
def test_a_new_process_needs_no_output_of_an_earlier_evaluation(then):
    evaluate = "outputs = model(torch.ones(8)).detach()" + then
    first = Process(before=evaluate, after=f"if n == 8: {evaluate}")
    second = Process(before=evaluate, after=f"if n == 8: {evaluate}", course=first.saved())
    assert second.course.step == 24


@pytest.mark.parametrize(
    "after",
    [
        "if n == 8: best = w.clone()\nprint(best)",
        "if n == 8: best = w.clone()\n    if n == 20: print(best)",
        "if n == 8: best = w.clone()\ndef export(): return best",
        "if n == 8: best = w.clone()\nprint(globals()['best'])",
        "try:\n        best = w.clone() if n == 8 else 1 / 0\n    except Exception: print(best)",
    ],
)
def test_it_does_need_one_that_some_path_reads_before_setting_it(after):
    first = Process(before="best = None", after=after)
    with pytest.raises(RefusalError, match="lacks `best`"):
        Process(before="best = None", after=after, course=first.saved())


@pytest.mark.xfail(strict=True, raises=RefusalError, reason="it looks like a store of samples")
def test_a_new_process_needs_no_cache_that_has_grown():
    after = "mask = masks.setdefault(n // 8, torch.ones(2 + n // 8))"
    first = Process(before="masks = {}", after=after, steps=20)
    assert Process(before="masks = {}", after=after, course=first.saved()).course.step == 32
