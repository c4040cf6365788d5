"""The fused kernels give what plain operators do. tests/gpu runs these on a GPU's too."""

import math

import numpy as np
import pytest

torch = pytest.importorskip("torch")

from firstfault.torch.checks import checksums, fused, native, signs, sketches  # noqa: E402
from firstfault.torch.checks.self_test import prove_kernels, worth_kernels  # noqa: E402
from firstfault.torch.state import digests  # noqa: E402

BLOCK = fused.ROWS * signs.WIDTH
LENGTHS = [1, 2, 3, 5, signs.WIDTH - 1, signs.WIDTH, BLOCK - 1, BLOCK, BLOCK + 1, 3 * BLOCK + 7]
LONG = [native.PIECE, 2 * signs.PERIOD * signs.WIDTH + 11]
SUMS_OF_0_3_0 = [-7.5, -170.5, 168.5, -151.5, 28.0, 75.5, 44.5, 349.5]


@pytest.fixture
def device(monkeypatch):
    monkeypatch.setattr(fused, "PROVED", set())
    torch.manual_seed(0)
    return torch.device("cpu")


@pytest.fixture
def dtype():
    return torch.float32


def checked(parts):
    measure, hashed = sketches.measure_and_hash(parts)
    return measure, checksums.finish([*hashed.values()])


def plain_hashes(parts):
    return checksums.finish([*map(checksums.on_device, parts)])


@pytest.mark.parametrize("offset", [0, 1])
def test_hashes_and_measures_are_those_of_plain_operators(device, dtype, offset):
    parts = [torch.randn(n + offset, device=device).to(dtype)[offset:] for n in LENGTHS + LONG]
    plain = sketches.measure(parts)
    assert prove_kernels(device, dtype) == ""
    found, beside = checked(parts)
    alone = checksums.finish([*fused.hashes(dict(enumerate(parts))).values()])
    assert beside == alone == plain_hashes(parts)
    assert (found.peaks == plain.peaks).all()
    assert found.norms == pytest.approx(plain.norms, 1e-4)
    assert (abs(found.sketch - plain.sketch).max(axis=1) < 1e-5 * plain.norms).all()
    assert sketches.measure(parts).encode() == sketches.measure(parts).encode()


@pytest.mark.parametrize("offset", [8, 9])
def test_a_copy_is_scaled_as_by_mul_and_writes_nowhere_else(device, dtype, offset):
    parts = dict(enumerate(torch.randn(n, device=device).to(dtype) for n in LENGTHS + LONG))
    rooms = {at: part.new_full([len(part) + 32], 7) for at, part in parts.items()}
    targets = {at: rooms[at][offset : offset + len(part)] for at, part in parts.items()}
    hashed = fused.copy(parts, targets, 1 / 3, {(device, dtype)})
    assert checksums.finish([*hashed.values()]) == plain_hashes(parts.values())
    for at, part in parts.items():
        expected = torch.full_like(rooms[at], 7)
        torch.mul(part, 1 / 3, out=expected[offset : offset + len(part)])
        assert rooms[at].equal(expected)


def test_tensors_that_the_kernels_cannot_read_are_checked_beside_the_others(device):
    square = torch.randn(300, 300, device=device)
    parts = [square, square.T, square[:, ::2], square.double(), square.bfloat16(), square[:0]]
    plain, hashes = sketches.measure(parts), checksums.finish(checksums.begin(parts))
    assert prove_kernels(device, torch.float32) == ""
    assert fused.hashes(dict(enumerate(parts))).keys() == {0}
    found, beside = checked(parts)
    assert beside == plain_hashes(parts[:1])
    assert checksums.finish(checksums.begin(parts)) == hashes
    assert found.sketch == pytest.approx(plain.sketch, abs=0.01)


def test_a_states_digest_shows_any_change_and_not_where_or_how_it_was_hashed(device):
    def digest(large, small):
        return digests.of_tree({"large": large, "small": small}, checksums.where_they_lie)

    large, small = torch.randn(200, 200, device=device), torch.randn(5, device=device)
    plain = digest(large, small)
    assert digest(large.cpu(), small.cpu()) == plain
    for each in device, torch.device("cpu"):
        assert prove_kernels(each, torch.float32) == ""
    assert digest(large, small) == digest(large.cpu(), small) == plain
    (changed := large.clone())[-1, -1] += 1
    others = changed, large.view(100, 400), large.view(torch.int32), large.T
    assert len({plain, digest(large, -small), *(digest(each, small) for each in others)}) == 6


def test_many_small_tensors_are_worth_the_cpus_kernel_and_a_few_are_not():
    assert worth_kernels([torch.ones(8)] * 100) == {(torch.device("cpu"), torch.float32)}
    assert not worth_kernels([torch.ones(8)] * 10)


def test_a_target_of_another_kind_is_left_alone(device):
    assert prove_kernels(device, torch.float32) == ""
    part = torch.ones(4, 2, device=device)
    targets = dict(enumerate(map(torch.zeros_like, [part.double(), part[:2], part.view(8), part])))
    assert fused.copy(dict.fromkeys(targets, part), targets, 1.0).keys() == {3}
    assert [bool(each.any()) for each in targets.values()] == [False, False, False, True]


def test_kernels_that_give_other_numbers_are_not_used(device, monkeypatch):
    monkeypatch.setattr(checksums, "_INCREMENT", 1)
    assert "other numbers" in prove_kernels(device, torch.float32)
    assert not fused.hashes({0: torch.ones(8, device=device)})


@pytest.mark.parametrize("value", [math.nan, math.inf, -math.inf])
def test_an_element_that_is_not_finite_shows_wherever_it_is(device, value):
    assert prove_kernels(device, torch.float32) == ""
    parts = [torch.ones(BLOCK + 7, device=device) for _ in range(4)]
    for part, at in zip(parts, [0, BLOCK - 1, -1], strict=False):
        part[at] = value
    assert np.isfinite(sketches.measure(parts).peaks).tolist() == [False, False, False, True]


def test_a_flip_of_any_bit_changes_the_hash(device):
    assert prove_kernels(device, torch.float32) == ""
    parts = torch.zeros(3 * 32 + 1, 3, dtype=torch.int32)
    for bit in range(3 * 32):
        parts[bit, bit // 32] = -(1 << 31) if bit % 32 == 31 else 1 << bit % 32
    hashed = fused.hashes(dict(enumerate(parts.view(torch.float32).to(device))))
    assert len(set(checksums.finish([*hashed.values()]))) == len(parts)


def test_the_sketch_is_the_one_that_released_checkpoints_hold(device):
    """These sums are from release 0.3.0."""
    tensor = (torch.arange(100_003, device=device) % 13 - 6).float()
    for _ in "plain", "fused":
        assert sketches.measure([None, tensor]).sketch[1, ::9].tolist() == SUMS_OF_0_3_0
        assert prove_kernels(device, torch.float32) == ""
