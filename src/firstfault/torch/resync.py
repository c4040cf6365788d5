"""Runs the donor and the follower of `firstfault.rank` on real state.

Transfers are made up and absorbed under the state's lock alone, so views and votes go on meanwhile.
"""

import threading
import time
import traceback

from firstfault.rank.transfer import absorb, make_up
from firstfault.torch import codec
from firstfault.torch.runtime import Runtime
from firstfault.torch.state import State, Update


class Resync:
    def __init__(self, runtime: Runtime, state: State) -> None:
        self._runtime, self._state = runtime, state
        self._asked, self._ended = threading.Event(), False
        # Not an executor's thread, which ends before a job can be closed at the script's exit.
        self._donor = threading.Thread(target=self._donate, name="firstfault-donor", daemon=True)
        self._donor.start()
        runtime.on_question = self.serve

    def apply(self, update: Update) -> None:
        """Under the state's lock, for every step."""
        runtime = self._runtime

        def encode() -> bytes:
            with runtime.copying(self._state.copy_limit_s):
                return codec.encode(list(update))

        with runtime.changed:
            runtime.donor.applied(len(update.batches), encode)
            runtime.moved()
        self._state.apply(update)

    def serve(self) -> None:
        """Answers, in the background, each follower for which there is an answer."""
        if self._runtime.donor.is_asked:
            self._asked.set()

    def end_thread(self) -> None:
        self._ended = True
        self._asked.set()
        self._donor.join()

    def heal(self) -> None:
        """Returns once the rank has joined a view."""
        runtime, follower = self._runtime, self._runtime.follower
        with runtime.acting() as protocol:
            runtime.donor.forget()
            follower.begin()
        while True:
            data = self._follow()
            with self._state.lock, runtime.copying(self._state.copy_limit_s):
                transfer = absorb(data, self._state)
            with runtime.changed:
                if transfer and transfer.word:
                    runtime.learn(transfer.word)
                with runtime.acting():
                    runtime.send(follower.took(transfer))
                    if protocol.phase != "healing":
                        return

    def _follow(self) -> bytearray:
        """Returns the next whole transfer."""
        runtime, follower = self._runtime, self._runtime.follower
        while True:
            with runtime.acting():
                moves = follower.moves
                runtime.send(follower.poll(time.monotonic()) + follower.tell())
                if follower.received:
                    return follower.received
                runtime.follow(moved=follower.moves != moves)
                runtime.changed.wait(follower.wake_at - time.monotonic())

    def _donate(self) -> None:
        while self._asked.wait() and not self._ended:
            self._asked.clear()
            try:
                self._serve()
            except Exception:  # such as a lack of memory: its follower will turn to another twin
                traceback.print_exc()
            if self._ended:
                return

    def _serve(self) -> None:
        runtime, donor = self._runtime, self._runtime.donor
        while not self._ended:
            with self._state.lock:
                with runtime.changed:
                    debt = donor.next_debt()
                if debt is None:
                    return
                with runtime.copying(self._state.copy_limit_s):
                    transfer = make_up(debt, self._state)
            with runtime.changed:
                runtime.send(donor.pay(debt, transfer))
