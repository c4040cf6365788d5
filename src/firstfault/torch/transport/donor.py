"""Serves the state to a joiner from a thread of its own, while the script computes.

Only the training thread may call `state_dict`. So it takes a snapshot at the top of each step in
which a twin might join, and whatever else a donor needs, it makes when it next waits.
"""

import threading
from collections.abc import Callable
from concurrent.futures import Future
from typing import TypeVar

from firstfault.rank.driver import effects
from firstfault.torch.state.snapshot import Snapshot
from firstfault.torch.transport import copying
from firstfault.torch.transport.groups import Aborted, Group
from firstfault.torch.transport.notes import Pull
from firstfault.torch.transport.runtime import Runtime

T = TypeVar("T")
Packer = Callable[[], bytes]  # for any thread


class Donor:
    def __init__(
        self,
        runtime: Runtime,
        snapshot: Callable[[], Snapshot],
        digest: Callable[[], int],
        for_a_witness: Callable[[], Packer],
    ) -> None:
        self._runtime, self._snapshot, self._digest = runtime, snapshot, digest
        self._for_a_witness = for_a_witness
        self._at_top: Future[tuple[Snapshot, Packer]] = Future()
        self._used_keys: set[bytes] = set()  # the mesh may deliver a request twice
        runtime.on_serve = self._start

    def prepare(self) -> Snapshot:
        if not self._at_top.done():
            self._at_top.set_result((self._snapshot(), self._for_a_witness()))
        return self._at_top.result()[0]

    def forget(self) -> None:
        """The state has moved on from its snapshot."""
        if self._at_top.done():
            self._at_top = Future()

    def _start(self, order: effects.Serve, group: Group) -> None:
        threading.Thread(target=self._serve, args=[order, group], name="donor", daemon=True).start()

    def _serve(self, order: effects.Serve, group: Group) -> None:
        runtime = self._runtime

        def is_new(pull: Pull) -> bool:
            return pull.group == order.group and pull.key not in self._used_keys

        try:
            pull = runtime.await_note(Pull, order.to, is_new, group)
            self._used_keys.add(pull.key)
            joiner = runtime.mesh.locate(runtime.address(order.to))._replace(port=pull.port)
            at_top = self._at_top
            runtime.order(self.prepare)
            state, pack = at_top.result()
            copying.serve(
                group.sockets, joiner, pull.key, order.share, order.shares, state,
                pack() if order.lends else b"",
                lambda: self._when_parked(group, self._digest),
                lambda: self._when_parked(group, self._snapshot),
            )  # fmt: skip
        except (OSError, Aborted) as error:
            return runtime.failed(order.group, error)
        runtime.tell(runtime.driver.served, order.group, order.to)

    def _when_parked(self, group: Group, make: Callable[[], T]) -> T:
        made: Future[T] = Future()
        self._runtime.order(
            lambda: made.set_exception(Aborted()) if group.is_over else made.set_result(make())
        )
        return made.result()
