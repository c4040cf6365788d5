"""One rank's CPU time for a group's work, over trees and over Gloo's meshes.

    python -m experiments.gloo_mesh.compare 8 64 192

The ranks are forked processes, and may outnumber the cores. Each figure is their median.
"""

import multiprocessing
import os
import statistics
import sys
import time

import torch

from experiments.gloo_mesh.mesh import Gloo
from firstfault.torch.transport.copying import Sockets
from firstfault.torch.transport.trees import Trees

SMALL, LARGE, REPORT_BYTES, TIMES = 330_000 // 4, 4 << 20, 3000, 4  # the first two are elements


def rank(kind, index, size, line):
    def exchange(card):
        line.send(card)
        return line.recv()

    def cpu_ms(work, times=1):
        exchange(b"")
        began_s = time.process_time()
        for _ in range(times):
            work()
        return 1e3 * (time.process_time() - began_s) / times

    def form():
        more = [Sockets()] if kind is Trees else []
        formed.append(kind("127.0.0.1", exchange, index, size, *more))

    formed, small, large = [], torch.ones(SMALL), torch.ones(LARGE)
    before = len(os.listdir("/proc/self/fd"))
    found = {"forming": cpu_ms(form)}
    (group,) = formed
    found["descriptors"] = len(os.listdir("/proc/self/fd")) - before
    found["a sum of 330 kB"] = cpu_ms(lambda: group.reduce(small)(), TIMES)
    found["of 16 MiB"] = cpu_ms(lambda: group.reduce(large)(), TIMES)
    found["reports of 3 kB"] = cpu_ms(lambda: group.exchange(bytes(REPORT_BYTES)), TIMES)
    if not large.eq(size**TIMES).all():
        found = "a sum was wrong"
    exchange(b"")
    line.send(found)
    os._exit(0)


def compare(kind, size):
    context, lines = multiprocessing.get_context("fork"), []
    for index in range(size):
        ours, theirs = context.Pipe()
        context.Process(target=rank, args=(kind, index, size, theirs), daemon=True).start()
        lines.append(ours)
    while isinstance((said := [line.recv() for line in lines])[0], bytes):
        for line in lines:
            line.send(said)
    figures = (f"{name} {statistics.median(each[name] for each in said):.1f}" for name in said[0])
    print(f"{kind.__name__}, {size} ranks:", ", ".join(figures), flush=True)


if __name__ == "__main__":
    torch.set_num_threads(1)
    for size in map(int, sys.argv[1:]):
        for kind in Trees, Gloo:
            compare(kind, size)
