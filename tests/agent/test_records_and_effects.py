"""A record explains, and an effect convicts: real PyTorch jobs, each host with its own kernel log."""

import pytest

from firstfault.cli.run.local import free_ports
from tests.run import conftest
from tests.run.conftest import needs_torch, script, until

run = conftest.run  # the fixture

pytestmark = [pytest.mark.job, needs_torch]

JOB = """
import os, resource, sys, time, torch, torch.distributed as dist

def kernel(*lines):
    with open(sys.argv[1], "a") as log:
        log.write("".join(line + "\\n" for line in lines))

def stall(here):
    '''Gloo's two threads never come back here, so later operations are enqueued and never run.'''
    time.sleep(0 if here else 1)
    for work in [dist.all_reduce(torch.ones(1), async_op=True) for _ in range(2)]:
        kept.append(work.get_future().then(lambda _: time.sleep(3600 if here else 0)))
    time.sleep(2 if here else 1)

resource.setrlimit(resource.RLIMIT_CORE, (0, 0))
XID = "NVRM: Xid (PCI:0000:3b:00): "
kept = []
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
LOST_GPU = """
        stall(here)
        if here:
            kernel(XID + "119, pid=4100200, name=NvmlTaskRunner, Timeout after 45s of waiting")
"""
LOST_CABLE = """
        stall(here)
        if here:
            kernel("mlx5_core 0000:5e:00.0 ens5f0np0: Link down")
"""
NVLINK_DOMAIN = """
        dist.barrier()
        fatal = "149, NETIR_LINK_DOWN Fatal XC0 i0 Link 09 (0x004525c6 0x00000000)"
        kernel(XID + (fatal if here else "145, RLW_SRC_TRACK Nonfatal XC1 i0 Link 12 (0x040988e2)"))
        print("  what():  CUDA error: uncorrectable NVLink error detected during the execution", flush=True)
        os.abort()
"""
EVERYWHERE = """
        import ctypes
        ctypes.string_at(0)
"""


def start(run, folder, trouble, nodes, *flags):
    """Returns the first node's command, which prints the verdicts."""
    path, port = script(folder, JOB.format(trouble=trouble)), free_ports(50)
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


@pytest.mark.parametrize(
    ("trouble", "words"), [(LOST_GPU, "hardware"), (LOST_CABLE, "port")], ids=["gpu", "cable"]
)
def test_a_record_explains_an_operation_that_all_have_entered(run, tmp_path, trouble, words):
    verdict = first_verdict(start(run, tmp_path, trouble, 3, "--collective-timeout=8"))
    assert "attributed node1:" in verdict and words in verdict


def test_of_ranks_that_die_alike_only_the_one_with_a_fatal_record_is_named(run, tmp_path):
    job = start(run, tmp_path, NVLINK_DOMAIN, 3)
    assert job.wait() == 1
    (verdict,) = job.told("Verdict")
    assert "attributed node1:" in verdict


def test_ranks_that_die_alike_with_no_record_name_nobody(run, tmp_path):
    assert "unattributed" in first_verdict(start(run, tmp_path, EVERYWHERE, 3))
