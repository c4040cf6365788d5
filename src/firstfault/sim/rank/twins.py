"""The simulated group across replicas. It works in the background, and pays what a real one does.

Forming it, a reduction and a copy of the state each take the time that `costs` gives. A rank
spends that time before it sends, so a twin that dies meanwhile still spoils the operation.
"""

from collections.abc import Generator, Iterable
from math import inf

from firstfault.job.channels import label, pair_channel
from firstfault.rank.driver import effects
from firstfault.rank.driver.doubt import NO_DOUBT
from firstfault.rank.numbers.losses import WRECKED
from firstfault.rank.routes import Address, address
from firstfault.sim.rank.costs import COMPARE_STEPS
from firstfault.sim.rank.effects import Post, Reached
from firstfault.sim.rank.messages import Chunk, Reset
from firstfault.sim.rank.process import Process
from firstfault.sim.rank.workload import Workload

NCCL_ID = bytes(128)  # only a group's first rank has anything to tell the rest
ABORT_SHARE = 0.5  # of the time to form a group goes on ending the last, before twins can meet

_Job = Generator[float, None, None]  # yields when it next wants to run
_Key = tuple[str, int]  # a channel and a seq


class Twins:
    def __init__(self, process: Process, workload: Workload) -> None:
        self._process, self._driver = process, process.driver
        self._costs, self._sum_s = workload.costs, workload.sum_s
        self._must_hash = (
            False  # before its next sum, to confirm a copy or that repeats were undone
        )
        self.number: int | None = None
        self.view = process.driver.view  # in which it formed
        self.wake_at = inf
        self.is_mismatched = False  # it has entered another operation than its twins
        self._jobs: list[_Job] = []
        self._inbox: dict[_Key, dict[int, int]] = {}
        self._said: dict[_Key, dict[bytes, int]] = {}
        self._early: list[Chunk] = []  # of a copy, for a group that it has yet to begin
        self._resets: dict[int, float] = {}  # twin -> when its reset shows

    def take(self, effect: effects.Effect) -> None:
        process, driver = self._process, self._driver
        match effect:
            case effects.Form():
                self.number, self.view = effect.group, driver.view
                self._jobs.append(self._introduce(effect))
                early, self._early = self._early, []
                for chunk in early:
                    self.deliver(chunk)
            case effects.Connect():
                self._jobs.append(self._connect(effect))
            case effects.Reduce():
                self._jobs.append(self._reduce(effect))
            case effects.Lend():
                self._jobs.append(self._lend(effect))
            case effects.Serve():
                self._jobs.append(self._serve(effect))
            case effects.Fetch():
                self._jobs.append(self._fetch(effect))
            case effects.Abort():
                self.number, self.is_mismatched = None, False
                self._jobs, self._inbox, self._said, self._resets = [], {}, {}, {}
        self.wake_at = process.now.mono_s if self._jobs else inf

    def deliver(self, chunk: Chunk) -> None:
        if chunk.group == self.number:
            self._inbox.setdefault((chunk.channel, chunk.seq), {})[chunk.sender.rank] = chunk.value
            for report, bitmap in (chunk.said or {}).items():
                self._hear((chunk.channel, chunk.seq), report, int.from_bytes(bitmap))
            self.wake_at = self._process.now.mono_s if self._jobs else inf
        elif label(chunk.channel) == "copy" and chunk.group > (self.number or 0):
            self._early.append(chunk)

    def reset_by(self, twin: int) -> None:
        if self.number is not None:  # or it has no connection to reset
            self._resets.setdefault(twin, self._process.now.mono_s + self._process.cascade_s)

    def advance(self) -> None:
        if self._resets and not self._jobs and self.number is not None:
            self._jobs.append(self._watch_votes(self.number))
        if self._jobs:
            due = [(job, next(job, None)) for job in self._jobs]
            self._jobs = [job for job, wake_at in due if wake_at is not None]
            self.wake_at = min([at for _, at in due if at is not None], default=inf)

    def _introduce(self, asked: effects.Form) -> _Job:
        yield from self._spend(ABORT_SHARE * self._costs.form_s)
        is_first = asked.ranks[0] == self._process.sender.rank
        self._process.asked += self._driver.introduce(asked.group, NCCL_ID if is_first else b"")

    def _connect(self, asked: effects.Connect) -> _Job:
        yield from self._spend((1 - ABORT_SHARE) * self._costs.form_s)
        self._process.asked += self._driver.formed(asked.group)

    def _reduce(self, asked: effects.Reduce) -> _Job:
        process, route = self._process, self._driver.routes.data
        key, total = (route.channel, asked.step + 1), process.gradient
        self.is_mismatched = process.mismatches and bool(route.gather or route.up)
        while self.is_mismatched:
            yield inf
        costs, factor = self._costs, process.slowdown_of(route.channel, self.view)
        across_s = self._sum_s + (factor - 1) * costs.sum_s + costs.reports_s
        hash_s = costs.digest_s * self._must_hash
        if (asked.step + 1) % COMPARE_STEPS == 0:  # that digest is made beside the sum
            hash_s = max(hash_s, costs.digest_s - self._sum_s)
        self._must_hash = False
        yield from self._spend(costs.screen_s + hash_s + across_s)
        process.waits.note("across", process.now.mono_s - across_s)
        if process.checks:
            total *= self._driver.replica not in asked.doubt.left_out
            own = process.checks.say(asked.doubt, process.weights, max(process.copied_step, 0))
            self._hear(key, own, 1 << self._driver.replica)
        self._send(asked.group, route.first, key, total)
        total += yield from self._receive(asked.group, key, route.gather)
        if route.up:
            self._send(asked.group, route.up, key, total)
            total = yield from self._receive(asked.group, key, (route.up[0][1],))
        self._send(asked.group, route.down, key, total)
        self._inbox.pop(key, None)
        said = self._said.pop(key, {})
        process.waits.note("", process.now.mono_s)
        process.waits.end_step(process.now.mono_s)
        if process.holds_at == "commit":
            process.effects.append(Reached(process.sender.rank, "commit"))
        while process.holds_at == "commit" or process.device_dead:
            yield inf
        process.total = total
        digest, doubt = process.weights if asked.compare or said else None, NO_DOUBT
        if process.checks:
            doubt, process.gradient = process.checks.review(asked.step, said, asked.doubt)
            process.left_out, process.changes = asked.doubt.left_out, process.changes + 1
            process.total -= process.checks.voided
            if process.checks.must_end:
                process.log(process.printer.raised(f"RuntimeError: {WRECKED}"))
                process.effects.append(process.resets())
                process.exit(1)
                return
        process.asked += self._driver.reduced(asked.group, digest, doubt=doubt)

    def _hear(self, key: _Key, report: bytes, replicas: int) -> None:
        said = self._said.setdefault(key, {})
        said[report] = said.get(report, 0) | replicas

    def _lend(self, asked: effects.Lend) -> _Job:
        """A batch of the toy model is only its number."""
        self._must_hash = any(each.by == self._driver.replica for each in asked.repeats)
        yield from self._spend(2 * self._costs.reports_s + self._costs.digest_s * self._must_hash)
        self._process.asked += self._driver.reduced(asked.group)

    def _serve(self, asked: effects.Serve) -> _Job:
        """The weights go first. The toy model has no other state, so the rest is only time."""
        process = self._process
        to = address(process.topology, self.view, asked.to)
        channel = pair_channel("copy", process.sender.rank, asked.to)
        weights = process.weights if asked.share == 0 else 0
        parts = zip(self._waves_s(process.topology.replica(asked.to)), (weights, 0), strict=True)
        for seq, (takes_s, value) in enumerate(parts):
            yield from self._spend(takes_s * process.slowdown_of(channel, self.view))
            while process.device_dead:
                yield inf
            self._send(asked.group, (to,), (channel, seq), value)
        self._must_hash |= asked.share == 0
        process.asked += self._driver.served(asked.group, asked.to)

    def _fetch(self, asked: effects.Fetch) -> _Job:
        process = self._process
        first_s, rest_s = self._waves_s(self._driver.replica)
        yield from self._spend(first_s)
        process.load(asked.step, (yield from self._from_donors(asked, 0)))
        process.copied_step, self._must_hash = asked.step, True
        process.asked += self._driver.loaded(asked.group)
        yield from self._spend(rest_s)
        yield from self._from_donors(asked, 1)
        process.asked += self._driver.fetched(asked.group)

    def _waves_s(self, joiner: int) -> tuple[float, float]:
        costs = self._costs
        is_hidden = costs.hides_copy(self._process.job, self.view, joiner)
        first_s = costs.hidden_s if is_hidden else costs.weights_s
        return first_s, max(costs.copy_s, costs.weights_s) - first_s

    def _from_donors(self, asked: effects.Fetch, seq: int) -> Generator[float, None, int]:
        total = 0
        for donor in asked.donors:
            key = pair_channel("copy", donor, self._process.sender.rank), seq
            total += yield from self._receive(asked.group, key, (donor,))
            del self._inbox[key]
        return total

    def _watch_votes(self, group: int) -> _Job:
        """A vote that lacks a dead peer fails as a reduction would."""
        while True:
            voting = any(label(op.channel) == "vote" for op in self._driver.pending())
            yield from self._wait_for(group, self._driver.awaits() if voting else ())

    def _wait_for(self, group: int, peers: tuple[int, ...]) -> _Job:
        resets = [(self._resets[peer], peer) for peer in peers if peer in self._resets]
        shows_at, peer = min(resets, default=(inf, 0))
        if shows_at <= self._process.now.mono_s:
            yield from self._fail(group, peer)
        yield shows_at

    def _spend(self, seconds: float) -> _Job:
        until_s = self._process.now.mono_s + seconds
        while self._process.now.mono_s < until_s:
            yield until_s

    def _send(self, group: int, to: tuple[Address, ...], key: _Key, value: int) -> None:
        if to:
            heard = self._said.get(key, {})
            said = {
                report: who.to_bytes(who.bit_length() // 8 + 1) for report, who in heard.items()
            }
            chunk = Chunk(self._process.sender, group, *key, value, said or None)
            self._process.effects.append(Post(to, chunk))

    def _receive(self, group: int, key: _Key, twins: Iterable[int]) -> Generator[float, None, int]:
        """The sum of what these twins send."""
        parts, missing = self._inbox.setdefault(key, {}), tuple(twins)
        while missing := tuple([twin for twin in missing if twin not in parts]):
            self._driver.lacks(group, missing)
            yield from self._wait_for(group, missing)
        self._driver.lacks(group, ())
        return sum([parts[twin] for twin in twins])

    def _fail(self, group: int, twin: int) -> _Job:
        """It closes this group's connections in turn. Its replica's own groups work on."""
        process = self._process
        host, _ = address(process.topology, self.view, twin)
        process.log(process.printer.peer_closed(host, process.now.wall_ns))
        process.effects.append(Post(self._driver.routes.across(), Reset(process.sender, group)))
        process.asked += self._driver.failed(group)
        while True:
            yield inf
