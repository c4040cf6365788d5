"""No process that was paused as it removed or replaced a file can wake beside a successor."""

import asyncio
import shutil
import signal
import socket
from pathlib import Path

import psutil
import pytest
import uvloop

from firstfault.agent.shell import sentry, stand_in
from firstfault.agent.shell.host import HostAgent
from firstfault.agent.shell.launch import Subprocesses
from firstfault.agent.shell.setup import Paths
from tests.agent.test_host import cluster_in
from tests.wire.waiting import until


@pytest.mark.parametrize("removed", ["nothing", "the lock", "both folders"])
def test_no_agent_starts_beside_one_that_may_yet_remove_a_ranks_files(tmp_path, removed):
    """The first runs no callback while the second tries, just as if it were paused."""

    async def scenario():
        async with cluster_in(tmp_path) as cluster:
            paths = (await cluster.train())[0]._paths
            if removed == "the lock":
                (paths.state / "lock").unlink()
            for folder in (paths.state, paths.run) if removed == "both folders" else ():
                shutil.rmtree(folder)
            before = set(paths.run.glob("rank-*"))
            second = HostAgent(cluster.config, "h0", paths, Subprocesses(cluster.config, ["true"]))
            with pytest.raises(OSError, match=r"another agent|in use"):
                await second.start()
            assert set(paths.run.glob("rank-*")) == before

    uvloop.run(scenario())


def test_a_paused_sentry_is_ended_before_the_next_agent_reads_its_file(tmp_path):
    paths = Paths(tmp_path / "state", tmp_path / "run", None)
    paths.create()

    def sentries(shell):
        return [each for each in shell.children() if sentry.__file__ in each.cmdline()[:4]]

    async def scenario():
        with socket.socket(type=socket.SOCK_DGRAM) as probes:
            posted = stand_in.post(Path("none.toml"), "h0", paths, probes.fileno())
        await until(lambda: sentries(psutil.Process(posted.pid)))
        (paused,) = sentries(psutil.Process(posted.pid))
        paused.suspend()
        await asyncio.to_thread(stand_in.relieve, paths)
        try:
            assert posted.wait(60) == -signal.SIGKILL
            assert not paused.is_running() or paused.status() == psutil.STATUS_ZOMBIE
        except psutil.NoSuchProcess:
            pass

    uvloop.run(scenario())
