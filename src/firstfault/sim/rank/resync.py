"""Copying a shard from a twin while the twin trains on.

A follower takes one whole copy, then asks again and again for the updates since its step. Any
holder can answer, so a lost donor costs one short wait. Every answer carries the digest of the
state that it leads to. The last one also carries the donor's word that the job waits for the
follower, which is how a replica learns the step at which it was admitted.
"""

from collections import deque
from math import ceil
from zlib import crc32

from msgspec.structs import replace

from firstfault.evidence.positions import Op
from firstfault.job.channels import pair_channel
from firstfault.rank.agreement import NOTHING
from firstfault.rank.fence import outdated
from firstfault.rank.protocol import MAX_BUFFERED_UPDATES
from firstfault.rank.routes import Address, Routes, address, donor_for
from firstfault.sim.rank.effects import Post, ResyncBegan
from firstfault.sim.rank.messages import Check, Follow, Updates
from firstfault.sim.rank.model import mix
from firstfault.sim.rank.process import Process, Work

START_SHARE = 0.2  # of `resync_s` goes on starting the process; the copy takes the rest


def digest(step: int, weights: int) -> int:
    return crc32(b"%d %d" % (step, weights))


class Donor:
    def __init__(self, process: Process) -> None:
        self._process = process
        timing = process.job.timing
        wanted = 4 + ceil(2 * timing.resync_s / timing.step_s)
        self.updates: deque[int] = deque(maxlen=min(wanted, MAX_BUFFERED_UPDATES))
        self.followers: dict[int, Follow] = {}  # at most one for each twin

    def serve(self) -> None:
        """Answers each follower for which there is an answer."""
        process, protocol = self._process, self._process.protocol
        if process.stuck:
            return
        for rank, asked in list(self.followers.items()):
            replica, buffered = process.topology.replica(rank), len(self.updates)
            if not (offer := protocol.offer(replica, asked.step, asked.patient, buffered)):
                continue
            del self.followers[rank]
            answer = Updates(
                process.sender,
                asked.step,
                process.weights if offer.updates is None else None,
                tuple(self.updates)[buffered - (offer.updates or 0) :],
                offer.step,
                offer.tag,
                digest(offer.step, process.weights),
                offer.word,
            )
            process.effects.append(Post(((asked.host, rank),), answer))


class Follower:
    def __init__(self, process: Process) -> None:
        self._process = process
        self._prompt_s = process.job.timing.settle_s / 4  # for an answer that needs no step
        self._attempt = 0
        self._since = NOTHING
        self._answer: Updates | None = None
        self.donor: Address | None = None
        # The peers that it was blocked on when it was left out, and their generations then.
        self.unchecked: dict[int, int] = {}

    def pending(self) -> tuple[Op, ...]:
        rank = self._process.sender.rank
        return tuple(Op(pair_channel("check", peer, rank), 1, "recv") for peer in self.unchecked)

    def deliver(self, answer: Updates) -> None:
        if self.donor and answer.sender.rank == self.donor[1] and answer.since == self._since:
            self._answer = answer

    def heal(self) -> Work[None]:
        """Returns once the rank has joined a view."""
        process, protocol = self._process, self._process.protocol
        if protocol.step == NOTHING and not protocol.view.trains(protocol.replica):
            yield from self._copy()
        else:
            process.become("loading")
            yield from self._check_paths()
        answered = False
        while protocol.phase == "healing":
            patient = answered
            answered = yield from self._ask(protocol.step, patient)
            if not answered and not patient:
                process.become("loading", process.allowed_s)  # cut off, so not to be admitted
            elif answered and not protocol.view.trains(protocol.replica):
                if process.state != "ready":
                    self._connect_ahead()
                process.become("ready")

    def _connect_ahead(self) -> None:
        """Opens the connections that it will train over, so that the job need not wait for them."""
        process, view = self._process, self._process.protocol.latest
        others = tuple(replica for replica in view.healing if replica != process.protocol.replica)
        routes = Routes(process.topology, replace(view, healing=others), process.sender.rank)
        process.effects.append(Post(routes.peers(), Check(process.sender, process.host)))

    def _copy(self) -> Work[None]:
        process, resync_s = self._process, self._process.job.timing.resync_s
        ready_at = process.now.mono_s + resync_s
        process.become("loading", 2 * resync_s)
        yield from process.sleep_until(process.now.mono_s + START_SHARE * resync_s)
        yield from process.while_stuck()
        donor = self._choose()
        sender = process.sender
        process.effects.append(
            ResyncBegan(sender.rank, sender.generation, donor[0] if donor else "")
        )
        while process.protocol.phase == "healing":
            if (yield from self._ask(NOTHING, patient=False)):
                yield from process.sleep_until(ready_at)
                # The copy stands for a long transfer: it counts only if the donor saw it out.
                if process.protocol.phase != "healing" or (
                    yield from self._ask(process.protocol.step, patient=False)
                ):
                    return

    def _check_paths(self) -> Work[None]:
        """Sitting out must not hide a fault, so the rank stays still until its peers answer."""
        process = self._process
        ask_at = process.now.mono_s
        while True:
            yield from process.while_stuck()
            view, replica = process.protocol.latest, process.topology.replica
            self.unchecked = {
                peer: generation
                for peer, generation in self.unchecked.items()
                if not outdated(view, replica(peer), generation)
            }
            process.changes += 1
            if not self.unchecked:
                return
            if process.now.mono_s >= ask_at:
                peers = tuple(address(process.topology, view, peer) for peer in self.unchecked)
                process.effects.append(Post(peers, Check(process.sender, process.host)))
                ask_at = process.now.mono_s + self._prompt_s
            process.wake_at = ask_at
            yield

    def _choose(self) -> Address | None:
        """Keeps the donor while it trains."""
        process = self._process
        topology, view, rank = process.topology, process.protocol.view, process.sender.rank
        if not self.donor or not view.trains(topology.replica(self.donor[1])):
            self.donor = donor_for(topology, view, rank, self._attempt)
        return self.donor

    def _ask(self, since: int, patient: bool) -> Work[bool]:
        """One exchange with a donor. After a failure, the next one is with another."""
        process = self._process
        yield from process.while_stuck()
        process.move()  # a rank that is kept waiting by its donors must not look hung
        self._since, self._answer = since, None
        if donor := self._choose():
            follow = Follow(process.sender, process.host, since, patient)
            process.effects.append(Post((donor,), follow))
        process.wake_at = process.now.mono_s + self._prompt_s + patient * process.job.timing.step_s
        while not self._answer and process.now.mono_s < process.wake_at and self._choose() == donor:
            yield
        yield from process.while_stuck()
        if self._answer and self._take(self._answer):
            return True
        if not patient:
            self.donor, self._attempt = None, self._attempt + 1
        return False

    def _take(self, answer: Updates) -> bool:
        process = self._process
        weights = process.weights if answer.state is None else answer.state
        for gradient in answer.gradients:
            weights = mix(weights, gradient)
        if digest(answer.step, weights) != answer.digest:
            return False
        if answer.step != process.protocol.step:
            process.load(answer.step, weights)
        process.protocol.caught_up(answer.step, answer.tag, answer.word)
        process.move()
        return True
