"""The look for untracked averages stays short in a model with many tensors of one shape."""

import pytest

torch = pytest.importorskip("torch")

from torch.overrides import TorchFunctionMode  # noqa: E402

from firstfault.torch.checks.averages import Averages  # noqa: E402
from firstfault.torch.state.tracked import State  # noqa: E402


class CountsNorms(TorchFunctionMode):
    norms = 0

    def __torch_function__(self, function, types, args=(), kwargs=None):
        self.norms += function is torch.Tensor.norm
        return function(*args, **kwargs or {})


def test_its_work_is_linear_in_them():
    layers = torch.nn.ParameterList(torch.randn(777) for _ in range(40))
    averages = Averages(State([layers], []))
    for step in range(2):
        for each in layers:
            each.grad = torch.randn(777)
        with CountsNorms() as counted:
            assert averages.look(step) is None
    assert len(layers) <= counted.norms < 10 * len(layers)


def test_a_gradient_of_equal_elements_is_no_average_of_such_weights():
    layers = torch.nn.ParameterList([torch.ones(779)])
    averages = Averages(State([layers], []))
    for step in range(3):
        layers[0].grad = torch.full([779], 0.1 * (step + 1))
        assert averages.look(step) is None
