"""kubernetes.json, which the chart puts beside the cluster's file, and what a pod is told."""

from pathlib import Path
from typing import Any, Literal

import msgspec
from msgspec import Struct

from firstfault.config.cluster import Config
from firstfault.files import replace_file

AUDIENCE = "firstfault"  # of a pod's token, so the API server itself refuses that
# In the folder that a pod's containers share.
ADMITTED = "admitted"  # the agent may start
STARTS = "starts"  # it has a byte for each start of the training container
RESTARTED = "restarted"  # a later training container waits to hear why the last one ended
LAST_END = "last-end"  # the answer


class Settings(Struct, frozen=True, kw_only=True, forbid_unknown_fields=True):
    namespace: str
    release: str
    job_name: str
    job: dict[str, Any]  # as the API's `start` takes it, but for its hosts
    command: tuple[str, ...]
    listed: int  # how many hosts the job lists. Its standbys take their hosts from its spares
    places: int  # theirs too
    controller: str  # its name in DNS
    controller_port: int
    readiness_port: int
    slices: int
    conditions: dict[str, str]  # a node's condition -> the status that closes the node
    dns_cache_s: float
    rotate: Literal["", "trust", "issue", "drop"]
    ranks_user: tuple[int, int] | None = None  # and group, unless ranks run as their agent does


class Answer(Struct, frozen=True, kw_only=True):
    files: dict[str, bytes]  # its host's part of the credentials folder
    exit_status: int | None  # once the job is over
    may_leave: bool | None  # if it is being deleted. None while the coordinators cannot say
    restarts: int  # of its training container
    last_end: str  # why the one before ended
    ask_again_s: float
    is_leaving: bool = False  # a first process drops a SIGTERM that comes before its handler


def read_settings(config_path: Path) -> Settings:
    path = config_path.with_name("kubernetes.json")
    try:
        return msgspec.json.decode(path.read_bytes(), type=Settings)
    except msgspec.DecodeError as error:
        raise ValueError(f"{path}: {error}; is the image of the chart's version?") from error


def credentials_of(config: Config) -> Path:
    """Its parent is in memory, and all of a pod's containers have it."""
    if config.credentials is None:
        raise ValueError("the configuration names no credentials folder")
    return config.credentials


def write_files(folder: Path, files: dict[str, bytes]) -> None:
    for name, data in files.items():
        path = folder / name
        if not path.exists() or path.read_bytes() != data:
            path.parent.mkdir(parents=True, exist_ok=True)
            replace_file(path, data, mode=0o600)
