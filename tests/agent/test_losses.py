"""Real agents meet floods, backlogs and a lost run folder, and lose no evidence."""

import os
import shutil
import signal
import socket
import sys
import time
from contextlib import closing
from datetime import datetime

import psutil
import pytest
import uvloop

from firstfault.agent.shell import follow as follow_module
from firstfault.agent.shell import host as host_module
from firstfault.agent.shell.follow import START, FileFollower, KernelFollower, backlog
from firstfault.evidence.events import LOG_GAP, UNDATED
from firstfault.job.view import View
from tests.agent.driver import PORT_DOWN, XID_79, orders
from tests.agent.test_host import cluster_in
from tests.wire.waiting import until

FLOOD_LINES = 60_000
# Its log is written at a stroke, and it is gone before the agent has read much of that.
FLOODER = f"""
import atexit, os, sys, time
while not os.path.exists(sys.argv[2]):
    time.sleep(0.02)
def flood():
    os.write(1, b"".join(b"sample %d %s\\n" % (n, b"." * 100) for n in range({FLOOD_LINES})))
if os.environ["RANK"] == "0":
    flood() if sys.argv[1] == "before" else atexit.register(flood)
    raise RuntimeError("CUDA error: uncorrectable ECC error encountered")
"""


def skipped(cluster):
    return [event.text for event in cluster.events.values() if event.kind == "skipped"]


@pytest.mark.parametrize("then", ["reads on", "restarts", "finishes"])
@pytest.mark.parametrize("flood", ["before", "after"])
def test_last_words_decide_at_once_and_a_flood_is_stored_or_counted(tmp_path, flood, then):
    async def scenario():
        async with cluster_in(tmp_path) as cluster:
            command = (sys.executable, "-c", FLOODER, flood, str(tmp_path / "go"))
            agent = await cluster.start("h0", command)
            cluster.tell("h0", orders())
            await until(lambda: cluster.beats["h0"].duties)
            agent.close()
            (tmp_path / "go").touch()
            exits = tmp_path / "h0/run/rank-0-g0.exit"
            await until(lambda: exits.exists() and exits.read_text().strip())
            agent = await cluster.start("h0", command)
            if then == "restarts":
                agent.close()
                await cluster.start("h0", command)
            elif then == "finishes":
                await agent.finish(60)

            def accounted():
                counted = sum(int(text.split()[0]) for text in skipped(cluster))
                return counted + len(cluster.found("sample "))

            await until(lambda: accounted() >= FLOOD_LINES and cluster.faults())
            assert accounted() == FLOOD_LINES
            assert then == "finishes" or not skipped(cluster)
            assert [(e.fault.cause, e.kind) for e in cluster.faults()] == [
                ("device", "ecc_uncorrectable")
            ]

    uvloop.run(scenario())


def test_an_ending_is_read_before_the_rest_however_far_behind_the_reader_is(tmp_path):
    async def scenario():
        path, first, rest = tmp_path / "log", [], []
        lines = [f"{number} {'.' * 1000}" for number in range(9000)]
        lines[4000] = "Traceback (most recent call last):"
        path.write_text("\n".join(lines))
        log = follow_module.FileFollower(path, lambda x, _: first.extend(x), follow_module.START)
        for stretch in log.read_ending():
            later = follow_module.FileFollower(path, lambda x, _: rest.extend(x), stretch)
            await until(lambda later=later: later.finished)
            later.close()
        log.close()
        assert (first[0], first[-1]) == (lines[4000], lines[-1]) and len(first) < 2200
        assert sorted(first + rest) == sorted(lines)

    uvloop.run(scenario())


def test_overwritten_kernel_records_are_counted_even_across_a_restart(tmp_path, monkeypatch):
    ring = []

    def open_device(path, sink, cursor, on_loss):
        """Like /dev/kmsg, it gives what the ring still holds, one record a read."""
        kernel, reader = socket.socketpair(type=socket.SOCK_SEQPACKET | socket.SOCK_NONBLOCK)
        for number in ring:
            kernel.send(b"6,%d,99,-;record\n" % number)
        devices.append(kernel)
        return KernelFollower(reader.detach(), sink, cursor)

    async def scenario():
        async with cluster_in(tmp_path) as cluster:
            ring[:] = [40, 41]
            agent = await cluster.start("s0")
            for number in (42, 50):
                devices[0].send(b"6,%d,99,-;record\n" % number)
            await until(lambda: len(cluster.found(";record")) == 2)
            agent.close()
            ring[:] = [151, 152]
            await cluster.start("s0")
            await until(lambda: len(cluster.found(";record")) == 4)
            assert skipped(cluster) == [f"{n} {host_module.OVERWRITTEN}" for n in (7, 100)]
            await until(lambda: sum(each.kind == LOG_GAP for each in cluster.events.values()) == 2)

    devices = []
    monkeypatch.setattr(host_module, "follow", open_device)
    uvloop.run(scenario())


@pytest.mark.parametrize("reported", [True, False], ids=["read twice", "never read"])
def test_a_record_from_before_a_release_does_not_convict_again(tmp_path, reported):
    async def scenario():
        async with cluster_in(tmp_path) as cluster:

            def log(text):
                with (tmp_path / "s0" / "kern.log").open("a") as file:
                    file.write(text)

            agent = await cluster.start("s0")
            cluster.tell("s0", orders())
            await until(lambda: cluster.beats["s0"].slot)
            if reported:
                log(f"{XID_79}\n")
                await until(cluster.faults)
            agent.close()
            log("[1.0] usb 1-1: new device\n" * 60_000 + f"{XID_79}\n[2.0] the last old line\n")

            await cluster.start("s0")
            cluster.tell("s0", orders(5, released={"s0": 5}))
            await until(lambda: cluster.found("last old line") and cluster.beats["s0"].slot == 5)
            await until(lambda: cluster.beats["s0"].healthy)
            assert {event.slot for event in cluster.faults()} == {1}
            log(f"{XID_79}\n")
            await until(lambda: any(event.slot == 5 for event in cluster.faults()))

    uvloop.run(scenario())


@pytest.mark.parametrize("rebooted", [True, False], ids=["after a reboot", "a first agent"])
def test_a_gpu_that_died_between_a_reboot_and_the_agents_start_counts(
    tmp_path, monkeypatch, rebooted
):
    def open_device(path, sink, cursor, on_loss):
        ours, theirs = socket.socketpair(type=socket.SOCK_SEQPACKET | socket.SOCK_NONBLOCK)
        devices.append(ours)
        for number, line in enumerate((PORT_DOWN, XID_79)):
            ours.send(f"3,{number},99,-;{line.partition('] ')[2]}\n".encode())
        return KernelFollower(theirs.detach(), sink, cursor)

    async def scenario():
        async with cluster_in(tmp_path) as cluster:
            if rebooted:
                (await cluster.start("s0")).close()
            monkeypatch.setattr(host_module, "boot_id", lambda: "the next")
            monkeypatch.setattr(host_module, "follow", open_device)
            await cluster.start("s0")
            cluster.tell("s0", orders())
            await until(lambda: cluster.beats["s0"].slot)
            assert (cluster.beats["s0"].broken, cluster.beats["s0"].unplugged) == (rebooted, False)

    devices = []
    uvloop.run(scenario())


def after_a_reboot(folder, monkeypatch, name, record, is_released=False):
    """Whether the host is then "broken", or to be "tested", or neither."""

    async def scenario():
        async with cluster_in(folder, logs=[folder / "monitor.log"]) as cluster:
            (log := folder / name).parent.mkdir(exist_ok=True)
            log.write_text("started\n")
            agent = await cluster.start("s0")
            cluster.tell("s0", orders())
            await until(lambda: cluster.beats["s0"].slot)
            agent.close()
            with log.open("a") as file:
                file.write(
                    f"{record}\n" + "Linux version 6.8\n" * ("kern" in name) + f"{PORT_DOWN}\n"
                )
            monkeypatch.setattr(host_module, "boot_id", lambda: "the next")
            agent = await cluster.start("s0")
            cluster.tell("s0", orders(2, released={"s0": 2} if is_released else {}))
            await until(lambda: cluster.beats["s0"].slot == 2)
            assert not cluster.beats["s0"].unplugged
            await agent.finish(60)
            if cluster.beats["s0"].broken:
                return "broken"
            return "tested" if UNDATED in (each.kind for each in cluster.events.values()) else ""

    return uvloop.run(scenario())


@pytest.mark.parametrize("name", ["monitor.log", "s0/kern.log"])
@pytest.mark.parametrize("is_released", [False, True])
def test_a_reboot_voids_no_unread_record_but_a_release_does(
    tmp_path, monkeypatch, name, is_released
):
    monkeypatch.setattr(psutil, "boot_time", lambda: time.time() - 60)
    dated = f"{datetime.fromtimestamp(psutil.boot_time() - 5).astimezone()} {XID_79}"
    found = after_a_reboot(tmp_path, monkeypatch, name, dated, is_released)
    assert (found == "broken") != is_released


@pytest.mark.parametrize("name", ["monitor.log", "s0/kern.log"])
@pytest.mark.parametrize("before_s", [120, 7200, 250 * 86400])
def test_a_record_from_long_before_the_boot_convicts_nobody(tmp_path, monkeypatch, name, before_s):
    monkeypatch.setattr(psutil, "boot_time", lambda: time.time() - 60)
    dated = f"{datetime.fromtimestamp(psutil.boot_time() - before_s)} {XID_79}"
    expected = {120: "broken", 7200: "tested"}.get(before_s, "")  # it may be of another zone
    assert after_a_reboot(tmp_path, monkeypatch, name, dated) == expected


def test_nor_does_it_get_its_host_tested_if_it_names_its_zone(tmp_path, monkeypatch):
    monkeypatch.setattr(psutil, "boot_time", lambda: time.time() - 60)
    dated = f"{datetime.fromtimestamp(psutil.boot_time() - 7200).astimezone()} {XID_79}"
    assert after_a_reboot(tmp_path, monkeypatch, "monitor.log", dated) == ""


@pytest.mark.parametrize("name", ["monitor.log", "s0/kern.log"])
@pytest.mark.parametrize(
    ("record", "counts"),
    [
        ("amdgpu 0000:3b:00.0: amdgpu: 2 uncorrectable hardware errors detected in umc", True),
        ("mce: [Hardware Error]: CPU 3: Machine Check Exception: 5 Bank 7", False),
    ],
)
def test_any_gpus_record_outlasts_a_reboot(tmp_path, monkeypatch, name, record, counts):
    monkeypatch.setattr(psutil, "boot_time", lambda: time.time() - 60)
    dated = f"{datetime.fromtimestamp(psutil.boot_time() - 5).isoformat()} s0 kernel: {record}"
    assert after_a_reboot(tmp_path, monkeypatch, name, dated) == "broken" * counts


@pytest.mark.parametrize("east_h", [-8, 0, 5.5])
@pytest.mark.parametrize("before_s", [-30, 7200])
def test_a_logs_last_line_shows_its_zone(tmp_path, monkeypatch, east_h, before_s):
    def dated(at_s, text):
        return f"{datetime.fromtimestamp(at_s + east_h * 3600)} {text}\n"

    async def scenario():
        return backlog(log, START, lambda line: "Xid" in line, lambda: None)[0]

    booted_s, log = time.time() - 60, tmp_path / "monitor.log"
    monkeypatch.setattr(psutil, "boot_time", lambda: booted_s)
    log.write_text(dated(booted_s - before_s, XID_79) + dated(time.time(), "all is well"))
    assert len(uvloop.run(scenario())) == (before_s < 0)


@pytest.mark.parametrize("east_h", [-2, 2])
def test_a_log_that_ends_with_no_date_keeps_its_new_record(tmp_path, monkeypatch, east_h):
    """A record from before a repair, in yet another zone, reads the same."""
    monkeypatch.setattr(psutil, "boot_time", lambda: time.time() - 60)
    dated = f"{datetime.fromtimestamp(psutil.boot_time() + east_h * 3600)} {XID_79}"
    assert after_a_reboot(tmp_path, monkeypatch, "monitor.log", dated) == "tested"


@pytest.mark.parametrize("why_not", ["it names its zone", "it was rotated since"])
def test_a_late_change_of_a_log_shows_no_zone(tmp_path, monkeypatch, why_not):
    async def scenario():
        with closing(FileFollower(log, print, None)) as earlier:
            cursor = earlier.cursor
        logged = datetime.fromtimestamp(time.time() - 3 * 3600)
        with log.open("a") as file:
            file.write(f"{logged.astimezone() if 'zone' in why_not else logged} {XID_79}\n")
        if "rotated" in why_not:
            shutil.copy(log, f"{log}.1")
            log.write_text("")
        return backlog(log, cursor, lambda line: "Xid" in line, lambda: None)[0]

    monkeypatch.setattr(psutil, "boot_time", lambda: time.time() - 60)
    (log := tmp_path / "monitor.log").write_text("started\n")
    assert uvloop.run(scenario()) == []


@pytest.mark.parametrize(
    ("gauge", "counts"), [("XID_ERRORS{%s} 79", True), ("ROW_REMAP_FAILURE{%s} 1", False)]
)
def test_a_reboot_resets_a_gauge_though_no_zero_is_shown(tmp_path, monkeypatch, gauge, counts):
    def scrape(text):
        with log.open("a") as file:
            file.write("DCGM_FI_DEV_" + gauge % 'gpu="0",Hostname="s0"' + f"\n{text}\n")

    async def scenario():
        async with cluster_in(tmp_path, logs=[log]) as cluster:
            agent = await cluster.start("s0")
            cluster.tell("s0", orders())
            await until(lambda: cluster.beats["s0"].slot)
            scrape("first")
            await until(cluster.faults)
            agent.close()
            monkeypatch.setattr(host_module, "boot_id", lambda: "the next")
            (await cluster.start("s0")).close()
            await cluster.start("s0")
            cluster.tell("s0", orders(5, released={"s0": 5}))
            await until(lambda: cluster.beats["s0"].slot == 5 and cluster.beats["s0"].healthy)
            scrape("second scrape")
            await until(lambda: cluster.found("second scrape"))
            assert any(event.slot == 5 for event in cluster.faults()) == counts

    (log := tmp_path / "dcgm.log").touch()
    uvloop.run(scenario())


@pytest.mark.parametrize("name", ["monitor.log", "s0/kern.log"])
@pytest.mark.parametrize("is_released", [False, True])
def test_an_undated_record_from_before_a_repair_convicts_nobody(
    tmp_path, monkeypatch, name, is_released
):
    assert after_a_reboot(tmp_path, monkeypatch, name, XID_79, is_released) == "tested"


def test_one_whose_place_in_the_log_is_after_the_boot_convicts(tmp_path, monkeypatch):
    lines = f"Linux version 6.8\n{XID_79}"
    assert after_a_reboot(tmp_path, monkeypatch, "monitor.log", lines) == "broken"


def test_a_log_that_was_rotated_out_of_its_folder_gets_its_host_tested(tmp_path):
    async def scenario():
        async with cluster_in(tmp_path, logs=[log]) as cluster:
            (await cluster.start("s0")).close()
            with log.open("a") as file:
                file.write(f"{XID_79}\n")
            log.rename(tmp_path / "elsewhere")
            log.write_text("started again\n")
            await cluster.start("s0")
            cluster.tell("s0", orders())
            await until(lambda: LOG_GAP in (each.kind for each in cluster.events.values()))
            assert not cluster.faults()

    (tmp_path / "log").mkdir()
    (log := tmp_path / "log/monitor.log").write_text("started\n")
    uvloop.run(scenario())


@pytest.mark.parametrize("agent_runs", [True, False], ids=["running", "with no agent"])
def test_a_job_goes_on_and_restarts_after_its_run_folder_is_removed(tmp_path, agent_runs):
    async def scenario():
        async with cluster_in(tmp_path) as cluster:
            agent, pids = await cluster.train()
            if not agent_runs:
                agent.close()
            shutil.rmtree(tmp_path / "h0" / "run")
            if not agent_runs:
                await cluster.start("h0")
            cluster.tell("h0", orders(2, View(number=1)))
            await until(lambda: {event.rank for event in cluster.found("has view 1")} == {0, 1})
            await until(lambda: cluster.beats["h0"].duties[0].phase == "training")
            assert not cluster.faults()

            shutil.rmtree(tmp_path / "h0" / "run")
            os.kill(pids[0], signal.SIGSEGV)
            await until(cluster.faults)
            assert [event.kind for event in cluster.faults()] == ["segfault"]
            cluster.tell("h0", orders(3, View(number=2, epoch=1, regroup=2, lineage=1)))
            await until(lambda: {event.rank for event in cluster.found("has view 2")} == {0, 1})
            await until(lambda: cluster.beats["h0"].duties[0].generation == 1)
            await until(lambda: cluster.beats["h0"].duties[0].phase == "training")
            assert not any(map(psutil.pid_exists, pids.values()))

    uvloop.run(scenario())


def test_ranks_are_watched_on_a_python_without_pidfd_open(tmp_path, monkeypatch):
    async def scenario():
        async with cluster_in(tmp_path) as cluster:
            _, pids = await cluster.train()
            os.kill(pids[1], signal.SIGKILL)
            await until(cluster.faults)
            assert cluster.faults()[0].fault.ranks == (1,)

    monkeypatch.delattr(os, "pidfd_open", raising=False)
    uvloop.run(scenario())


def test_a_later_job_counts_its_restarts_from_zero(tmp_path):
    async def scenario():
        async with cluster_in(tmp_path) as cluster:
            await cluster.start("h0", ("sh", "-c", "echo restart $TORCHELASTIC_RESTART_COUNT"))
            for count in (0, 1):
                view = View(number=count, epoch=4 + count, lineage=4 + count, first_epoch=4)
                cluster.tell("h0", orders(9 + count, view))
                await until(lambda count=count: len(cluster.found(f"restart {count}")) == 2)
            assert len(cluster.found("restart ")) == 4

    uvloop.run(scenario())
