"""Times the designs for the sum by themselves: python -m experiments.two_levels.compare 8 192

Ranks are forked after the imports, so that many fit. Each cell is one rank's mean CPU time and the
wall time, in ms. Every sum is checked.
"""

import argparse
import os
import tempfile
import time
from itertools import cycle, product
from multiprocessing import get_context
from statistics import mean

import torch
import torch.distributed as dist

from experiments.two_levels.grid import Grid, Mesh
from firstfault.torch.transport import summing
from firstfault.torch.transport.copying import Sockets
from firstfault.torch.transport.trees import SUM_TREES, Trees

BUCKET, SMALL, CARD_BYTES = 4 << 20, 82_336, 31
context = get_context("fork")


def rank(design, index, size, buckets, folder, cards, barrier, results):
    found = {}

    def exchange(card):
        cards[index * CARD_BYTES : (index + 1) * CARD_BYTES] = card
        barrier.wait()
        return [cards[at : at + CARD_BYTES] for at in range(0, len(cards), CARD_BYTES)]

    def form():
        if design is Trees:
            return [Trees("127.0.0.1", exchange, index, size, Sockets())]
        stores = (dist.FileStore(f"{folder}/{lane}", -1) for lane in range(SUM_TREES))
        return [design(store, index, size) for store in stores]

    def timed(label, call):
        barrier.wait()
        began_s, used_s = time.monotonic(), time.process_time()
        result = call()
        barrier.wait()
        found[label] = 1e3 * (time.process_time() - used_s), 1e3 * (time.monotonic() - began_s)
        return result

    def add_up(label, length, count):
        tensors = [torch.full([length], float(index)) for _ in range(count)]
        pairs = list(zip(cycle(lanes), tensors))
        timed(label, lambda: [wait() for wait in [lane.reduce(each) for lane, each in pairs]])
        if not all(each.eq(sum(range(size))).all() for each in tensors):
            raise RuntimeError("a sum came out wrong")

    torch.set_num_threads(1)
    before = len(os.listdir("/proc/self/fd"))
    lanes = timed("form", form)
    add_up("330 kB", SMALL, 1)
    add_up(f"{16 * buckets} MiB", BUCKET, buckets)
    results.put((found, len(os.listdir("/proc/self/fd")) - before))
    barrier.wait()
    os._exit(0)


def main():
    designs = {each.__name__.lower(): each for each in (Trees, Grid, Mesh)}
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("sizes", type=int, nargs="+")
    parser.add_argument("--designs", nargs="+", choices=designs, default=list(designs))
    parser.add_argument("--buckets", type=int, default=4, help="of 16 MiB")
    parser.add_argument("--chunks", type=int, nargs="+", default=[summing.CHUNK_BYTES])
    parser.add_argument("--runs", type=int, default=3)
    options = parser.parse_args()
    trials = product(options.sizes, range(options.runs), options.chunks, options.designs)
    for size, _, summing.CHUNK_BYTES, name in trials:
        cards, results = context.RawArray("c", size * CARD_BYTES), context.SimpleQueue()
        with tempfile.TemporaryDirectory() as folder:
            given = size, options.buckets, folder, cards, context.Barrier(size), results
            pids = [os.fork() or rank(designs[name], index, *given) for index in range(size)]
            rows, descriptors = zip(*(results.get() for _ in pids), strict=True)
            for pid in pids:
                os.waitpid(pid, 0)
        cells = (
            f"{label} {mean(r[label][0] for r in rows):.1f}/{max(r[label][1] for r in rows):.0f}"
            for label in rows[0]
        )
        print(f"{size} {name}:", *cells, f"descriptors {max(descriptors)}", sep="  ", flush=True)


if __name__ == "__main__":
    main()
