# mypy: ignore-errors
# Triton reads a kernel's annotations as types of its own.
"""The Triton kernels behind `fused`, which says what they compute. Only a GPU's rank imports this.

A launch takes a table with a row for each tensor, and each program takes one block of one tensor.
"""

import triton
import triton.language as tl

from firstfault.rank.numbers import measures
from firstfault.torch.checks import fused, signs

_SOURCE, _TARGET, _LENGTH, _PLACE, _FIRST_BLOCK, _HASH, _COLUMNS = map(tl.constexpr, range(7))
_WIDTH, _PADDED = tl.constexpr(signs.WIDTH), tl.constexpr(512)
_ROW_SIGNS, _PERIOD = tl.constexpr(signs.ROW_SIGNS), tl.constexpr(signs.PERIOD)
_STRIDE, _SUMS = tl.constexpr(signs.STRIDE), tl.constexpr(measures.SUMS)
_FOUND = tl.constexpr(fused.FOUND)


@triton.jit(do_not_specialize=["count"])
def over_blocks(
    table, count, share, row_signs, column_signs, found,
    TYPE: tl.constexpr, HASHES: tl.constexpr, COPIES: tl.constexpr, MEASURES: tl.constexpr,
    ROWS: tl.constexpr, TILE: tl.constexpr,
):  # fmt: skip
    block = tl.program_id(0)
    low, high = count * 0, count
    while high - low > 1:
        middle = (low + high) // 2
        is_before = tl.load(table + middle * _COLUMNS + _FIRST_BLOCK) <= block
        low, high = tl.where(is_before, middle, low), tl.where(is_before, high, middle)
    own = table + low * _COLUMNS
    first = (block - tl.load(own + _FIRST_BLOCK)) * ROWS
    left = tl.minimum(tl.load(own + _LENGTH) - first * _WIDTH, ROWS * _WIDTH).to(tl.int32)
    is_aligned = (tl.load(own + _SOURCE) | tl.load(own + _TARGET)) % 16 == 0
    found += block.to(tl.int64) * _FOUND
    if is_aligned & (left == ROWS * _WIDTH):
        _block(own, first, left, share, row_signs, column_signs, found,
               TYPE, HASHES, COPIES, MEASURES, TILE, True)  # fmt: skip
    else:
        _block(own, first, left, share, row_signs, column_signs, found,
               TYPE, HASHES, COPIES, MEASURES, 2, False)  # fmt: skip


@triton.jit
def _block(
    own, first, left, share, row_signs, column_signs, found,
    TYPE: tl.constexpr, HASHES: tl.constexpr, COPIES: tl.constexpr, MEASURES: tl.constexpr,
    TILE: tl.constexpr, IS_WHOLE: tl.constexpr,
):  # fmt: skip
    """A whole block is read 16 bytes at a time, and any other element by element."""
    IN_A_WORD: tl.constexpr = 64 // TYPE.primitive_bitwidth
    source = tl.load(own + _SOURCE).to(tl.pointer_type(TYPE))
    target = tl.load(own + _TARGET).to(tl.pointer_type(TYPE))
    if IS_WHOLE:
        source, target = tl.multiple_of(source, 16), tl.multiple_of(target, 16)
    source, target = source + first * _WIDTH, target + first * _WIDTH
    place = tl.load(own + _PLACE)
    row_signs += (place * _STRIDE + first) % _PERIOD
    rows, columns = tl.arange(0, TILE)[:, None], tl.arange(0, _PADDED)
    starts = tl.arange(0, _PADDED // IN_A_WORD)[None, :] * IN_A_WORD  # of a row's words
    keys = ((first * _WIDTH + rows * _WIDTH + starts) // IN_A_WORD + 1).to(tl.uint64)
    keys *= 0x9E3779B97F4A7C15
    passed = tl.full([], 0, tl.uint64)
    stride = tl.full([], TILE * _WIDTH // IN_A_WORD, tl.uint64) * 0x9E3779B97F4A7C15
    hashes = tl.zeros([_PADDED // IN_A_WORD], tl.uint64)
    squares, peaks = tl.zeros([_PADDED], tl.float32), tl.zeros([_PADDED], tl.int32)
    sums0, sums1, sums2, sums3 = squares, squares, squares, squares
    for row in range(0, tl.cdiv(left, _WIDTH), TILE):
        at = (row + rows) * _WIDTH + columns[None, :]
        is_in, has_word = columns[None, :] < _WIDTH, starts < _WIDTH
        if not IS_WHOLE:
            is_in = is_in & (at < left)
            has_word = has_word & ((row + rows) * _WIDTH + starts < left)
        tile = tl.load(source + at, is_in, 0.0)
        values = tile.to(tl.float32)
        if COPIES:
            tl.store(target + at, (values * share).to(TYPE), is_in)
        if HASHES:
            hashes += tl.sum(tl.where(has_word, _mixed(_words(tile) ^ (keys + passed)), 0), 0)
            passed += stride
        if MEASURES:
            squares += tl.sum(values * values, 0)
            # As integers, magnitudes keep their order, and a NaN comes last.
            peaks = tl.maximum(peaks, tl.max(values.to(tl.int32, bitcast=True) & 0x7FFFFFFF, 0))
            these = row_signs + row + rows
            sums0 += tl.sum(values * tl.load(these), 0)
            sums1 += tl.sum(values * tl.load(these + 2 * _PERIOD), 0)
            sums2 += tl.sum(values * tl.load(these + 4 * _PERIOD), 0)
            sums3 += tl.sum(values * tl.load(these + 6 * _PERIOD), 0)
    if HASHES:
        tl.atomic_add(own + _HASH, tl.sum(hashes).to(tl.int64, bitcast=True), sem="relaxed")
    if MEASURES:
        column_signs += place * _ROW_SIGNS * _WIDTH
        tl.store(found, tl.sum(squares))
        tl.store(found + 1, tl.max(peaks).to(tl.float32, bitcast=True))
        _fold(sums0, column_signs, found, 0)
        _fold(sums1, column_signs, found, 1)
        _fold(sums2, column_signs, found, 2)
        _fold(sums3, column_signs, found, 3)


@triton.jit
def _words(tile):
    if tile.dtype.primitive_bitwidth == 16:
        low, high = _pairs(tile.to(tl.uint16, bitcast=True))
        halves = low.to(tl.uint32) | (high.to(tl.uint32) << 16)
    else:
        halves = tile.to(tl.uint32, bitcast=True)
    first, second = _pairs(halves)
    return first.to(tl.uint64) | (second.to(tl.uint64) << 32)


@triton.jit
def _pairs(tile):
    return tl.split(tl.reshape(tile, [tile.shape[0], tile.shape[1] // 2, 2]))


@triton.jit
def _mixed(words):
    words = (words ^ (words >> 30)) * 0xBF58476D1CE4E5B9
    words = (words ^ (words >> 27)) * 0x94D049BB133111EB
    return words ^ (words >> 31)


@triton.jit
def _fold(sums, column_signs, found, WHICH: tl.constexpr):
    EACH: tl.constexpr = _SUMS // _ROW_SIGNS
    columns = tl.arange(0, _PADDED)
    sums *= tl.load(column_signs + WHICH * _WIDTH + columns, columns < _WIDTH, 0.0)
    folded = tl.sum(tl.reshape(sums, [_PADDED // EACH, EACH]), 0)
    tl.store(found + 2 + WHICH * EACH + tl.arange(0, EACH), folded)


@triton.jit
def over_tensors(table, found, totals):
    """Adds up each tensor's blocks, always in the same order, so that a repeat gives the same."""
    own = table + tl.program_id(0) * _COLUMNS
    first, end = tl.load(own + _FIRST_BLOCK), tl.load(own + _COLUMNS + _FIRST_BLOCK)
    blocks, columns = tl.arange(0, 64), tl.arange(0, _SUMS)
    squares, peaks = tl.zeros([64], tl.float64), tl.zeros([64], tl.int32)
    sums = tl.zeros([64, _SUMS], tl.float32)
    for start in range(0, (end - first).to(tl.int32), 64):
        these, is_in = found + (first + start + blocks) * _FOUND, first + start + blocks < end
        squares += tl.load(these, is_in, 0.0).to(tl.float64)
        peaks = tl.maximum(peaks, tl.load(these + 1, is_in, 0.0).to(tl.int32, bitcast=True))
        sums += tl.load(these[:, None] + 2 + columns[None, :], is_in[:, None], 0.0)
    totals += tl.program_id(0) * _FOUND
    tl.store(totals, tl.sqrt(tl.sum(squares)).to(tl.float32))
    tl.store(totals + 1, tl.max(peaks).to(tl.float32, bitcast=True))
    tl.store(totals + 2 + columns, tl.sum(sums, 0) / _ROW_SIGNS**0.5)


def type_of(name: str) -> tl.dtype:
    return getattr(tl, name)
