"""Commit latency, fail-over pause and old disks, for each ledger.

python -m experiments.etcd.compare_ledgers latency|failover|old_disk
"""

import asyncio
import os
import random
import statistics
import sys
import tempfile
import time
from collections import Counter
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager
from pathlib import Path

import uvloop

from experiments.etcd.clusters import Builtin, Cluster, Etcd, TunedEtcd, etcd_is_missing, old_disk
from experiments.etcd.ledgers import decide

TRIALS = 10


@asynccontextmanager
async def fresh(kind: type[Cluster], size: int) -> AsyncIterator[Cluster]:
    with tempfile.TemporaryDirectory() as folder:
        async with kind(Path(folder), size) as cluster:
            yield cluster


async def timed_s(members: list, slot: int, value: bytes) -> float:
    began_s = time.perf_counter()
    if await decide(members, slot, value) != value:
        raise RuntimeError(f"slot {slot} holds a value that nobody proposed")
    return time.perf_counter() - began_s


def spread(samples_s: list[float]) -> str:
    ms = sorted(1000 * sample_s for sample_s in samples_s)
    tail = f"p99 {ms[len(ms) * 99 // 100]:.1f}, " if len(ms) >= 300 else ""
    return f"median {statistics.median(ms):.1f}, {tail}worst {ms[-1]:.1f} ms of {len(ms)}"


async def latency() -> None:
    for kind in (Builtin, Etcd):
        for size_bytes, commits in ((1 << 10, 1000), (1 << 20, 300)):
            async with fresh(kind, 5) as cluster:
                members = [cluster.members[name] for name in await cluster.line_up()]
                took_s = []
                for slot in range(commits):
                    took_s.append(await timed_s(members, slot, os.urandom(size_bytes)))
                    await asyncio.sleep(0.005 if size_bytes < 1 << 20 else 0.05)
            print(f"{kind.__name__}, {size_bytes} bytes: {spread(took_s)}", flush=True)


async def _pause_s(kind: type[Cluster], fault: str) -> float:
    """The slowest commit when the member that leads fails at a random moment of a busy run."""
    async with fresh(kind, 5) as cluster:
        names = await cluster.line_up()
        members = [cluster.members[name] for name in names]
        loop, took_s = asyncio.get_running_loop(), []
        fails_at_s = loop.time() + random.uniform(0.2, 0.4)
        loop.call_at(fails_at_s, getattr(cluster, fault), names[0])
        while loop.time() < fails_at_s + 0.3:
            took_s.append(await timed_s(members, len(took_s), os.urandom(1 << 10)))
        return max(took_s)


async def failover() -> None:
    for kind in (Builtin, Etcd, TunedEtcd):
        for fault in ("kill", "freeze"):
            pauses_s = [await _pause_s(kind, fault) for _ in range(TRIALS)]
            print(f"{kind.__name__}, {fault}: {spread(pauses_s)}", flush=True)


async def old_disks() -> None:
    words = {b"first": "kept", b"second": "CONTRADICTED", None: "waited"}
    for kind in (Builtin, Etcd):
        for all_return in (False, True):
            outcomes: Counter[str] = Counter()
            for _ in range(TRIALS):
                async with fresh(kind, 3) as cluster:
                    outcomes[words[await old_disk(cluster, all_return=all_return, wait_s=5)]] += 1
            who = "all three return" if all_return else "the other holder stays down"
            print(f"{kind.__name__}, {who}: {dict(outcomes)}", flush=True)


if __name__ == "__main__":
    if problem := etcd_is_missing():
        sys.exit(problem)
    uvloop.run({"latency": latency, "failover": failover, "old_disk": old_disks}[sys.argv[1]]())
