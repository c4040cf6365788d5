"""Builds `native.c` for this very CPU, as Triton builds the kernels for a GPU, and runs it."""

import ctypes
import os
import platform
import shlex
import subprocess
import tempfile
from collections.abc import Mapping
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
_START, _END, _HASH = 2, 3, 6  # among the fields of the C file's `piece`
_ELEMENT_BYTES = 4
_HOST = torch.device("cpu")
_FAST = "-O3", "-march=native", "-fopenmp-simd"
# Compilers keep to half the width unless they are told.
_WIDE = ["-mprefer-vector-width=512"] if platform.machine() == "x86_64" else []


def run(
    work: int,
    parts: Mapping[int, torch.Tensor],
    targets: Mapping[int, torch.Tensor] | None,
    share: float,
    places: int,
) -> tuple[Array, list[bytes]]:
    """For each part, its norm, peak and sketch, and its hash. Either holds only if asked for."""
    lengths = {place: part.numel() for place, part in parts.items()}
    pieces = [
        (parts[at].data_ptr(), targets[at].data_ptr() if targets else 0, start,
         min(start + PIECE, length), at, (at * STRIDE + start // WIDTH) % PERIOD, 0)
        for at, length in lengths.items() for start in range(0, length, PIECE)
    ]  # fmt: skip
    table, found = np.array(pieces, np.uint64), np.zeros((len(pieces), 2 + SUMS))
    over_pieces, row_signs = _library().over_pieces, signs.of_rows(_HOST)
    column_signs = signs.of_columns(places, _HOST) if work & MEASURE else row_signs
    known = share, row_signs.data_ptr(), row_signs.stride(0), column_signs.data_ptr()

    def over(run: tuple[int, int]) -> None:
        own = slice(*run)
        over_pieces(work, table[own].ctypes.data, run[1] - run[0], *known, found[own].ctypes.data)

    # Small tensors share a call, since one costs as much as reading 100 kB.
    ends = np.cumsum(table[:, _END] - table[:, _START])
    runs = np.unique((ends - 1) // PIECE, return_index=True)[1].tolist()
    threads.over_memory(over, [*pairwise([*runs, len(pieces)])], int(ends[-1]) * _ELEMENT_BYTES)
    firsts = np.flatnonzero(table[:, _START] == 0)
    hashes = [each.to_bytes(8) for each in np.add.reduceat(table[:, _HASH], firsts).tolist()]
    if not work & MEASURE:
        return np.empty(0), hashes
    with np.errstate(all="ignore"):
        totals, peaks = np.add.reduceat(found, firsts), np.maximum.reduceat(found[:, 1], firsts)
        rows = np.sqrt(totals[:, 0]), peaks, totals[:, 2:] / ROW_SIGNS**0.5
        return np.column_stack(rows).astype(np.float32), hashes


@cache
def _library() -> Any:
    """It takes a third of a second, so nothing is kept that another CPU or release might load."""
    with tempfile.TemporaryDirectory() as folder:
        flags = *_FAST, *_WIDE, "-shared", "-fPIC", f"-DWIDTH={WIDTH}"
        files = str(Path(__file__).with_suffix(".c")), "-o", f"{folder}/native.so"
        command = *shlex.split(os.environ.get("CC", "cc")), *flags, *files
        subprocess.run(command, check=True, capture_output=True, timeout=BUILD_S)
        library = ctypes.CDLL(files[-1])
    address, number = ctypes.c_void_p, ctypes.c_int64
    library.over_pieces.restype = None
    library.over_pieces.argtypes = (
        ctypes.c_int, address, number, ctypes.c_float, address, number, address, address,
    )  # fmt: skip
    return library
