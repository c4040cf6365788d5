"""Runs the donor and the follower of `firstfault.rank` on the toy model, in simulated time."""

from firstfault.rank.agreement import NOTHING
from firstfault.rank.donor import Donor
from firstfault.rank.follower import Follower
from firstfault.rank.messages import Outgoing, Question
from firstfault.rank.transfer import absorb, make_up
from firstfault.sim.rank.effects import Post, ResyncBegan
from firstfault.sim.rank.model import mix
from firstfault.sim.rank.process import Process, Work

START_SHARE = 0.2  # of `resync_s` goes on starting the process; the copy takes the rest
PIECE_BYTES = 4096


class Weights:
    def __init__(self, value: int) -> None:
        self.value = value

    def dump(self) -> bytes:
        return (b"%d" % self.value).ljust(2 * PIECE_BYTES)  # so that a copy takes several pieces

    def load(self, data: memoryview) -> None:
        self.value = int(bytes(data))

    def replay(self, update: bytes) -> None:
        self.value = mix(self.value, int(update))


class Resync:
    def __init__(self, process: Process) -> None:
        self._process = process
        self.donor = Donor(process.protocol, PIECE_BYTES)
        self.follower = Follower(process.protocol, process.host)

    def answer(self, question: Question) -> None:
        answers = self.donor.receive(question)
        if not self._process.stuck:
            self._post(answers)
            self.serve()

    def serve(self) -> None:
        """Answers each follower for which there is an answer."""
        process, donor = self._process, self.donor
        while donor.is_asked and not process.stuck and (debt := donor.next_debt()):
            self._post(donor.pay(debt, make_up(debt, Weights(process.weights))))

    def heal(self) -> Work[None]:
        """Returns once the rank has joined a view."""
        process, protocol, follower = self._process, self._process.protocol, self.follower
        self.donor.forget()
        follower.begin()
        copied_at = process.now.mono_s
        if protocol.step == NOTHING and not protocol.view.trains(protocol.replica):
            copied_at += process.job.timing.resync_s
            yield from self._start_up()
        else:
            process.become("loading")
        while protocol.phase == "healing":
            yield from process.while_stuck()
            step, moves = protocol.step, follower.moves
            self._post(follower.poll(process.now.mono_s) + follower.tell())
            process.changes += 1
            if follower.moves != moves:
                process.move()
            if follower.ready:
                process.become("ready")
            else:
                process.become("loading", process.allowed_s)
            if follower.received is None:
                process.wake_at = follower.wake_at
                yield
            elif self._absorb(follower.received, step) and protocol.phase == "healing":
                yield from process.sleep_until(copied_at)  # the first copy stands for a long one

    def _start_up(self) -> Work[None]:
        process, resync_s = self._process, self._process.job.timing.resync_s
        process.become("loading", 2 * resync_s)
        yield from process.sleep_until(process.now.mono_s + START_SHARE * resync_s)
        yield from process.while_stuck()
        sender, donor = process.sender, self.follower.choose_donor()
        process.effects.append(
            ResyncBegan(sender.rank, sender.generation, donor[0] if donor else "")
        )

    def _absorb(self, data: bytearray, since: int) -> bool:
        weights = Weights(self._process.weights)
        transfer = absorb(data, weights)
        if transfer and transfer.step != since:
            self._process.load(transfer.step, weights.value)
        self._post(self.follower.took(transfer))
        return transfer is not None

    def _post(self, outgoing: list[Outgoing]) -> None:
        self._process.effects.extend(Post(*each) for each in outgoing)
