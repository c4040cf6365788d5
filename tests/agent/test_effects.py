"""Each of the core's effects is carried out, tried again, or ends the agent."""

import asyncio
import errno
import hashlib
import os
import socket
import subprocess
import sys

import psutil
import pytest
import uvloop
from msgspec.structs import replace

from firstfault.agent.core.contract import Memory
from firstfault.agent.shell import rendezvous, spool
from firstfault.agent.shell.health import HealthCheck
from firstfault.agent.shell.rank_processes import RankProcesses
from firstfault.agent.shell.setup import Paths, Seams
from firstfault.config.cluster import AgentTable, load_config
from firstfault.job.view import View
from firstfault.rank import run_folder
from tests.agent.driver import XID_79, orders
from tests.agent.test_host import cluster_in
from tests.wire.waiting import until

RESTARTED = View(number=2, epoch=1, regroup=2, lineage=1)


def no_room(*_, **__):
    raise OSError(errno.ENOSPC, os.strerror(errno.ENOSPC))


def test_a_full_run_folder_holds_up_no_stop_and_only_delays_a_start(tmp_path, monkeypatch):
    async def scenario():
        async with cluster_in(tmp_path) as cluster:
            _, pids = await cluster.train()
            with monkeypatch.context() as full:
                full.setattr(run_folder, "replace_file", no_room)
                cluster.tell("h0", orders(2, RESTARTED))
                await until(lambda: not any(map(psutil.pid_exists, pids.values())))
                await until(lambda: [d.generation for d in cluster.beats["h0"].duties] == [1])
                assert not list((tmp_path / "h0/run").glob("*-g1.pid"))
            await until(lambda: len(cluster.found("has view 2")) == 2)
            assert not cluster.faults()

    uvloop.run(scenario())


def test_an_effect_that_fails_is_not_taken_for_a_connections_trouble(tmp_path, monkeypatch):
    async def scenario():
        told = []
        asyncio.get_running_loop().set_exception_handler(lambda _, context: told.append(context))
        async with cluster_in(tmp_path) as cluster:
            await cluster.train()
            monkeypatch.setattr(RankProcesses, "stop", no_room)
            cluster.tell("h0", orders(2, RESTARTED))
            await until(lambda: told)
            assert not isinstance(told[0]["exception"], OSError)

    uvloop.run(scenario())


def test_a_memory_that_cannot_be_replaced_is_not_left_for_a_successor(tmp_path, monkeypatch):
    kept = spool.Spool(tmp_path)
    kept.remember(Memory(slot=1), sync=True)
    monkeypatch.setattr(spool, "write_file", no_room)
    kept.remember(Memory(slot=2), sync=True)
    assert kept.memory() is None
    kept.close()


def test_a_memory_that_a_power_loss_has_emptied_gives_way_to_the_last_synced(tmp_path):
    kept = spool.Spool(tmp_path)
    kept.remember(Memory(slot=1), sync=True)
    kept.remember(Memory(slot=2), sync=False)
    assert kept.memory().slot == 2
    (tmp_path / "memory").write_bytes(b"")
    assert kept.memory().slot == 1
    kept.close()


def test_a_code_file_that_is_replaced_is_read_again(tmp_path):
    async def scenario():
        (code := tmp_path / "version").write_text("1")
        async with cluster_in(tmp_path, code_file=str(code)) as cluster:
            await cluster.start("h0")
            code.write_text("22")
            await until(lambda: cluster.beats["h0"].code == hashlib.sha256(b"22").hexdigest())

    uvloop.run(scenario())


@pytest.mark.parametrize("rotated", [False, True])
def test_an_idle_host_reads_what_was_logged_while_it_had_no_agent(tmp_path, rotated):
    async def scenario():
        async with cluster_in(tmp_path) as cluster:
            (log := tmp_path / "h0/kern.log").parent.mkdir()
            log.touch()
            (await cluster.start("h0")).close()
            kept = spool.Spool(tmp_path / "h0/state")
            kept.add(replace(kept.bookmarks, at_s=kept.bookmarks.at_s - 3600 * (not rotated)))
            kept.close()
            log.write_text(f"{XID_79}\n")
            if rotated:
                log.rename(f"{log}.1")
                log.write_text("and then this\n")
            await cluster.start("h0")
            await until(
                lambda: cluster.found("Xid") and (not rotated or cluster.found("then this"))
            )

    uvloop.run(scenario())


def test_the_agent_of_one_job_starts_no_rank_of_another(tmp_path):
    async def scenario():
        async with cluster_in(tmp_path) as cluster:
            await cluster.start("h0", seams=Seams(one_job_from=5))
            later = View(number=9, epoch=1, regroup=9, lineage=1)
            cluster.tell("h0", replace(orders(2, View(number=7)), begun=1))  # from a laggard
            cluster.tell("h0", replace(orders(5), begun=5))
            await until(lambda: len(cluster.found("has view 0")) == 2)
            cluster.tell("h0", replace(orders(7, later), begun=7))
            cluster.tell("h0", replace(orders(6, View(number=1)), begun=5))
            await until(lambda: len(cluster.found("has view 1")) == 2)
            assert not cluster.found("has view 7") and not cluster.found("has view 9")

    uvloop.run(scenario())


def test_every_spelling_of_the_files_path_gives_one_run_folder(tmp_path, monkeypatch):
    (site := tmp_path / "site").mkdir()
    (site / "firstfault.toml").write_text('[[coordinator]]\nname = "c0"\n')
    (tmp_path / "link").symlink_to(site)
    monkeypatch.chdir(site)
    folders = site, site / "../site", tmp_path / "link", type(site)()
    assert len({Paths.of(load_config(f / "firstfault.toml"), "h0").run for f in folders}) == 1


def test_users_who_share_a_data_folder_each_have_their_own_in_it(tmp_path, monkeypatch):
    (tmp_path / "firstfault.toml").write_text('[[coordinator]]\nname = "c0"\n[agent]\ndata = "."')
    (tmp_path / "h0").mkdir()
    tmp_path.chmod(0o1777)
    config = load_config(tmp_path / "firstfault.toml")
    first = Paths.of(config, "h0")
    monkeypatch.setattr(os, "geteuid", lambda: os.getuid() + 1)
    second = Paths.of(config, "h0")
    assert first.state == tmp_path / "h0" != second.state and first.run != second.run


def test_a_log_line_that_cannot_be_written_ends_nothing():
    code = "from firstfault.logfmt import log_to_stderr as f; f(); import structlog as s; s.get_logger().error('x')"
    with open("/dev/full", "wb") as full:
        assert subprocess.run([sys.executable, "-c", code], stderr=full).returncode == 0


def test_a_stores_port_is_kept_from_other_connections():
    with socket.create_server(("", 0)) as free:
        port = free.getsockname()[1]
    with rendezvous.reserving(port):
        with socket.socket() as other, pytest.raises(OSError, match="in use"):
            other.bind(("", port))
        socket.create_server(("", port)).close()


def test_a_host_whose_own_name_means_loopback_answers_on_every_interface(tmp_path):
    async def scenario():
        async with cluster_in(tmp_path, secure=True) as cluster:
            network = cluster.config.network
            port = network.probe_address("h0").port
            # A name for 127.0.0.1 that needs no name service, and is not an address.
            network.addresses["h0"] = f"LOCALHOST:{port}"
            await cluster.start("h0")
            assert ("0.0.0.0", port) in [
                each.laddr for each in psutil.Process().net_connections("udp")
            ]

    uvloop.run(scenario())


def test_an_agent_that_leaves_for_good_removes_the_run_folder_under_its_lock(tmp_path, monkeypatch):
    """If it were paused after giving the lock up, the folder could be the next agent's."""

    def remove(folder, ignore_errors):
        with pytest.raises(spool.StateError, match="another agent"):
            spool.Spool(agent._paths.state)
        removed.append(folder)

    async def scenario():
        nonlocal agent
        async with cluster_in(tmp_path) as cluster:
            agent, _ = await cluster.train()
            with monkeypatch.context() as watched:
                watched.setattr("shutil.rmtree", remove)
                agent.close(for_good=True)
            await cluster.start("h0")

    agent, removed = None, []
    uvloop.run(scenario())
    assert removed == [tmp_path / "h0/run"]


def test_adopting_a_rank_does_not_write_back_what_was_read_of_it(tmp_path):
    """A stand-in adopts with no lock, so the name may be a later rank's by the time it writes."""

    async def scenario():
        async with cluster_in(tmp_path) as cluster:
            agent, _ = await cluster.train()
            records = {path: path.stat().st_mtime_ns for path in tmp_path.glob("h0/run/*.pid")}
            agent.close()
            await asyncio.sleep(0.05)
            await cluster.start("h0")
            assert records and records == {path: path.stat().st_mtime_ns for path in records}

    uvloop.run(scenario())


def test_a_health_check_that_cannot_be_killed_fails_and_is_repeated(monkeypatch):
    def refuse(*_):
        raise PermissionError(errno.EPERM, "it runs as another user")

    async def scenario():
        table = AgentTable(
            health_check=["sleep", "0.3"], health_timeout_s=0.1, health_interval_s=0.1
        )
        check = HealthCheck(table, results.append)
        check.set_idle(True)
        await until(lambda: len(results) > 1)
        check.set_idle(False)
        await asyncio.sleep(0.5)

    results = []
    monkeypatch.setattr(os, "killpg", refuse)
    uvloop.run(scenario())
    assert set(results) == {"it took over 0.1 s"}


def test_a_heartbeat_tells_the_hosts_time(tmp_path):
    async def scenario():
        async with cluster_in(tmp_path) as cluster:
            await cluster.train()
            first = cluster.beats["h0"]
            await until(lambda: cluster.beats["h0"].wall_ns > first.wall_ns > 0)

    uvloop.run(scenario())
