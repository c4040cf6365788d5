"""The checks on numbers, with their tensors on a real GPU."""

import pytest

torch = pytest.importorskip("torch")

from firstfault.evidence.comparisons import APART_TIMES  # noqa: E402
from firstfault.rank.numbers.comparing import ROUGH_NOISE  # noqa: E402
from firstfault.rank.numbers.measures import distances  # noqa: E402
from firstfault.torch.checks import checksums, fused  # noqa: E402
from firstfault.torch.checks.self_test import SelfTest, prove_kernels  # noqa: E402
from firstfault.torch.checks.sketches import measure  # noqa: E402
from tests.pytorch.device import as_if_on_a_device  # noqa: E402
from tests.pytorch.test_checksums import *  # noqa: E402, F403
from tests.pytorch.test_sketches import *  # noqa: E402, F403

pytestmark = pytest.mark.skipif(not torch.cuda.is_available(), reason="needs a GPU")


@pytest.fixture(params=["plain", "fused"])
def device(request, monkeypatch):
    monkeypatch.setattr(fused, "PROVED", set())
    for dtype in fused.GPU_TYPES if request.param == "fused" else ():
        assert prove_kernels(torch.device("cuda:0"), dtype) == ""
    torch.manual_seed(0)
    return "cuda"


def test_a_gpu_gives_the_checksum_that_its_path_gives_on_a_cpu(monkeypatch):
    tensor = torch.randn(10_000_001)
    on_the_gpu = checksums.of_all([tensor.cuda()])
    as_if_on_a_device(monkeypatch.setattr)
    assert checksums.of_all([tensor]) == on_the_gpu


@pytest.mark.parametrize("dtype", [torch.bfloat16, torch.float32], ids=str)
def test_a_sound_gpu_repeats_a_batch_within_the_floor_of_the_noise(dtype):
    torch.manual_seed(0)
    layer = torch.nn.TransformerEncoderLayer(1024, 16, 4096, batch_first=True, norm_first=True)
    layers = torch.nn.TransformerEncoder(layer, 8, enable_nested_tensor=False)
    model = torch.nn.Sequential(torch.nn.Embedding(4096, 1024), layers, torch.nn.Linear(1024, 4096))
    model, tokens, results = model.cuda(), torch.randint(4096, (4, 2048)).cuda(), []
    for _ in range(6):
        torch.manual_seed(1)
        with torch.autocast("cuda", dtype, enabled=dtype != torch.float32):
            loss = torch.nn.functional.cross_entropy(model(tokens).transpose(1, 2), tokens.roll(1))
        results.append(measure(torch.autograd.grad(loss, list(model.parameters()))))
    worst = max(distances(results[0], each).max() for each in results[1:])
    print(f"the worst tensor is {worst:.2g} apart")
    assert worst < APART_TIMES * ROUGH_NOISE / 3


@pytest.mark.parametrize("precision", ["highest", "high", "medium"])
@pytest.mark.parametrize("autocast", [False, True])
def test_a_sound_gpu_passes_its_self_test_under_any_setting(request, precision, autocast):
    request.addfinalizer(lambda: torch.set_float32_matmul_precision("highest"))
    torch.set_float32_matmul_precision(precision)
    with torch.autocast("cuda", enabled=autocast):
        test = SelfTest(torch.device("cuda"))
        for step in range(30):
            test.run(step)
