"""How late is a hung replica's sit-out, when all others wait and two coordinators are killed?

    python -m experiments.availability.hang_in_a_crowd FIRST_SEED RUNS KILLED SLOWER [all]

Five production cores serve 3,072 hosts in virtual time, and each is charged the processor time that
its work really takes, stretched by its machine's slowness. So other work on this machine matters
little. A rank hangs, and the other replicas end their step and wait, until every heartbeat tells of
eight late ranks. The rank counts as stopped from a drawn moment, and the figure is how long after
that the sit-out is decided. Every machine is SLOWER times slower still, as when it shares its cores
with a storm. With `all`, every host reports, as when the first answers lead nowhere.
See journal/a-sit-out-that-never-came.md.
"""

import heapq
import itertools
import math
import random
import statistics
import sys
import time
from collections import deque
from collections.abc import Callable
from functools import partial
from multiprocessing import Pool

import msgspec

from firstfault.coordinator.core import CoordinatorCore
from firstfault.coordinator.front import IDLE_ROUND_S, ROUND_S, RUN_MESSAGES
from firstfault.coordinator.server import Server
from firstfault.effects import Broadcast, Now, Send
from firstfault.evidence.batch import Batch, seal
from firstfault.evidence.events import Event
from firstfault.evidence.positions import Op, Position, Snapshot
from firstfault.job.channels import group_channel
from firstfault.job.spec import STOPPED_FACTOR, Job, Timing
from firstfault.job.topology import Topology
from firstfault.ledger.messages import Write
from firstfault.store.messages import LoadPage, Store
from firstfault.wire.messages import Ask, Duty, Heartbeat, Late, Orders

HOSTS = tuple(f"h{index}" for index in range(3072))
JOB = Job(tp=8, pp=16, dp=192, hosts=HOSTS, timing=Timing(10.0, 600.0, 40.0))
TOPOLOGY, NAMES = Topology(JOB), ("c0", "c1", "c2", "c3", "c4")
BEAT_GAP_S = JOB.timing.heartbeat_s / len(HOSTS)
HANG_AT_S, CROWD_S, LATE_S = 5.0, 1.0, 1.0  # the others wait from CROWD_S later, and then are late
AWAY_S, GIVE_UP_S = 6.5, 12.0  # a killed coordinator's 5 s and its start; the end of a run
LINK_S, SYNC_S, SLICE_S = 0.001, 0.003, 0.002
SLOWNESS = 1.0, 2.8  # the range of the main job's machines

decode = msgspec.msgpack.Decoder(list[tuple[str, Heartbeat]]).decode


class Node:
    """A deciding process. Each turn has its timer, a slice of heartbeats, and then its sockets."""

    def __init__(self, world: "World", name: str, slowness: float, at_s: float) -> None:
        self.world, self.name, self.slowness, self.at_s = world, name, slowness, at_s
        self._machine, self._cpu_s = self, None  # the shell's own `_tick` is run on this object
        self.inbox: list[tuple[float, int, Callable[[Now], list]]] = []
        self.reports: deque[Batch] = deque()
        self._beats = int(at_s / BEAT_GAP_S)  # how many of all that were sent it is past
        log, self._urgent = world.disks[name]
        self._core = CoordinatorCore(
            name, NAMES, JOB, self.now(), nonce=world.draw.getrandbits(62), log=log,
            urgent=self._urgent,
        )  # fmt: skip

    def now(self) -> Now:
        if self._cpu_s is not None:
            before_s, self._cpu_s = self._cpu_s, time.thread_time()
            self.at_s += (self._cpu_s - before_s) * self.slowness
        return Now(self.at_s, 10**18 + int(self.at_s * 1e9))

    @property
    def due_s(self) -> float:
        round_s = (self._beats * BEAT_GAP_S // ROUND_S + 1) * ROUND_S + 1e-3
        arrival_s = 0.0 if self.reports else self.inbox[0][0] if self.inbox else math.inf
        return max(self.at_s, min(round_s, arrival_s, self._core.wake_at))

    def turn(self) -> None:
        self.at_s = self.due_s + 1e-5
        if self._core.wake_at <= self.at_s:
            self._charged(partial(Server._tick, self))
        sent, until_s = int(self.at_s // ROUND_S * ROUND_S / BEAT_GAP_S) + 1, self.at_s + SLICE_S
        self._beats = max(self._beats, sent - len(HOSTS))  # a front keeps one for each host
        while self._beats < sent and self.at_s < until_s:
            run = range(self._beats, min(sent, self._beats + RUN_MESSAGES))
            self._beats, data = run.stop, msgspec.msgpack.encode(list(map(self.world.beat, run)))
            self._charged(partial(self._take, data))
        until_s = self.at_s + SLICE_S
        while self.reports and self.at_s < until_s:
            self._charged(partial(self._take_report, self.reports.popleft()))
        polled_s = self.at_s
        while self.inbox and self.inbox[0][0] <= polled_s:
            handle = heapq.heappop(self.inbox)[2]
            self._charged(lambda handle=handle: self._carry_out(handle(self.now())))

    def _charged(self, work: Callable[[], None]) -> None:
        self._cpu_s = time.thread_time()
        work()
        self.now()
        self._cpu_s = None

    def _take(self, data: bytes) -> None:
        core, now = self._core, self.now()
        for host, beat in decode(data):
            if effects := core.on_host(host, beat, now):
                self._carry_out(effects)
        core.decider.has_read_to(self._beats * BEAT_GAP_S + IDLE_ROUND_S)

    def _take_report(self, batch: Batch) -> None:
        self._carry_out(self._core.on_host(batch.host, batch, self.now()))

    def _carry_out(self, effects: list) -> None:
        world, core, at_s, cpu_s = self.world, self._core, self.now().mono_s, self._cpu_s
        for effect in effects:
            match effect:
                case Write():
                    world.disks[self.name][0].extend(effect.records)
                    self.post(at_s + SYNC_S, core.on_written)
                case Store():
                    self._urgent.extend(effect.batches)
                    self.post(at_s + SYNC_S, partial(core.on_stored, effect, True))
                case LoadPage():
                    self.post(at_s + SYNC_S, partial(core.on_loaded, effect, self._urgent[:], None))
                case Send() | Broadcast():
                    to = effect.to if isinstance(effect, Broadcast) else (effect.to,)
                    world.send(self, to, effect.message, at_s + LINK_S)
        self._cpu_s = cpu_s and time.thread_time()

    def post(self, at_s: float, handle: Callable[[Now], list]) -> None:
        heapq.heappush(self.inbox, (at_s, next(self.world.order), handle))


class World:
    def __init__(self, seed: int, slower: int, all_report: bool) -> None:
        self._all_report = all_report
        self.draw, self.order = random.Random(seed), itertools.count()
        self.hung, self.stopped_s = self.draw.randrange(len(HOSTS)), self.draw.uniform(2.5, 6.0)
        self.slowness = {name: slower * self.draw.uniform(*SLOWNESS) for name in NAMES}
        earlier = [self._report(place, 1, None) for place in range(len(HOSTS))]
        self.disks = {name: ([], list(earlier)) for name in NAMES}
        self.nodes = {name: Node(self, name, self.slowness[name], 0.0) for name in NAMES}
        self.orders: Orders | None = None
        self.sat_out_s = math.inf
        self._told: set[int] = set()

    def beat(self, number: int) -> tuple[str, Heartbeat]:
        place, into_s, held = number % len(HOSTS), number * BEAT_GAP_S - HANG_AT_S, self.orders
        if held is None:
            return HOSTS[place], Heartbeat(1, 0, 0, 0, (), True)
        replica, ranks, late = place // JOB.pp, TOPOLOGY.ranks_at(place), ()
        is_hung = replica == self.hung // JOB.pp
        if place == self.hung and into_s > LATE_S:
            late = (Late(ranks[0], "idle", into_s, self.stopped_s / STOPPED_FACTOR),)
        elif not is_hung and into_s > CROWD_S + LATE_S:
            late = tuple(Late(rank, "across", into_s - CROWD_S, 0.3) for rank in ranks)
        point = int(6 * (HANG_AT_S + min(into_s, 0 if is_hung else CROWD_S)))
        is_moving = not late and not (is_hung and into_s > LATE_S)
        duty = Duty(
            replica, 0, "training", 0, 4, is_moving, first_rank=ranks[0], points=(point,) * 8,
            waits_across=bool(late) and not is_hung, late=late, usual_s=0.5,
        )  # fmt: skip
        is_untold = into_s > CROWD_S + JOB.timing.settle_s and place not in self._told
        return HOSTS[place], Heartbeat(
            1, held.slot, held.begun, 2 * (place in self._told), (duty,), True, ledger=held.ledger,
            untold="" if not is_untold else "ends" if place == self.hung else "waits",
            calm=1 + held.slot if is_moving else 0,
        )  # fmt: skip

    def send(self, sender: Node, to: tuple[str, ...], message: object, at_s: float) -> None:
        if isinstance(message, Orders):
            if not self.orders or message.slot > self.orders.slot:
                self.orders = message
            if message.view.healing:
                self.sat_out_s = min(self.sat_out_s, at_s)
        elif isinstance(message, Ask) and message.report:
            asked = HOSTS if self._all_report else to
            for place in {int(host[1:]) for host in asked} - self._told:
                self._told.add(place)
                batch = self._report(place, 2, self._positions(place, at_s - HANG_AT_S))
                for node in self.nodes.values():
                    node.reports.append(batch)
        for node in filter(None, map(self.nodes.get, to[: len(NAMES)])):
            node.post(at_s, partial(node._core.on_peer, sender.name, message))

    def _positions(self, place: int, into_s: float) -> Snapshot:
        positions = []
        for rank in TOPOLOGY.ranks_at(place):
            data = group_channel("dp", TOPOLOGY.data_group(rank))
            pending = () if place // JOB.pp == self.hung // JOB.pp else (Op(data, 5, "all_reduce"),)
            done = {group_channel("tp", TOPOLOGY.tensor_group(rank)): 20, data: 4}
            positions.append(Position(rank, 0, 0, 4, 5, "running", pending, done, 0))
        return Snapshot(0, max(0.0, into_s - CROWD_S), tuple(positions))

    def _report(self, place: int, seq: int, snapshot: Snapshot | None) -> Batch:
        head = HOSTS[place], 1, "urgent", seq, seq, 10**18, 10**18, 0, 1
        return seal([Event(*head, "symptom", "stall", "a rank waits", snapshot=snapshot)])

    def run(self, until_s: float) -> None:
        while (node := min(self.nodes.values(), key=lambda each: each.due_s)).due_s < until_s:
            if self.sat_out_s < math.inf:
                return
            node.turn()


def lateness_s(killed: int, slower: int, all_report: bool, seed: int) -> float:
    world = World(seed, slower, all_report)
    world.run(HANG_AT_S)
    for name in NAMES[:killed]:
        del world.nodes[name]
    world.run(HANG_AT_S + AWAY_S)
    for name in sorted(set(NAMES) - world.nodes.keys()):
        world.nodes[name] = Node(world, name, world.slowness[name], HANG_AT_S + AWAY_S)
    world.run(HANG_AT_S + world.stopped_s + GIVE_UP_S)
    return world.sat_out_s - HANG_AT_S - world.stopped_s


def main(first_seed: int, runs: int, killed: int, slower: int, reports: str = "") -> None:
    with Pool(4) as pool:
        run = partial(lateness_s, killed, slower, reports == "all")
        found = pool.map(run, range(first_seed, first_seed + runs), 1)
    print(*(f"{each:.2f}" for each in found))
    print(f"median {statistics.median(found):.2f} s, worst {max(found):.2f} s")


if __name__ == "__main__":
    main(*(int(word) if word.isdigit() else word for word in sys.argv[1:]))
