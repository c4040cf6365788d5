"""A sketch shows how far apart two gradients are, wherever they differ."""

import math

import pytest

torch = pytest.importorskip("torch")

from firstfault.rank.numbers.measures import Measure, distances  # noqa: E402
from firstfault.torch.checks import fused, sketches  # noqa: E402
from firstfault.torch.checks.self_test import prove_kernels  # noqa: E402
from firstfault.torch.checks.sketches import measure  # noqa: E402
from tests.pytorch.device import as_if_on_a_device  # noqa: E402

SHAPES = [(), (3,), (sketches.WIDTH,), (64, 64), (700, 1024)]


@pytest.fixture(params=["host", "device", "fused"])
def device(request, monkeypatch):
    if request.param == "device":
        as_if_on_a_device(monkeypatch.setattr)
    monkeypatch.setattr(fused, "PROVED", set())
    if request.param == "fused":
        assert prove_kernels(torch.device("cpu"), torch.float32) == ""
    torch.manual_seed(0)
    return "cpu"


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16, torch.float64], ids=str)
def test_it_gives_each_tensors_norm_and_peak(device, dtype):
    gradients = [torch.randn(shape, device=device).to(dtype) for shape in SHAPES]
    with torch.autocast(device):
        found = measure([*gradients, None, torch.empty(0, device=device)])
    assert found.norms == pytest.approx(
        [g.double().norm().item() for g in gradients] + [0, 0], 1e-4
    )
    assert found.peaks == pytest.approx([g.abs().max().item() for g in gradients] + [0, 0])
    assert Measure.decode(found.encode()).sketch == pytest.approx(found.sketch)


@pytest.mark.parametrize("shape", SHAPES[1:], ids=str)
def test_any_error_shows_at_about_its_size(device, shape):
    gradient = torch.randn(shape, device=device)
    one, last, row = (torch.zeros_like(gradient) for _ in range(3))
    one.view(-1)[gradient.numel() // 2] = last.view(-1)[-1] = row[0] = 1
    for error in (one, last, row, torch.ones_like(gradient), torch.randn_like(gradient), gradient):
        spoiled = gradient + error * (0.05 * gradient.norm() / error.norm())
        assert 0.02 < distances(measure([gradient]), measure([spoiled]))[0] < 0.1


def test_the_mean_of_sketches_is_the_sketch_of_the_mean(device):
    one, other = (torch.randn(700, 1024, device=device) for _ in range(2))
    mean = (measure([one]).sketch + measure([other]).sketch) / 2
    assert measure([((one + other) / 2).cpu()]).sketch == pytest.approx(mean, abs=0.5)


@pytest.mark.parametrize("value", [math.nan, math.inf, -math.inf])
def test_one_element_that_is_not_finite_shows(device, value):
    gradient = torch.randn(700, 1024, device=device)
    sound = measure([gradient])
    gradient[333, 5] = value
    assert not (spoiled := measure([gradient])).is_finite
    assert distances(sound, spoiled)[0] == math.inf
    assert distances(spoiled, spoiled)[0] == 0


def test_a_gradient_whose_norm_overflows_is_finite_and_equals_itself(device):
    huge = measure([torch.full([64, 64], 3e38, device=device)])
    assert huge.is_finite
    assert distances(huge, huge)[0] == 0
    assert distances(huge, measure([torch.ones(64, 64, device=device)]))[0] > 1e30


def test_rounding_errors_in_a_tensor_with_no_true_gradient_are_no_difference(device):
    large = torch.randn(64, 64, device=device)
    one, other = (measure([large, 1e-9 * torch.randn(64, device=device)]) for _ in range(2))
    assert distances(one, other).max() < 1e-6


def test_sparse_and_complex_gradients_are_measured(device):
    table = torch.nn.Embedding(10_000, 8, sparse=True, device=device)
    table(torch.tensor([1, 9_999, 1], device=device)).sum().backward()
    found = measure([table.weight.grad, torch.full([2], 3 + 4j, device=device).conj()])
    assert found.norms == pytest.approx([math.sqrt(8 * 4 + 8), math.sqrt(50)])
