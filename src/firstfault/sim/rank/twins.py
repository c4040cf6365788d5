"""The simulated group across replicas. It works in the background, and pays what a real one does.

Forming it, a reduction and a copy of the state each take the time that the workload gives. A rank
spends that time before it sends, so a twin that dies meanwhile still spoils the operation.
"""

from collections.abc import Callable, Generator, Iterable, Mapping
from functools import partial
from math import inf

from firstfault.job.channels import label, pair_channel
from firstfault.rank.driver import effects
from firstfault.rank.driver.doubt import NO_DOUBT, Doubt
from firstfault.rank.numbers.losses import ALONE
from firstfault.rank.routes import Address, address
from firstfault.sim.rank.batches import encode
from firstfault.sim.rank.effects import Post, Reached
from firstfault.sim.rank.messages import Chunk, Reset
from firstfault.sim.rank.process import Process
from firstfault.sim.rank.workload import Workload

NCCL_ID = bytes(128)  # only a group's first rank has anything to tell the rest
ABORT_SHARE = 0.5  # of the time to form a group goes on ending the last, before twins can meet

_Job = Generator[float, None, None]  # yields when it next wants to run
_Key = tuple[str, int]  # a channel and a seq
WITNESS_ERROR = "firstfault.torch.WitnessError: this process does not compute as its twins do"
_FOR_ALL = -1  # in place of the replica that has said something


class Twins:
    def __init__(self, process: Process, workload: Workload) -> None:
        self._process, self._driver, self._costs = process, process.driver, workload.costs
        self._reduce_s = workload.reduce_s
        self.number: int | None = None
        self.view = process.driver.view  # in which it formed
        self.formed_in = -1  # the number of the latest view in which it has connected
        self.wake_at = inf
        self.is_mismatched = False  # it has entered another operation than its twins
        self._jobs: list[_Job] = []
        self._inbox: dict[_Key, dict[int, int]] = {}
        self._said: dict[_Key, dict[int, bytes]] = {}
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
            if chunk.said:
                self._said.setdefault((chunk.channel, chunk.seq), {}).update(chunk.said)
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
        is_first = asked.members[0] == self._driver.replica
        self._process.asked += self._driver.introduce(asked.group, NCCL_ID if is_first else b"")

    def _connect(self, asked: effects.Connect) -> _Job:
        yield from self._spend((1 - ABORT_SHARE) * self._costs.form_s)
        self.formed_in = self.view.number
        self._process.asked += self._driver.formed(asked.group)

    def _reduce(self, asked: effects.Reduce) -> _Job:
        process, route = self._process, self._driver.routes.data
        key, total = (route.channel, asked.step + 1), process.gradient
        self.is_mismatched = process.mismatches and bool(route.gather or route.up)
        while self.is_mismatched:
            yield inf
        present, left_out = self._driver.routes.members, asked.doubt.left_out
        present = tuple([r for r in present if r not in left_out]) if left_out else present
        if process.batches.is_due(asked) and not (yield from self._shares_fit(asked, present)):
            anew = Doubt(deals=asked.doubt.deals + 1)
            process.asked += self._driver.reduced(asked.group, doubt=anew)
            return
        counts = process.batches.counts(present)
        total *= counts and self._driver.replica not in left_out
        late_s = (process.slowdown_of(route.channel, self.view) - 1) * self._costs.sum_s
        yield from self._spend(self._reduce_s + late_s)
        if process.checks and not (route.ends or process.checks.may_train_alone(asked.step)):
            process.die_of(f"RuntimeError: {ALONE}")
            return
        if process.checks:
            own = process.checks.say(asked.doubt, process.weights, process.batches, present)
            self._said.setdefault(key, {}).update(own)
        self._send(asked.group, route.first, key, total)
        total += yield from self._receive(asked.group, key, route.gather)
        if route.up:
            self._send(asked.group, route.up, key, total)
            total = yield from self._receive(asked.group, key, (route.up[0][1],))
        self._send(asked.group, route.down, key, total)
        self._inbox.pop(key, None)
        said = self._said.pop(key, {})
        if process.holds_at == "commit":
            process.effects.append(Reached(process.sender.rank, "commit"))
        while process.holds_at == "commit" or process.device_dead:
            yield inf
        process.total = total
        digest, doubt = process.weights if asked.compare or said else None, NO_DOUBT
        if process.checks:
            doubt, process.gradient = process.checks.review(asked.step, said, asked.doubt)
            process.left_out, process.changes = asked.doubt.left_out, process.changes + 1
            if process.checks.has_failed:
                process.die_of(WITNESS_ERROR)
                return
        process.asked += self._driver.reduced(asked.group, digest, doubt=doubt)

    def _shares_fit(
        self, asked: effects.Reduce, present: tuple[int, ...]
    ) -> Generator[float, None, bool]:
        batches, checks = self._process.batches, self._process.checks
        own, conclude = batches.say(present), partial(batches.deal, doubt=asked.doubt)
        deal = batches.hear((yield from self._exchange(asked, encode(own), conclude)), own)
        if checks:  # in a new group, any twin may have another share than it had
            checks.forget(deal.changed if asked.doubt.repeats else range(self._process.job.dp))
        return deal.fits

    def _exchange(
        self,
        asked: effects.Reduce | effects.Lend,
        own: bytes,
        conclude: Callable[[Mapping[int, bytes]], bytes],
    ) -> Generator[float, None, bytes]:
        """What each twin says goes up the sum's tree, and only the conclusion comes down."""
        route, group = self._driver.routes.data, asked.group
        key = route.channel, -asked.step - 1
        said = self._said.setdefault(key, {})
        said[self._driver.replica] = own
        self._send(group, route.first, key, 0, {self._driver.replica: own})
        yield from self._receive(group, key, route.gather)
        if route.up:
            self._send(group, route.up, key, 0)
            yield from self._receive(group, key, (route.up[0][1],))
        result = said[_FOR_ALL] if route.up else conclude(said)
        self._send(group, route.down, key, 0, {_FOR_ALL: result})
        del self._inbox[key], self._said[key]
        return result

    def _lend(self, asked: effects.Lend) -> _Job:
        """A batch of the toy model is only its number."""
        batches = self._process.batches
        yield from self._spend(self._reduce_s)
        if not batches.is_plain:
            lends = any(repeat.of == self._driver.replica for repeat in asked.repeats)
            own = encode(batches.share) if lends else b""
            batches.borrow((yield from self._exchange(asked, own, batches.lend)))
        self._process.asked += self._driver.reduced(asked.group)

    def _serve(self, asked: effects.Serve) -> _Job:
        """The weights go first. The toy model has no optimizer, so the rest is only time."""
        process, costs = self._process, self._costs
        to = address(process.topology, self.view, asked.to)
        channel = pair_channel("copy", process.sender.rank, asked.to)
        weights = process.weights if asked.share == 0 else 0
        parts = (costs.weights_s, weights), (costs.copy_s - costs.weights_s, 0)
        for seq, (takes_s, value) in enumerate(parts):
            yield from self._spend(takes_s * process.slowdown_of(channel, self.view))
            while process.device_dead:
                yield inf
            rest = None if seq or asked.share else process.dump_rest()
            self._send(asked.group, (to,), (channel, seq), value, rest)
        process.asked += self._driver.served(asked.group, asked.to)

    def _fetch(self, asked: effects.Fetch) -> _Job:
        process = self._process
        yield from self._spend(self._costs.weights_s)
        weights = yield from self._from_donors(asked, 0)
        first = pair_channel("copy", asked.donors[0], process.sender.rank), 0
        if rest := self._said.pop(first, None):
            process.load_rest(rest)
        if process.checks:
            process.checks.copied(process.has_stepped, has_missed=asked.step > process.step)
        process.load(asked.step, weights)
        process.copied_step = asked.step
        process.asked += self._driver.loaded(asked.group)
        yield from self._spend(self._costs.copy_s - self._costs.weights_s)
        yield from self._from_donors(asked, 1)
        process.asked += self._driver.fetched(asked.group)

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

    def _send(
        self, group: int, to: tuple[Address, ...], key: _Key, value: int,
        said: dict[int, bytes] | None = None,
    ) -> None:  # fmt: skip
        """By default it passes on all that has been said under this key."""
        if to:
            said = said or (dict(self._said[key]) if key in self._said else None)
            chunk = Chunk(self._process.sender, group, *key, value, said)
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
