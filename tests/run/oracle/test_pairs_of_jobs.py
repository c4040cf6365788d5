"""Two jobs on one port. Every rank must meet its own job's other rank."""

import subprocess

import pytest

from firstfault.cli.run.local import free_ports
from tests.run.conftest import PATIENCE_S, needs_torch, script
from tests.run.oracle.table import LEAVE
from tests.run.oracle.test_against_torchrun import FIRSTFAULT, TORCHRUN

pytestmark = [pytest.mark.job, needs_torch]

MEETS = """
import glob, sys, time, torch.distributed as dist
dist.init_process_group("gloo")
dist.all_gather_object(met := [None, None], sys.argv[1])
open(f"met {sys.argv[1]}{dist.get_rank()} {''.join(met)}", "w").close()
while len(glob.glob("met *")) < int(sys.argv[2]):
    time.sleep(0.05)
"""


@pytest.fixture
def finish(tmp_path):
    def finish(*commands):
        script(tmp_path, MEETS + LEAVE)
        started = [subprocess.Popen(command, cwd=tmp_path) for command in commands]
        try:
            assert [each.wait(2 * PATIENCE_S) for each in started] == [0] * len(started)
        finally:
            for each in started:
                each.terminate()
        met = sorted(path.name for path in tmp_path.glob("met *"))
        assert met == ["met A0 AA", "met A1 AA", "met B0 BB", "met B1 BB"]

    return finish


def test_jobs_run_back_to_back(finish):
    flags = "--nnodes=2", f"--master-port={free_ports(1)}", "--log-dir=logs"
    both = "sh", "-c", '"$@" train.py A 2 && exec "$@" train.py B 4', "sh", *FIRSTFAULT, *flags
    finish(*((*both, f"--node-rank={node}") for node in (0, 1)))


@pytest.mark.parametrize("launcher", [TORCHRUN, FIRSTFAULT], ids=["torchrun", "firstfault"])
def test_jobs_with_their_own_ids_share_an_endpoint(launcher, finish):
    flags = "--nnodes=2", "--rdzv-backend=c10d", f"--rdzv-endpoint=127.0.0.1:{free_ports(1)}"
    flags += "--local-addr=127.0.0.1", "--log-dir=logs"
    if (
        launcher == TORCHRUN
    ):  # one that served the endpoint would fail the other job by ending first
        from torch.distributed import TCPStore

        endpoint = TCPStore("127.0.0.1", 0, is_master=True, wait_for_workers=False)
        flags += f"--rdzv-endpoint=127.0.0.1:{endpoint.port}", "--rdzv-conf=is_host=0"
    finish(*((*launcher, *flags, f"--rdzv-id={job}", "train.py", job, "4") for job in "ABAB"))
