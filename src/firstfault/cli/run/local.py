"""A cluster for one run, on this machine's loopback interface.

It has ports and credentials of its own, which node 0 tells the other commands of: see `meeting`.
"""

import atexit
import ctypes
import errno
import itertools
import os
import random
import signal
import socket
import subprocess
import sys
from collections.abc import Iterable, Iterator, Mapping
from contextlib import ExitStack, closing, contextmanager, suppress
from pathlib import Path
from typing import Any

import psutil

from firstfault.agent.shell.rendezvous import ephemeral_ports
from firstfault.config.cluster import load_config
from firstfault.job.view import MASTER_PORTS
from firstfault.store.disk import make_folder, open_private
from firstfault.wire.credentials import write_credentials

COORDINATOR = "coordinator"
LOOPBACK = "127.0.0.1"
COORDINATOR_PORTS = 4
FREE_BLOCKS = range(10_000, 29_000, 16)  # of ports
MAX_PORT_DRAWS = 100
EXIT_WAIT_S = 5.0
_PR_SET_PDEATHSIG = 1


def tables(
    job: Mapping[str, Any], first_port: int | None, agent: Mapping[str, Any]
) -> dict[str, Any]:
    """The tables of a cluster's file that say where everything listens."""
    hosts = [*job["hosts"], *job["spares"]]
    stride = job["ranks_per_host"]  # firstfault.torch gives each rank the next port
    base = first_port or free_ports(MASTER_PORTS + COORDINATOR_PORTS + len(hosts) * stride)
    port = base + MASTER_PORTS
    probe_ports = itertools.count(port + COORDINATOR_PORTS, stride)
    ports = {"port": port, "bulk_ports": [port + 2], "urgent_ports": [port + 3]}
    return {
        "coordinator": [{"name": COORDINATOR, **ports}],
        "job": dict(job),
        "network": {"addresses": {host: f"{LOOPBACK}:{next(probe_ports)}" for host in hosts}},
        "agent": {"master_port": base, **agent},
    }


def keep_strangers_out(folder: Path, hosts: Iterable[str]) -> None:
    """Writes credentials, since other users reach loopback too."""
    folder.mkdir(0o700)
    write_credentials(folder, {COORDINATOR: LOOPBACK}, hosts)


class Coordinator:
    """It has a session of its own, so that Ctrl-C leaves it to record the job's end."""

    def __init__(self, config_path: Path, log_path: Path) -> None:
        self._config_path, self._log_path = config_path, log_path
        make_folder(data := load_config(config_path).coordinator(COORDINATOR).data)
        self._data = os.open(data, os.O_PATH)  # kept open, so that a new one in its place shows
        self.start()

    @property
    def has_lost_its_folder(self) -> bool:
        """Its ledger and credentials were there, so no new one could take up the job."""
        try:
            is_removed = not os.fstat(self._data).st_nlink
        except OSError as error:
            is_removed = error.errno == errno.ESTALE
        return is_removed or not os.path.exists(self._config_path)

    def start(self) -> None:
        prctl = ctypes.CDLL(None).prctl
        command = [sys.executable, "-P", "-m", "firstfault", "coordinator", "--config"]
        with open_private(self._log_path, "ab") as log:
            self._process = subprocess.Popen(
                [*command, str(self._config_path)],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                start_new_session=True,
                preexec_fn=lambda: prctl(_PR_SET_PDEATHSIG, signal.SIGKILL),
            )

    def trouble(self) -> str:
        """Why it has ended, if it has."""
        if (status := self._process.poll()) is None:
            return ""
        if status < 0:
            return f"the coordinator was ended by signal {-status}"
        try:
            last = self._log_path.read_text("utf-8", "replace").strip().rpartition("\n")[2]
        except OSError as error:
            last = f"its log cannot be read ({error.strerror})"
        return f"the coordinator has ended: {last}"

    def close(self) -> None:
        self._process.terminate()
        try:
            self._process.wait(EXIT_WAIT_S)
        except subprocess.TimeoutExpired:
            self._process.kill()
            self._process.wait()


def coordinator(config_path: Path, log_path: Path) -> closing[Coordinator]:
    return closing(Coordinator(config_path, log_path))


@contextmanager
def leaving_no_process() -> Iterator[None]:
    """Kills what is left of all that the block started, such as a rank whose agent failed."""
    own = psutil.Process()
    inherited = set(own.children())  # from a shell that ran us with `exec`
    try:
        yield
    finally:
        left = []
        for child in set(own.children()) - inherited:
            with suppress(psutil.NoSuchProcess):
                left += [*child.children(recursive=True), child]
        for process in left:
            with suppress(psutil.NoSuchProcess):
                process.kill()


def free_ports(count: int) -> int:
    """The first of a row that is free now, and that no other run takes while this process lives.

    Most of the row is bound only later, some of it not until a restart. So each block of it is
    claimed by a socket in the abstract namespace, which like a port ends with its process. And it
    lies outside the ports that any connection may be given, if the machine leaves any.
    """
    given = ephemeral_ports()
    safe = [base for base in FREE_BLOCKS if base + count <= given.start or base >= given.stop]
    for _ in range(MAX_PORT_DRAWS):
        base = random.choice(safe or FREE_BLOCKS)
        with ExitStack() as claims, ExitStack() as probes:
            try:
                for block in range(base, base + count, FREE_BLOCKS.step):
                    claim = claims.enter_context(socket.socket(socket.AF_UNIX))
                    claim.bind(f"\0firstfault-ports-{block}")
                for port in range(base, base + count):
                    for kind in (socket.SOCK_STREAM, socket.SOCK_DGRAM):
                        probes.enter_context(socket.socket(type=kind)).bind((LOOPBACK, port))
            except OSError:
                continue
            atexit.register(claims.pop_all().close)
            return base
    raise OSError(f"found no {count} free ports in a row")
