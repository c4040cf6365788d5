"""Jobs of one user, on one port: side by side, one after another, and started again by hand."""

import os
import signal
import socket
import time
from contextlib import ExitStack

import psutil
import pytest

from firstfault.cli.run.local import free_ports
from firstfault.config.cluster import load_config
from firstfault.job.view import MASTER_PORTS
from tests.run.conftest import needs_torch, script, until

pytestmark = pytest.mark.job

# It says which cluster it is in.
WAITS = """
import os, sys, time, tomllib
with open(os.environ["FIRSTFAULT_CONFIG"], "rb") as file:
    cluster = tomllib.load(file)["coordinator"][0]["port"]
print(f"rank {os.environ['RANK']} trains as pid {os.getpid()} in {cluster}")
while not os.path.exists(f"{__file__}.{sys.argv[1]}"):
    time.sleep(0.05)
"""


@pytest.fixture
def node(run, tmp_path):
    path, port = script(tmp_path, WAITS), free_ports(1)

    def start(number, job, *flags):
        place = f"--node-rank={number}", f"--master-port={port}"
        if number is None:
            place = (f"--rdzv-endpoint=localhost:{port}",)
        return run("--nnodes=2", *place, *flags, path, job)

    start.finish = lambda job: (tmp_path / f"train.py.{job}").touch()
    return start


def cluster_of(command):
    until(lambda: "trains as" in command.output or command.process.poll() is not None)
    return command.output.partition("trains as")[2].split()[3]


def test_a_nodes_next_command_waits_for_the_next_job(node):
    first = [node(0, "A"), node(1, "A")]
    until(lambda: first[1].pids(1))
    early = node(1, "B")
    until(lambda: early.told("another job is using port") or early.process.poll() is not None)
    node.finish("A")
    assert [each.wait() for each in first] == [0, 0]
    assert early.process.poll() is None and not early.pids(1)

    node.finish("B")
    second = [node(0, "B"), early]
    assert [each.wait() for each in second] == [0, 0]
    assert second[0].pids(0) and early.pids(1)


def test_jobs_with_different_ids_share_an_endpoint_and_nothing_else(node):
    commands = []
    for job in "ABAB":
        commands.append(node(None, job, f"--rdzv-id={job}"))
        until(commands[-1].told)
    a, b, other_a, other_b = map(cluster_of, commands)
    assert a == other_a != b == other_b
    node.finish("A")
    node.finish("B")
    assert [each.wait() for each in commands] == [0] * 4


def test_a_second_job_on_the_port_is_refused_and_the_first_trains_on(node):
    first = [node(0, "A"), node(1, "A")]
    until(lambda: first[1].pids(1))
    flags = "--nproc-per-node=2", "--rdzv-conf=join_timeout=3"
    second = [node(number, "B", *flags) for number in (0, 1)]
    assert [each.wait() for each in second] == [1, 1]
    assert all("another job is using port" in each.output for each in second)
    node.finish("A")
    assert [each.wait() for each in first] == [0, 0] and not first[0].told("Verdict")


def test_a_node_of_another_shape_is_refused_and_leaves_its_place_free(node):
    head, odd = node(0, "A"), node(1, "A", "--nproc-per-node=2")
    assert odd.wait() == 1 and "--nproc-per-node is 2 here, but 1" in odd.output
    node.finish("A")
    assert [node(1, "A").wait(), head.wait()] == [0, 0]


def test_a_job_is_started_again_one_node_at_a_time(node):
    old = [node(0, "old"), node(1, "old")]
    until(lambda: old[0].pids(0) and old[1].pids(1))
    old[0].process.terminate()
    old[0].wait()
    head = node(0, "new")
    until(head.told)
    time.sleep(5)  # in which the old node's agent could reach a coordinator at the old address
    old[1].process.terminate()
    old[1].wait()
    node.finish("new")
    assert [node(1, "new").wait(), head.wait()] == [0, 0]


def test_a_node_whose_command_is_killed_is_not_waited_for(node):
    head, other = node(0, "A"), node(1, "A")
    until(lambda: head.pids(0) and other.pids(1))
    other.process.send_signal(signal.SIGSTOP)  # so that it cannot tell of its rank's end
    node.finish("A")
    other.end()
    assert head.wait() == 1 and head.told("giving up")


def test_a_command_that_replaces_a_killed_one_adopts_its_rank(node):
    head, killed = node(0, "A", "--max-restarts=1"), node(1, "A")
    (pid,) = until(lambda: killed.pids(1))
    try:
        killed.process.kill()
        killed.wait()
        successor = node(1, "A")
        until(lambda: len(psutil.Process(successor.process.pid).net_connections("udp")) == 2)
    finally:
        node.finish("A")
    assert [head.wait(), successor.wait()] == [0, 0]
    assert not head.told("Verdict") and set(successor.pids(1)) <= {pid}


@needs_torch
def test_a_taken_port_uses_no_restart_and_blames_no_host(run, tmp_path):
    with socket.create_server(("127.0.0.1", 0)) as other:
        flags = "--local-hosts=2", "--max-restarts=3", f"--master-port={other.getsockname()[1]}"
        job = run(*flags, script(tmp_path, "import time\ntime.sleep(600)"))
        assert job.wait() == 1
    assert job.told("the job has failed: the ranks cannot meet on port")
    assert not job.told("Verdict") and not job.told("Plan")


@needs_torch
@pytest.mark.parametrize("taken", [2, MASTER_PORTS])
def test_a_restart_that_finds_its_port_taken_takes_the_next_and_counts_once(run, tmp_path, taken):
    text = f"""
        import os, time, torch.distributed as dist
        dist.init_process_group("gloo")
        life = os.environ["TORCHELASTIC_RESTART_COUNT"]
        print("life", life, "met")
        while not os.path.exists("{tmp_path}/go"):
            time.sleep(0.05)
        assert life == "2" or dist.get_rank() == 0
        dist.barrier()
        """
    first = free_ports(1)
    flags = "--local-hosts=2", "--max-restarts=2", f"--master-port={first}"
    job = run(*flags, script(tmp_path, text))
    until(lambda: job.output.count("life 0 met") == 2)
    row = load_config(next(job.folder.glob("*/firstfault.toml"))).agent.master_port
    with ExitStack() as others:
        for life in range(1, taken + 1):
            others.enter_context(socket.create_server(("", row + life % MASTER_PORTS)))
        (tmp_path / "go").touch()
        status = job.wait()
    if taken == MASTER_PORTS:
        assert status == 1 and job.told("the job has failed: the ranks cannot meet on port")
    else:
        assert status == 0 and job.output.count("life 2 met") == 2
    assert not job.told("Verdict: attributed node0")


def test_the_coordinator_imports_nothing_from_the_launch_folder(run, tmp_path):
    (tmp_path / "statistics.py").write_text("open('ran', 'w')")
    program = "-P", "-m", "firstfault"  # as the installed command is
    job = run(script(tmp_path, ""), program=program, cwd=tmp_path)
    assert job.wait() == 0 and "ran" not in os.listdir(tmp_path)
