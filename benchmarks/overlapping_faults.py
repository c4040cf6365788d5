"""Many faults at once: how soon each sits out and is named, and what the deciding process spends.

    python -m benchmarks.overlapping_faults 3072 16384
    python -m benchmarks.overlapping_faults --dark 1024 16384

Dead GPUs, dead hosts, hangs and dead ports come in turn, each in a replica of its own and at a
drawn moment. With `--dark`, a pod of so many hosts goes dark in one instant instead. Every fault
must be named, and no other host, or the run fails.

One decider is fed by four fronts' backlogs of `light_hosts`. Its clock moves on by what its own
work takes, times `--slowdown`, so it falls behind as a real one does. A record is chosen `LEDGER_S`
after it is proposed. The fronts' and hosts' own work takes no time, and what hosts get is counted.
"""

import argparse
import gc
import random
from collections import Counter
from collections.abc import Callable
from math import inf
from statistics import median
from typing import Any

import msgspec

from benchmarks.deciding_cost import Site
from benchmarks.light_hosts import STAGES, STEP_S, Trouble
from firstfault import records
from firstfault.coordinator.agenda import is_routine
from firstfault.coordinator.api.service import LIVE_FOR_S
from firstfault.coordinator.front import IDLE_ROUND_S, ROUND_S, RUN_MESSAGES
from firstfault.effects import Broadcast
from firstfault.evidence.batch import Batch

KINDS = {"fatal": "dead GPUs", "dead": "dead hosts", "hangs": "hangs", "unplugged": "dead ports"}
LEDGER_S = 0.02  # two rounds of messages, each with a sync
RACKS_PER_POD = 16
WITHIN_S, PATIENCE_S = 5.0, 90.0


class BusySite(Site):
    def __init__(self, hosts: int, spares: int, racks_per_pod: int, slowdown: float) -> None:
        super().__init__(hosts, spares, racks_per_pod)
        self.slowdown, self.said_at_s, self.behind_s = slowdown, self.now_s, 0.0
        self.read_to_s = [self.now_s] * len(self.fronts)
        self.proposed: tuple[bytes, float] | None = None
        self.chosen: list[tuple[float, records.Record]] = []
        self.sent, self.sent_bytes = Counter[str](), 0

    def timed(self, work: str, call: Callable[..., Any], *arguments: object) -> Any:
        result = super().timed(work, call, *arguments)
        self.now_s += self.took_s * self.slowdown
        return result

    def deliver(self, effects: list[Any]) -> None:
        for effect in (each for each in effects if each.to):
            count = len(effect.to) if isinstance(effect, Broadcast) else 1
            self.sent[type(effect.message).__name__] += count
            self.sent_bytes += count * len(msgspec.msgpack.encode(effect.message))
        super().deliver(effects)

    def round(self) -> None:
        """One run from each front, each followed by whatever has come due."""
        if not any(self.fronts):
            self.now_s = max(self.now_s, self.said_at_s + ROUND_S)
        if self.now_s >= self.said_at_s + ROUND_S:
            for host, message in self.crowd.say(self.now_s):
                pressing = isinstance(message, Batch) and not is_routine(message)
                self.front_of[host].add(host, message, pressing=pressing, at_s=self.now_s)
            self.said_at_s = self.now_s
        for index, front in enumerate(self.fronts):
            front.has_read_to(self.said_at_s)
            run = front.take(RUN_MESSAGES)
            self.take(msgspec.msgpack.encode(run))
            self.read_to_s[index] = max(self.read_to_s[index], run.read_to_s)
            self.decider.has_read_to(min(self.read_to_s) + IDLE_ROUND_S)
            self.decide()
        self.behind_s = max(self.behind_s, self.now_s - min(self.read_to_s))
        if self.now_s - self.asked_at_s >= LIVE_FOR_S:
            self.asked_at_s = self.now_s
            self.timed("status", lambda: msgspec.msgpack.encode(self.decider.live(self.now)))

    def decide(self) -> None:
        decider = self.decider
        if self.proposed and self.now_s >= self.proposed[1] + LEDGER_S:
            (value, _), self.proposed = self.proposed, None
            self.chosen.append((self.now_s, records.decode(value).record))
            self.deliver(self.timed("records", decider.on_chosen, value, self.now))
        for work, call in (("looks", decider.look), ("rules", decider.tick)):
            if self.proposed:
                decider.give_way(self.now)
            if self.now_s >= decider.wake_at:
                effects = self.timed(work, call, self.now)
                decider.rest(self.took_s * self.slowdown, self.now)
                self.deliver(effects)
            if not self.proposed and (value := self.timed("records", self.proposal)):
                self.proposed = value, self.now_s

    def proposal(self) -> bytes | None:
        return self.decider.proposal(self.now, 0)

    def first_s(self, kind: type, hosts_of: Callable[[Any], Any]) -> dict[str, float]:
        found = ((at_s, each) for at_s, each in reversed(self.chosen) if isinstance(each, kind))
        return {host: at_s for at_s, each in found for host in hosts_of(each)}


def drawn(site: BusySite, count: int, dark: int, ports: bool, seed: int) -> list[Trouble]:
    draw, hosts = random.Random(seed), site.job.hosts
    from_s = site.now_s + draw.uniform(0.0, STEP_S)
    if dark:
        first = draw.randrange(len(hosts) // dark) * dark
        return [
            Trouble(
                "unplugged" if ports else "dead", frozenset(hosts[first : first + dark]), from_s
            )
        ]
    places = (r * STAGES + draw.randrange(STAGES) for r in draw.sample(range(site.job.dp), count))
    kinds = list(KINDS)
    troubles = (
        Trouble(kinds[n % len(kinds)], frozenset([hosts[at]]), from_s + draw.uniform(0, WITHIN_S))
        for n, at in enumerate(places)
    )
    return sorted(troubles, key=lambda each: each.from_s)


def measure(
    hosts: int,
    faults: int,
    dark: int,
    seed: int,
    slowdown: float,
    for_s: float,
    ports: bool = False,
) -> float:
    """Returns the longest that a fault waited for its name."""
    site = BusySite(hosts, max(dark, faults * STAGES), dark // STAGES or RACKS_PER_POD, slowdown)
    state, crowd = site.state, site.crowd
    site.run(120.0, until=lambda: state.begun and not state.replicas.unproven)
    site.run(STEP_S / 2)
    troubles = drawn(site, faults, dark, ports, seed)
    crowd.troubles += troubles
    faulty = {host: each for each in troubles for host in each.hosts}
    replica_of = {host: state.places[host] // STAGES for host in faulty}
    site.run(troubles[0].from_s - site.now_s)
    site.chosen, site.sent, site.sent_bytes, site.behind_s = [], Counter(), 0, 0.0
    step, stepped_at_s, from_s = crowd.step, crowd.stepped_at_s, site.now_s

    def named_s() -> dict[str, float]:
        return site.first_s(records.Ruling, lambda each: each.verdict.hosts)

    def is_over() -> bool:
        return site.now_s >= from_s + for_s and named_s().keys() >= faulty.keys()

    cost = site.run(max(for_s, PATIENCE_S), until=is_over)
    named = named_s()
    if named.keys() != faulty.keys():
        missed, wrong = sorted(faulty.keys() - named), sorted(named.keys() - faulty)
        raise SystemExit(f"not named: {missed}; named, though sound: {wrong}")
    plans = site.first_s(records.Ruling, lambda each: each.plan.replicas if each.plan else ())
    out = site.first_s(records.SitOut, lambda each: each.replicas)
    if sound := out.keys() - set(replica_of.values()):
        raise SystemExit(f"replicas {sorted(sound)} are sound, and sat out")
    print(f"{hosts:,} hosts, seed {seed}; medians and worst")
    for kind, words in KINDS.items():
        if ours := {host: each.from_s for host, each in faulty.items() if each.kind == kind}:
            left = ((replica_of[host], at_s) for host, at_s in ours.items())
            out_s = [min(out.get(r, inf), plans.get(r, inf)) - at_s for r, at_s in left]
            after_s = [named[host] - at_s for host, at_s in ours.items()]
            print(
                f"  {words}: out after {median(out_s):.1f} and {max(out_s):.1f} s,"
                f" named after {median(after_s):.1f} and {max(after_s):.1f} s"
            )
    if dark:
        rulings = (each for _, each in site.chosen if isinstance(each, records.Ruling))
        print(f"  the switches of each verdict: {[each.verdict.switches for each in rulings]}")
    waited_s = crowd.stepped_at_s - stepped_at_s - (crowd.step - step) * STEP_S
    kinds = Counter(type(each).__name__ for _, each in site.chosen)
    print(f"  the survivors waited {waited_s:.0f} s; at most {site.behind_s:.1f} s behind")
    print(f"  records: {', '.join(f'{count} {kind}' for kind, count in kinds.most_common())}")
    each = ", ".join(f"{count / hosts:.1f} {kind}" for kind, count in site.sent.most_common())
    print(f"  a host was sent {each}, in {site.sent_bytes / hosts / 1000:.1f} kB")
    print(f"  over {site.now_s - from_s:.0f} s: {cost}", flush=True)
    return max(named[host] - each.from_s for host, each in faulty.items())


if __name__ == "__main__":
    gc.set_threshold(20_000, 20, 1000)  # as in a coordinator
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("hosts", type=int, nargs="+")
    parser.add_argument("--faults", type=int, default=40)
    parser.add_argument("--dark", type=int, default=0, metavar="HOSTS")
    parser.add_argument("--ports", action="store_true", help="its hosts only lose their ports")
    parser.add_argument("--seed", type=int, default=1)
    parser.add_argument("--slowdown", type=float, default=2.5, help="of a coordinator's cores")
    parser.add_argument("--for-s", type=float, default=0.0, help="go on for at least so long")
    options = vars(parser.parse_args())
    worst_s = max(measure(size, **options) for size in options.pop("hosts"))
    print(f"the last name came after {worst_s:.1f} s")
