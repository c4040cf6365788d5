"""From a cluster's configuration to one agent's folders and settings."""

import hashlib
import os
import shutil
import socket
import stat
import tempfile
import time
from collections.abc import Callable
from contextlib import suppress
from dataclasses import dataclass
from pathlib import Path

import structlog

from firstfault.agent.core.contract import Effect, Inventory, Settings
from firstfault.agent.diagnosis.runner import Runner
from firstfault.agent.shell.rank_processes import Screen
from firstfault.agent.shell.spool import StateError
from firstfault.agent.shell.users import ERRORS, LISTS, PASSES, User
from firstfault.config.agent import command_digest
from firstfault.config.cluster import Config
from firstfault.evidence.batch import Batch
from firstfault.evidence.logs.classify import Classifier, Reading, classify
from firstfault.job.hostlist import is_host_name
from firstfault.job.spec import timing_before
from firstfault.rank.run_folder import CREDENTIALS
from firstfault.store.disk import PRIVATE_FOLDER, SHARED_FOLDER, make_folder
from firstfault.wire.connection import Gate

SHARED_MEMORY = Path("/dev/shm")
RANK_CREDENTIALS = "rank-credentials"

_log = structlog.get_logger()


@dataclass(frozen=True)
class Paths:
    state: Path  # on disk: the spool, the agent's memory and the ranks' logs
    run: Path  # in memory, and empty after a reboot: what ranks and their agent share
    kernel_log: Path | None
    credentials: Path | None = None
    user: User | None = None  # that runs the ranks, if the agent's own does not

    @classmethod
    def of(cls, config: Config, host: str) -> "Paths":
        state = _state_folder(config, host)
        return cls(state, _run_folder(state), _kernel_log(config), config.credentials)

    @property
    def logs(self) -> Path:
        return self.state / "logs"

    @property
    def rank_credentials(self) -> Path | None:
        return self.state / RANK_CREDENTIALS if self.user and self.credentials else self.credentials

    def create(self) -> None:
        make_folder(self.state.parent, SHARED_FOLDER)
        for folder in (self.state, self.logs):
            folder.mkdir(PRIVATE_FOLDER, exist_ok=True)
            if not self.user and folder.stat().st_uid == os.geteuid():
                folder.chmod(PRIVATE_FOLDER)  # it may exist already, with logs in it
        self.run.mkdir(PRIVATE_FOLDER, parents=True, exist_ok=True)
        found = self.run.lstat()
        if not stat.S_ISDIR(found.st_mode) or found.st_uid != os.geteuid():
            raise StateError(f"{self.run} is not a folder that this user owns")
        if self.user:
            self._share_with(self.user)
        if credentials := self.rank_credentials:
            draft = self.run / f"{CREDENTIALS}.{os.getpid()}"
            draft.unlink(missing_ok=True)
            draft.symlink_to(credentials.absolute())
            draft.replace(self.run / CREDENTIALS)

    def remove_run_folder(self) -> None:
        """Another user could take its name, and root's stand-in would then write in that one's."""
        if not self.user:
            shutil.rmtree(self.run, ignore_errors=True)
            return
        with suppress(OSError):
            for path in self.run.iterdir():
                path.unlink(missing_ok=True)

    def _share_with(self, user: User) -> None:
        for folder in (self.state.parent, self.state, self.logs):
            if (found := folder.lstat()).st_uid != os.geteuid() or (
                found.st_mode & (stat.S_IWGRP | stat.S_IWOTH) and not found.st_mode & stat.S_ISVTX
            ):
                raise StateError(f"with --user, root must own {folder}, and alone may write to it")
        user.share(self.state, PASSES)
        for folder in (self.run, self.logs, self.state / RANK_CREDENTIALS):
            folder.mkdir(exist_ok=True)
            user.share(folder, LISTS)
        (errors := self.logs / ERRORS).mkdir(PRIVATE_FOLDER, exist_ok=True)
        os.chown(errors, user.uid, user.gid, follow_symlinks=False)


@dataclass(frozen=True)
class Seams:
    """Where a simulator, a test or `firstfault run` comes between an agent and the world."""

    wall_ns: Callable[[], int] = time.time_ns
    gate: Gate | None = None  # asked about coordinators' links, and about probes of hosts
    observe: Callable[[Effect], None] | None = None  # sees each effect before it is carried out
    courier: Callable[[Batch, Callable[[], None]], None] | None = None  # calls it to send a batch
    screen: Screen | None = None
    tests: Runner | None = None  # of a diagnosis
    # If set, it serves only the first job that runs and began at this slot or later.
    one_job_from: int | None = None
    inventory: Inventory | None = None  # of a host whose ranks are not processes of this machine


def settings_for(config: Config, host: str, spare: bool) -> Settings:
    table = config.agent
    return Settings(
        host=host,
        coordinators=config.names,
        spare=spare,
        code=_digest(table.code_file) if table.code_file else "",
        command=command_digest(table.command),
        checks_health=bool(table.health_check),
        health_lasts_s=table.health_interval_s + table.health_timeout_s,
        timing=timing_before(config.job_spec(switches=False)),
        max_spool_bytes=table.spool_mib << 20,
    )


class CodeFile:
    """It may be replaced under a running agent."""

    def __init__(self, path: Path | None, digest: str) -> None:
        self._path, self.digest = path, digest
        self._seen: tuple[int, int, int] | None = None

    def has_changed(self) -> bool:
        before = self.digest
        with suppress(OSError):  # such as in the midst of a copy
            if self._path:
                found = self._path.stat()
                if (seen := (found.st_ino, found.st_size, found.st_ctime_ns)) != self._seen:
                    self.digest, self._seen = _digest(self._path), seen
        return self.digest != before


def _digest(path: Path) -> str:
    return hashlib.sha256(path.read_bytes()).hexdigest()


def classifier_for(config: Config) -> Callable[[str], Reading]:
    patterns = [path.read_text("utf-8-sig") for path in config.agent.patterns]
    return Classifier(patterns).classify if patterns else classify


def host_name(config: Config, given: str | None) -> str:
    """Unless given, this machine's name as the job spells it: with its domain, or without."""
    known = (*config.job.hosts, *config.job.spares) if config.job else ()
    full = socket.gethostname()
    name = given if given is not None else full if full in known else full.partition(".")[0]
    if not is_host_name(name):
        raise ValueError(f"{name!a} is not a host's name; give one with --host")
    return name


def run_folder_of(config: Config, host: str) -> Path:
    return _run_folder(_state_folder(config, host))


def _state_folder(config: Config, host: str) -> Path:
    """The same however the file's path is spelled, unless 0.2.0.dev1 left ranks under one."""
    state = (config.agent.data / host).absolute()
    if _is_another_users(state):
        state = state.with_name(f"{host}@{os.geteuid()}")
    return state if _run_folder(state).exists() else Path(os.path.realpath(state))


def _is_another_users(state: Path) -> bool:
    """In a folder that users share, as those of a scheduler's jobs do."""
    with suppress(OSError):
        is_shared = state.parent.stat().st_mode & stat.S_ISVTX
        return bool(is_shared) and state.stat().st_uid != os.geteuid()
    return False


def _run_folder(state: Path) -> Path:
    memory = SHARED_MEMORY if SHARED_MEMORY.is_dir() else Path(tempfile.gettempdir())
    return memory / f"firstfault-{hashlib.sha256(os.fsencode(state)).hexdigest()[:16]}"


def _kernel_log(config: Config) -> Path | None:
    """One that was asked for must be readable. The default may need privileges."""
    path = config.agent.kernel_log
    if path.resolve() == Path(os.devnull):
        return None
    if "kernel_log" not in config.agent.model_fields_set:
        try:
            path.open("rb").close()
        except OSError as error:
            _log.warning(
                "cannot read the kernel log, so device faults will show only as exits and stalls",
                reason=str(error),
                fix="grant CAP_SYSLOG, or set agent.kernel_log to a file",
            )
            return None
    return path
