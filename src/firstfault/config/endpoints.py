"""Where a cluster's APIs are, without the time that checking its whole file takes.

That check would be half of a short command's time. It still runs when this cannot read the file.
"""

import tomllib
from pathlib import Path
from typing import Annotated, NamedTuple

import msgspec
from msgspec import Meta, Struct

from firstfault.wire.peers import Address

DEFAULT_PORT = 7400
DEFAULT_HOST = "127.0.0.1"
API_PORT_OFFSET = 1
MAX_FILE_BYTES = 16 << 20

_Port = Annotated[int, Meta(ge=1, le=65_535)]


class Endpoints(NamedTuple):
    apis: list[Address]
    credentials: Path | None


class _Coordinator(Struct, forbid_unknown_fields=True):
    """A misspelt key must not send a request to the default address."""

    name: str
    host: str = DEFAULT_HOST
    port: _Port = DEFAULT_PORT
    api_port: _Port | None = None
    urgent_ports: object = None
    bulk_ports: object = None
    data: object = None


class _File(Struct):
    coordinator: Annotated[list[_Coordinator], Meta(min_length=1)]
    credentials: Annotated[str, Meta(min_length=1)] | None = None


def read_endpoints(path: Path, check_all: bool) -> Endpoints:
    """Raises ConfigError."""
    if not check_all and (found := _glance(path)):
        return found
    from firstfault.config.cluster import load_config

    cluster = load_config(path)
    return Endpoints([table.api_address for table in cluster.coordinators], cluster.credentials)


def _glance(path: Path) -> Endpoints | None:
    try:
        with path.open("rb") as file:
            raw = file.read(MAX_FILE_BYTES + 1)
        if len(raw) > MAX_FILE_BYTES:
            return None
        found = msgspec.convert(tomllib.loads(raw.decode("utf-8-sig")), _File)
    except (OSError, ValueError, RecursionError, msgspec.ValidationError):
        return None
    return Endpoints(
        [Address(c.host, c.api_port or c.port + API_PORT_OFFSET) for c in found.coordinator],
        path.absolute().parent / found.credentials if found.credentials else None,
    )
