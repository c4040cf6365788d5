"""A store that was away gives no peer what has expired meanwhile, and no clock alone ages it."""

import time
from unittest.mock import Mock

import pytest

from firstfault.coordinator import store_disk
from firstfault.effects import Now
from firstfault.store.core import EvidenceStore
from firstfault.store.holdings import Holdings
from firstfault.store.segments import Segments, segment_path
from tests.store.batches import batch

KEEP_S = 3600


class Node:
    def __init__(self, folder, name, peer):
        self.name, self.segments = name, Segments(folder / name, 1, 1 << 20, KEEP_S)
        self.store = EvidenceStore("bulk", (peer,), Holdings.of(self.segments.recover()))
        store_disk.StoreDisk(self.segments, self.store, print, print)

    def take(self, given):
        self.segments.append([given])
        self.store.held.add(given)

    def tell(self, other):
        (offer,) = self.store.tick(now := Now(time.monotonic(), 0))
        other.store.on_message(self.name, offer.message, now)

    def first_page_for(self, other):
        (fetch,) = other.store.chase(self.name, self.store.inventory(), now := Now(0.0, 0))
        self.store.on_message(other.name, fetch.message, now)
        return self.segments.page(0)[0]


@pytest.fixture
def wait(monkeypatch):
    ahead_s = {"monotonic": 0.0, "time": 0.0}
    for name in ahead_s:
        real = getattr(time, name)
        monkeypatch.setattr(time, name, lambda name=name, real=real: real() + ahead_s[name])
    monkeypatch.setattr(store_disk, "DiskThread", Mock)  # the test applies retention itself
    monkeypatch.setattr(store_disk.StoreDisk, "_sweep_later", Mock())

    def move(for_s, wall_s):
        ahead_s["monotonic"] += for_s
        ahead_s["time"] += wall_s

    return move


@pytest.mark.parametrize(
    ("peer_ran", "wall_moved", "peer_is_new", "has_expired"),
    [(2, 2, False, True), (0.5, 0.5, False, False), (0, 2, False, False), (2, 0.5, False, False),
     (2, 2, True, False)],
)  # fmt: skip
def test_an_absence_counts_as_far_as_a_peer_and_the_wall_clock_both_show_it(
    tmp_path, wait, peer_ran, wall_moved, peer_is_new, has_expired
):
    away, peer = Node(tmp_path, "c0", "c1"), Node(tmp_path, "c1", "c0")
    away.take(batch(1))
    peer.take(batch(5))
    peer.tell(away)
    away.segments.expire(time.monotonic())
    away.take(batch(2))  # after its ages were last saved
    away.segments.close()
    if peer_is_new:
        peer = Node(tmp_path / "new", "c1", "c0")
    wait(peer_ran * KEEP_S, wall_moved * KEEP_S)

    back = Node(tmp_path, "c0", "c1")
    back.take(batch(3))
    assert back.first_page_for(peer) == ([] if has_expired else [batch(1)])
    while back.segments.expire(time.monotonic()):
        pass
    kept = [batch(3)] if has_expired else [batch(1), batch(2), batch(3)]
    assert list(back.segments.recover()) == kept
    assert segment_path(back.segments.folder, 0).exists() != has_expired
