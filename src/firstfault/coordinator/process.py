"""Starts one coordinator's processes: the one that decides, its fronts, gateways, keeper and API.

They live and die together. Every start is treated as a return from a crash, so there is no
orderly shutdown to get wrong, and an unexpected error ends the coordinator rather than leaving
it to vote in an unknown state.
"""

import asyncio
import ctypes
import fcntl
import gc
import os
import resource
import signal
import socket
import sys
import time
import traceback
from collections.abc import Callable, Coroutine, Iterable, Sequence
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import IO, Any

import structlog
import uvloop

from firstfault import tasks
from firstfault.config.cluster import Config, CoordinatorTable
from firstfault.coordinator.front import Front
from firstfault.coordinator.gateway import Gateway
from firstfault.coordinator.keeper import Keeper
from firstfault.coordinator.local import LocalClient
from firstfault.coordinator.machine import DiskThread, Machine
from firstfault.coordinator.server import Server
from firstfault.coordinator.superseded import finish_superseding, supersede
from firstfault.coordinator.thinning import Thinner
from firstfault.store.disk import make_folder, open_private
from firstfault.store.segments import URGENT_FOLDER, bulk_folder
from firstfault.store.wholeness import Wholeness, was_put_back
from firstfault.wire.network import Network, bind
from firstfault.wire.peers import Address, Peer

LOCK_WAIT_S = 5.0  # for the last processes of a coordinator that was just killed
LOCK_FILE, LOCK_CHECK_S = "lock", 0.25
API_RETRY_S = 1.0
GATEWAY_NICENESS = 5  # when cores are short, deciding comes before bulk
_PR_SET_PDEATHSIG = 1
_M_MMAP_THRESHOLD, _M_ARENA_MAX = -3, -8

_log = structlog.get_logger()

Ending = asyncio.Future[None]
Main = Callable[[Ending], Coroutine[Any, Any, None]]


class CoordinatorError(Exception):
    """The coordinator cannot start, or cannot go on."""


class MustStartAgain(CoordinatorError):
    """The coordinator then catches up."""


class Superseded(MustStartAgain):
    """Its ledger is first set aside."""


def run_coordinator(config: Config, name: str, machine: Callable[[], Machine] = Machine) -> None:
    """Blocks until SIGTERM or SIGINT. `machine` is called in each process, in its event loop."""
    me = config.coordinator(name)
    Network(Peer("coordinator", name), config.credentials)  # fails now if they are unusable
    allow_many_files()
    with ExitStack() as stack:
        may_be_old = was_put_back(me.data)  # before a file is made in it
        lock = stack.enter_context(_lock(me.data))
        if may_be_old:
            for folder in (URGENT_FOLDER, *map(bulk_folder, range(len(me.bulk_ports))), ""):
                Wholeness(me.data / folder).spoil()
        finish_superseding(me.data)
        _check_gateways(me)
        _bind(me.api_address).close()
        ports = (me.port, *me.urgent_ports, *me.bulk_ports)
        own, *socks = [stack.enter_context(_bind(Address(me.host, port))) for port in ports]
        fronts = len(me.urgent_ports)
        pairs = [tuple(map(stack.enter_context, socket.socketpair())) for _ in range(fronts)]
        children: list[tuple[Callable[..., Any], tuple[socket.socket, ...]]] = [
            (_front, (sock, pair[0])) for sock, pair in zip(socks, pairs, strict=False)
        ]
        children += [(partial(_gateway, n), (sock,)) for n, sock in enumerate(socks[fronts:])]
        children += [(_keeper, tuple(pair[1] for pair in pairs)), (_api, ())]
        gc.freeze()  # so that the children's collections leave the shared pages shared
        pipes: list[socket.socket] = []
        for index, (child, its_own) in enumerate(children):
            ours, theirs = socket.socketpair()
            pipes.append(stack.enter_context(ours))
            others = [own, *pipes, *(sock for _, later in children[index + 1 :] for sock in later)]
            with theirs:
                main = partial(child, config, name, machine, its_own, theirs)
                stack.callback(_end, _fork(main, others))
            for sock in its_own:
                sock.close()
        try:
            _run(partial(_decide, config, name, machine, own, pipes, lock))
        except Superseded:
            supersede(me.data)
            raise


def allow_many_files() -> None:
    """Each host has a connection, and the usual soft limit is 1,024."""
    _, hard = resource.getrlimit(resource.RLIMIT_NOFILE)
    resource.setrlimit(resource.RLIMIT_NOFILE, (hard, hard))


async def _decide(
    config: Config,
    name: str,
    machine: Callable[[], Machine],
    sock: socket.socket,
    pipes: list[socket.socket],
    lock: IO[bytes],
    ending: Ending,
) -> None:
    for signum in (signal.SIGTERM, signal.SIGINT):
        asyncio.get_running_loop().add_signal_handler(signum, _finish, ending)

    def on_lost(child: str) -> None:
        _finish(ending, CoordinatorError(f"{child} of coordinator {name} has ended"))

    def on_superseded() -> None:
        why = f"a `recover` went on without records that {name} holds, so it sets its ledger aside"
        _finish(ending, Superseded(f"{why} and must start again"))

    def on_damage(damage: str) -> None:
        _finish(ending, MustStartAgain(damage))

    _give_memory_back()
    server = Server(config, name, machine(), on_lost, on_superseded, on_damage)
    gc.freeze()
    me = config.coordinator(name)
    fronts = len(me.urgent_ports)
    await server.open(sock, pipes[:fronts], pipes[fronts:-2], pipes[-2], pipes[-1])
    _log.info("listening", coordinator=name, address=str(me.peer_address))
    await _until_unlinked(lock, me.data / LOCK_FILE)
    _finish(ending, CoordinatorError(f"{me.data} was removed or replaced while {name} ran"))


async def _until_unlinked(file: IO[bytes], path: Path) -> None:
    """Writes to open files would then still succeed, and be acknowledged, and reach no start."""

    def is_unlinked() -> bool:
        try:
            return not os.path.samestat(os.fstat(file.fileno()), path.stat())
        except OSError as error:  # a disk that fails shows in its writes
            return isinstance(error, FileNotFoundError)

    disk, answers = DiskThread(), asyncio.Queue[bool | OSError]()
    while True:
        disk.run(is_unlinked, answers.put_nowait)
        if await answers.get():
            return
        await asyncio.sleep(LOCK_CHECK_S)


async def _front(
    config: Config,
    name: str,
    machine: Callable[[], Machine],
    socks: Sequence[socket.socket],
    parent: socket.socket,
    ending: Ending,
) -> None:
    sock, keeper = socks
    await Front(config, name, machine(), partial(_finish, ending)).run(sock, keeper, parent)


async def _gateway(
    shard: int,
    config: Config,
    name: str,
    machine: Callable[[], Machine],
    socks: Sequence[socket.socket],
    parent: socket.socket,
    ending: Ending,
) -> None:
    os.nice(GATEWAY_NICENESS)
    await Gateway(config, name, shard, machine(), partial(_finish, ending)).run(socks[0], parent)


async def _keeper(
    config: Config,
    name: str,
    machine: Callable[[], Machine],
    fronts: Sequence[socket.socket],
    parent: socket.socket,
    ending: Ending,
) -> None:
    await Keeper(config, name, machine(), partial(_finish, ending)).run(fronts, parent)


async def _api(
    config: Config,
    name: str,
    machine: Callable[[], Machine],
    _: Sequence[socket.socket],
    parent: socket.socket,
    ending: Ending,
) -> None:
    from firstfault.coordinator.api.server import (
        serve,  # here, so that the other processes stay small
    )

    _give_memory_back()
    # The same query or record may break every coordinator's API. Deciding must outlive that.
    asyncio.get_running_loop().set_exception_handler(None)
    network = Network(Peer("coordinator", name), config.credentials, machine().gate)
    local = LocalClient(config, network, partial(_finish, ending))
    await local.open(parent)
    thinner = Thinner(config.coordinator(name).data, config.retention, machine())
    tasks.keep_running("thinning the ledger", partial(thinner.run, local))
    while True:
        try:
            await serve(config, name, local)
        except ExceptionGroup:
            _log.exception("the API failed, and starts again")
        await asyncio.sleep(API_RETRY_S)


def _give_memory_back() -> None:
    """Left alone, glibc keeps the space of each snapshot and volume, in a heap for each thread."""
    if mallopt := getattr(ctypes.CDLL(None), "mallopt", None):
        mallopt(_M_ARENA_MAX, 1)
        mallopt(_M_MMAP_THRESHOLD, 256 << 10)


def _run(main: Main) -> None:
    async def until_ended() -> None:
        loop = asyncio.get_running_loop()
        ending: Ending = loop.create_future()
        loop.set_exception_handler(lambda _, context: _on_error(ending, context))
        tasks.start(main(ending))
        await ending

    # A disk thread that has finished a sync should not wait 5 ms for the interpreter. And a storm
    # allocates much, in no cycles, so young collections are made rare and full ones rarer.
    sys.setswitchinterval(0.001)
    gc.set_threshold(20_000, 20, 1000)
    uvloop.run(until_ended())


def _on_error(ending: Ending, context: dict[str, Any]) -> None:
    error = context.get("exception")
    if error is None or (isinstance(error, OSError) and "transport" in context):
        _log.warning(context["message"], error=str(error))  # one connection's trouble
    else:
        _finish(ending, error)


def _finish(ending: Ending, error: BaseException | None = None) -> None:
    if ending.done():
        return
    if error is None:
        ending.set_result(None)
    else:
        ending.set_exception(error)


def _fork(main: Main, others: Iterable[socket.socket]) -> int:
    parent = os.getpid()
    if child := os.fork():
        return child
    status = 1
    try:
        ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, signal.SIGKILL)
        for signum in (signal.SIGTERM, signal.SIGINT):
            signal.signal(signum, signal.SIG_IGN)  # sent to the group; the parent ends us
        for sock in others:
            sock.close()
        if os.getppid() == parent:
            _run(main)
        status = 0
    except (OSError, ValueError) as error:
        _log.error("cannot go on", error=str(error))
    except BaseException:
        traceback.print_exc()
    finally:
        os._exit(status)


def _end(child: int) -> None:
    os.kill(child, signal.SIGKILL)
    os.waitpid(child, 0)


def _bind(address: Address) -> socket.socket:
    try:
        return bind(address)
    except OSError as error:
        reason = os.strerror(error.errno) if error.errno and error.errno > 0 else error
        raise CoordinatorError(f"cannot listen on {address}: {reason}") from error


def _lock(data: Path) -> IO[bytes]:
    """The children inherit it, so it is held until the last writer is gone."""
    make_folder(data)
    file = open_private(data / LOCK_FILE, "ab")
    deadline_s = time.monotonic() + LOCK_WAIT_S
    while time.monotonic() < deadline_s:
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            time.sleep(0.02)
        else:
            return file
    file.close()
    raise CoordinatorError(f"another coordinator is using {data}")


def _check_gateways(me: CoordinatorTable) -> None:
    """With another number of gateways, hosts would map to other folders than their events."""
    marker = me.data / f"gateways-{len(me.bulk_ports)}"
    for found in me.data.glob("gateways-*"):
        if found != marker:
            raise CoordinatorError(
                f"{me.data} was written with {found.name.partition('-')[2]} bulk_ports, and the "
                f"configuration lists {len(me.bulk_ports)}. To start the bulk lane afresh, move "
                f"{found.name} and the bulk-* folders out of it."
            )
    open_private(marker, "ab").close()
