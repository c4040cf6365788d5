"""One node's `run` command stalls, and its ranks do not. Its stand-in answers for it."""

import signal

import psutil
import pytest

from firstfault.cli.run.local import free_ports
from tests.run.conftest import needs_torch, script, until

pytestmark = [pytest.mark.job, needs_torch]

TRAIN = """
    import math, os, time, torch, firstfault.torch
    os.chdir(os.path.dirname(__file__))
    job = firstfault.torch.join("checkpoints")
    model, counts = torch.nn.Linear(2, 1), firstfault.torch.Counts(since=0, whole=0)
    job.track(model, torch.optim.SGD(model.parameters(), 0.01), counts)
    for step in job.steps(math.inf):
        with step:
            while (step.number, job.replica) == (20, 1) and not os.path.exists("stalled"):
                time.sleep(0.05)
            model(torch.ones(2)).sum().backward()
            time.sleep(0.1)
        if step.committed and (counts.since or len(step.members) < 3):
            counts.since += 1
            counts.whole += counts.since > 160 and len(step.members) == 3
            open("short", "w").close()
        if counts.since == 160:
            open("outlasted", "w").close()
        if counts.whole == 3:
            break
"""


def test_its_host_is_not_named_though_its_replica_sits_out(run, tmp_path):
    path, port = script(tmp_path, TRAIN), free_ports(1)
    flags = "--nnodes=3", f"--master-port={port}", "--elastic", "--collective-timeout=10"
    nodes = [run(*flags, f"--node-rank={number}", path) for number in range(3)]
    until((tmp_path / "short").exists)
    nodes[1].process.send_signal(signal.SIGSTOP)
    (tmp_path / "stalled").touch()
    until((tmp_path / "outlasted").exists)
    children = psutil.Process(nodes[1].process.pid).children(recursive=True)
    nodes[1].process.send_signal(signal.SIGCONT)

    assert not nodes[0].told("Verdict")
    assert [node.wait() for node in nodes] == [0, 0, 0] and not nodes[0].told("Verdict")
    until(lambda: not any(child.is_running() for child in children))
