"""What a decider makes of an agent whose folder has served another ledger."""

import pytest
from msgspec.structs import replace

from firstfault import records
from firstfault.agent.core.contract import Memory, Spool
from firstfault.coordinator.decider.core import Decider
from firstfault.effects import Now
from firstfault.wire.messages import Duty, Heartbeat
from tests.agent.driver import JOB, Driver
from tests.decider.repeating import Repeating

OURS, THEIRS = 7, 8
BEGIN = records.encode(records.Entry(record=records.Begin(JOB), by="c0", wall_ns=OURS))


def proposed(decider, ledger, phase):
    decider.active = True
    for tenth in range(30):
        now = Now(tenth / 10, 0)
        for replica, host in enumerate(JOB.hosts):
            duties = (Duty(replica, 0, phase, 0, 0),)
            decider.on_heartbeat(host, Heartbeat(1, 1, 1, 0, duties, True, ledger=ledger), now)
        decider.tick(now)
        if value := decider.proposal(now, 0):
            return type(records.decode(value).record)
    return None


@pytest.mark.parametrize("early", [False, True], ids=["after the first entry", "before it"])
@pytest.mark.parametrize(("ledger", "expected"), [(OURS, records.Ruling), (THEIRS, None)])
def test_a_fault_counts_only_in_its_own_ledger(ledger, expected, early):
    agent, now = Driver.training(), Now(0.0, 0)
    agent.do("on_exit", 0, 0, -9)
    batch = replace(agent.of(Spool)[0].batch, ledger=ledger)
    decider = Decider("c0", ("c0",), None, now)
    inputs = [(decider.on_chosen, BEGIN), (decider.on_batch, batch)]
    for take, given in reversed(inputs) if early else inputs:
        take(given, now)
    assert proposed(decider, OURS, "loading") is expected


@pytest.mark.parametrize(("ledger", "ends"), [(OURS, True), (THEIRS, False)])
def test_another_ledger_s_finished_ranks_do_not_end_the_job(ledger, ends):
    decider = Decider("c0", ("c0",), None, Now(0.0, 0))
    decider.on_chosen(BEGIN, Now(0.0, 0))
    assert (proposed(decider, ledger, "finished") is records.End) == ends


def test_a_restarted_agent_says_how_many_records_it_remembers():
    agent = Driver(memory=Memory(job=JOB, slot=9, ledger=OURS))
    agent.wait(1)
    assert (agent.beat.slot, agent.beat.begun, agent.beat.ledger) == (9, 0, OURS)


def test_a_restarted_agent_that_remembers_the_latest_slot_is_still_seen_to_lack_its_orders():
    site = Repeating()
    site.settle()
    site.settle({"h5": replace(site.beat("h5"), begun=0, calm=2)})
    assert [to for to, orders in site.told if orders.job] == ["h5"] * 8  # at each of its repeats
