"""Copying a shard from a twin while the twin trains on.

A follower takes one whole copy, then replays the updates that its donor buffered meanwhile, and
goes on doing so step by step until the donor's word admits it. After each transfer its state
must have the donor's digest, or it starts again from a whole copy.
"""

import itertools
from collections import deque
from concurrent.futures import ThreadPoolExecutor

import msgspec

from firstfault.rank.agreement import NOTHING
from firstfault.rank.protocol import MAX_BUFFERED_UPDATES
from firstfault.rank.routes import Address, donor_for
from firstfault.torch import codec
from firstfault.torch.mesh import PIECE_BYTES
from firstfault.torch.messages import Accepted, Follow, More, Piece, Transfer
from firstfault.torch.runtime import Runtime
from firstfault.torch.state import State, Update

MAX_BUFFERED_BYTES = 1 << 30  # a follower that is further behind gets a whole copy again


class Donor:
    def __init__(self, runtime: Runtime, state: State) -> None:
        self._runtime, self._state = runtime, state
        self._updates: deque[bytes] = deque(maxlen=MAX_BUFFERED_UPDATES)
        # Each holds at most one entry for each twin.
        self._asked: dict[Address, Follow] = {}
        self._latest: dict[Address, Follow] = {}
        self._transfers: dict[Address, tuple[int, bytes]] = {}
        self._worker = ThreadPoolExecutor(1, "firstfault-donor")
        runtime.handlers |= {Follow: self._on_follow, More: self._on_more}

    def buffer(self, update: Update) -> None:
        """Under the state's lock, for every step. Costs nothing unless a replica is healing."""
        view = self._runtime.protocol.latest
        if not view.healing and update.batches >= self._runtime.job.dp - len(view.parked):
            self.forget()
            return
        self._updates.append(codec.encode(list(update)))
        while sum(map(len, self._updates)) > MAX_BUFFERED_BYTES:
            self._updates.popleft()

    def forget(self) -> None:
        self._updates.clear()

    def serve(self) -> None:
        """Answers, in the background, each follower for which there is an answer."""
        if self._asked:
            self._worker.submit(self._serve)

    def _on_follow(self, host: str, follow: Follow) -> None:
        follower = host, follow.sender.rank
        latest = self._latest.get(follower)
        if latest and latest.sender == follow.sender and latest.ticket >= follow.ticket:
            return  # a repeat: answering it at a later step would mix the pieces of two transfers
        self._asked[follower] = self._latest[follower] = follow
        if self._runtime.protocol.holder and not follow.patient:
            accepted = Accepted(self._runtime.sender, follow.ticket)
            self._runtime.mesh.send([follower], accepted)
        self.serve()

    def _on_more(self, host: str, more: More) -> None:
        self._send_piece((host, more.sender.rank), more.ticket, more.offset)

    def _serve(self) -> None:
        for follower in list(self._asked):
            with self._state.lock:
                answer = self._answer(follower)
            if answer:
                self._transfers[follower] = answer[0], msgspec.msgpack.encode(answer[1])
                self._send_piece(follower, answer[0], 0)

    def _answer(self, follower: Address) -> tuple[int, Transfer] | None:
        runtime, buffered = self._runtime, len(self._updates)
        with runtime.changed:
            asked, replica = self._asked[follower], runtime.topology.replica(follower[1])
            if not (offer := runtime.protocol.offer(replica, asked.step, asked.patient, buffered)):
                return None
            del self._asked[follower]
        step, tag, word, wanted = offer
        if wanted is None:
            whole = self._state.dump()
            return asked.ticket, Transfer(step, tag, word, whole, [], codec.digest(whole))
        updates = list(self._updates)[buffered - wanted :]
        return asked.ticket, Transfer(step, tag, word, None, updates, self._state.digest())

    def _send_piece(self, follower: Address, ticket: int, offset: int) -> None:
        held, data = self._transfers.get(follower, (None, b""))
        if held == ticket:
            piece = data[offset : offset + PIECE_BYTES]
            if offset + len(piece) >= len(data):
                self._transfers.pop(follower, None)
            sender = self._runtime.sender
            self._runtime.mesh.send([follower], Piece(sender, ticket, offset, len(data), piece))


class Follower:
    def __init__(self, runtime: Runtime, state: State) -> None:
        self._runtime, self._state = runtime, state
        self._tickets = itertools.count(runtime.sender.process // 2)
        self._awaited = (0, 0)  # a ticket and an offset
        self._piece: Piece | None = None
        self._accepted = NOTHING  # a ticket
        runtime.handlers |= {Accepted: self._on_accepted, Piece: self._on_piece}

    def heal(self) -> None:
        """Returns once the rank has joined a view."""
        runtime, protocol, timing = self._runtime, self._runtime.protocol, self._runtime.job.timing
        if protocol.step != NOTHING:
            runtime.check_paths()
        runtime.advance("loading", 2 * timing.resync_s)
        attempt, transfers, patient = 0, 0, False
        while True:
            with runtime.acting():
                if protocol.phase != "healing":
                    return
                donor = donor_for(runtime.topology, protocol.view, runtime.sender.rank, attempt)
            transfer = self._fetch(donor, protocol.step, patient)
            if transfer is None:
                # A patient request goes unanswered whenever the job is stalled.
                attempt, transfers = (attempt, transfers) if patient else (attempt + 1, 0)
            with self._state.lock:
                taken = transfer is not None and self._take(transfer)
            transfers += taken
            ready = transfers > 1 and not protocol.view.trains(protocol.replica)
            runtime.advance("ready" if ready else "loading")
            patient = taken and transfers > 1

    def _on_accepted(self, host: str, accepted: Accepted) -> None:
        self._accepted = accepted.ticket

    def _on_piece(self, host: str, piece: Piece) -> None:
        if (piece.ticket, piece.offset) == self._awaited:
            self._piece = piece

    def _fetch(self, donor: Address | None, since: int, patient: bool) -> Transfer | None:
        runtime, timing = self._runtime, self._runtime.job.timing
        ticket, data = next(self._tickets), bytearray()
        timeout_s = timing.settle_s / 2 + patient * timing.step_s
        request: Follow | More = Follow(runtime.sender, ticket, since, patient)

        def piece_or_gone() -> Piece | bool | None:
            replica = donor and runtime.topology.replica(donor[1])
            gone = replica is not None and not runtime.protocol.view.trains(replica)
            return self._piece or gone or None

        while True:
            with runtime.acting():
                self._awaited, self._piece = (ticket, len(data)), None
                runtime.mesh.send([donor] if donor else [], request)
            piece = runtime.wait(piece_or_gone, timeout_s)
            if piece is None and not data and self._accepted == ticket:
                piece = runtime.wait(piece_or_gone, timing.resync_s)
            if not isinstance(piece, Piece):
                return None
            data += piece.data
            runtime.advance()
            if len(data) >= piece.total:
                return msgspec.msgpack.decode(data, type=Transfer)
            request = More(runtime.sender, ticket, len(data))

    def _take(self, transfer: Transfer) -> bool:
        """Whether the result has the donor's digest. Until it does, the rank has no state."""
        runtime, state = self._runtime, self._state
        with runtime.acting() as protocol:
            protocol.caught_up(NOTHING, NOTHING, None)
        if transfer.state is not None:
            if codec.digest(transfer.state) != transfer.digest:
                return False
            state.load(transfer.state)
        else:
            for update in transfer.updates:
                state.apply(Update(*codec.decode(update)))
            if state.digest() != transfer.digest:
                return False
        with runtime.changed:
            if transfer.word:
                runtime.learn(transfer.word)
            with runtime.acting():
                protocol.caught_up(transfer.step, transfer.tag, transfer.word)
        return True
