"""Passes over a peer's pages, and the count of missing events, which holds back `/healthz`."""

from firstfault.effects import Now
from firstfault.store.gaps import MAX_TRIES, GapFiller
from firstfault.store.holdings import Holdings
from firstfault.store.messages import Fill, Have
from tests.store.batches import batch


def test_it_returns_to_zero_when_the_events_come_after_a_pass_gave_up():
    held, late = Holdings(), batch()
    gaps = GapFiller(late.lane, ("c1", "c2"), held)
    gaps.on_have("c1", Have(late.lane, Holdings.of([late]).inventory()), Now(0.0, 0))
    for second in range(MAX_TRIES + 3):
        gaps.tick(Now(float(second), 0))
    gaps.on_have("c2", Have(late.lane, Holdings().inventory()), Now(20.0, 0))
    assert (gaps.busy, gaps.missing) == (False, late.count)
    held.add(late)
    gaps.on_have("c2", Have(late.lane, held.inventory()), Now(21.0, 0))
    assert gaps.missing == 0


def test_a_chase_that_is_renewed_at_every_page_ends_though_the_peer_has_dropped_a_batch():
    """Its retention has, since it listed it. Each ping renews the chase, and a pass outlasts many."""
    listed, gaps = Holdings.of([batch()]).inventory(), GapFiller("bulk", ("c1",), Holdings())
    (asked,) = gaps.chase("c1", listed, Now(0.0, 0))
    for second, older in enumerate((2, 1, 0, None), 1):
        assert not gaps.covers(listed)
        gaps.chase("c1", listed, Now(second - 0.5, 0))
        fetch = asked.message
        gaps.on_fill("c1", Fill("bulk", fetch.began_s, fetch.page, older, ()))
        asked = next(iter(gaps.on_settled(float(second))), None)
    assert gaps.covers(listed) and not gaps.busy
