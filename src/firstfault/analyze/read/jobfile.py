"""job.json, in which an operator may say what the job's hosts and groups were."""

import json
import re
from dataclasses import dataclass
from math import prod
from pathlib import Path
from typing import Annotated

import msgspec
from msgspec import Meta, Struct

from firstfault.analyze.read.dumps import MAX_RANKS
from firstfault.job import hostlist

MAX_JOB_FILE_BYTES = 64 << 20

_AXES = ("tp", "cp", "ep", "pp", "dp")
_Size = Annotated[int, Meta(ge=1, le=MAX_RANKS)]
_STRING = r'("(?:[^"\\\n]|\\.)*+"?)'
# What people add to JSON by hand. Strings are matched first, and so are left as they are.
_COMMENT = re.compile(rf"{_STRING}|(?:#|//)[^\n]*|/\*(?s:.*?)(?:\*/|\Z)")
_LAST_COMMA = re.compile(rf"{_STRING}|,(?=\s*+[\]}}])")


class BadJobFile(ValueError):
    """A job.json that cannot describe a job."""


class _Written(Struct):
    hosts: list[str] | str
    ranks_per_host: _Size
    tp: _Size = 1
    cp: _Size = 1
    pp: _Size = 1
    dp: _Size | None = None
    order: str = "tp-pp-dp"


@dataclass(frozen=True)
class JobFile:
    hosts: tuple[str, ...]
    ranks_per_host: int
    ranks: int
    axes: dict[str, tuple[int, int]]  # name -> stride and size


def read(path: Path) -> JobFile:
    """Raises BadJobFile, with the cause."""
    try:
        if path.stat().st_size > MAX_JOB_FILE_BYTES:
            raise ValueError(f"it is over {MAX_JOB_FILE_BYTES >> 20} MiB")
        text = _COMMENT.sub(_blank, path.read_text("utf-8-sig"))
        written = json.loads(_LAST_COMMA.sub(_blank, text))
        return _checked(msgspec.convert(written, _Written, strict=False))
    except (OSError, ValueError, RecursionError, msgspec.ValidationError) as error:
        raise BadJobFile(
            f"{path}: {error}. Fix it, or remove it to go by the files alone"
        ) from error


def _blank(found: re.Match[str]) -> str:
    """Keeps the lines, so that an error's position is still right."""
    return found[1] or "\n" * found[0].count("\n") or " "


def _checked(spec: _Written) -> JobFile:
    hosts = tuple(hostlist.expand(spec.hosts))
    slots, replica = len(hosts) * spec.ranks_per_host, spec.tp * spec.cp * spec.pp
    sizes = {"tp": spec.tp, "cp": spec.cp, "pp": spec.pp, "dp": spec.dp or slots // replica}
    ranks = prod(sizes.values())
    if len(set(hosts)) != len(hosts):
        raise ValueError("`hosts` names a host twice")
    if not max(0, slots - spec.ranks_per_host) < ranks <= min(slots, MAX_RANKS):
        raise ValueError(
            f"{len(hosts)} hosts of {spec.ranks_per_host} ranks do not hold the {ranks} ranks "
            f"of {' x '.join(f'{axis} {size}' for axis, size in sizes.items())}"
        )
    order = spec.order.lower().split("-")
    wide = [axis for axis in order if sizes.get(axis, 1) > 1]
    if not set(order) <= set(_AXES) or sorted(wide) != sorted(a for a in sizes if sizes[a] > 1):
        raise ValueError(f"`order` is {spec.order!r}: name each axis once, as in 'tp-pp-dp'")
    axes, stride = {}, 1
    for axis in wide:
        axes[axis] = stride, sizes[axis]
        stride *= sizes[axis]
    return JobFile(hosts, spec.ranks_per_host, ranks, axes)
