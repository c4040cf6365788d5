"""The [agent] table: settings of the agent on every host."""

import hashlib
import shlex
from collections.abc import Sequence
from pathlib import Path
from typing import Annotated

from pydantic import Field

from firstfault.config.loading import FilePath, Table

Argument = Annotated[str, Field(pattern=r"^[^\x00]*$")]


def command_digest(command: Sequence[str]) -> str:
    """Only this leaves a host, since a command may hold a secret. No command gives none."""
    text = shlex.join(command).encode(errors="surrogateescape")
    return hashlib.sha256(text).hexdigest()[:8] if command else ""


class AgentTable(Table):
    data: FilePath = Field(
        Path("data/agents"), validate_default=True
    )  # each host has a folder in it
    command: tuple[Argument, ...] = ()  # what a rank runs; no shell reads it
    master_port: int = Field(29_500, ge=1, le=65_500)
    kernel_log: FilePath = Path("/dev/kmsg")
    logs: tuple[FilePath, ...] = ()  # further logs of the host's, such as DCGM's
    patterns: tuple[FilePath, ...] = ()  # a site's own patterns for log lines
    code_file: FilePath | None = None  # its SHA-256 is compared with the job's `code`
    spool_mib: int = Field(64, ge=1, le=4096)
    health_check: tuple[Argument, ...] = ()  # run while the host has no ranks; 0 is healthy
    health_interval_s: float = Field(60.0, gt=0)
    health_timeout_s: float = Field(60.0, gt=0)
    diagnosis: tuple[Argument, ...] = ()  # the site's own test of a suspect; 0 is a pass
    diagnosis_timeout_s: float = Field(3600.0, gt=0)  # for that command, which then has failed
    diagnosis_python: Argument = ""  # runs the built-in tests, so it should have PyTorch
