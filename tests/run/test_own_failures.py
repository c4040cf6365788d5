"""When `firstfault run` itself goes wrong, a healthy job goes on, and no rank is left behind."""

import os
import socket
import subprocess
import sys

import psutil
import pytest

from firstfault.agent.shell import store_server
from tests.run.conftest import PATIENCE_S, needs_torch, script, until

pytestmark = pytest.mark.job

TRAINS = """
import os, time
print(f"rank {os.environ['RANK']} trains as pid {os.getpid()}")
while not os.path.exists(__file__ + ".enough"):
    time.sleep(0.05)
"""


def with_a_bug(patch):
    return "-c", f"import os, time\n{patch}\nfrom firstfault.cli.main import main\nmain()"


def running(path):
    psutil.process_iter.cache_clear()  # or else it skips a pid that has been used again
    found = psutil.process_iter(["cmdline"])
    return [process for process in found if str(path) in (process.info["cmdline"] or ())]


def test_a_coordinator_that_dies_is_started_again_and_the_job_finishes(run, tmp_path):
    job = run(script(tmp_path, TRAINS))
    until(lambda: job.pids(0))
    children = psutil.Process(job.process.pid).children()
    (coordinator,) = [child for child in children if "coordinator" in child.cmdline()]

    coordinator.kill()
    until(lambda: job.told("the coordinator was ended by signal 9; starting it again"))
    (tmp_path / "train.py.enough").touch()

    assert job.wait() == 0
    assert len(job.pids(0)) == 1 and not job.told("Verdict")


def test_an_agent_that_fails_once_is_started_again_and_the_job_finishes(run, tmp_path):
    bug = f"""
from firstfault.agent.shell.host import HostAgent
plain = HostAgent.apply
def apply(agent, step):
    if os.path.exists("{tmp_path}/fail"):
        os.remove("{tmp_path}/fail")
        import asyncio
        asyncio.get_running_loop().call_soon(lambda: 1 / 0)
    plain(agent, step)
HostAgent.apply = apply
"""
    job = run("--local-hosts=2", script(tmp_path, TRAINS), program=with_a_bug(bug))
    until(lambda: job.pids(0) and job.pids(1))

    (tmp_path / "fail").touch()
    until(lambda: job.told("an agent failed (ZeroDivisionError"))
    (tmp_path / "train.py.enough").touch()

    assert job.wait() == 0
    assert len(job.pids(0) + job.pids(1)) == 2 and not job.told("Verdict")


def test_an_agent_that_can_never_follow_a_rank_ends_the_run_and_leaves_none(run, tmp_path):
    bug = """
from firstfault.agent.shell.spawn import Pid
def fail(_):
    raise NotImplementedError("no way to wait")
Pid.open = fail
"""
    path = script(tmp_path, TRAINS)
    job = run("--nproc-per-node=2", path, program=with_a_bug(bug))

    assert job.wait() == 1
    assert "no way to wait" in job.output
    until(lambda: not running(path))


@needs_torch
def test_the_store_outlives_rank_0_and_its_agent_while_it_has_a_client(tmp_path):
    from torch.distributed import TCPStore

    (tmp_path / "pid").touch()
    with socket.create_server(("127.0.0.1", 0)) as listener:
        ended, end = os.pipe()
        descriptors = listener.fileno(), ended
        command = [sys.executable, "-P", store_server.__file__, *map(str, descriptors)]
        server = subprocess.Popen(
            [*command, tmp_path / "pid", tmp_path / "no bell"], pass_fds=descriptors
        )
        client = TCPStore("127.0.0.1", listener.getsockname()[1])
    try:
        os.close(end)
        os.close(ended)
        with pytest.raises(subprocess.TimeoutExpired):
            server.wait(3)
        assert client.add("steps", 1) == 1
        del client
        assert server.wait(PATIENCE_S) == 0
    finally:
        server.kill()


@pytest.mark.job
@pytest.mark.xfail(strict=True, reason="ranks run as their agent's user")
def test_a_script_cannot_read_its_hosts_key(run):
    job = run("--no-python", "sh", "-c", 'cat "${FIRSTFAULT_CONFIG%/*}"/credentials/host/*')
    job.wait()
    assert "PRIVATE KEY" not in job.output
