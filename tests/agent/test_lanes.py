"""Lanes, batches, acknowledgement and the spool's bound."""

import pytest
from msgspec.structs import replace

from firstfault.agent.core.contract import METRIC_PREFIX, Acknowledged, Memory, Spool
from firstfault.agent.core.outbox import MAX_IN_FLIGHT
from firstfault.agent.core.recorder import MAX_HELD_AGE_S
from firstfault.agent.core.triage import MAX_URGENT_LINES_PER_S
from firstfault.effects import Broadcast, Send
from firstfault.evidence.batch import Batch, unseal
from firstfault.job.view import View
from tests.agent.driver import JOB, PEER_CLOSED, PORT_DOWN, PORT_UP, XID_79, Driver, orders


def unanswered(**options):
    driver = Driver.training(**options)
    driver.acknowledging = False
    return driver


def sent(driver):
    return [b for b in driver.of(Broadcast) if isinstance(b.message, Batch)]


def fatal_batch(driver):
    driver.do("on_lines", [XID_79])
    return driver.of(Spool)[-1].batch


def test_every_line_is_one_event_within_100_ms_and_only_the_first_symptom_is_urgent():
    driver = Driver.training()
    lines = ["loss 0.3", PEER_CLOSED, PEER_CLOSED, METRIC_PREFIX + "step=4"]
    driver.publish(1, noticed=True)
    driver.do("on_lines", lines, source=(1, 0))
    (urgent,) = driver.events()
    assert urgent.snapshot and urgent.rank == 1
    driver.wait(0.1)
    events = sorted([urgent, *driver.events("bulk")], key=lambda event: event.order)
    assert [event.text for event in events] == lines
    assert [event.role for event in events] == ["benign", "symptom", "symptom", "metric"]
    driver.wait(1)
    assert driver.beat.errors == 2


def test_symptoms_of_a_rank_that_noticed_nothing_are_bulk():
    driver = Driver.training()
    driver.do("on_lines", [PEER_CLOSED], source=(1, 0))
    driver.wait(0.1)
    assert (len(driver.events()), len(driver.events("bulk"))) == (0, 1)


def test_lines_of_an_earlier_epoch_keep_it_and_are_bulk():
    driver = Driver.training()
    driver.do("on_message", "c0", orders(2, View(number=1, epoch=1, regroup=1)))
    driver.do("on_lines", [PEER_CLOSED], epoch=0)
    driver.do("on_lines", ["hello"])
    driver.wait(0.1)
    assert driver.events() == []
    assert [spool.batch.epoch for spool in driver.of(Spool)] == [0, 1]


def test_lines_that_alternate_between_epochs_make_one_batch_for_each():
    driver = Driver.training()
    for number in range(6):
        driver.do("on_lines", [f"line {number}"], epoch=number % 2)
    driver.wait(0.1)
    batches = [unseal(spool.batch) for spool in driver.of(Spool)]
    assert [[event.text[-1] for event in each] for each in batches] == [[*"024"], [*"135"]]
    events = [event for each in batches for event in each]
    assert [event.seq for event in events] == [1, 2, 3, 4, 5, 6]
    assert [event.text[-1] for event in sorted(events, key=lambda e: e.order)] == [*"012345"]


def test_a_majority_acknowledges_a_batch_once():
    driver = unanswered()
    batch = fatal_batch(driver)
    driver.ack(batch, "c0")
    driver.ack(batch, "c0")
    driver.ack(batch, "stranger")
    assert not driver.of(Acknowledged)
    driver.ack(batch, "c2")
    driver.ack(batch, "c1")
    assert driver.of(Acknowledged) == [Acknowledged(batch)]


def test_an_ack_from_a_life_that_is_over_does_not_count():
    driver = unanswered()
    batch = fatal_batch(driver)
    driver.ack(batch, "c0", c0=1)
    driver.ack(batch, "c1", c0=2)
    assert not driver.of(Acknowledged)
    driver.wait(0.3)
    assert sent(driver)[-1] == Broadcast(("c0", "c2"), batch)
    driver.ack(batch, "c0", c0=2)
    assert driver.of(Acknowledged)


def test_a_new_connection_gets_what_it_has_not_acknowledged():
    driver = unanswered()
    batch = fatal_batch(driver)
    driver.ack(batch, "c0")
    driver.do("on_connected", "c0", "urgent")
    driver.do("on_connected", "c1", "urgent")
    assert driver.of(Send) == [Send("c1", batch)]


def test_a_successor_sends_the_spool_under_its_old_identity():
    batch = fatal_batch(unanswered())
    after = Driver(at_s=200.0, spooled=[batch])
    after.do("tick")
    after.ack(batch, "c0")
    after.ack(batch, "c1")
    assert [b.message for b in sent(after)] == [batch]
    assert after.of(Acknowledged) == [Acknowledged(batch)]


def test_a_successor_lets_no_neighbour_pass_on_a_record_that_may_be_another_ledgers():
    def relayed(memory):
        after = Driver(at_s=200.0, spooled=[batch], memory=memory)
        return [event for event in after.core._testimony(after.now) if event.fault]

    batch = replace(fatal_batch(unanswered()), ledger=5)
    assert relayed(Memory(ledger=5)) and not relayed(Memory())


def test_no_flood_or_backlog_holds_up_a_fatal_record():
    driver = unanswered()
    for _ in range(40):
        driver.do("on_lines", [PORT_DOWN, PORT_UP, PEER_CLOSED] * 200)
        driver.wait(0.1)
    assert len(driver.events()) < 4 * (MAX_URGENT_LINES_PER_S + 40)
    for _ in range(MAX_IN_FLIGHT):
        driver.do("on_lines", [PEER_CLOSED] * 200)
        driver.wait(MAX_HELD_AGE_S + 0.1)
    assert len({b.message.first for b in sent(driver) if b.message.lane == "bulk"}) == MAX_IN_FLIGHT

    effects = driver.do("on_lines", [XID_79] * 1000)
    assert unseal(effects[0].message)[-1].fault.cause == "device"
    assert len(driver.faults()) == 1


def test_a_full_spool_skips_bulk_lines_and_says_how_many():
    driver = unanswered(settings={"max_spool_bytes": 4000})
    for number in range(100):
        driver.do("on_lines", [f"line {number}"])
        driver.wait(MAX_HELD_AGE_S + 0.1)
    kept = len(driver.events("bulk"))
    assert 0 < kept < 10
    assert fatal_batch(driver).lane == "urgent"

    for spool in driver.of(Spool):
        driver.ack(spool.batch, "c0")
        driver.ack(spool.batch, "c1")
    driver.wait(0.1)
    last = driver.events("bulk")[-1]
    assert (last.seq, last.kind) == (kept + 1, "skipped")
    assert last.text.startswith(f"{100 - kept} lines")


def test_slow_coordinators_get_fewer_batches_and_few_resends():
    driver = unanswered()
    for number in range(100):
        driver.do("on_lines", [f"line {number}"])
        driver.wait(0.1)
    firsts = [each.message.first for each in sent(driver) if each.message.lane == "bulk"]
    assert len(set(firsts)) == MAX_IN_FLIGHT
    assert {first for first in firsts if firsts.count(first) > 1} == {1}


@pytest.mark.parametrize(("hosts", "copies"), [(4, 2), (16_000, 1)])
def test_a_host_of_a_large_job_leaves_time_for_the_others_faults_before_it_resends(hosts, copies):
    names = tuple(f"h{n}" for n in range(hosts))
    driver = unanswered(job=replace(JOB, dp=JOB.dp * hosts // len(JOB.hosts), hosts=names))
    fault = fatal_batch(driver)
    driver.wait(0.3)
    assert sum(each.message == fault for each in sent(driver)) == copies
    driver.wait(0.9)
    assert sum(each.message == fault for each in sent(driver)) > copies
