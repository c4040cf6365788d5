"""What it costs only to read a heartbeat, in a front's rounds, from 4,096 connections in turn.

    python experiments/tls_transport/rounds.py FOLDER

All ways run side by side, so that a busy machine slows them alike. Nothing is decoded.
See journal/cost-of-a-heartbeat.md.
"""

import asyncio
import multiprocessing
import os
import resource
import select
import socket
import ssl
import sys
import time
from contextlib import suppress
from functools import partial
from pathlib import Path

import psutil
import uvloop

from firstfault.wire import tls
from firstfault.wire.credentials import write_credentials
from firstfault.wire.peers import Peer

HOSTS, PERIOD_S, ROUND_S, FOR_S = 4096, 0.5, 0.02, 15.0
BEAT, BUFFER = bytes(220), memoryview(bytearray(1 << 18))


class Unwrapped(ssl.SSLObject):
    """uvloop calls these once each, or twice, for a message. It uses a private attribute."""

    read = property(lambda self: self._sslobj.read)
    pending = property(lambda self: self._sslobj.pending)


class Copying(asyncio.Protocol):
    def data_received(self, data):
        pass


class Buffered(asyncio.BufferedProtocol):
    def get_buffer(self, sizehint):
        return BUFFER

    def buffer_updated(self, nbytes):
        bytes(BUFFER[:nbytes])


def with_uvloop(listener, context, begun, reader=Copying, is_warm=True):
    if is_warm:  # until glibc has freed a large block, each read's 256 KiB are mapped afresh
        bytes(1 << 20)

    async def serve():
        await asyncio.get_running_loop().create_server(reader, sock=listener, ssl=context)
        await asyncio.to_thread(begun.wait)
        while True:
            await asyncio.sleep(0)
            await asyncio.sleep(0)
            time.sleep(ROUND_S)

    uvloop.run(serve())


def with_epoll(listener, context, begun):
    poll, readers = select.epoll(), {}
    for _ in range(HOSTS):
        sock, _ = listener.accept()
        incoming, outgoing = ssl.MemoryBIO(), ssl.MemoryBIO()
        session = context and context.wrap_bio(incoming, outgoing, server_side=True)
        while session:
            with suppress(ssl.SSLWantReadError):
                session.do_handshake()
                break
            sock.sendall(outgoing.read())
            incoming.write(sock.recv(1 << 16))
        readers[sock.fileno()] = incoming, session, sock
        poll.register(sock, select.EPOLLIN)
    while True:
        for fd, _ in poll.poll(0):
            data, (incoming, session, _) = os.read(fd, 4096), readers[fd]
            if session:
                incoming.write(data)
                while incoming.pending:
                    with suppress(ssl.SSLWantReadError):
                        session.read(4096)
        time.sleep(ROUND_S)


def unwrapped(listener, context, begun):
    context.sslobject_class = Unwrapped
    with_uvloop(listener, context, begun)


def measure(way, serve, folder, has_tls, barrier):
    listener, begun = socket.create_server(("127.0.0.1", 0)), multiprocessing.Event()
    context = tls.server_context(folder, Peer("coordinator", "c0")) if has_tls else None
    (server := multiprocessing.Process(target=serve, args=(listener, context, begun))).start()
    calling, socks = tls.client_context(folder, Peer("host", "h0")), []
    for _ in range(HOSTS):
        sock = socket.create_connection(listener.getsockname())
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        socks.append(calling.wrap_socket(sock) if has_tls else sock)
    begun.set()
    barrier.wait()
    process, began_s, sent = psutil.Process(server.pid), time.monotonic(), 0
    before = process.cpu_times()
    while (for_s := time.monotonic() - began_s) < FOR_S:
        while sent < for_s / PERIOD_S * HOSTS:
            socks[sent % HOSTS].send(BEAT)
            sent += 1
        time.sleep(ROUND_S / 2)
    user, kernel = (
        (b - a) / sent * 1e6 for a, b in zip(before[:2], process.cpu_times(), strict=False)
    )
    print(f"{way}: {user:.1f} µs, and {kernel:.1f} in the kernel", flush=True)
    server.kill()


if __name__ == "__main__":
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    write_credentials(folder := Path(sys.argv[1]), {"c0": "127.0.0.1"}, ["h0"])
    ways = [
        ("uvloop's TLS", with_uvloop, folder, True),
        ("the same, with a fresh heap", partial(with_uvloop, is_warm=False), folder, True),
        ("the same, into one buffer", partial(with_uvloop, reader=Buffered), folder, True),
        ("the same, without ssl.py's wrappers", unwrapped, folder, True),
        ("our own loop over epoll", with_epoll, folder, True),
        ("the same, with no TLS", with_epoll, folder, False),
    ]
    barrier = multiprocessing.Barrier(len(ways))
    for way in ways:
        multiprocessing.Process(target=measure, args=(*way, barrier)).start()
