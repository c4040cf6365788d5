"""CPU time for a server to read a 1 KB message and send a 60-byte reply, four ways.

    python experiments/tls_transport/measure.py plain|uvloop|"memory BIO"|"ssl socket"

2,000 connections take turns, as agents do, so no connection's state stays in the cache.
"""

import asyncio
import multiprocessing
import socket
import ssl
import sys
import tempfile
import time
from pathlib import Path

import psutil
import uvloop

from firstfault.coordinator.process import allow_many_files
from firstfault.wire import tls
from firstfault.wire.credentials import write_credentials
from firstfault.wire.peers import Peer

CONNECTIONS, ROUNDS, REPLY = 2000, 30, b"r" * 60


class Echo(asyncio.Protocol):
    def connection_made(self, transport):
        self.transport = transport

    def data_received(self, data):
        self.transport.write(REPLY)


class MemoryTls(Echo):
    def __init__(self, context):
        self.incoming, self.outgoing, self.ready = ssl.MemoryBIO(), ssl.MemoryBIO(), False
        self.tls = context.wrap_bio(self.incoming, self.outgoing, server_side=True)

    def data_received(self, data):
        self.incoming.write(data)
        try:
            if not self.ready:
                self.tls.do_handshake()
                self.ready = True
            while self.incoming.pending:
                self.tls.read(16384)
                self.tls.write(REPLY)
        except ssl.SSLWantReadError:
            pass
        self.transport.write(self.outgoing.read())


def on_socket(sock):
    sock.recv(16384)
    sock.send(REPLY)


async def serve(way, listening, context):
    loop = asyncio.get_running_loop()
    if way == "ssl socket":
        for _ in range(CONNECTIONS):
            sock = context.wrap_socket(listening.accept()[0], server_side=True)
            sock.setblocking(False)
            loop.add_reader(sock.fileno(), on_socket, sock)
    elif way == "memory BIO":
        await loop.create_server(lambda: MemoryTls(context), sock=listening)
    else:
        await loop.create_server(Echo, sock=listening, ssl=context if way == "uvloop" else None)
    await asyncio.Event().wait()


def measure(way, folder):
    listening = socket.create_server(("127.0.0.1", 0))
    context = tls.server_context(folder, Peer("coordinator", "c0"))
    server = multiprocessing.Process(target=lambda: uvloop.run(serve(way, listening, context)))
    server.start()
    watched, client, socks = psutil.Process(server.pid), tls.client_context(folder, HOST), []
    time.sleep(0.2)
    rss = watched.memory_info().rss
    for _ in range(CONNECTIONS):
        sock = socket.create_connection(listening.getsockname())
        sock.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
        socks.append(sock if way == "plain" else client.wrap_socket(sock))
    before = watched.cpu_times()
    for _ in range(ROUNDS):
        for sock in socks:
            sock.send(b"m" * 1000)
        for sock in socks:
            sock.recv(100)
    after, grown = watched.cpu_times(), watched.memory_info().rss - rss
    user, system = ((after[i] - before[i]) / CONNECTIONS / ROUNDS * 1e6 for i in (0, 1))
    kib = grown / CONNECTIONS / 1024
    print(f"{way:<12}{user:5.1f} us user {system:5.1f} us system {kib:4.0f} KiB")
    server.kill()


HOST = Peer("host", "h0")
allow_many_files()
with tempfile.TemporaryDirectory() as name:
    write_credentials(Path(name), {"c0": "127.0.0.1"}, [HOST.name])
    measure(sys.argv[1], Path(name))
