"""A `recover` gives up nothing unasked, and what it gives up has no effect on the job."""

import pytest
from msgspec.structs import replace

from firstfault import records
from firstfault.coordinator.api import posting
from firstfault.ledger.core import CannotRecover
from firstfault.report.models import Posted
from firstfault.wire.messages import Heartbeat, Orders
from tests.ledger.test_coordinator_core import (
    JOB,
    NAMES,
    Site,
    fatal_record,
    restored_without_two_restarts,
)


@pytest.mark.parametrize("emptied", ["c0", "c1"])
def test_a_plain_recover_gives_up_no_bulk_events_beside_an_empty_disk(emptied):
    site = Site()
    site.start(emptied)
    site.cores[emptied].ledger.member.files_are_whole = False
    site._events.clear()  # its first pings, from before it had read its files
    site.call(emptied, "on_written")
    site.run(2)
    del site.cores["c2"]
    site.cores["c0"].repair_lacks = {"bulk-0": ("c2",)}
    site.run(3)
    quorum = site.cores["c0"].quorum(site.now)
    assert quorum.has_quorum and quorum.needs_recover and "nothing is lost" not in quorum.risk
    with pytest.raises(CannotRecover, match=f"{emptied} started on a new or damaged disk"):
        site.call("c0", "recover", "ana", "r")
    site.call("c0", "recover", "ana", "r", absent_lost=True)
    assert site.cores["c0"].ledger.member.waived == ("c2",)


@pytest.mark.parametrize("was_paused", [False, True])
def test_a_coordinator_that_is_cut_off_gives_no_orders(was_paused):
    site = Site()
    holder, peer = site.cores["c2"], site.cores["c1"].ledger
    behind = Heartbeat(7, 0, 0, 0, (), True, ledger=site.orders.ledger)
    assert isinstance(holder.on_host("h0", behind, site.now)[0].message, Orders)
    queued = peer.member._seal(replace(peer._ping(site.now_s), echoes={"c2": site.now_s}))
    site.now_s += 60
    if was_paused:
        holder.on_peer("c1", queued, site.now)
    assert not holder.on_host("h0", behind, site.now)


def test_an_agent_that_knows_of_a_recover_takes_no_orders_from_a_history_without_it():
    before = Site().orders
    held = replace(before, slot=2, recovers=(11,))
    assert held.after(before) and replace(held, slot=9, recovers=(11, 12)).after(held)
    assert not any(replace(before, slot=9, recovers=its).after(held) for its in [(), (12,)])


@pytest.mark.parametrize("posted_in", ["the old ledger", "an earlier release", "the new ledger"])
def test_a_post_convicts_only_in_the_ledger_that_it_was_made_in(posted_in):
    site = Site()
    ledger, wall_ns = site.orders.ledger * (posted_in == "the old ledger"), site.now.wall_ns
    for name in NAMES:
        site.wipe(name)
    site.start(*NAMES)
    site.run(3)
    site.call("c0", "recover", "ana", "r")
    site.run(1)
    site.call("c0", "request", records.Begin(JOB), "start", "ana")
    site.run(1)
    if posted_in == "the new ledger":
        ledger, wall_ns = site.orders.ledger, site.now.wall_ns
    line = "NVRM: Xid (PCI:0000:3b:00): 79, pid=1, GPU has fallen off the bus."
    events = posting.events(Posted(id="x", host="h1", lines=(line,)), 0, 1, wall_ns)
    site.batches["c2"] += posting.batches(events, ledger)
    site.start("c2")
    site.run(5)
    assert ("Ruling" in site.records("c0")) == (posted_in == "the new ledger")


def test_a_coordinator_that_returns_after_a_restore_convicts_no_host_that_was_released():
    site = Site()
    backup = list(site.logs["c0"]), list(site.batches["c0"])
    fatal_record(site, 1)
    site.call("c0", "request", records.Release(("h1",)), "release", "ana")
    site.run(1)
    del site.cores["c2"]
    site.wipe("c1")
    site.logs["c0"], site.batches["c0"] = backup
    site.start("c0", "c1")
    site.run(12)
    site.call("c0", "recover", "ana", "r", absent_lost=True)
    site.run(3)
    site.call("c0", "request", records.Begin(JOB), "start", "ana")
    site.run(1)
    site.logs["c2"] = []  # it has moved its old ledger aside, and has kept its events
    site.start("c2")
    site.run(8)
    state = site.cores["c2"].decider.state
    assert state.renewals and state.running and not (state.incidents or state.aside)


def test_but_a_record_that_is_posted_during_the_restore_counts():
    site = restored_without_two_restarts()
    site.run(3)
    line, state = (
        "NVRM: Xid (PCI:0000:3b:00): 79, GPU has fallen off the bus.",
        site.cores["c0"].decider.state,
    )
    events = posting.events(
        Posted(id="x", host="h1", lines=(line,)), 0, state.slot, site.now.wall_ns
    )
    site.call("c0", "post", "api", *posting.batches(events, state.ledger))
    site.call("c1", "recover", "ana", "r")
    site.run(3)
    assert state.renewals and "h1" in state.aside


def test_every_agent_is_told_of_a_recover():
    site = Site()
    site.hosts, told = (*JOB.hosts, "s0", "s1", "s2"), set()
    del site.cores["c0"]
    site.start("c1")
    site.run(3)
    deliver = site._deliver

    def note(name, to, message):
        told.update([to] if isinstance(message, Orders) and message.recovers else ())
        deliver(name, to, message)

    site._deliver = note
    site.call("c1", "recover", "ana", "r")
    site.run(2)
    assert told == set(site.hosts)
