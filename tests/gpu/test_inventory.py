"""On a real driver: the agent tells a process that uses a GPU from one that does not."""

import subprocess
import sys
from pathlib import Path

import pytest

from firstfault.agent.shell.inventory import HostInventory

torch = pytest.importorskip("torch")
LISTED = sorted(path.name for path in Path("/proc/driver/nvidia/gpus").glob("*"))
pytestmark = pytest.mark.skipif(
    not torch.cuda.is_available() or len(LISTED) != 1, reason="needs a driver that lists one GPU"
)

HOLDER = "import sys, torch; held = torch.ones(1, device=sys.argv[1]); print(flush=True); input()"


@pytest.mark.parametrize(("device", "use"), [("cuda", "used"), ("cpu", "unused")])
def test_a_gpu_is_used_only_by_a_rank_that_has_opened_it(device, use):
    command = [sys.executable, "-c", HOLDER, device]
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE) as rank:
        rank.stdout.readline()
        as_in_an_xid = LISTED[0].partition(".")[0]
        assert HostInventory(lambda: {rank.pid}).device(as_in_an_xid) == use
