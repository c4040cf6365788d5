"""An agent whose list of coordinators was lost in a restore goes back to its file."""

import time
from types import SimpleNamespace

from firstfault.agent.core.contract import Acknowledged
from firstfault.agent.core.outbox import Outbox
from firstfault.agent.shell import links
from firstfault.wire.members import Members
from firstfault.wire.messages import Ack
from tests.store.batches import batch

NAMES = ("c0", "c1", "c2")


def test_batches_are_acknowledged_again_once_too_many_keep_to_an_earlier_list(monkeypatch):
    def on_message(name, message):
        if isinstance(message, Members):
            outbox.set_members(message)
        else:
            outbox.on_ack(name, message, 0.0)

    def acknowledge(names, at_s):
        monkeypatch.setattr(time, "monotonic", lambda: at_s)
        for name in names:
            found._deliver(name, Ack(7, "bulk", (1,), {}, members=0))
        return Acknowledged(batch()) in effects

    effects, network = [], SimpleNamespace(me=SimpleNamespace(name="h0"))
    outbox = Outbox(NAMES, 1.0, 1 << 20, effects)
    found = links.Links(SimpleNamespace(names=NAMES, locations={}), network, on_message, None)
    found._deliver("c0", Members(NAMES, 9))
    outbox.submit(batch(), 0.0)
    assert not acknowledge(NAMES, 0.0) and not acknowledge(["c2"] * 3, 10.0)
    acknowledge(NAMES, 11.0)
    assert acknowledge(NAMES, 12.0)
