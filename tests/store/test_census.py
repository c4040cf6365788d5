"""A store confirms a read only once it holds every batch that a majority had acknowledged."""

import pytest
from msgspec.structs import replace

from firstfault.effects import Now, Send
from firstfault.store.core import EvidenceStore
from firstfault.store.holdings import Holdings
from firstfault.store.messages import Confirm, Confirmation, Enquiry, Listing, LoadPage, Store
from tests.store.batches import batch


class Stores:
    def __init__(self, size=3):
        self.names = tuple(f"c{i}" for i in range(size))
        self.now_s, self.ticket, self.away, self.sent = 0.0, 0, set(), []
        self.lives, self.stores, self.disks = dict.fromkeys(self.names, 0), {}, {}
        for name in self.names:
            self.start(name)

    @property
    def now(self):
        return Now(self.now_s, 0)

    def start(self, name, *held):
        peers = tuple(each for each in self.names if each != name)
        self.stores[name] = EvidenceStore("bulk", peers, Holdings.of(held))
        self.stores[name].set_serving(True)
        self.disks[name], self.lives = list(held), self.lives | {name: self.lives[name] + 1}
        for store in self.stores.values():
            store.lives = self.lives

    def give(self, given, *names):
        for name in names:
            self.carry_out(name, self.stores[name].on_batch("h0", given))

    def carry_out(self, name, effects):
        store = self.stores[name]
        for effect in effects:
            match effect:
                case Store():
                    self.disks[name] += effect.batches
                    self.carry_out(name, store.on_stored(True))
                case LoadPage():
                    self.carry_out(name, store.on_loaded(effect, self.disks[name], None))
                case Send(to, message) if to not in self.away:
                    self.sent.append(message)
                    if to in self.stores:
                        self.carry_out(to, self.stores[to].on_message(name, message, self.now))

    def confirms(self, again=False):
        self.ticket += not again
        ask = Confirm("bulk", self.ticket)
        self.carry_out("c0", self.stores["c0"].on_confirm("api", ask, self.now))
        return self.is_confirmed

    @property
    def is_confirmed(self):
        return Confirmation(self.ticket) in self.sent

    def wait(self, for_s):
        self.now_s += for_s
        self.carry_out("c0", self.stores["c0"].tick(self.now))


@pytest.mark.parametrize("size", [3, 5])
@pytest.mark.parametrize("read_before", [False, True])
def test_a_batch_that_never_came_holds_the_read_back_until_it_is_fetched(size, read_before):
    site = Stores(size)
    site.give(batch(1), *site.names)
    assert not read_before or site.confirms()
    site.give(batch(1, host="h1"), *site.names[size // 2 :])
    site.give(batch(2), *site.names)
    assert not site.confirms() and not site.confirms()
    site.wait(1.5)
    assert site.is_confirmed and batch(1, host="h1") in site.disks["c0"]


def test_a_minority_may_be_away_but_a_peer_that_is_not_repaired_does_not_count():
    site = Stores()
    site.away = {"c2"}
    site.stores["c1"].is_repaired = lambda: False
    assert not site.confirms()
    site.stores["c1"].is_repaired = lambda: True
    assert site.confirms(again=True)
    site.stores["c0"].is_repaired = lambda: False
    assert not site.confirms()


def test_an_answer_counts_for_one_read_and_lists_only_what_has_grown():
    site = Stores()
    for number in range(50):
        site.give(batch(incarnation=number), *site.names)
    assert site.confirms()
    site.give(batch(2, incarnation=3), *site.names)
    site.sent.clear()
    assert site.confirms()
    assert [len(m.inventory.streams) for m in site.sent if isinstance(m, Listing)] == [1, 1]
    site.away = {"c1", "c2"}
    assert not site.confirms()


def test_a_peer_that_has_restarted_lists_everything_again():
    site = Stores()
    site.away = {"c2"}
    assert site.confirms()
    site.start("c1", batch(1))
    assert not site.confirms()


def test_a_batch_that_expired_at_its_peer_does_not_hold_reads_back_for_ever():
    site = Stores()
    site.give(batch(1), "c1", "c2")
    assert not site.confirms()
    for name in ("c1", "c2"):
        site.stores[name].forget(Holdings.of([site.disks[name].pop()]))
    site.wait(31)
    assert site.confirms()


@pytest.mark.parametrize("first_s", [100, 10**6])  # or by a clock that was far ahead
@pytest.mark.parametrize("expires_first", [True, False])
def test_a_post_that_is_made_again_is_fetched_where_its_twin_has_expired(expires_first, first_s):
    def expire(name):
        site.stores[name].forget(Holdings.of([site.disks[name].pop()]))

    site, (first, again) = Stores(), (replace(batch(), posted_s=at_s) for at_s in (first_s, 200))
    site.give(first, *site.names)
    for name in site.names[not expires_first :]:
        expire(name)
    site.give(again, "c1", "c2")
    if not expires_first:
        assert site.confirms()
        expire("c0")
    assert not site.confirms()
    site.wait(2)
    assert site.is_confirmed and site.disks["c0"] == [again]
    expire("c0")
    assert site.confirms(), "that very post is not fetched back"


def test_copies_of_a_post_with_unequal_stamps_do_not_go_round_for_ever():
    site = Stores()
    for at_s, name in enumerate(site.names, 100):
        site.give(replace(batch(), posted_s=at_s), name)
    for name in site.names * 3:
        site.stores[name].forget(Holdings.of(site.disks[name]), keep_s=60)
        site.disks[name].clear()
        for _ in range(20):
            site.now_s += 1
            for each, store in site.stores.items():
                site.carry_out(each, store.tick(site.now))
                store.forget(Holdings(), keep_s=60)  # other segments expire meanwhile
    assert not any(site.disks.values())


def test_a_store_that_has_lost_batches_acknowledges_none_though_its_coordinator_votes():
    site = Stores()
    site.give(batch(1), "c0")
    site.stores["c0"].give_up()
    assert not site.stores["c0"].on_batch("h0", batch(1)) + site.stores["c0"].set_serving(True)


def test_a_repeated_post_that_only_one_store_still_has_comes_to_be_held_by_a_majority():
    site, posted = Stores(), replace(batch(), posted_s=100)
    site.give(posted, *site.names)
    for name in ("c0", "c1"):
        site.stores[name].forget(Holdings.of([site.disks[name].pop()]))
    for _ in range(5):
        site.now_s += 1
        for name, store in site.stores.items():
            site.carry_out(name, store.on_enquiry("api", Enquiry(posted)) + store.tick(site.now))
    assert list(site.disks.values()) == [[posted]] * 3
