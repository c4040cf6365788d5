"""The file that a rollout names: the operator's command checks it, and each agent reads it."""

import hashlib
import os
import stat
from collections.abc import Sequence
from pathlib import Path

from firstfault.config.agent import command_digest
from firstfault.config.job import load_command
from firstfault.job.code import Code

SETTINGS = ".toml"


def digest_of(path: Path) -> str:
    """Raises OSError or ValueError."""
    if path.suffix == SETTINGS:
        return command_digest(load_command(path)) or "none"
    with path.open("rb") as file:
        return hashlib.file_digest(file, "sha256").hexdigest()


def command_for(code: Code, own: Sequence[str], folders: Sequence[Path]) -> list[str]:
    """`own` is the agent's, and only files in `folders` are read. Raises OSError or ValueError."""
    for path in filter(None, (code.settings, code.script)):
        _check_trusted(Path(path).resolve(), folders)
    command = list((code.settings and load_command(Path(code.settings))) or own)
    if code.script:
        if (span := script_in(command, Path(code.script).suffix)) is None:
            raise ValueError(f"the ranks' command has no script that {code.script} could replace")
        command[span] = [code.script]
    return command


def script_in(command: Sequence[str], suffix: str = ".py") -> slice | None:
    """The first argument with that suffix, or Python's `-m MODULE`."""
    for at, argument in enumerate(command):
        if Path(argument).suffix == suffix or (argument, suffix) == ("-m", ".py"):
            return slice(at, at + 1 + (argument == "-m"))
    return None


def _check_trusted(path: Path, folders: Sequence[Path]) -> None:
    found = path.stat()
    if not any(path.is_relative_to(folder.resolve()) for folder in folders):
        raise ValueError(f"{path} is in none of the folders of agent.rollouts")
    is_shared = any(folder.stat().st_mode & stat.S_IWOTH for folder in path.parents)
    if found.st_mode & stat.S_IWOTH or (is_shared and found.st_uid not in (0, os.geteuid())):
        raise ValueError(f"any user may have written {path}")
