"""A record explains, and an effect convicts: real PyTorch jobs, each host with its own kernel log."""

import secrets

import pytest

from tests.run import conftest
from tests.run.conftest import needs_torch, script, until

run = conftest.run  # the fixture

pytestmark = [pytest.mark.job, needs_torch]

JOB = """
import os, resource, sys, time, torch, torch.distributed as dist

def kernel(*lines):
    with open(sys.argv[1], "a") as log:
        log.write("".join(line + "\\n" for line in lines))

resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
XID = "NVRM: Xid (PCI:0000:3b:00): "
dist.init_process_group("gloo")
here = dist.get_rank() == 1
for step in range(20):
    dist.all_reduce(torch.ones(1))
    time.sleep(0.1)
    if step == 5:
{trouble}
dist.destroy_process_group()
"""
OTHERS_DEVICES = """
        if here:
            kernel(
                "mlx5_core 0000:a3:00.0: poll_health:825:(pid 0): device's health compromised",
                XID + "79, pid='<unknown>', name=<unknown>, GPU has fallen off the bus.",
            )
"""


def start(run, folder, trouble, nodes, *flags):
    """Returns the first node's command, which prints the verdicts."""
    path, port = script(folder, JOB.format(trouble=trouble)), 20_000 + 50 * secrets.randbelow(180)
    runs = []
    for node in range(nodes):
        (log := folder / f"kernel{node}.log").touch()
        place = f"--nnodes={nodes} --node-rank={node} --master-port={port}".split()
        place = place if nodes > 1 else ["--standalone"]
        runs.append(run(*place, *flags, "--kernel-log", log, path, log))
    return runs[0]


def first_verdict(job):
    return until(lambda: job.told("Verdict"))[0]


@pytest.mark.parametrize(("nodes", "ranks"), [(1, 2), (2, 1)])
def test_a_dead_device_that_no_rank_needs_ends_no_job(run, tmp_path, nodes, ranks):
    job = start(run, tmp_path, OTHERS_DEVICES, nodes, f"--nproc-per-node={ranks}")
    assert (job.wait(), job.told("Verdict")) == (0, [])


def test_a_record_of_a_ranks_own_gpu_needs_no_effect(run, tmp_path, monkeypatch):
    monkeypatch.setenv("FIRSTFAULT_GPU", "0000:3b:00.0")
    verdict = first_verdict(start(run, tmp_path, OTHERS_DEVICES, 2))
    assert "attributed node1:" in verdict and "gpu_off_bus" in verdict
