"""When `firstfault run` itself goes wrong, a healthy job goes on, and no rank is left behind."""

import os
import shutil
import signal
import socket
import subprocess
import sys

import psutil
import pytest

from firstfault.agent.shell import store_server
from firstfault.cli.run import local
from firstfault.cli.run.local import free_ports
from firstfault.config.cluster import load_config
from firstfault.config.writing import dump_toml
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


@pytest.mark.parametrize("nodes", [1, 2])
@pytest.mark.parametrize("fails", [False, True])
def test_a_job_whose_folder_is_removed_ends_as_its_ranks_do(run, tmp_path, nodes, fails):
    flags = f"--nnodes={nodes}", "--nproc-per-node=2", f"--master-port={free_ports(1)}"
    path = script(tmp_path, TRAINS)
    jobs = [run(*flags, f"--node-rank={node}", path) for node in range(nodes)]
    until(lambda: all(jobs[rank // 2].pids(rank) for rank in range(2 * nodes)))

    for number, job in enumerate(jobs):
        next(job.folder.glob("firstfault-*")).rename(tmp_path / f"gone{number}")
        shutil.rmtree(tmp_path / f"gone{number}")
    until(
        lambda: jobs[0].told("the run's folder was removed") or jobs[0].process.poll() is not None
    )
    if fails:
        os.kill(jobs[-1].pids(2 * nodes - 1)[0], signal.SIGKILL)
    else:
        (tmp_path / "train.py.enough").touch()

    assert [job.wait() for job in jobs] == [int(fails)] * nodes
    assert all(bool(job.told("giving up: a rank has failed")) == fails for job in jobs)
    until(lambda: not running(path))


def test_a_job_whose_ledger_is_removed_still_ends(run, tmp_path):
    job = run(script(tmp_path, TRAINS))
    until(lambda: job.pids(0))
    next(job.folder.glob("*/data")).rename(tmp_path / "gone")
    shutil.rmtree(tmp_path / "gone")
    until(lambda: job.told("the run's folder was removed"))
    (tmp_path / "train.py.enough").touch()
    assert job.wait() == 0


def test_a_ledger_that_is_removed_before_the_first_look_at_it_is_missed(tmp_path):
    job = {"ranks_per_host": 1, "hosts": ["h0"], "spares": []}
    (config := tmp_path / "firstfault.toml").write_text(dump_toml(local.tables(job, None, {})))
    data = load_config(config).coordinator(local.COORDINATOR).data
    with local.coordinator(config, tmp_path / "coordinator.log") as own:
        until((data / "ledger.log").exists)
        data.rename(tmp_path / "gone")
        shutil.rmtree(tmp_path / "gone")
        assert own.has_lost_its_folder


def test_an_agent_that_cannot_start_again_ends_no_rank(run, tmp_path):
    bug = f"""
import asyncio
from firstfault.agent.shell.host import HostAgent
from firstfault.cli.run import session
session.AGENT_FAILURES_S = 6.0
plain_apply, plain_start = HostAgent.apply, HostAgent._start
def apply(agent, step):
    if os.path.exists("{tmp_path}/fail"):
        asyncio.get_running_loop().call_soon(lambda: 1 / 0)
    plain_apply(agent, step)
HostAgent.apply = apply
HostAgent._start = lambda agent: 1 / 0 if os.path.exists("{tmp_path}/fail") else plain_start(agent)
"""
    job = run(script(tmp_path, TRAINS), program=with_a_bug(bug))
    until(lambda: job.pids(0))

    (tmp_path / "fail").touch()
    until(lambda: len(job.told("an agent failed")) > 3 or job.process.poll() is not None)
    (tmp_path / "fail").unlink()
    (tmp_path / "train.py.enough").touch()

    assert job.wait() == 0
    assert len(job.pids(0)) == 1


def test_a_sites_token_is_not_sent_to_the_runs_own_coordinator(run, monkeypatch):
    monkeypatch.setenv("FIRSTFAULT_TOKEN", "of-the-site")
    assert run("--no-python", "true").wait() == 0


def test_a_reader_that_stalls_holds_up_no_one_who_logs():
    code = """
from firstfault.logfmt import log_to_stderr
log_to_stderr()
import structlog
for _ in range(20_000):
    structlog.get_logger().info("x" * 100)
"""
    with subprocess.Popen([sys.executable, "-c", code], stderr=subprocess.PIPE) as process:
        try:
            assert process.wait(PATIENCE_S) == 0
        finally:
            process.kill()
        assert b"event=xxx" in process.stderr.readline()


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
