"""What a sound host may log too is recorded, and takes no host out of service."""

import pytest

from firstfault.coordinator.api import posting
from firstfault.report.models import Posted
from tests.agent.driver import Driver, orders

UNKNOWN_XID = "NVRM: Xid (PCI:0000:3b:00): 201, pid=0, name=python, from a later driver"
READ_ONLY = "EXT4-fs (md0): Remounting filesystem read-only"
SHARED = [
    "nfs: server store-1 not responding, still trying",
    "LustreError: 11-0: fs-OST0002-osc-ffff9a: operation ost_write to node 10.2.0.8@tcp failed",
]
DEAD_DRIVE = "nvme nvme4: Disabling device after reset failure: -19"


def spare():
    driver = Driver(host="s0")
    driver.do("on_message", "c0", orders())
    return driver


@pytest.mark.parametrize("line", [UNKNOWN_XID, READ_ONLY])
@pytest.mark.parametrize("host", [spare, Driver.training])
def test_an_unproven_record_is_told_at_once_and_convicts_nobody(host, line):
    driver = host()
    driver.do("on_lines", [line])
    driver.wait(2)
    assert [(e.role, e.lane) for e in driver.events() if e.text == line] == [("hardware", "urgent")]
    assert not (driver.faults() or driver.beat.broken)


@pytest.mark.parametrize("line", [UNKNOWN_XID, READ_ONLY, *SHARED])
def test_nor_does_it_when_it_is_posted(line):
    (event,) = posting.events(Posted(id="a", host="h0", lines=(line,)), 0, 1, 0)
    assert event.role != "benign" and event.fault is None


def test_a_shared_file_systems_errors_leave_the_first_symptom_to_a_rank():
    driver = Driver.training()
    driver.do("on_lines", SHARED)
    driver.wait(2)
    assert [e.role for e in driver.events("bulk") if e.text in SHARED] == ["symptom"] * 2
    assert not [e for e in driver.events() if e.role == "symptom"]
    assert not (driver.faults() or driver.beat.broken)


@pytest.mark.parametrize(("host", "convicts"), [(spare, True), (Driver.training, False)])
def test_a_dead_drive_is_only_noted_while_ranks_run(host, convicts):
    driver = host()
    driver.do("on_lines", [DEAD_DRIVE])
    driver.wait(2)
    assert (driver.beat.broken, bool(driver.faults())) == (True, convicts)
