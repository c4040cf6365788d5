"""Builds `native.c` for this very CPU, as Triton builds the kernels for a GPU, and runs it."""

import ctypes
import os
import platform
import shlex
import subprocess
import tempfile
from functools import cache
from itertools import pairwise
from pathlib import Path
from typing import Any

import numpy as np
import torch

from firstfault.rank.numbers.measures import SUMS, Array
from firstfault.torch.checks import signs
from firstfault.torch.checks.signs import PERIOD, ROW_SIGNS, STRIDE, WIDTH
from firstfault.torch.state import threads

HASH, COPY, MEASURE = 1, 2, 4
PIECE = 4096 * WIDTH  # elements, for one thread
BUILD_S = 60
# A table has a row for each tensor, which begins with its address and its target's.
LENGTH, PLACE, START, HASHED, COLUMNS = range(2, 7)
_ELEMENT_BYTES = 4
_HOST = torch.device("cpu")
_FAST = "-O3", "-march=native", "-fopenmp-simd"
# Compilers keep to half the width unless they are told.
_WIDE = ["-mprefer-vector-width=512"] if platform.machine() == "x86_64" else []


def run(work: int, table: Array, share: float, places: int) -> tuple[Array, list[bytes]]:
    """For each row, its norm, peak and sketch, and its hash. Either is empty unless asked for."""
    size = sum(lengths := table[:, LENGTH].tolist())
    pieces, firsts = _cut(table) if max(lengths) > PIECE else (table, None)
    found = np.zeros((len(pieces) if work & MEASURE else 0, 2 + SUMS))
    over_pieces, row_signs = _library().over_pieces, signs.of_rows(_HOST)
    column_signs = signs.of_columns(places, _HOST) if work & MEASURE else row_signs
    known = pieces.ctypes.data, share, row_signs.data_ptr(), column_signs.data_ptr()

    def over(run: tuple[int, int]) -> None:
        over_pieces(work, *run, *known, found.ctypes.data)

    runs = _runs(pieces) if size > PIECE else [(0, len(pieces))]
    threads.over_memory(over, runs, size * _ELEMENT_BYTES)
    totals = pieces[:, HASHED] if firsts is None else np.add.reduceat(pieces[:, HASHED], firsts)
    hashes = [each.to_bytes(8, signed=True) for each in totals.tolist()] if work & HASH else []
    return _rows(found, firsts) if work & MEASURE else found, hashes


def _cut(table: Array) -> tuple[Array, Array]:
    """A row for each piece, and each tensor's first."""
    counts = -(-table[:, LENGTH] // PIECE)
    pieces, firsts = table.repeat(counts, axis=0), np.cumsum(counts) - counts
    pieces[:, START] = (np.arange(len(pieces)) - firsts.repeat(counts)) * PIECE
    return pieces, firsts


def _runs(pieces: Array) -> list[tuple[int, int]]:
    """Small tensors share a call, since one costs as much as reading 100 kB."""
    ends = np.cumsum(np.minimum(pieces[:, LENGTH] - pieces[:, START], PIECE))
    return [*pairwise([0, *(np.diff((ends - 1) // PIECE).nonzero()[0] + 1).tolist(), len(pieces)])]


def _rows(found: Array, firsts: Array | None) -> Array:
    with np.errstate(all="ignore"):
        if firsts is not None:
            peaks, found = np.maximum.reduceat(found[:, 1], firsts), np.add.reduceat(found, firsts)
            found[:, 1] = peaks
        found[:, 0] = np.sqrt(found[:, 0])
        found[:, 2:] /= ROW_SIGNS**0.5
        return found.astype(np.float32)


@cache
def _library() -> Any:
    """It takes a third of a second, so nothing is kept that another CPU or release might load."""
    with tempfile.TemporaryDirectory() as folder:
        sizes = f"-DWIDTH={WIDTH}", f"-DPERIOD={PERIOD}", f"-DSTRIDE={STRIDE}", f"-DPIECE={PIECE}"
        flags = *_FAST, *_WIDE, "-shared", "-fPIC", *sizes
        files = str(Path(__file__).with_suffix(".c")), "-o", f"{folder}/native.so"
        command = *shlex.split(os.environ.get("CC", "cc")), *flags, *files
        subprocess.run(command, check=True, capture_output=True, timeout=BUILD_S)
        library = ctypes.CDLL(files[-1])
    address, number = ctypes.c_void_p, ctypes.c_int64
    library.over_pieces.restype = None
    library.over_pieces.argtypes = (
        ctypes.c_int, number, number, address, ctypes.c_float, address, address, address,
    )  # fmt: skip
    return library
