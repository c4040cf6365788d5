"""What a prepared process does differently. Its original trains on, so its own state is not final.

It warms up on a twin's items, and takes its own state with the copy that lets it in. A bare object
can be loaded only in `track`, so a script that has one waits there for the plan instead. So does
one whose twins can lend no items for its streams.
"""

import threading
from typing import Any

import msgspec

from firstfault.rank.driver.core import RESEND_S
from firstfault.torch.checks.numbers import ForAJoiner
from firstfault.torch.loop.inputs import Inputs
from firstfault.torch.state.own import Own
from firstfault.torch.transport.runtime import Runtime


def items_to_warm_up_on(own: Own, for_a_witness: bytes) -> list[list[Any]] | None:
    """For each stream. None if it cannot warm up without its own state."""
    if own.may_be_bare:
        return None
    if not own.streams:
        return []
    inputs = msgspec.msgpack.decode(for_a_witness, type=ForAJoiner).inputs
    items = Inputs.unpack(inputs).items if inputs else []
    return items if len(items) == len(own.streams) and all(items) else None


def give_up_after(loop: int, runtime: Runtime) -> None:
    """No loop's end waits for a prepared process, and it could not join the next loop."""

    def watch() -> None:
        while runtime.driver.awaits_a_plan:
            if runtime.await_later_loop(loop, RESEND_S) and runtime.driver.awaits_a_plan:
                return runtime.position.publish(restart="the job has gone on to another loop")
        return None

    threading.Thread(target=watch, name="successor", daemon=True).start()
