"""A probe that nobody asked for is on record if it fails, and a late prober proves nothing."""

import pytest
from msgspec.structs import replace

from firstfault.agent.core.contract import Datagram, Pong
from firstfault.evidence.positions import Op
from firstfault.wire.messages import Ask
from tests.agent.driver import JOB, Driver


def pinged(driver):
    return [effect.to for effect in driver.of(Datagram)]


def wait_with_answers(driver, seconds):
    for _ in range(round(seconds * 20)):
        before = len(pinged(driver))
        driver.wait(0.05)
        for host in pinged(driver)[before:]:
            driver.do("on_datagram", host, Pong(0))


def test_a_cut_is_on_record_though_no_coordinator_asked():
    driver = Driver.training()
    driver.wait(10)
    assert not pinged(driver)
    driver.block(0)
    wait_with_answers(driver, 5)
    assert pinged(driver) and not driver.beat.probes and not driver.snapshots()[-1].probes
    driver.is_connected = False
    driver.wait(35)
    assert [(each.host, each.result) for each in driver.snapshots()[-1].probes] == [
        ("h1", "silent")
    ]
    wait_with_answers(driver, 20)
    assert [(each.result, each.recovering) for each in driver.snapshots()[-1].probes] == [
        ("answered", True)
    ]


@pytest.mark.parametrize("channel", ["dp@0:40:2", "dp@0:200:2", "world@0:200:1"])
def test_standing_probes_are_few_and_end_with_the_wait(channel):
    job = replace(JOB, dp=100, hosts=tuple(f"h{n}" for n in range(100)))
    driver = Driver.training(job)
    driver.block(0, pending=(Op(channel, 7, "all_reduce"),))
    wait_with_answers(driver, 5)
    assert set(pinged(driver)) == {"h1", "h2", "h3"}
    driver.moving.add(0)
    wait_with_answers(driver, 5)
    driver.effects.clear()
    driver.wait(10)
    assert not pinged(driver)


@pytest.mark.parametrize(("late_s", "result"), [(0.0, "silent"), (0.3, "answered")])
def test_an_answer_that_a_starved_prober_has_yet_to_read_is_no_silence(late_s, result):
    """Each of its turns is late, though by less than would count as a pause."""
    driver = Driver.training()
    driver.do("on_message", "c0", Ask(probe=("h1",)))
    read_at_s = driver.now_s + 1.0
    while driver.core.wake_at + late_s < read_at_s:
        driver.now_s = driver.core.wake_at + late_s
        driver.do("tick")
    driver.do("on_datagram", "h1", Pong(0))
    driver.wait(0.1)
    assert next(shot.probes for shot in driver.snapshots() if shot.probes)[0].result == result


def test_a_lost_ping_whose_handshake_is_answered_does_not_make_an_open_path_look_new():
    driver = Driver.training()
    for second in range(20):
        driver.do("on_message", "c0", Ask(probe=("h1",)))
        before = len(pinged(driver))
        while second == 15 and len(pinged(driver)) < before + 2:
            driver.wait(0.01)
        driver.do("on_answer", "h1")
        wait_with_answers(driver, 1)
    (probe,) = driver.beat.probes
    assert probe.result == "answered" and probe.for_s > 19


@pytest.mark.parametrize("answered_s", [0, 1], ids=["as it heals", "afterwards"])
def test_a_healed_path_is_recovering_though_its_targets_agent_is_late(answered_s):
    driver = Driver.training()
    driver.block(0)
    driver.is_connected = False
    driver.wait(8)
    wait_with_answers(driver, answered_s)
    before = len(pinged(driver))
    while len(pinged(driver)) < before + 2:
        driver.wait(0.01)
    driver.do("on_answer", "h1")
    wait_with_answers(driver, 3)
    probes = driver.snapshots()[-1].probes
    assert [(each.result, each.recovering) for each in probes] == [("answered", True)]


@pytest.mark.parametrize("cut_s", [0, 20], ids=["only its agent stalled", "it was cut off"])
def test_a_cut_is_recovering_too_if_it_is_of_an_unheard_host_whose_kernel_answers_first(cut_s):
    driver = Driver.training()
    for tenth in range(10 * (cut_s + 8)):
        driver.do("on_message", "c0", Ask(relay=("h1",)))
        if tenth >= 10 * cut_s:
            driver.do("on_answer", "h1")
        driver.wait(0.1)
    wait_with_answers(driver, 1)
    probes = driver.snapshots()[-1].probes
    assert [(each.result, each.recovering) for each in probes] == [("answered", bool(cut_s))]
