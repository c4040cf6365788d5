"""What a healthy step's checks and copies cost one rank, with the sums themselves left out.

    python benchmarks/checks.py cuda 1.3b float32
    python benchmarks/checks.py cpu 82m float32

It runs a rank's own code on tensors of a GPT's shapes, with a twin that costs nothing. Each part is
timed to the end of its kernels. "Passes" are the bytes that it must read and write, over the
gradient's, and "limit" is the time in which this device copies as many. It runs with plain
operators and then with the fused kernels. On a GPU it counts the kernels and copies of a step.
"""

import statistics
import sys
import time
from collections import defaultdict
from types import SimpleNamespace

import torch

from firstfault.torch.checks import checksums, sketches, sums
from firstfault.torch.checks.clipping import Change
from firstfault.torch.checks.self_test import SelfTest, prove_kernels
from firstfault.torch.state import digests
from firstfault.torch.transport.averaging import Averager, Offer

SIZES = {"3m": (4, 192, 8192), "82m": (6, 768, 50304), "1.3b": (24, 2048, 50304)}
STEPS = 7


def shapes(size):
    if size == "302mb":  # of state, as in torchft/compare.py
        return [(2048, 2048)] * 6
    layers, width, words = SIZES[size]
    matrices = (3 * width, width), (width, width), (4 * width, width), (width, 4 * width)
    layer = [(width,)] * 4 + [each for rows, n in matrices for each in ((rows, n), (rows,))]
    return [(words, width), (1024, width), *layer * layers, (width,), (width,)]


def twin_for_free():
    backend = SimpleNamespace(home=lambda device: device)
    group = SimpleNamespace(ranks=[0, 1], is_over=False, backend=backend, reduce=lambda *_: 1)
    return SimpleNamespace(group=group, exchange=lambda data: [data] * 2, wait_for=int)


def steps(weights):
    """Each yields the passes and seconds of its parts."""
    device, averager, twins = weights[0].device, Averager(), twin_for_free()
    self_test, found = SelfTest(device), {}

    def timed(name, passes, work):
        wait(device)
        began_s = time.perf_counter()
        result = work()
        wait(device)
        found[name] = passes, time.perf_counter() - began_s
        return result

    def step():
        averager.expect(weights)
        gradients = [each.grad for each in weights]
        timed("fill buckets, and hash", 2, lambda: [*map(averager.after_backward, weights[::-1])])
        timed("self-test", 0, lambda: self_test.run(0))
        measure, hashed = timed(
            "screen, sketch and hash", 1, lambda: sketches.measure_and_hash(gradients)
        )
        timed("hash the weights", 1, lambda: checksums.of_all(weights))
        offer = Offer(weights, [], Change(), b"", {}, checksums=hashed)
        mean = timed("compare hashes, report", 0, lambda: averager.average(twins, offer, int))
        parts = [sums.part_of(measure, weights)] * 2
        timed("sketch the mean", 1, lambda: sums.adds_up(parts, mean))
        timed("put the mean back", 2 * (device.type != "cpu"), lambda: mean.put_back(True))
        return dict(found)

    while True:
        for each in weights:
            each.grad = torch.empty_like(each).copy_(each.detach())
        yield step


def wait(device):
    if device.type == "cuda":
        torch.cuda.synchronize(device)


def pass_s(weights):
    source = torch.cat([each.detach().flatten() for each in weights])
    target, times = source.clone(), []
    for _ in range(STEPS):
        wait(source.device)
        began_s = time.perf_counter()
        target.copy_(source)
        wait(source.device)
        times.append(time.perf_counter() - began_s)
    return min(times) / 2


def report(title, weights):
    each_s, rows, running = pass_s(weights), defaultdict(list), steps(weights)
    for _ in range(3):
        next(running)()
    for _ in range(STEPS):
        found = next(running)()
        found["all"] = tuple(map(sum, zip(*found.values(), strict=True)))
        for name, row in found.items():
            rows[name].append(row)
    print(f"{title:28}{'passes':>8}{'limit ms':>10}   ms, median (range)")
    for name, own in rows.items():
        passes, ms = own[0][0], sorted(1e3 * took_s for _, took_s in own)
        figures = f"{statistics.median(ms):.2f} ({ms[0]:.2f}-{ms[-1]:.2f})"
        print(f"{name:28}{passes:8}{1e3 * passes * each_s:10.2f}   {figures}")
    if weights[0].is_cuda:
        for name, hasher in ("on the host", None), ("in place", checksums.where_they_lie):
            began_s = time.perf_counter()
            digests.of_tree(weights, hasher)
            print(f"a digest of the weights {name}: {1e3 * (time.perf_counter() - began_s):.1f} ms")
        step = next(running)
        with torch.profiler.profile(activities=[torch.profiler.ProfilerActivity.CUDA]) as profile:
            step()
        launched = [each for each in profile.key_averages() if each.device_time_total]
        busy_ms = sum(each.device_time_total for each in launched) / 1e3
        print(f"{sum(each.count for each in launched)} launches keep the GPU for {busy_ms:.2f} ms")


def main():
    device, size = torch.empty(0, device=sys.argv[1]).device, sys.argv[2]
    dtype = getattr(torch, sys.argv[3])
    torch.set_num_threads(1)
    weights = [torch.randn(each, device=device).to(dtype).requires_grad_() for each in shapes(size)]
    print(f"{len(weights)} tensors, {sum(each.nbytes for each in weights) / 1e9:.3f} GB")
    report("plain operators", weights)
    began_s = time.perf_counter()
    if why := prove_kernels(device, dtype):
        sys.exit(why)
    print(f"building and proving the kernels took {time.perf_counter() - began_s:.1f} s")
    report("fused", weights)


if __name__ == "__main__":
    main()
