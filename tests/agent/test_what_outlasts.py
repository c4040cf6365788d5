"""What an agent keeps of a fault, and what it lets go, over a reset, a reboot or a full disk."""

import errno
import time

import pytest
import uvloop

from firstfault.agent.core.contract import Gauge, Memory
from firstfault.agent.shell import spool as spool_module
from firstfault.agent.shell.follow import Cursor
from firstfault.agent.shell.spool import Bookmarks, Spool
from firstfault.effects import Now
from firstfault.store.logfile import LogFile
from tests.agent.driver import Driver, orders
from tests.agent.test_host import cluster_in


@pytest.mark.parametrize("between", [0, 13, 94, 159])
def test_a_gauge_whose_label_repeats_its_value_shows_a_second_fault_after_another(between):
    gauge = 'DCGM_FI_DEV_XID_ERRORS{{gpu="2",Hostname="s0",err_code="{0}"}} {0}'.format
    driver = Driver(host="s0")
    driver.do("on_message", "c0", orders())
    driver.do("on_lines", [gauge(48)], monitor=True)
    driver.do("on_message", "c0", orders(2, released={"s0": 2}))
    driver.do("on_lines", [gauge(48), gauge(between)], monitor=True)
    assert len(driver.faults()) == 1
    driver.do("on_lines", [gauge(48)], monitor=True)
    assert len(driver.faults()) == 2


@pytest.mark.parametrize("other", [0, 13, 94])
def test_each_mig_instance_has_a_gauge_of_its_own(other):
    gauge = 'DCGM_FI_DEV_XID_ERRORS{{gpu="2",GPU_I_ID="{0}",Hostname="s0"}} {1}'.format
    driver = Driver(host="s0")
    driver.do("on_message", "c0", orders())
    driver.do("on_lines", [gauge(3, 48), gauge(4, other)], monitor=True)
    driver.do("on_message", "c0", orders(2, released={"s0": 2}))
    driver.do("on_lines", [gauge(3, 48), gauge(4, other)] * 2, monitor=True)
    assert len(driver.faults()) == 1
    driver.do("on_lines", [gauge(3, 48), gauge(4, 48)], monitor=True)
    assert len(driver.faults()) == 2


def test_a_gauge_that_was_remembered_with_no_instance_stays_old():
    known = Memory(gauges=(Gauge("DCGM_FI_DEV_XID_ERRORS", 'gpu="2"', "48"),))
    gauge = 'DCGM_FI_DEV_XID_ERRORS{{gpu="2",GPU_I_ID="3",Hostname="s0"}} {0}'.format
    driver = Driver(host="s0", memory=known)
    driver.do("on_message", "c0", orders())
    driver.do("on_lines", [gauge(48)] * 2, monitor=True)
    assert not driver.faults()
    driver.do("on_lines", [gauge(0), gauge(48)], monitor=True)
    assert len(driver.faults()) == 1


def test_what_a_full_disk_refused_is_written_once_it_has_room(tmp_path, monkeypatch):
    def refuse(*_, **__):
        raise OSError(errno.ENOSPC, "No space left on device")

    spool, marks = Spool(tmp_path), Bookmarks("boot", 1.0, {"kern.log": Cursor(7, 99)})
    with monkeypatch.context() as full:
        full.setattr(LogFile, "append", refuse)
        full.setattr(spool_module, "write_file", refuse)
        spool.add(marks)
        spool.remember(Memory(slot=5), sync=False)
        spool.catch_up()
    spool.catch_up()
    spool.close()
    successor = Spool(tmp_path)
    assert (successor.bookmarks, successor.memory().slot) == (marks, 5)


@pytest.mark.parametrize(("rebooted", "uptime_lost_s"), [(True, 0), (False, 0), (False, 600_000)])
def test_a_contained_error_explains_nothing_after_a_reboot(
    tmp_path, monkeypatch, rebooted, uptime_lost_s
):
    async def scenario():
        async with cluster_in(tmp_path) as cluster:
            agent = await cluster.start("s0")
            then = Now(time.monotonic() + uptime_lost_s, time.time_ns())
            line = "NVRM: Xid (PCI:0000:3b:00): 94, Contained: SM (0x1). RST: No, D-RST: No"
            agent.apply(lambda _: agent._core.on_lines([line], then, None, None))
            agent.close()
            if rebooted:
                monkeypatch.setattr("firstfault.agent.shell.host.boot_id", lambda: "the next")
            successor = await cluster.start("s0")
            assert (successor._core._hardware.suspect(time.monotonic()) is None) == bool(
                rebooted or uptime_lost_s
            )

    uvloop.run(scenario())
