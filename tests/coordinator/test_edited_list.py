"""The file's list of coordinators is edited under a running agent."""

import asyncio
from types import SimpleNamespace

import msgspec
import pytest

from firstfault.agent.core.contract import Acknowledged
from firstfault.agent.core.outbox import Outbox
from firstfault.agent.shell.links import Links
from firstfault.coordinator.front import Front
from firstfault.coordinator.machine import Machine
from firstfault.wire.frames import LENGTH
from firstfault.wire.members import Location, Members
from firstfault.wire.messages import Ack, Heartbeat
from tests.ledger.test_coordinator_core import NAMES, Site
from tests.store.batches import batch

FIVE = (*NAMES, "c3", "c4")


def file_of(names, host="theirs"):
    locations = {name: Location(host, 1, 2, (3,), (4,)) for name in names}
    return SimpleNamespace(names=names, locations=locations, credentials=None)


class Agent:
    def __init__(self, names):
        self.effects, self.sent, self.linked = [], [], {}
        self.outbox = Outbox(names, 1.0, 1 << 20, self.effects)
        network = SimpleNamespace(me=SimpleNamespace(name="h0"), link=self._link)
        self.links = Links(file_of(names, "ours"), network, self._on_message, print)
        self.outbox.submit(batch(), 0.0)

    def _link(self, address, peer, *_):
        self.linked[peer.name] = address.host
        return SimpleNamespace(address=address, send=self.sent.append, close=lambda: None)

    def _on_message(self, name, message):
        if isinstance(message, Members):
            self.outbox.set_members(message)
        else:
            self.outbox.on_ack(name, message, 0.0)

    def beat_to(self, names):
        """Returns how many times a coordinator with that file tells it of its list."""

        async def answers():
            front, told = Front(file_of(names), "c0", Machine(), print), []
            front._endpoint.hosts["h0"] = SimpleNamespace(send=told.append)
            front._on_parent(Members(names))
            front._on_host("h0", decode(self.sent[-1], Heartbeat))
            return told

        self.links.send(["c0"], Heartbeat(7, 0, 0, 0, (), True))
        for data in (told := asyncio.run(answers())):
            self.links._deliver("c0", decode(data, Members))
        return len(told)

    def is_acknowledged_by(self, names, under):
        for name in names:
            self.links._deliver(name, Ack(7, "bulk", (1,), {}, 0, Members(under).digest))
        return Acknowledged(batch()) in self.effects


def decode(data, kind):
    return msgspec.msgpack.decode(data[LENGTH.size :], type=kind)


def test_it_takes_a_majority_of_the_new_list_which_the_agent_is_told():
    agent = Agent(NAMES)
    assert not agent.is_acknowledged_by(NAMES[:2], FIVE)
    assert [agent.beat_to(FIVE), agent.beat_to(FIVE)] == [1, 0]
    assert (agent.linked["c0"], agent.linked["c4"]) == ("ours", "theirs")
    assert not agent.is_acknowledged_by(NAMES[:2], FIVE)
    assert agent.is_acknowledged_by(["c4"], FIVE)


@pytest.mark.parametrize(
    ("before", "after"), [(FIVE, NAMES), (("c0",), NAMES), (NAMES, NAMES[::-1])]
)
def test_any_edit_that_coordinators_allow_is_followed(before, after):
    agent = Agent(before)
    agent.beat_to(after)
    assert agent.is_acknowledged_by(["c1", "c2"], after)


def test_a_coordinator_whose_file_lists_only_itself_takes_no_host():
    agent = Agent(NAMES)
    agent.beat_to(("c0",))
    assert not agent.is_acknowledged_by(["c0"], ("c0",))
    assert agent.is_acknowledged_by(["c1", "c2"], NAMES)


def test_an_agent_that_joins_a_new_ledger_is_told_again():
    agent = Agent(NAMES)
    agent.beat_to(FIVE)
    agent.links.start_over()
    assert agent.beat_to(FIVE) == 1


@pytest.mark.parametrize("lane", ["urgent", "bulk"])
def test_an_ack_says_which_list_it_is_under(lane):
    site = Site()
    site.call("c0", "on_host", "h0", batch(lane=lane))
    site.run(0.1)
    assert [m.listed for _, m in site.told if isinstance(m, Ack)] == [Members(NAMES).digest]
