"""What an agent keeps when its ledger begins anew after a restore."""

from msgspec.structs import replace

from firstfault.agent.core.contract import Memory
from firstfault.wire.messages import Orders


def with_hardware_of(old: Memory, new: Memory, orders: Orders) -> Memory:
    """The hardware is as it was, and is told of again.

    A record from among the lost slots is dated at the restore, so that any release since clears it.
    """
    since = (slot for ledger, slot in orders.renewals.items() if ledger > old.ledger)
    slot = min(since, default=orders.slot)
    fatal, deferred = (
        replace(record, slot=min(record.slot, slot)) if record else None
        for record in (old.fatal, old.deferred)
    )
    fatal_slot = None if old.fatal_slot is None else min(old.fatal_slot, slot)
    links = tuple(replace(record, slot=min(record.slot, slot)) for record in old.links)
    return replace(
        new, fatal=fatal, fatal_slot=fatal_slot, deferred=deferred, links=links, gauges=old.gauges
    )
