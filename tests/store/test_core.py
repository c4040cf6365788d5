import random

import pytest
from msgspec.structs import replace

from firstfault.effects import Now, Send
from firstfault.evidence.batch import BadBatch, seal, unseal
from firstfault.evidence.events import Fault
from firstfault.store import core, gaps
from firstfault.store.core import EvidenceStore
from firstfault.store.holdings import Holdings
from firstfault.store.messages import Enquiry, FetchPage, Fill, Have, LoadPage, Store
from firstfault.wire.messages import Ack
from tests.store.batches import batch


def serving(*held):
    store = EvidenceStore("bulk", (), Holdings.of(held))
    store.set_serving(True)
    return store


def ack(*firsts, lives=None):
    return Send("h0", Ack(7, "bulk", firsts, lives or {}))


def test_the_ack_follows_the_sync_and_later_batches_share_the_next():
    store = serving()
    assert store.on_batch("h0", batch(1)) == [Store("bulk", (batch(1),))]
    assert store.on_batch("h0", batch(2)) == store.on_batch("h0", batch(3)) == []
    assert store.on_stored(True) == [Store("bulk", (batch(2), batch(3))), ack(1)]
    assert store.on_stored(True) == [ack(2, 3)]


def test_a_resend_is_stored_once_and_is_not_acknowledged_early():
    store = serving()
    store.on_batch("h0", batch(1))
    assert store.on_batch("h0", batch(1)) == []
    assert store.on_stored(True) == [ack(1)]
    assert store.on_batch("h0", batch(1)) == [ack(1)]
    assert store.on_batch("h0", other := batch(1, incarnation=8)) == [Store("bulk", (other,))]


def test_a_failed_write_is_not_acknowledged_and_its_resend_is_written():
    store = serving()
    store.on_batch("h0", batch(1))
    assert store.on_stored(False) == []
    assert store.on_batch("h0", batch(1)) == [Store("bulk", (batch(1),))]


def test_acks_wait_until_caught_up_and_carry_the_lives_known_then():
    store = EvidenceStore("bulk", (), Holdings.of([batch(1)]))
    assert store.on_batch("h0", batch(1)) == []
    store.on_batch("h0", batch(2))
    assert store.on_stored(True) == []
    store.lives = {"c1": 2}
    assert store.set_serving(True) == [ack(1, 2, lives={"c1": 2})]


def test_a_blocked_disk_defers_new_batches_and_still_answers_for_old_ones():
    store, big = serving(batch(1)), replace(batch(), payload=bytes(1 << 20))
    for first in range(2, 102):
        store.on_batch("h0", replace(big, first=first))
    assert store.on_batch("h0", batch(1)) == [ack(1)]
    queued = store.on_stored(True)[0].batches
    assert len(queued) << 20 <= core.MAX_QUEUED_BYTES
    assert 1 + len(queued) + store.deferred_batches == 100


@pytest.mark.parametrize(
    "change", [{"first": 0}, {"count": 0}, {"count": 2**63}, {"lane": "urgent"}]
)
def test_an_impossible_header_is_refused(change):
    with pytest.raises(BadBatch):
        serving().on_batch("h0", replace(batch(), **change))


class Group:
    """Stores whose disks have three batches to a page, on a network that may misbehave."""

    def __init__(self, disks, seed=0, trouble=0.0):
        self.disks, self.draw, self.trouble = disks, random.Random(seed), trouble
        self.stores = {
            name: EvidenceStore("bulk", tuple(n for n in disks if n != name), Holdings.of(disk))
            for name, disk in disks.items()
        }
        self.now, self.pending, self.fetches = Now(0.0, 0), [], 0

    def do(self, name, effects):
        self.pending += [(name, effect) for effect in effects]

    def run(self, seconds, check=lambda: None):
        for _ in range(int(seconds * 10)):
            self.now = Now(self.now.mono_s + 0.1, 0)
            for name, store in self.stores.items():
                if store.wake_at <= self.now.mono_s:
                    self.do(name, store.tick(self.now))
            due, self.pending = self.pending, []
            self.draw.shuffle(due)
            for name, effect in due:
                self._carry_out(name, effect)
                check()

    def _carry_out(self, name, effect):
        store, disk, unlucky = (
            self.stores[name],
            self.disks[name],
            self.draw.random() < self.trouble,
        )
        if self.draw.random() < self.trouble:
            self.do(name, [effect] * (1 if isinstance(effect, Store) else 2))
        elif isinstance(effect, Store):
            disk += () if unlucky else effect.batches
            self.do(name, store.on_stored(not unlucky))
        elif isinstance(effect, LoadPage):
            page = (len(disk) - 1) // 3 if effect.fetch.page is None else effect.fetch.page
            self.do(
                name, store.on_loaded(effect, disk[3 * page :][:3], page - 1 if page > 0 else None)
            )
        elif not unlucky:
            self.fetches += isinstance(effect.message, FetchPage)
            self.do(effect.to, self.stores[effect.to].on_message(name, effect.message, self.now))


BATCHES = [batch(first, 2, host) for first in range(1, 20, 2) for host in ("h0", "h1", "h2")]


@pytest.mark.parametrize("seed", range(30))
def test_gaps_are_filled_once_each_despite_loss_repeats_and_failed_writes(seed):
    draw, disks = random.Random(seed), {"c0": [], "c1": [], "c2": []}
    for each in BATCHES:
        for name in draw.sample(sorted(disks), draw.choice([1, 2])):
            disks[name].append(each)
    group = Group(disks, seed, trouble=0.15)
    group.run(120)
    for disk in disks.values():
        assert sorted(disk, key=BATCHES.index) == BATCHES


@pytest.mark.parametrize("seed", range(30))
def test_an_inventory_is_covered_only_once_it_is_all_on_disk(seed):
    group = Group({"c0": [], "c1": [*BATCHES]}, seed, trouble=0.2)
    store, inventory = group.stores["c0"], group.stores["c1"].inventory()

    def check():
        assert store.covers(inventory) == (len(group.disks["c0"]) == len(BATCHES))

    for _ in range(100):
        group.do("c0", store.chase("c1", inventory, group.now))
        group.run(0.5, check)
    assert store.covers(inventory)


def test_a_recent_gap_costs_one_page():
    group = Group({"c0": BATCHES[:-1], "c1": [*BATCHES]})
    group.run(30)
    assert (group.disks["c0"], group.fetches) == (BATCHES, 1)


def test_catching_up_ends_although_the_peer_has_expired_part_of_its_inventory():
    group = Group({"c0": [], "c1": [*BATCHES]})
    store, inventory = group.stores["c0"], group.stores["c1"].inventory()
    group.stores["c1"].forget(Holdings.of(BATCHES[:6]))
    del group.disks["c1"][:6]
    group.do("c0", store.chase("c1", inventory, group.now))
    group.run(10)
    assert store.covers(inventory) and len(group.disks["c0"]) == len(BATCHES) - 6


def test_what_has_expired_is_not_fetched_back():
    group = Group({"c0": BATCHES[6:], "c1": [*BATCHES]})
    group.stores["c0"].forget(Holdings.of(BATCHES[:6]))
    group.run(30)
    assert group.fetches == 0


def test_offers_stay_short_and_still_find_a_gap_among_very_many_streams(monkeypatch):
    monkeypatch.setattr(gaps, "MAX_LISTED_STREAMS", 4)
    posts = [batch(incarnation=number) for number in range(60)]
    group = Group({"c0": [*posts], "c1": posts[:7] + posts[30:]})
    assert len(group.stores["c0"].tick(group.now)[0].message.inventory.streams) == 8
    group.run(60)
    assert len(group.disks["c1"]) == 60


def test_what_has_expired_is_remembered_only_while_a_peer_may_hold_it():
    store = serving(batch(1), batch(2), batch(3))
    for first, at_s in ((1, 0), (2, 101), (3, 202)):
        store.tick(Now(at_s, 0))
        store.forget(Holdings.of([batch(first)]), keep_s=100)
    assert [store.gaps.wants(batch(first)) for first in (1, 2, 3)] == [True, False, False]


def test_a_full_lane_takes_a_fatal_record_however_much_else_has_come():
    def takes(sent):
        return bool(store.on_batch(sent.host, sent)) and bool(store.on_stored(True))

    def fatal(first, host):
        return seal([replace(unseal(old_line(first, host))[0], fault=Fault("device"))])

    def old_line(first, host):
        return batch(first, 1, host, "urgent", role="hardware", kind="gpu_off_bus")

    store = EvidenceStore("urgent", (), Holdings())
    store.set_serving(True)
    store.full = True
    assert not takes(batch(lane="urgent", role="report"))
    assert 10 < sum(takes(fatal(first, "h0")) for first in range(1, 1000)) < 200
    assert not any(takes(old_line(first, "h1")) for first in range(2, 1000))
    assert takes(fatal(1, "h1"))


def test_a_post_that_has_expired_here_is_not_acknowledged_until_it_is_held_again():
    store, posted = EvidenceStore("urgent", (), Holdings()), batch(lane="urgent")
    store.set_serving(True)
    store.forget(Holdings.of([posted]))
    (answer,) = store.on_enquiry("api", Enquiry(posted))
    assert answer.message.firsts == () and store.gaps.wants(posted)  # from a peer that has it still


def test_a_disk_whose_writes_keep_failing_says_how_much_it_lacks():
    store, at_peer = EvidenceStore("bulk", ("c1",), Holdings()), Holdings()
    for first in range(1, 41):
        now = Now(first / 4, 0)
        at_peer.add(batch(first))
        store.tick(now)
        store.on_batch("h0", batch(first))
        store.on_stored(False)
        store.on_message("c1", Have("bulk", at_peer.inventory()), now)
    assert store.gaps.missing == 40


@pytest.mark.parametrize("is_known", [True, False])
def test_a_pass_over_a_disk_that_was_emptied_meanwhile_copies_nothing_for_anyone(is_known):
    store, listed = EvidenceStore("bulk", ("c1", "c2"), Holdings()), Holdings.of([batch()])
    store.lives = {"c1": 1, "c2": 1}
    (asked,) = store.chase("c1", listed.inventory(), Now(0.0, 0))
    emptied = EvidenceStore("bulk", (), Holdings())
    emptied.lives = {"c1": 2}
    store.lives = store.lives | (emptied.lives if is_known else {})
    (answer,) = emptied.on_loaded(LoadPage("bulk", "c0", asked.message), [], None)
    store.on_message("c1", answer.message, Now(0.1, 0))
    assert not store.covers(listed.inventory())  # which c2 may have listed too


def test_nothing_is_taken_from_a_life_that_the_ledger_does_not_know():
    store, now = EvidenceStore("bulk", ("c1",), Holdings()), Now(0.0, 0)
    store.lives, theirs = {"c1": 1}, {"c1": 2}
    store.on_message("c1", Have("bulk", Holdings.of([batch()]).inventory(), theirs), now)
    assert not store.gaps.busy
    assert store.on_message("c1", Fill("bulk", 0.0, None, None, (batch(),), theirs), now) == []
