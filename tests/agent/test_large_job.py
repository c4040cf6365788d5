"""What an agent holds back in a job of thousands of hosts."""

from msgspec.structs import replace

from firstfault.agent.core.contract import Spool
from firstfault.wire.messages import LONG_STILL_S, Ask
from tests.agent.driver import JOB, PEER_CLOSED, PORT_DOWN, Driver

LARGE = replace(JOB, dp=16_000, hosts=tuple(f"h{n}" for n in range(16_000)))


def stalled():
    driver = Driver.training(LARGE)
    driver.block(0)
    driver.block(1)
    driver.wait(5.0)
    return driver


def test_a_stall_is_reported_only_once_asked_for_and_from_then_until_it_is_over():
    driver = stalled()
    assert (driver.beat.untold, driver.snapshots()) == ("waits", [])
    driver.do("on_message", "c0", Ask(watch=True))
    driver.wait(20.0)
    assert (driver.beat.untold, len(driver.snapshots())) == ("", 1)
    driver.moving = {0, 1}
    driver.wait(3.0)
    assert [event.kind for event in driver.events()] == ["stall", "moving"]
    driver.block(0, pending=())
    driver.wait(5.0)
    assert (driver.beat.untold, len(driver.snapshots())) == ("ends", 2)


def test_a_symptom_is_bulk_but_a_port_that_goes_down_is_urgent():
    driver = stalled()
    driver.do("on_lines", [PEER_CLOSED, PORT_DOWN])
    driver.wait(5.0)
    assert driver.events()[0].kind == "port_down"
    assert [event.text for event in driver.events("bulk")] == [PEER_CLOSED]


def test_bulk_leaves_only_on_the_hosts_turn_whatever_epochs_it_holds():
    driver, sent_at_s = Driver.training(LARGE), set()
    for tenth in range(120):
        driver.do("on_lines", ["hello"], epoch=tenth % 2)
        driver.effects.clear()
        driver.wait(0.1)
        if driver.of(Spool):
            sent_at_s.add(driver.now_s)
    assert 2 <= len(sent_at_s) <= 3


def test_heartbeats_keep_their_calm_number_only_while_nothing_but_counters_changes():
    driver = Driver.training(LARGE)
    driver.wait(1.0)
    first = driver.beat.calm
    driver.publish(0, step=4)
    driver.publish(1, step=4)
    driver.wait(1.0)
    assert driver.beat.duties[0].step == 4 and driver.beat.calm == first > 0
    driver.publish(0, checkpoint_trouble="the disk is full")
    driver.wait(1.0)
    assert driver.beat.calm > first
    assert stalled().beat.calm == 0


def test_a_host_that_only_goes_on_waiting_keeps_its_number_until_that_has_lasted_long():
    driver = stalled()
    first, waited_s = driver.beat.still, driver.beat.duties[0].most_still_s
    driver.wait(10.0)
    assert driver.beat.still == first > 0 and driver.beat.duties[0].most_still_s > waited_s + 9
    driver.wait(LONG_STILL_S)
    assert (later := driver.beat.still) > first
    driver.block(0, pending=())
    driver.wait(5.0)
    assert driver.beat.still > later
