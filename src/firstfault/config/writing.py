"""Writes tables as TOML, which the standard library can only read."""

from collections.abc import Mapping
from pathlib import Path
from typing import Any

import tomli_w


def dump_toml(data: Mapping[str, Any]) -> str:
    """An array of tables is always written as `[[name]]`, so that a person can append to it."""
    plain = _plain(data)
    arrays = {
        key: plain.pop(key)
        for key, value in list(plain.items())
        if isinstance(value, list) and value and isinstance(value[0], dict)
    }
    parts = [tomli_w.dumps(plain)]
    for key, tables in arrays.items():
        parts += [
            f"[[{key}]]\n" + tomli_w.dumps({key: table}).removeprefix(f"[{key}]\n")
            for table in tables
        ]
    return "\n".join(filter(None, parts))


def _plain(value: Any) -> Any:
    """TOML has no null and no path."""
    if isinstance(value, Mapping):
        return {key: _plain(each) for key, each in value.items() if each is not None}
    if isinstance(value, list | tuple):
        return list(map(_plain, value))
    return str(value) if isinstance(value, Path) else value
