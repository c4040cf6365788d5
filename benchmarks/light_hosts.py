"""Stand-ins for the agents of a large job, at a few microseconds a heartbeat. They are pure.

They follow orders, answer asks, and probe with the agent's own code. Their ranks are a timetable:
each replica computes for a step and then waits for the others. One that has lost a host, or has a
rank that hangs, waits inside itself, and the job waits for it until it sits out.
"""

from bisect import bisect_right
from collections.abc import Iterable, Iterator
from heapq import heappop, heappush
from math import ceil, inf
from typing import Literal, NamedTuple

from firstfault.agent.core.contract import Datagram, Effect, Handshake
from firstfault.agent.core.handshakes import Handshaker
from firstfault.agent.core.probes import Prober, Purpose
from firstfault.agent.core.stillness import Pauses
from firstfault.evidence.batch import Batch, seal
from firstfault.evidence.events import Event, Fault
from firstfault.evidence.positions import Op, Position, Snapshot
from firstfault.job.channels import group_channel
from firstfault.job.spec import MIN_STOP_S, OUTAGE_S, Job, Timing
from firstfault.job.topology import Topology
from firstfault.recovery.sit_out.limits import Limits
from firstfault.wire.messages import LONG_STILL_S, Ask, Duty, Heartbeat, Late, Orders, Untold

STAGES, RANKS, STEP_S, RESYNC_S = 16, 8, 10.0, 15.0
PASS_S, REDUCE_S = 0.4, 0.3
LINES_PER_S = 13  # of a storm, from each host

Doing = Literal["loads", "is ready", "computes", "reduces", "waits", "hangs", "reads"]
Said = tuple[str, Heartbeat | Batch]


def job_of(hosts: int, spares: int, timing: Timing) -> Job:
    names = tuple(f"h{n}" for n in range(hosts // STAGES * STAGES))
    pool = tuple(f"s{n}" for n in range(spares))
    return Job(tp=RANKS, pp=STAGES, dp=hosts // STAGES, hosts=names, spares=pool, timing=timing)


class Trouble(NamedTuple):
    # A host's death, its GPU's, its port's or a rank's hang, or every rank's wait for storage.
    kind: Literal["dead", "fatal", "unplugged", "hangs", "reads"]
    hosts: frozenset[str]
    from_s: float


class _Ranks(NamedTuple):
    doing: Doing
    step: int
    passes: int
    still_s: float


class _Host:
    def __init__(self, name: str) -> None:
        self.name, self.orders = name, None
        self.place: int | None = None
        self.generation, self.started_s = -1, 0.0
        self.number, self.standing = 0, ()  # as `Heartbeat.calm`, and what it stands for
        self.reported, self.reported_at_s, self.told, self.watched_until_s = 0, -inf, (), -inf
        self.prober: Prober | None = None


class Crowd:
    """Some of a job's hosts. Each share of them works out the same timetable from its orders."""

    def __init__(self, job: Job, names: Iterable[str], now_s: float, wall_ns: int) -> None:
        self.job, self.troubles = job, list[Trouble]()
        self.step, self.stepped_at_s = 1, now_s
        self.hosts = {name: _Host(name) for name in names}
        self._topology, self._limits = Topology(job), Limits(job.timing)
        self._news_s = self._limits.stopped_s(PASS_S), LONG_STILL_S
        self._zero_ns = wall_ns - int(now_s * 1e9)
        self._turns, self._born_s, self._beaten = list(self.hosts.values()), now_s, 0
        self._known: dict[int, tuple[Orders, dict[str, int]]] = {}  # with places, by slot
        self._latest: tuple[Orders, dict[str, int]] | None = None
        self._busy: dict[str, _Host] = {}  # with probes under way
        self._asked: dict[str, _Host] = {}  # for a report
        self._dead: set[str] = set()
        self._unplugged_at_s: dict[str, float] = {}
        self._records: list[tuple[float, str, Fault | None]] = []  # a heap of those to be made
        self._stuck: dict[tuple[int, int], tuple[Trouble, int, int]] = {}  # by replica, generation
        self._stalled_at_s = self._storm_from_s = inf

    def say(self, now_s: float) -> Iterator[Said]:
        """All that is due. If the caller is over a period late, each host beats only once."""
        self._advance(now_s)
        while self._records and self._records[0][0] <= now_s:
            _, name, fault = heappop(self._records)
            yield name, self.report(name, now_s, fault)
        due = int((now_s - self._born_s) / self.job.timing.heartbeat_s * len(self._turns))
        first, self._beaten = max(self._beaten, due - len(self._turns)), due
        beating = {
            (host := self._turns[n % len(self._turns)]).name: host for n in range(first, due)
        }
        beating |= {
            host.name: host for host in list(self._busy.values()) if self._probe(host, now_s)
        }
        asked, self._asked = self._asked, {}
        for name, host in (asked | beating).items():
            if name not in self._dead:
                ranks = self._ranks(host, now_s)
                stall = self._stall(ranks) if ranks and ranks.still_s > 1.0 else ()
                is_followed = host.told or now_s < host.watched_until_s
                if name in asked or (is_followed and stall != host.told):
                    host.told = stall
                    yield name, self.report(name, now_s)
                if name in beating:
                    yield name, self._beat(host, ranks, bool(stall), now_s)

    def hear(self, name: str, message: Orders | Ask, now_s: float) -> None:
        host = self.hosts[name]
        if isinstance(message, Ask):
            self._answer(host, message, now_s)
        elif message.slot > (host.orders.slot if host.orders else 0):
            if message.amends > (host.orders.slot if host.orders else 0):
                return
            if message.slot not in self._known and (whole := message.after(host.orders)):
                self._known[message.slot] = whole, whole.view.places(self.job)
                self._latest = self._known[max(self._known)]
            host.orders, places = self._known[message.slot]
            host.place, view = places.get(name), host.orders.view
            generation = -1 if host.place is None else view.generation(host.place // STAGES)
            if generation != host.generation:
                host.generation, host.started_s = generation, now_s

    def report(self, name: str, now_s: float, fault: Fault | None = None) -> Batch:
        host, ns = self.hosts[name], self._zero_ns + int(now_s * 1e9)
        orders, ranks = host.orders, self._ranks(host, now_s)
        host.reported, host.reported_at_s = host.reported + 1, now_s
        epoch, slot, view = (
            (orders.view.epoch, orders.slot, orders.view.number) if orders else (0,) * 3
        )
        snapshot = Snapshot(
            view,
            99.0,
            tuple(self._position(host, ranks, n) for n in range(RANKS)) if ranks else (),
            now_s - self._unplugged_at_s[name] if name in self._unplugged_at_s else None,
            probes=host.prober.results(now_s) if host.prober else (),
            watched_s=now_s - self._born_s,
        )
        line = ("hardware", "xid", "Xid 79") if fault else ("report", "stall", "")
        head = name, 1, "urgent", host.reported, host.reported, ns, ns, epoch, slot
        return seal([Event(*head, *line, fault=fault, snapshot=snapshot)])

    def _advance(self, now_s: float) -> None:
        if self._latest is None:
            return
        orders, places = self._latest
        while self.troubles and self.troubles[0].from_s <= now_s:
            trouble = self.troubles.pop(0)
            self._storm_from_s = trouble.from_s
            self._dead |= trouble.hosts if trouble.kind == "dead" else set()
            for name in filter(self.hosts.__contains__, trouble.hosts):
                self._note(trouble, name)
            if trouble.kind == "unplugged":
                self._unplugged_at_s |= dict.fromkeys(trouble.hosts, trouble.from_s)
            self._stalled_at_s = trouble.from_s if trouble.kind == "reads" else inf
            passes = int(min(trouble.from_s - self.stepped_at_s, STEP_S - REDUCE_S) / PASS_S)
            for replica in {places[host] // STAGES for host in trouble.hosts}:
                self._stuck[replica, orders.view.generation(replica)] = trouble, self.step, passes
        view = orders.view
        is_held = any(view.trains(r) and view.generation(r) == of for r, of in self._stuck)
        if now_s >= self.stepped_at_s + STEP_S and not is_held and self._stalled_at_s == inf:
            late_s = now_s - self.stepped_at_s - STEP_S  # rounded, so that all shares agree
            self.stepped_at_s += STEP_S + (ceil(late_s) if late_s > 0.5 else 0)
            self.step += 1

    def _note(self, trouble: Trouble, name: str) -> None:
        if trouble.kind == "fatal":
            heappush(self._records, (trouble.from_s, name, Fault("device")))
        for after_s in (0.0, OUTAGE_S + 0.01) if trouble.kind == "unplugged" else ():
            heappush(self._records, (trouble.from_s + after_s, name, None))

    def _ranks(self, host: _Host, now_s: float) -> _Ranks | None:
        if host.place is None:
            return None
        replica = host.place // STAGES
        if stuck := self._stuck.get((replica, host.generation)):
            trouble, step, passes = stuck
            is_root = host.name in trouble.hosts and trouble.kind != "unplugged"
            doing: Doing = "hangs" if is_root else "waits"
            return _Ranks(doing, step, passes, now_s - trouble.from_s)
        if not host.orders.view.trains(replica):
            is_ready = now_s - host.started_s > RESYNC_S
            return _Ranks("is ready" if is_ready else "loads", self.step * is_ready, 0, 0.1)
        into_s = max(0.0, min(now_s, self._stalled_at_s) - self.stepped_at_s)
        passes = int(min(into_s, STEP_S - REDUCE_S) / PASS_S)
        if now_s > self._stalled_at_s:
            return _Ranks("reads", self.step, passes, now_s - self._stalled_at_s)
        if into_s > STEP_S - REDUCE_S:
            return _Ranks("reduces", self.step, passes + 1, into_s - STEP_S + REDUCE_S)
        return _Ranks("computes", self.step, passes, into_s % PASS_S)

    def _stall(self, ranks: _Ranks) -> tuple[object, ...]:
        """What a report tells. An agent sends another as the stillness passes each limit."""
        timing = self.job.timing
        limits_s = timing.settle_s, MIN_STOP_S, timing.stall_limit_s
        crossed = bisect_right(limits_s, ranks.still_s)
        return (ranks.doing, crossed) if crossed else ()

    def _pending(self, ranks: _Ranks, rank: int) -> tuple[Op, ...]:
        seq = ranks.step * 100 + ranks.passes + 1
        if ranks.doing == "reduces":
            return (Op(self._channels(rank)[2], ranks.step + 1, "all_reduce"),)
        if ranks.doing == "waits":
            return (Op(self._channels(rank)[1], seq, "broadcast"),)
        if ranks.doing == "hangs" and rank % RANKS:
            return (Op(self._channels(rank)[0], seq, "all_reduce"),)
        return ()

    def _channels(self, rank: int) -> tuple[str, str, str]:
        topology, first = self._topology, rank - rank % (STAGES * RANKS) + rank % RANKS
        return (
            group_channel("tp", topology.tensor_group(rank)),
            group_channel("pp", range(first, first + STAGES * RANKS, RANKS)),
            group_channel("dp", topology.data_group(rank)),
        )

    def _position(self, host: _Host, ranks: _Ranks, n: int) -> Position:
        rank, seq = host.place * RANKS + n, ranks.step * 100 + ranks.passes
        pending = self._pending(ranks, rank)
        state = {"loads": "loading", "is ready": "ready"}.get(ranks.doing, "running")
        blocked_on = {"hangs": "device", "reads": "file"}.get(ranks.doing, "unknown")
        return Position(
            rank, host.generation, host.orders.view.number, ranks.step,
            ranks.passes + len(pending), state, pending,
            dict(zip(self._channels(rank), (seq, seq, ranks.step), strict=True)), ranks.still_s,
            familiar=bool(pending), usual_s=PASS_S, blocked_on="unknown" if pending else blocked_on,
        )  # fmt: skip

    def _duty(self, host: _Host, ranks: _Ranks, is_stalled: bool, now_s: float) -> Duty:
        doing, step, passes, still_s = ranks
        first, late = host.place * RANKS, ()
        points = (2 * passes + (doing in ("reduces", "waits")),) * RANKS
        if doing == "hangs":
            points = (2 * passes,) + (2 * passes + 1,) * (RANKS - 1)
        if still_s > 0.5 and still_s >= self._limits.late_s(PASS_S):
            late = tuple(self._late(ranks, rank) for rank in range(first, first + RANKS))
        phase = "loading" if doing == "loads" else "ready" if doing == "is ready" else "training"
        return Duty(
            host.place // STAGES, host.generation, phase, host.orders.view.number, step,
            not is_stalled, still_s, still_s, False, max(0.0, now_s - self.stepped_at_s), first,
            points, doing == "reduces", late, (), PASS_S, 0.9 * STEP_S, (), STEP_S,
            only_waits=is_stalled or doing == "reduces",
            has_stopped=is_stalled and doing in ("hangs", "reads"),
        )  # fmt: skip

    def _late(self, ranks: _Ranks, rank: int) -> Late:
        if ranks.doing in ("reduces", "reads"):
            return Late(
                rank, "across" if ranks.doing == "reduces" else "idle", ranks.still_s, PASS_S
            )
        channel = "".join(op.channel for op in self._pending(ranks, rank))
        return Late(rank, "inside" if channel else "idle", ranks.still_s, PASS_S, channel)

    def _beat(self, host: _Host, ranks: _Ranks | None, is_stalled: bool, now_s: float) -> Heartbeat:
        if (orders := host.orders) is None:
            return Heartbeat(1, 0, 0, host.reported, (), True)
        duty = self._duty(host, ranks, is_stalled, now_s) if ranks else None
        untold: Untold = ""
        if is_stalled and not host.told:
            untold = "ends" if duty.has_stopped else "waits"
        probes = host.prober.results(now_s, with_checks=True) if host.prober else ()
        unanswered, up = (host.shaker.unanswered, host.shaker.answered) if host.prober else ((), ())
        is_late = bool(duty and duty.late)
        standing = orders.slot, host.reported, duty and duty.phase, is_stalled, untold
        standing += (ranks[:3], bisect_right(self._news_s, ranks.still_s)) if is_late else ()
        host.number, host.standing = host.number + (standing != host.standing), standing
        unplugged = host.name in self._unplugged_at_s
        number = 0 if probes or unanswered or up or unplugged else host.number
        return Heartbeat(
            1, orders.slot, orders.begun, host.reported, (duty,) if duty else (), True,
            errors=int(LINES_PER_S * max(0.0, min(now_s - self._storm_from_s, 60.0))),
            ledger=orders.ledger, probes=probes, unanswered=unanswered, untold=untold,
            calm=0 if is_late else number, still=number if is_late else 0, kernels_up=up,
            mark=orders.mark, wall_ns=self._zero_ns + int(now_s * 1e9), epoch=orders.view.epoch,
            unplugged=unplugged,
        )  # fmt: skip

    def _answer(self, host: _Host, ask: Ask, now_s: float) -> None:
        if ask.report or ask.watch:
            host.watched_until_s = now_s + 2 * self.job.timing.settle_s
            ranks = self._ranks(host, now_s)
            if ranks and (self._stall(ranks) != host.told or (ask.report and not host.told)):
                self._asked[host.name] = host
        if ask.refresh and now_s - host.reported_at_s >= self.job.timing.heartbeat_s / 2:
            self._asked[host.name] = host
        if not (ask.probe or ask.relay or ask.check or ask.handshake):
            return
        if host.prober is None:
            host.out = list[Effect]()
            host.prober, host.shaker = Prober(Pauses(), host.out), Handshaker(host.out)
            host.prober.timing = host.shaker.timing = self.job.timing
        for target in (*ask.relay, *ask.probe):
            host.prober.ask(target, now_s, relay=target in ask.relay)
        for target in ask.check:
            host.prober.ask(target, now_s, Purpose.CHECK)
        for target in (*ask.handshake, *host.prober.silent.intersection(ask.relay + ask.probe)):
            host.shaker.ask(target, now_s)
        for target in ask.handshake:
            host.prober.note_missed(target, now_s)
        self._busy[host.name] = host

    def _probe(self, host: _Host, now_s: float) -> bool:
        """Returns whether a heartbeat should go at once."""
        prober, shaker = host.prober, host.shaker
        if (wake_at := min(prober.wake_at, shaker.wake_at)) > now_s:
            if wake_at == inf:
                del self._busy[host.name]
            return False
        before, has_news = (prober.silent, shaker.unanswered), prober.tick(now_s)
        shaker.tick(now_s)
        for sent in (each for each in host.out if self._is_open(host.name, each.to)):
            if isinstance(sent, Datagram):
                has_news |= prober.on_response(sent.to, "answered", now_s)
            elif isinstance(sent, Handshake):
                shaker.on_answer(sent.to, now_s)
        host.out.clear()
        if has_news:
            self._asked[host.name] = host
        return before != (prober.silent, shaker.unanswered)

    def _is_open(self, *ends: str) -> bool:
        return self._dead.isdisjoint(ends) and self._unplugged_at_s.keys().isdisjoint(ends)
