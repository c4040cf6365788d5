"""The fused kernels on a GPU. With TRITON_INTERPRET=1, Triton's interpreter stands in for one."""

import os
from contextlib import nullcontext

import pytest

torch = pytest.importorskip("torch")
pytest.importorskip("triton")

from firstfault.torch.checks import fused, sketches  # noqa: E402
from firstfault.torch.checks.self_test import prove_kernels  # noqa: E402
from tests.pytorch import test_fused as on_cpus  # noqa: E402
from tests.pytorch.device import as_if_on_a_device  # noqa: E402
from tests.pytorch.test_fused import *  # noqa: E402, F403

IS_INTERPRETED = bool(os.environ.get("TRITON_INTERPRET"))
pytestmark = pytest.mark.skipif(
    not (IS_INTERPRETED or torch.cuda.is_available()), reason="needs a GPU"
)


@pytest.fixture
def device(monkeypatch):
    monkeypatch.setattr(fused, "PROVED", set())
    torch.manual_seed(0)
    if not IS_INTERPRETED:
        return torch.device("cuda:0")
    as_if_on_a_device(monkeypatch.setattr)
    monkeypatch.setattr(torch.cuda, "device", nullcontext)
    monkeypatch.setattr(fused, "CPU_TYPES", fused.GPU_TYPES)
    monkeypatch.setattr(on_cpus, "LONG", [])
    return torch.device("cpu")


@pytest.fixture(params=fused.GPU_TYPES, ids=str)
def dtype(request):
    if IS_INTERPRETED and request.param == torch.bfloat16 and "copy" in request.node.name:
        pytest.skip("the interpreter cuts a bfloat16 short, where a GPU rounds it")
    return request.param


@pytest.mark.skipif(IS_INTERPRETED, reason="it would take hours")
def test_a_tensor_may_have_more_elements_than_32_bits_can_count(device):
    tensor = torch.zeros((1 << 32) + on_cpus.BLOCK + 5, dtype=torch.bfloat16, device=device)
    tensor[[5, 1 << 31, 1 << 32, -1]] = 1
    plain = sketches.measure([tensor])
    assert prove_kernels(device, torch.bfloat16) == ""
    found, hashes = on_cpus.checked([tensor])
    assert hashes == on_cpus.plain_hashes([tensor])
    assert (found.sketch == plain.sketch).all() and found.norms == plain.norms == 2
