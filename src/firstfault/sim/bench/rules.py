"""Times the rules on a job in which every rank reports, and checks each answer."""

import random
import time
from dataclasses import dataclass
from typing import get_args

from firstfault.attribution import bundle as bundles
from firstfault.attribution.rules import attribute
from firstfault.evidence.events import Event
from firstfault.evidence.positions import Op, Position, Snapshot
from firstfault.job.channels import group_channel, pair_channel
from firstfault.job.spec import Job, Layout, Timing
from firstfault.job.topology import Topology
from firstfault.job.view import View

TP, PP = 8, 16
_TIMING = Timing(step_s=2.0, collective_timeout_s=6.0)


@dataclass(frozen=True)
class Sample:
    rules_s: float
    encode_s: float
    bundle_bytes: int


def measure(ranks: int, seed: int) -> Sample:
    """One hang at a random rank. Raises RuntimeError if the verdict names another host."""
    rng = random.Random(seed)
    hosts = tuple(f"h{place}" for place in range(ranks // TP))
    layout: Layout = rng.choice(get_args(Layout))
    job = Job(tp=TP, pp=PP, dp=ranks // (TP * PP), layout=layout, hosts=hosts, timing=_TIMING)
    root = rng.randrange(job.ranks)
    events = [_report(Topology(job), place, root, rng) for place in range(len(hosts))]
    rng.shuffle(events)
    bundle = bundles.Bundle(job=job, views=(View(),), events=tuple(events))
    started_s = time.perf_counter()
    data = bundles.encode(bundle)
    encode_s = time.perf_counter() - started_s
    bundle = bundles.decode(data)  # as it comes off the wire, with no strings shared
    started_s = time.perf_counter()
    verdict = attribute(bundle)
    rules_s = time.perf_counter() - started_s
    if verdict is None or verdict.ranks != (root,) or verdict.hosts != (hosts[root // TP],):
        raise RuntimeError(f"seed {seed}: rank {root} hung, but the verdict is {verdict}")
    return Sample(rules_s, encode_s, len(data))


def _report(topology: Topology, place: int, root: int, rng: random.Random) -> Event:
    still_s = rng.uniform(6.0, 7.0)
    positions = tuple(_position(topology, rank, root, still_s) for rank in topology.ranks_at(place))
    return Event(
        f"h{place}", rng.getrandbits(63), "urgent", seq=1, order=1, hlc=1,
        wall_ns=rng.getrandbits(60), epoch=0, slot=1, role="symptom", kind="collective_timeout",
        text="", rank=positions[0].rank, snapshot=Snapshot(0, 99.0, positions),
    )  # fmt: skip


def _position(topology: Topology, rank: int, root: int, still_s: float) -> Position:
    """Where a rank ends up when `root` never enters a tensor collective of its forward pass."""
    tensor = group_channel("tp", topology.tensor_group(rank))
    data = group_channel("dp", topology.data_group(rank))
    done = {tensor: 40, data: 9, group_channel("vote", range(topology.job.ranks)): 9}
    distance = topology.stage(rank) - topology.stage(root)
    pending: tuple[Op, ...] = ()
    if topology.replica(rank) != topology.replica(root):
        pending = (Op(data, 10, "all_reduce"),)
    elif distance:
        towards_root = topology.shard(rank) + (-TP if distance > 0 else TP)
        sender = topology.rank(topology.replica(rank), towards_root)
        pending = (Op(pair_channel("pp", sender, rank), 19, "recv"),)
    elif rank != root:
        pending = (Op(tensor, 41, "all_reduce"),)
    enqueued = 13 if pending and pending[0].channel == data else 1 + len(pending)
    return Position(rank, 0, 0, 9, enqueued, "running", pending, done, still_s)
