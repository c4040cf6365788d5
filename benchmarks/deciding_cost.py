"""What the deciding process's core spends as a job grows: calm, on each fault, and in a stall.

    python -m benchmarks.deciding_cost 3072 16384 65536

One decider is fed the frames that four fronts would send for `light_hosts`, on a clock of its own,
and each record that it proposes is chosen at once. Only its own work and the decoding are timed, so
a time to a decision here leaves out all queueing. A dead GPU is timed once, and after N
swaps. In the stall every rank waits for storage, and every host counts a storm's lines.
An operator asks for the status as often as the API will pass that on.
"""

import argparse
import gc
import time
from collections import Counter
from collections.abc import Callable
from typing import Any
from zlib import crc32

import msgspec

from benchmarks.light_hosts import RESYNC_S, STAGES, STEP_S, Crowd, Trouble, job_of
from firstfault import records
from firstfault.coordinator.agenda import is_routine
from firstfault.coordinator.api.service import LIVE_FOR_S
from firstfault.coordinator.backlog import Backlog
from firstfault.coordinator.calls import FromHosts
from firstfault.coordinator.decider.core import Decider
from firstfault.coordinator.front import IDLE_ROUND_S, ROUND_S, RUN_MESSAGES
from firstfault.effects import Broadcast, Now
from firstfault.evidence.batch import Batch
from firstfault.evidence.events import Fault
from firstfault.job.spec import Timing, slack_for
from firstfault.job.switches import regular
from firstfault.observe.beats import decode as decode_beat

FRONTS = 4
decode = msgspec.msgpack.Decoder(FromHosts).decode


class Site:
    def __init__(self, hosts: int, swaps: int, racks_per_pod: int = 0) -> None:
        timing = Timing(STEP_S, 600.0, RESYNC_S, slack_for(hosts))
        self.job, self.now_s = job_of(hosts, 3 * STAGES + swaps, timing), 1000.0
        names = self.job.hosts + self.job.spares
        if racks_per_pod:
            switches = regular([self.job.hosts, self.job.spares], STAGES, racks_per_pod)
            self.job = msgspec.structs.replace(self.job, switches=switches)
        self.crowd = Crowd(self.job, names, self.now_s, self.now.wall_ns)
        self.fronts = [Backlog() for _ in range(FRONTS)]
        self.front_of = {name: self.fronts[crc32(name.encode()) % FRONTS] for name in names}
        self.decider = Decider("c0", ("c0",), self.job, self.now)
        self.decider.active = True
        self.state = self.decider.state
        self.worked_s, self.longest_s = Counter[str](), 0.0
        self.asked_at_s = self.now_s
        self.chosen_at_s: dict[type, float] = {}

    @property
    def now(self) -> Now:
        return Now(self.now_s, int(self.now_s * 1e9))

    def timed(self, work: str, call: Callable[..., Any], *arguments: object) -> Any:
        began_s = time.thread_time()
        result = call(*arguments)
        self.took_s = time.thread_time() - began_s
        self.worked_s[work] += self.took_s
        self.longest_s = max(self.longest_s, self.took_s)
        return result

    def deliver(self, effects: list[Any]) -> None:
        for effect in effects:
            for host in effect.to if isinstance(effect, Broadcast) else (effect.to,):
                self.crowd.hear(host, effect.message, self.now_s)

    def take(self, data: bytes) -> None:
        decider, now = self.decider, self.now

        def hear(beats: list[Any]) -> list[Any]:
            return [each for host, beat in beats for each in decider.on_heartbeat(host, beat, now)]

        run = self.timed("decoding", decode, data)
        rest, orders = self.timed("repeats", decider.on_repeats, run.repeats, now)
        self.deliver(orders)
        beats = self.timed("decoding", list, ((host, decode_beat(each)) for host, each in rest))
        beats += (each for each in run.messages if not isinstance(each[1], Batch))
        self.deliver(self.timed("changes", hear, beats))
        for _, batch in (each for each in run.messages if isinstance(each[1], Batch)):
            self.deliver(self.timed("reports", decider.on_batch, batch, now))

    def round(self) -> None:
        self.now_s += ROUND_S
        for host, message in self.crowd.say(self.now_s):
            pressing = isinstance(message, Batch) and not is_routine(message)
            self.front_of[host].add(host, message, pressing=pressing)
        for front in self.fronts:
            while front:
                self.take(msgspec.msgpack.encode(front.take(RUN_MESSAGES)))
        self.decider.has_read_to(self.now_s + IDLE_ROUND_S)
        self.decide()
        if self.now_s - self.asked_at_s >= LIVE_FOR_S:
            self.asked_at_s = self.now_s
            self.timed("status", lambda: msgspec.msgpack.encode(self.decider.live(self.now)))

    def decide(self) -> None:
        decider = self.decider
        for work, call in (("looks", decider.look), ("rules", decider.tick)):
            if self.now_s >= decider.wake_at:
                self.deliver(self.timed(work, call, self.now))
                decider.rest(self.took_s, Now(self.now_s + self.took_s, self.now.wall_ns))
        if value := decider.proposal(self.now, 0):
            self.chosen_at_s.setdefault(type(records.decode(value).record), self.now_s)
            self.deliver(self.timed("records", decider.on_chosen, value, self.now))

    def run(self, for_s: float, until: Callable[[], object] = bool) -> str:
        """The cores used, by kind of work, and the longest that anything else had to wait."""
        self.worked_s, self.longest_s, self.chosen_at_s, began_s = Counter(), 0.0, {}, self.now_s
        while self.now_s < began_s + for_s and not until():
            self.round()
        cores = {work: s / (self.now_s - began_s) for work, s in self.worked_s.most_common()}
        parts = ", ".join(f"{work} {share:.3f}" for work, share in cores.items() if share > 0.0005)
        return f"{sum(cores.values()):.3f} core ({parts}), busy for at most {self.longest_s:.3f} s"

    def holder(self, replica: int) -> str:
        return self.state.view.holder(self.job, replica * STAGES + 5)

    def suffer(self, kind: str, replica: int) -> str:
        """It comes as a step ends, so the whole job waits for it."""
        self.run(2 * STEP_S, until=lambda: 9.0 < self.now_s - self.crowd.stepped_at_s < 9.5)
        host, from_s = self.holder(replica), self.now_s
        self.crowd.troubles.append(Trouble(kind, frozenset([host]), from_s))
        cost = self.run(25.0)
        if self.state.incidents[-1].verdict.hosts != (host,):
            raise SystemExit(f"{host} failed, and was not named")
        out_s, named_s = (
            self.chosen_at_s[each] - from_s for each in (records.SitOut, records.Ruling)
        )
        return f"sits out after {out_s:.1f} s, and is named after {named_s:.1f} s; {cost}"

    def swap(self, replica: int) -> str:
        """A GPU dies. No heartbeat is timed with it."""
        state, plans, host = self.state, len(self.state.plans), self.holder(replica)
        self.decider.on_batch(self.crowd.report(host, self.now_s, Fault("device")), self.now)
        self.now_s, self.worked_s = self.now_s + 0.05, Counter()
        self.decide()
        if len(state.plans) == plans or state.incidents[-1].verdict.hosts != (host,):
            raise SystemExit(f"{host} failed, and got no plan")
        planned_ms, ordered_ms = (1000 * self.worked_s[work] for work in ("rules", "records"))
        self.run(60.0, until=lambda: not state.replicas.unproven)
        return f"{planned_ms:.0f} ms to its plan, {ordered_ms:.0f} ms to its orders"


def measure(hosts: int, swaps: int, faults: bool) -> None:
    site = Site(hosts, swaps)
    site.run(60.0, until=lambda: site.state.begun and not site.state.replicas.unproven)
    site.run(STEP_S / 2)
    print(f"{hosts:,} hosts\n  calm: {site.run(STEP_S)}", flush=True)
    lines = [site.swap(n % site.job.dp) for n in range(swaps)]
    for number in sorted({1, swaps}) if swaps else ():
        print(f"  dead GPU {number}: {lines[number - 1]}", flush=True)
    for replica, kind in enumerate(("dead", "hangs") if faults else (), 1):
        print(f"  a host {kind.replace('dead', 'dies')}: {site.suffer(kind, replica)}", flush=True)
    site.crowd.troubles.append(Trouble("reads", frozenset(), site.now_s))
    print(f"  stall: {site.run(30.0)}", flush=True)


if __name__ == "__main__":
    gc.set_threshold(20_000, 20, 1000)  # as in a coordinator
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("hosts", type=int, nargs="+")
    parser.add_argument("--swaps", type=int, default=1, metavar="N")
    parser.add_argument("--faults", action=argparse.BooleanOptionalAction, default=True)
    options = parser.parse_args()
    for size in options.hosts:
        measure(size, options.swaps, options.faults)
