"""Operations that bypass PyTorch's dispatcher, beside some that are watched."""

import pytest

from tests.run.conftest import needs_torch, script

pytestmark = [pytest.mark.job, needs_torch]

# Neighbours meet in shared memory and spin for each other, as a custom kernel does.
OWN_KERNEL = """
import datetime, mmap, sys, time, torch, torch.distributed as dist
dist.init_process_group("gloo", timeout=datetime.timedelta(seconds=20))
rank = dist.get_rank()
with open(sys.argv[1], "r+b") as file:
    flags = mmap.mmap(file.fileno(), 0)
for step in range(1, 20):
    time.sleep(600 if (rank, step) == (3, 10) else 0.1)
    flags[rank] = step
    while flags[rank ^ 1] < step:
        pass
    dist.all_reduce(torch.ones(1))
"""


def test_a_rank_that_waits_in_an_operation_that_is_not_watched_is_not_named(run, tmp_path):
    (flags := tmp_path / "flags").write_bytes(bytes(6))
    job = run("--local-hosts=6", script(tmp_path, OWN_KERNEL), str(flags))
    job.wait()
    assert not [each for each in job.told("Verdict: attributed") if "node2" in each]
    assert job.told("Verdict: attributed node3")
