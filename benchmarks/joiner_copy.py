"""Times a joiner's copy of the weights, beside bare sockets that carry the same bytes.

    python benchmarks/joiner_copy.py [MEGABYTES [ROUNDS]]

The donor is another process. Each kind has as many connections, and the two take turns.
"""

import multiprocessing
import socket
import statistics
import sys
import time
from multiprocessing.connection import Connection

import torch

from firstfault.torch.state import digests, snapshot, threads
from firstfault.torch.transport import copying
from firstfault.torch.transport.copying import STREAMS
from firstfault.wire.peers import Address

HOST = "127.0.0.1"


def weights(megabytes: int) -> dict[str, torch.Tensor]:
    torch.manual_seed(0)
    return {str(layer): torch.rand(2048, 2048) for layer in range(megabytes * 10**6 >> 24)}


def share(tree: dict[str, torch.Tensor], stream: int) -> list[memoryview]:
    return list(map(snapshot.readable, [*snapshot.pieces([*tree.values()])][stream::STREAMS]))


def donate(megabytes: int, asked: Connection) -> None:
    state = snapshot.Snapshot.of(tree := weights(megabytes))

    def send(stream: int) -> None:
        with socket.create_connection(to) as sock:
            sock.sendall(bytes([stream]))
            for memory in share(tree, stream):
                sock.sendall(memory)

    asked.send(digests.of_tree(tree))
    for to, key in iter(asked.recv, None):
        if key:
            copying.serve(copying.Sockets(), to, key, 0, 1, state, b"", int, lambda: state)
        else:
            threads.side_by_side(send, range(STREAMS), STREAMS)


def bare(tree: dict[str, torch.Tensor], donor: Connection) -> None:
    def receive(_: int) -> None:
        with listener.accept()[0] as sock:
            for memory in share(tree, sock.recv(1)[0]):
                sock.recv_into(memory, 0, socket.MSG_WAITALL)

    with socket.create_server((HOST, 0)) as listener:
        donor.send((Address(*listener.getsockname()), b""))
        threads.side_by_side(receive, range(STREAMS), STREAMS)


def sealed(tree: dict[str, torch.Tensor], donor: Connection) -> None:
    fetcher = copying.Fetcher(copying.Sockets(), HOST, int)
    donor.send((Address(HOST, fetcher.port), fetcher.key))
    fetcher.fetch(1, tree, ())
    fetcher.confirm(0, dict)
    fetcher.close()


def main(megabytes: int = 520, rounds: int = 9) -> None:
    donor, asked = multiprocessing.Pipe()
    multiprocessing.get_context("spawn").Process(target=donate, args=[megabytes, asked]).start()
    tree, expected = weights(megabytes), donor.recv()
    rates: dict[object, list[float]] = {bare: [], sealed: []}
    for copy in [bare, sealed] * rounds:
        size_bytes = sum(each.zero_().nbytes for each in tree.values())
        began_s = time.monotonic()
        copy(tree, donor)
        rates[copy].append(size_bytes / (time.monotonic() - began_s) / 1e9)
        if digests.of_tree(tree) != expected:
            sys.exit(f"the {copy.__name__} copy is wrong")
    donor.send(None)
    for copy, found in rates.items():
        print(f"{copy.__name__}: {', '.join(f'{each:.1f}' for each in found)} GB/s")
    plain, ours = map(statistics.median, rates.values())
    print(f"{ours / plain:.2f} times a bare socket's rate")


if __name__ == "__main__":
    main(*map(int, sys.argv[1:]))
