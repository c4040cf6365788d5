"""Real PyTorch jobs under `firstfault run`, which write to their own kernel log."""

import pytest

from tests.run import conftest
from tests.run.conftest import needs_torch, script, until

run = conftest.run  # the fixture

pytestmark = [pytest.mark.job, needs_torch]

JOB = """
import os, subprocess, sys, time, torch, torch.distributed as dist

def kernel(*lines):
    with open(sys.argv[1], "a") as log:
        log.write("".join(line + "\\n" for line in lines))

XID = "3,1,5,-;NVRM: Xid (PCI:0000:3b:00): "
ECC = "CUDA error: uncorrectable ECC error encountered"
dist.init_process_group("gloo")
for step in range(20):
    dist.all_reduce(torch.zeros(1))
    time.sleep(0.1)
    if dist.get_rank() == 1:
{trouble}
dist.destroy_process_group()
"""
ALARMS = """
        if step == 2:
            print(f"RuntimeError: {ECC}", "They say row remapping failed.", sep="\\n")
            kernel(
                "[482113.604417] mlx5_core 0000:a3:00.1 ens7f1np1: Link down",
                '30,1,5,-;systemd[1]: Started an alert for "GPU has fallen off the bus".',
                XID + "94, pid=1, name=tritonserver, Contained: SM (0x1). RST: No, D-RST: No",
                XID + "154, GPU recovery action changed from 0x0 (None) to 0x4 (Drain and Reset)",
            )
        time.sleep(4 if step == 18 else 0.5)
"""
OWN_CHILD = """
        if step == 2:
            child = subprocess.Popen(["sleep", "60"])
            kernel(XID + f"94, pid={child.pid}, name=sleep, Contained: SM (0x1). RST: No")
            child.wait()
"""
FLOOD = """
        if step == 2:
            print(("." * 100 + "\\n") * 100_000)
            raise RuntimeError(ECC)
"""


def start(run, folder, trouble, *flags):
    (log := folder / "kern.log").touch()
    return run(*flags, "--kernel-log", log, script(folder, JOB.format(trouble=trouble)), log)


def test_alarms_that_are_not_the_jobs_do_not_end_it(run, tmp_path):
    """By its one long step, the port has been down for about the stall limit of 10 s."""
    job = start(run, tmp_path, ALARMS, "--local-hosts=2", "--collective-timeout=10")
    assert job.wait() == 0 and not job.told("Verdict")


@pytest.mark.parametrize(
    ("trouble", "kind"),
    [(OWN_CHILD, "ecc_contained"), (FLOOD, "ecc_uncorrectable")],
    ids=["child", "flood"],
)
def test_the_jobs_own_hardware_fault_convicts_its_host_alone(run, tmp_path, trouble, kind):
    job = start(run, tmp_path, trouble, "--local-hosts=2")
    assert job.wait() == 1
    (verdict,) = job.told("Verdict")
    assert "attributed node1:" in verdict and kind in verdict


ELASTIC = """
import os, sys, time, torch, firstfault.torch
job = firstfault.torch.join(sys.argv[1])
model = torch.nn.Linear(4, 4)
job.track(model, torch.optim.SGD(model.parameters(), lr=0.1))
for step in job.steps(8):
    with step:
        model(torch.ones(4)).sum().backward()
        if step.number == 3 and job.rank == 1 and os.environ["TORCHELASTIC_RESTART_COUNT"] == "0":
            sys.exit(0)
"""


def test_an_elastic_rank_that_exits_early_with_status_0_is_named(run, tmp_path):
    job = run("--elastic", "--local-hosts=2", script(tmp_path, ELASTIC), tmp_path / "checkpoints")
    until(lambda: "status 0 before the job's last step" in job.output or job.process.poll() == 0)
    assert "attributed node1:" in job.told("Verdict")[0]
