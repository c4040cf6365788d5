"""Where an unchanged script's ranks meet.

As under torchrun, the store is the launcher's and not rank 0's, so it lasts until every rank has
ended. Unlike there, each start gets an empty one: old keys would send Gloo to dead ports.
"""

import os
import select
import signal
import socket
import subprocess
import sys
from collections.abc import Iterator
from contextlib import ExitStack, contextmanager, suppress
from functools import cache, partial
from importlib.util import find_spec
from pathlib import Path

from firstfault.agent.shell import store_server
from firstfault.agent.shell.spawn import Pid
from firstfault.agent.shell.users import User
from firstfault.files import replace_file
from firstfault.job.spec import Job
from firstfault.job.view import MASTER_PORTS, PORT_TAKEN, View
from firstfault.rank.run_folder import AGENT_BELL, Assignment
from firstfault.store.disk import open_private

BACKLOG = 1 << 16  # every rank may connect before the server has started; the kernel caps it
EXIT_WAIT_S = 5.0
EPHEMERAL_PORTS = Path("/proc/sys/net/ipv4/ip_local_port_range")


class PortTaken(OSError):
    pass


def master_port(row: int, first: int | None, job: Job, view: View) -> int:
    """Hosts restart at their own pace, so a start's port differs from the last one's.

    A lone host's changes only when it has been found taken.
    """
    start = view.lineage if len(job.hosts) > 1 else view.false_starts
    return first if first and not start else row + start % MASTER_PORTS


def ephemeral_ports() -> range:
    """Those that the kernel may give to any connection."""
    first, last = map(int, EPHEMERAL_PORTS.read_text().split())
    return range(first, last + 1)


@contextmanager
def reserving(row: int) -> Iterator[None]:
    """The kernel gives no connection a port that is bound. A store can still listen on these."""
    with ExitStack() as sockets:
        with suppress(OSError):
            for port in filter(ephemeral_ports().__contains__, range(row, row + MASTER_PORTS)):
                holder = sockets.enter_context(socket.socket())
                holder.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
                with suppress(OSError):  # such as by the store of a job that is running
                    holder.bind(("", port))
        yield


def agent_has_store(job: Job) -> bool:
    """If this Python has no PyTorch to serve it with, rank 0 serves it."""
    return not job.elastic and _has_torch()


def listen(assignment: Assignment, port: int) -> socket.socket:
    """Ends this host's last store, and binds the next one's port. Raises PortTaken if it cannot."""
    _end_last(assignment)
    both = socket.has_dualstack_ipv6()
    family = socket.AF_INET6 if both else socket.AF_INET
    try:
        return socket.create_server(("", port), family=family, backlog=BACKLOG, dualstack_ipv6=both)
    except OSError as error:
        cause = os.strerror(error.errno or 0)
        raise PortTaken(
            f"{PORT_TAKEN} {port} of {assignment.host} ({cause}); "
            "choose another with --master-port or agent.master_port"
        ) from None


def serve(
    assignment: Assignment, listener: socket.socket, rank: Pid, user: User | None = None
) -> None:
    """Starts the store beside the process of rank 0."""
    if (ended := rank.open()) is None:
        ended = os.open(os.devnull, os.O_RDONLY)  # readable, as that of an ended process is
    descriptors = (listener.fileno(), ended)
    paths = (assignment.path("pid"), Path(assignment.run_dir, AGENT_BELL))
    try:
        with open_private(Path(assignment.log_path).with_name("store.log"), "wb") as log:
            server = subprocess.Popen(
                [sys.executable, "-P", store_server.__file__, *map(str, (*descriptors, *paths))],
                stdin=subprocess.DEVNULL,
                stdout=log,
                stderr=log,
                pass_fds=descriptors,
                start_new_session=True,
                env=user.environment(os.environ) if user else None,
                preexec_fn=partial(_prepare, user),
            )
    finally:
        os.close(ended)
    with suppress(OSError):
        replace_file(_record(assignment), "{} {}".format(*Pid.of(server.pid)).encode())


def _prepare(user: User | None) -> None:
    # A scheduler signals every process, and ranks may then need the store to save.
    signal.pthread_sigmask(signal.SIG_BLOCK, signal.valid_signals())
    if user:
        user.become()


def _end_last(assignment: Assignment) -> None:
    try:
        number, born = _record(assignment).read_text().split()
    except (OSError, ValueError):
        return
    server = Pid(int(number), born)
    if (ended := server.open()) is not None:
        server.signal_group(signal.SIGKILL)
        poll = select.poll()
        poll.register(ended)
        poll.poll(EXIT_WAIT_S * 1000)
        os.close(ended)


def _record(assignment: Assignment) -> Path:
    return Path(assignment.run_dir, "store")


@cache
def _has_torch() -> bool:
    return find_spec("torch") is not None
