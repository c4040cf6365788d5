"""A coordinator chases a peer's evidence only while it lacks some."""

from unittest.mock import patch

from tests.ledger.test_coordinator_core import Site, batch


def test_an_inventory_that_was_copied_after_it_had_ceased_to_matter_is_not_unpacked_again():
    site = Site()
    site.failing_stores.add("c2")
    site.call("c1", "on_host", "h0", batch())
    site.run(0.2)
    frozen = site.cores.pop("c0")
    site.cores["c1"].ledger.member.excuse("c0")  # so c2 must copy c1, until c0 is back
    site.run(3)
    site.cores["c0"] = frozen
    site.run(5)
    site.failing_stores.clear()
    site.run(20)
    store = site.cores["c2"].store
    assert store.held.covers(batch())
    with patch.object(store, "chase", wraps=store.chase) as chase:
        site.run(5)
    assert not chase.called
