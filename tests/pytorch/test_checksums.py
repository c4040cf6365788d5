"""A checksum shows any change, in host memory and on a device."""

import pytest

torch = pytest.importorskip("torch")

from firstfault.torch.checks import checksums  # noqa: E402
from firstfault.torch.state import device_hash, digests, snapshot  # noqa: E402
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
    monkeypatch.setattr(device_hash, "PIECE_BYTES", 1 << 17)
    if request.param == "device":
        as_if_on_a_device(monkeypatch.setattr)
    return "cpu"


def checksum(tensor):
    return checksums.of_all([tensor])


@pytest.mark.parametrize("dtype", DTYPES, ids=str)
def test_no_change_to_every_element_cancels_out(device, dtype):
    for values in (torch.randn(1 << 13), *(torch.arange(2 * n) // n + 1 for n in (4096, 1 << 16))):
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


def test_a_tensor_has_the_same_checksum_among_any_others(device):
    tensors = [torch.randn(size, device=device) for size in (0, 1, 1024, 1 << 15, 100_003, 7)]
    together = checksums.finish(checksums.begin(tensors))
    assert together == [checksums.finish(checksums.begin([each]))[0] for each in tensors]


@pytest.mark.parametrize("place", [0, 40_000, 70_000, -1])
def test_a_change_anywhere_in_a_large_tensor_changes_its_digest(device, place):
    tensor = torch.randn(100_003, device=device)
    before = digests.of_tree([tensor])
    assert digests.of_tree([tensor.clone()]) == before
    tensor.view(torch.int32)[place] ^= 1
    assert digests.of_tree([tensor]) != before


def test_a_device_that_multiplies_bytes_wrongly_gives_the_same_checksum(device, monkeypatch):
    expected = checksum(tensor := torch.randn(100_003, device=device))
    monkeypatch.setattr(torch, "_int_mm", lambda rows, _: rows[:, :8].int())
    monkeypatch.setattr(device_hash, "_multiplier", device_hash._multiplier.__wrapped__)
    assert checksum(tensor) == expected
