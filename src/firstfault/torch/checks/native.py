"""Builds `native.c` for this very CPU, as Triton builds the kernels for a GPU, and runs it."""

import ctypes
import os
import platform
import shlex
import subprocess
import tempfile
from collections.abc import Mapping
from functools import cache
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
    pieces = [(at, start) for at, part in parts.items() for start in range(0, part.numel(), PIECE)]
    found = np.zeros((len(pieces) if work & MEASURE else 1, ROW_SIGNS + 2, WIDTH), np.float32)
    over_piece, address, row_signs = _library().over_piece, found.ctypes.data, signs.of_rows(_HOST)

    def over(number: int) -> int:
        place, start = pieces[number]
        part, first = parts[place], (place * STRIDE + start // WIDTH) % PERIOD
        hashed: int = over_piece(
            work, part.data_ptr(), targets[place].data_ptr() if targets else None,
            start, min(start + PIECE, part.numel()), share,
            row_signs.data_ptr() + first * row_signs.element_size(), row_signs.stride(0),
            address + number * found.strides[0] if work & MEASURE else None,
        )  # fmt: skip
        return hashed

    size_bytes = sum(part.nbytes for part in parts.values())
    hashed = np.array(threads.over_memory(over, range(len(pieces)), size_bytes), np.uint64)
    firsts = [number for number, (_, start) in enumerate(pieces) if not start]
    hashes = [each.to_bytes(8) for each in np.add.reduceat(hashed, firsts).tolist()]
    if not work & MEASURE:
        return np.empty(0), hashes
    with np.errstate(all="ignore"):
        columns = _column_signs(places)[[place for place, _ in pieces]]
        sums = (found[:, :ROW_SIGNS] * columns).reshape(
            len(pieces), ROW_SIGNS, -1, SUMS // ROW_SIGNS
        )
        sketch = np.add.reduceat(sums.sum(2), firsts).reshape(-1, SUMS) / ROW_SIGNS**0.5
        norms = np.sqrt(np.add.reduceat(found[:, -2].sum(1, dtype=float), firsts))
        peaks = np.maximum.reduceat(found[:, -1].max(1), firsts)
        return np.column_stack([norms, peaks, sketch]).astype(np.float32), hashes


def _column_signs(places: int) -> Array:
    return np.asarray(signs.of_columns(places, _HOST).numpy())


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
    library.over_piece.restype = ctypes.c_uint64
    library.over_piece.argtypes = (
        ctypes.c_int, address, address, number, number, ctypes.c_float, address, number, address,
    )  # fmt: skip
    return library
