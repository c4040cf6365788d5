"""What an agent keeps when its ledger begins anew after a restore."""

from msgspec.structs import replace

from firstfault.agent.core.contract import Memory


def with_hardware_of(old: Memory, new: Memory, slot: int) -> Memory:
    """The hardware is as it was, and is told of again. `slot` is how far the ledger now goes.

    A record from among the lost slots is dated then, so that the next release clears it.
    """
    fatal, deferred = (
        replace(record, slot=min(record.slot, slot)) if record else None
        for record in (old.fatal, old.deferred)
    )
    fatal_slot = None if old.fatal_slot is None else min(old.fatal_slot, slot)
    links = tuple(replace(record, slot=min(record.slot, slot)) for record in old.links)
    return replace(
        new, fatal=fatal, fatal_slot=fatal_slot, deferred=deferred, links=links, gauges=old.gauges
    )
