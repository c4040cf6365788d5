"""An untracked average of the weights is found, and no other tensor of their shape is."""

import pytest

torch = pytest.importorskip("torch")

from firstfault.torch.checks.averages import Averages, is_due  # noqa: E402
from firstfault.torch.state.tracked import State  # noqa: E402


class AsAList:
    def __init__(self, kept):
        self.state_dict, self.load_state_dict = lambda: kept["e"].tolist(), None


def is_refused(line, is_tracked=False, is_straight=False):
    torch.manual_seed(0)
    model = torch.nn.Linear(30, 20)
    kept = {"w": model.weight.data, "e": model.weight.data.clone(), "torch": torch}
    kept["first"] = kept["last"] = kept["e"].clone()
    averages, way = Averages(State([model, *[AsAList(kept)] * is_tracked], [])), torch.randn(20, 30)
    for step in range(1, 4):
        kept["w"] += 0.01 * (way if is_straight else torch.randn(20, 30))
        exec(line, kept)
        if averages.look(step):
            return True
    return False


@pytest.mark.parametrize(
    "line", ["e.lerp_(w, 0.001)", "e = 0.9 * e + 0.1 * w", "e += w", "e = (e.double() + w) / 2"]
)
def test_an_average_is_refused_unless_it_is_tracked_in_some_form(line):
    assert is_refused(line)
    assert not is_refused(line, is_tracked=True)


@pytest.mark.parametrize("is_straight", [False, True])
@pytest.mark.parametrize(
    "line",
    [
        "pass",
        "e = w.clone()",
        "e = w.bfloat16()",
        "e, last = last, w.clone()",
        "e = w - first",
        "e = (first + w) / 2 if e.equal(first) else e",
        "e = w * (first > 0)",
        "e = torch.randn(20, 30)",
    ],
)
def test_what_is_made_afresh_from_the_weights_is_not(line, is_straight):
    assert not is_refused(line, is_straight=is_straight)


def test_nor_is_a_copy_of_a_tracked_average():
    assert not is_refused("e.lerp_(w, 0.1); last = e.clone()", is_tracked=True)


def test_a_long_job_looks_a_few_dozen_times():
    assert sum(is_due(step, 0, 1, 100) for step in range(1, 100_000)) == 33
