"""What an agent goes on knowing of its host: across a release, a restart and a power loss."""

import msgspec
import pytest

from firstfault.agent.core.contract import Memory, Remember, StartRank
from firstfault.job.view import View
from tests.agent.driver import XID_79, Driver, orders

ALIVE = {(0, 0), (1, 0)}
ECC = [
    "Traceback (most recent call last):",
    '  File "train.py", line 9, in <module>',
    "RuntimeError: CUDA error: uncorrectable ECC error encountered",
]


def gauge(value, metric="ECC_DBE_VOL_TOTAL", host="h0"):
    labels = f'gpu="0",pci_bus_id="00000000:3b:00.0",Hostname="{host}"'
    return f"DCGM_FI_DEV_{metric}{{{labels}}} {value}"


def successor(driver, memory=None, alive=ALIVE):
    stored = msgspec.msgpack.encode(memory or driver.memory)
    memory = msgspec.msgpack.decode(stored, type=Memory)
    return Driver(at_s=driver.now_s + 1, board=driver.board, memory=memory, alive=alive)


def released_after(line):
    driver = Driver.training()
    driver.do("on_lines", [line], monitor=True)
    driver.do("on_message", "c0", orders(2, released={"h0": 2}))
    assert len(driver.faults()) == 1
    return driver


@pytest.mark.parametrize(("values", "faults"), [([1, 1], 1), ([0, 1], 2), ([2], 2)])
def test_a_gauge_convicts_again_only_once_it_has_changed(values, faults):
    driver = released_after(gauge(1))
    driver.do("on_lines", [gauge(each) for each in values], monitor=True)
    assert len(driver.faults()) == faults


def test_a_successor_does_not_take_an_old_gauge_for_a_new_record():
    heir = successor(released_after(gauge(48, "XID_ERRORS")))
    heir.do("on_lines", [gauge(48, "XID_ERRORS")], monitor=True)
    assert not heir.faults()


@pytest.mark.parametrize(("name", "faults"), [("h0.cluster.example", 1), ("h00.example", 0)])
def test_a_monitor_may_give_the_hosts_name_with_its_domain(name, faults):
    driver = Driver.training()
    driver.do("on_lines", [gauge(1, host=name)], monitor=True)
    assert len(driver.faults()) == faults


def test_a_successor_judges_an_exit_by_the_words_that_its_predecessor_read():
    driver = Driver.training()
    driver.block(0)
    driver.do("on_lines", ECC, source=(0, 0))
    driver.do("flush")
    heir = successor(driver, driver.memory)
    heir.do("on_exit", 0, 0, 1)
    assert [event.fault.cause for event in heir.faults()] == ["device"]


def test_a_fatal_record_that_nobody_stored_is_told_again_after_a_power_loss():
    driver = Driver.training()
    driver.do("on_lines", [XID_79])
    driver.wait(0.5)
    synced = [each.memory for each in driver.of(Remember) if each.sync]
    heir = successor(driver, synced[-1], alive=())
    heir.do("on_message", "c0", orders(2, unproven=()))
    assert [event.text for event in heir.faults() if event.is_fatal_record] == [XID_79]


def test_a_jobs_first_ranks_start_only_once_the_health_check_has_passed():
    driver = Driver(settings={"checks_health": True})
    driver.do("on_message", "c0", orders())
    driver.do("on_health", False)
    assert not driver.of(StartRank)
    driver.do("on_health", True)
    assert len(driver.of(StartRank)) == 2


def test_the_next_job_waits_for_a_check_though_it_began_before_the_last_ones_ranks_had_gone():
    driver = Driver(settings={"checks_health": True})
    driver.do("on_health", True)
    driver.do("on_message", "c0", orders())
    next_job = View(number=1, epoch=1, regroup=1, lineage=1, first_epoch=1)
    driver.do("on_message", "c0", orders(3, next_job, begun=3))
    for rank in (0, 1):
        driver.do("on_exit", rank, 0, 0)
    assert [each.generation for each in driver.of(StartRank)] == [0, 0]
    driver.do("on_health", True)
    assert [each.generation for each in driver.of(StartRank)] == [0, 0, 1, 1]


def test_a_plan_starts_no_rank_on_a_host_that_has_yet_to_pass_its_first_check():
    driver = Driver(settings={"checks_health": True})
    driver.do("on_message", "c0", orders())
    driver.do("on_message", "c0", orders(2, View(number=1, epoch=1, regroup=1, lineage=1)))
    assert not driver.of(StartRank)
    driver.do("on_health", True)
    driver.do("on_message", "c0", orders(3, View(number=2, epoch=2, regroup=2, lineage=2)))
    for rank in (0, 1):
        driver.do("on_exit", rank, 1, -9)
    assert [each.generation for each in driver.of(StartRank)] == [1, 1, 2, 2]


@pytest.mark.parametrize("crashed", [False, True], ids=["lost", "dead before the reboot"])
def test_a_host_that_has_rebooted_starts_no_rank_before_its_check(crashed):
    before = Driver()
    before.do("on_message", "c0", orders())
    if crashed:
        before.do("on_exit", 0, 0, -9)
    driver = Driver(at_s=5.0, memory=before.memory, settings={"checks_health": True})
    driver.do("on_message", "c0", orders(2))
    driver.do("on_message", "c0", orders(3, View(number=1, epoch=1, regroup=1, lineage=1)))
    assert not driver.of(StartRank)
    driver.do("on_health", True)
    assert len(driver.of(StartRank)) == 2


@pytest.mark.parametrize("has_failed", [False, True])
def test_a_restart_in_place_waits_for_no_check_but_heeds_one_that_has_failed(has_failed):
    driver = Driver(settings={"checks_health": True})
    driver.do("on_health", True)
    driver.do("on_message", "c0", orders())
    for rank in (0, 1):
        driver.do("on_exit", rank, 0, -9)
    if has_failed:
        driver.do("on_health", False)
    driver.do("on_message", "c0", orders(3, View(number=1, epoch=1, regroup=1, lineage=1)))
    assert len(driver.of(StartRank)) == (2 if has_failed else 4)


def test_heartbeats_tell_of_code_that_has_changed():
    driver = Driver(host="s0", settings={"code": "old"})
    driver.do("on_code", "new")
    driver.wait(1)
    assert driver.beat.code == "new"


def test_a_links_error_does_not_hide_the_death_of_the_hosts_own_gpu():
    link = "NVRM: Xid (PCI:0000:3b:00): 74, NVLink: fatal error detected on link 3"
    driver = Driver.training()
    driver.do("on_lines", [link, link])
    driver.wait(1)
    assert not driver.beat.broken
    driver.do("on_lines", [XID_79])
    assert [event.kind for event in driver.faults()] == ["nvlink_error", "gpu_off_bus"]


def test_a_links_error_hides_no_later_exit_or_link_error():
    link = "NVRM: Xid (PCI:0000:3b:00): 74, NVLink: fatal error detected on link 3"
    driver = Driver.training()
    for _ in range(2):
        driver.do("on_lines", [link])
        driver.wait(10)
    driver.do("on_exit", 0, 0, -9)
    assert [event.fault.cause for event in driver.faults()] == ["device", "device", "killed"]
