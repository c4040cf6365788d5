"""The API's poster, against real stores with no network between."""

import asyncio
from types import SimpleNamespace

import msgspec
import pytest

from firstfault.coordinator import poster
from firstfault.coordinator.poster import Poster
from firstfault.effects import Send
from firstfault.evidence.batch import Batch, unseal
from firstfault.store.core import EvidenceStore
from firstfault.store.holdings import Holdings
from firstfault.store.messages import Copies, Enquiry, WantCopies
from firstfault.wire.frames import LENGTH
from firstfault.wire.members import Location
from tests.store.batches import batch

NAMES = ("c0", "c1", "c2")
POSTED = batch(lane="urgent")


class Stores:
    def __init__(self, holders):
        held = {name: Holdings.of([POSTED] * (name in holders)) for name in NAMES}
        self.stores = {name: EvidenceStore("urgent", (), held[name]) for name in NAMES}
        self.given = set()
        for store in self.stores.values():
            store.set_serving(True)

    def link(self, address, peer, types, on_ack, **options):
        def send(data):
            store = self.stores[peer.name]
            message = msgspec.msgpack.decode(data[LENGTH.size :], type=Batch | Enquiry)
            if isinstance(message, Batch):
                self.given.add(peer.name)
                effects = store.on_batch("api", message) + store.on_stored(True)
            else:
                effects = store.on_enquiry("api", message)
            for effect in effects:
                if isinstance(effect, Send):
                    asyncio.get_running_loop().call_soon(on_ack, effect.message)

        return SimpleNamespace(send=send)


@pytest.mark.parametrize("holders", [(), ("c0", "c1"), ("c1", "c2"), ("c0",)])
def test_a_repeated_post_is_given_to_no_coordinator_that_lacks_the_first(holders):
    network = Stores(holders)
    locations = {name: Location(name, 1, 2, (3,), (4,)) for name in NAMES}

    async def post():
        poster = Poster(SimpleNamespace(names=NAMES, locations=locations), network)
        if holders:  # gap filling, in its own time
            asyncio.get_running_loop().call_later(0.25, network.stores["c2"].held.add, POSTED)
        await asyncio.wait_for(poster.post(POSTED), 30)

    asyncio.run(post())
    assert network.given == (set() if holders else set(NAMES))
    assert sum(store.held.covers(POSTED) for store in network.stores.values()) >= 2


@pytest.mark.parametrize("c1", ["silent", "not repaired"])
def test_a_search_for_copies_waits_for_a_majority_of_repaired_stores(c1, monkeypatch):
    """c0 and c1 stored the line, and c1 has lost it or is away. c0's gateway answers last."""
    (stored,) = unseal(batch())
    locations = {name: Location(name, 1, 2, (3,), (4,)) for name in NAMES}
    monkeypatch.setattr(poster, "SEARCH_S", 600)

    def link(address, peer, types, on_answer, **options):
        def send(data):
            ask = msgspec.msgpack.decode(data[LENGTH.size :], type=WantCopies)
            lane = "urgent" if address.port == locations["c0"].port else "bulk"
            found = ((ask.lines[0], stored),) * (peer.name == "c0" and lane == "bulk")
            if peer.name != "c1" or c1 != "silent":
                answer = Copies(ask.ticket, lane, found, peer.name != "c1")
                asyncio.get_running_loop().call_later(0.25 * len(found), on_answer, answer)

        return SimpleNamespace(send=send)

    async def search():
        config = SimpleNamespace(names=NAMES, locations=locations)
        return await Poster(config, SimpleNamespace(link=link)).copies("h0", 1, [stored.text])

    assert asyncio.run(search()) == [stored]


def test_a_search_does_not_go_on_without_stores_that_are_only_busy(monkeypatch):
    locations = {name: Location(name, 1, 2, (3,), (4,)) for name in NAMES}
    clock = SimpleNamespace(now_s=0.0)
    monkeypatch.setattr(poster, "time", SimpleNamespace(monotonic=lambda: clock.now_s))
    monkeypatch.setattr(poster, "RESEND_S", 0.001)

    def link(address, peer, types, on_answer, **options):
        def send(data):
            ask = msgspec.msgpack.decode(data[LENGTH.size :], type=WantCopies)
            clock.now_s += 0.1
            lane = "urgent" if address.port == locations["c0"].port else "bulk"
            if peer.name in busy:
                on_answer(Copies(ask.ticket, lane, None, True))

        return SimpleNamespace(send=send)

    async def search():
        config = SimpleNamespace(names=NAMES, locations=locations)
        return await Poster(config, SimpleNamespace(link=link)).copies("h0", 1, ["a line"], False)

    busy = ("c0",)
    assert asyncio.run(search()) == [] and clock.now_s < poster.SEARCH_S + 1
    busy = ("c0", "c1")
    with pytest.raises(TimeoutError):
        asyncio.run(search())


def test_a_search_that_no_majority_answers_does_not_say_that_there_is_no_copy(monkeypatch):
    monkeypatch.setattr(poster, "SEARCH_S", 0.01)
    monkeypatch.setattr(poster, "LONGEST_SEARCH_S", 0.3)
    locations = {name: Location(name, 1, 2, (3,), (4,)) for name in NAMES}
    network = SimpleNamespace(link=lambda *_, **__: SimpleNamespace(send=len))

    async def search():
        config = SimpleNamespace(names=NAMES, locations=locations)
        return await Poster(config, network).copies("h0", 1, ["a line"])

    with pytest.raises(TimeoutError):
        asyncio.run(search())
