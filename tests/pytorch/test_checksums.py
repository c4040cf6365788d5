"""A checksum shows any change, in host memory and on a device."""

import pytest

torch = pytest.importorskip("torch")

from firstfault.torch import skeleton  # noqa: E402
from firstfault.torch.checks import checksums  # noqa: E402
from firstfault.torch.state import digests, snapshot  # noqa: E402
from tests.pytorch.device import as_if_on_a_device  # noqa: E402

DTYPES = [torch.float32, torch.bfloat16, torch.float16, torch.float64, torch.complex64]
CHANGES = {
    "divided by four": lambda x: x / 4,
    "doubled": lambda x: x * 2,
    "negated": lambda x: -x,
    "turned round": lambda x: x.flip(0),
    "moved by a word": lambda x: x.roll(4),
    "moved by a piece": lambda x: x.roll(len(x) // 2),
}


@pytest.fixture(params=["host", "device"])
def device(request, monkeypatch):
    monkeypatch.setattr(checksums, "PIECE_BYTES", 4096)
    if request.param == "device":
        as_if_on_a_device(monkeypatch.setattr)
    return "cpu"


def checksum(tensor):
    return checksums.of_all([tensor])


@pytest.mark.parametrize("dtype", DTYPES, ids=str)
def test_no_change_to_every_element_cancels_out(device, dtype):
    for values in (torch.randn(1 << 13), torch.arange(1 << 13) // 4096 + 1):
        tensor = values.to(device, dtype)
        for name, change in CHANGES.items():
            assert checksum(change(tensor)) != checksum(tensor), name


def test_every_flip_of_one_bit_gives_another_checksum(device):
    tensor, seen = torch.zeros(21, dtype=torch.uint8, device=device), set()
    for bit in range(8 * len(tensor)):
        flipped = tensor.clone()
        flipped[bit // 8] = 1 << bit % 8
        seen.add(checksum(flipped))
    assert len(seen - {checksum(tensor)}) == 8 * len(tensor)


@pytest.mark.parametrize("dtype", [*DTYPES, torch.float8_e4m3fn, torch.bool], ids=str)
def test_where_a_tensor_begins_in_its_storage_does_not_matter(device, dtype):
    storage = torch.randn(5003).to(device).to(dtype)
    for view in (storage[1:], storage[3:8], storage[7], storage[:0]):
        assert checksum(view) == checksum(view.clone())


def test_a_tensor_with_gaps_or_a_lazy_conjugate_has_one(device):
    tensor = torch.randn(6, 8, dtype=torch.complex64, device=device)
    views = tensor, tensor.conj(), tensor[:, ::2], tensor[:, 1::2], tensor[0, 0].expand(3)
    assert len(set(map(checksum, views))) == len(views)


def test_state_crosses_to_the_host_and_back_in_pieces(device, monkeypatch):
    monkeypatch.setattr(snapshot, "PIECE_BYTES", 64)
    tree = {"a": torch.randn(7, 9, device=device).T, "b": torch.arange(50, device=device)}
    again = snapshot.unpack(snapshot.pack(tree))
    torch.testing.assert_close(again, tree, rtol=0, atol=0)
    assert digests.of_tree(again) == digests.of_tree(tree)


@pytest.mark.parametrize("dtype", DTYPES, ids=str)
@pytest.mark.parametrize("length", [0, 5, 100_001])
def test_content_is_whatever_any_finds(dtype, length):
    for value in 0.0, -0.0, 1.0, -1.0, 1e-7, 1e-40, float("nan"), float("inf"):
        for at in 0, length // 2, length - 1:
            (tensor := torch.zeros(length, dtype=dtype))[at : at + 1] = value
            assert skeleton.has_content(tensor) is bool(tensor.any())
