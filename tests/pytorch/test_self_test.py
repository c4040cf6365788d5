"""The product with a known answer. test_wrong_numbers.py has it fail in whole jobs."""

import pytest

torch = pytest.importorskip("torch")

from torch.utils._python_dispatch import TorchDispatchMode  # noqa: E402

from firstfault.torch.checks.self_test import SelfTest  # noqa: E402


class NoisyOperators(TorchDispatchMode):
    def __torch_dispatch__(self, function, _, arguments=(), options=None):
        result = function(*arguments, **options or {})
        return result * 1.01 if "mm" in function.__name__ else result


class NoisyFunctions(torch.overrides.TorchFunctionMode):
    __torch_function__ = NoisyOperators.__torch_dispatch__


@pytest.mark.parametrize(
    "setting",
    [NoisyOperators(), NoisyFunctions(), torch.autocast("cpu"), torch.device("meta")],
    ids=lambda each: type(each).__name__,
)
def test_no_setting_of_a_scripts_fails_a_sound_host_and_no_random_number_is_drawn(setting):
    before = torch.get_rng_state()
    with setting:
        SelfTest(torch.device("cpu")).run(0)
    assert torch.get_rng_state().equal(before)
