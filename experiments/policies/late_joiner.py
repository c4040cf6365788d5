"""Can a reduction on Gloo hide a joiner's late start? Times both ways on real processes.

    python -m experiments.policies.late_joiner --ranks 4 --mib 128

The usual all-reduce begins when the joiner comes. In the other way, the survivors reduce to the
joiner while it still computes, and it then adds its own gradient and broadcasts the sum. The joiner
is late by one transfer of the gradient, as it is by its weights. See journal/standing-by.md.
"""

import argparse
import statistics
import tempfile
import time
from collections.abc import Callable

import torch
import torch.distributed as dist
import torch.multiprocessing

BUCKET_FLOATS = 4 << 20  # the 16 MiB of `firstfault.torch`
JOINER = 0


def timed_s(work: Callable[[], None]) -> float:
    """Until the last rank has ended it."""
    dist.barrier()
    began_s = time.monotonic()
    work()
    took_s = torch.tensor(time.monotonic() - began_s)
    dist.all_reduce(took_s, dist.ReduceOp.MAX)
    return float(took_s)


def measure(rank: int, options: argparse.Namespace, store: str) -> None:
    torch.set_num_threads(1)
    dist.init_process_group("gloo", f"file://{store}", rank=rank, world_size=options.ranks)
    own = torch.ones(options.mib << 18)
    total = own.clone()
    buckets = total.split(BUCKET_FLOATS)

    def each_bucket(operation: Callable[..., dist.Work], *root: int) -> list[dist.Work]:
        return [operation(bucket, *root, async_op=True) for bucket in buckets]

    def wait(works: list[dist.Work]) -> None:
        for work in works:
            work.wait()

    def transfer() -> None:
        if rank <= 1:
            dist.recv(total, 1) if rank == JOINER else dist.send(total, JOINER)

    def with_no_joiner() -> None:
        total.copy_(own)
        wait(each_bucket(dist.all_reduce))

    def usual() -> None:
        time.sleep(late_s * (rank == JOINER))
        with_no_joiner()

    def through_the_joiner() -> None:
        total.zero_() if rank == JOINER else total.copy_(own)
        reducing = each_bucket(dist.reduce, JOINER)
        time.sleep(late_s * (rank == JOINER))
        wait(reducing)
        if rank == JOINER:
            total.add_(own)
        wait(each_bucket(dist.broadcast, JOINER))

    late_s = statistics.median(timed_s(transfer) for _ in range(options.repeats))
    ways = with_no_joiner, usual, through_the_joiner
    rounds = [[timed_s(way) for way in ways] for _ in range(options.repeats)]
    if rank == JOINER:
        print(f"the joiner is {late_s:.3f} s late; the sum is {float(total[0]):g}")
        for way, times_s in zip(ways, zip(*rounds, strict=True), strict=True):
            least_s, median_s = min(times_s), statistics.median(times_s)
            print(f"{way.__name__}: median {median_s:.3f} s, least {least_s:.3f} s")
    dist.destroy_process_group()


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__.splitlines()[0])
    parser.add_argument("--ranks", type=int, default=4)
    parser.add_argument("--mib", type=int, default=128)
    parser.add_argument("--repeats", type=int, default=15)
    chosen = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        torch.multiprocessing.spawn(measure, (chosen, f"{folder}/store"), chosen.ranks)
