"""Real processes that hold files, beside a made-up /proc/driver and /sys."""

import os
import subprocess
import sys
from contextlib import ExitStack

import psutil
import pytest

from firstfault.agent.shell.inventory import HostInventory

HOLDER = "import sys; held = [open(p) for p in sys.argv[1:]]; print(flush=True); sys.stdin.read()"
GPUS = {"0000:17:00.0": 2, "0000:3b:00.0": 0, "0000:9d:00.0": 1}


@pytest.fixture
def start(tmp_path):
    """Starts a process that holds these files of /dev open, under a wrapper."""
    with ExitStack() as stack:

        def holding(*names):
            paths = [tmp_path / "dev" / name for name in names]
            for path in paths:
                path.parent.mkdir(parents=True, exist_ok=True)
                path.touch()
            command = ["sh", "-c", '"$@"; true', "sh", sys.executable, "-c", HOLDER, *paths]
            child = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            stack.enter_context(child).stdout.readline()
            return child.pid

        yield holding


@pytest.fixture
def root(tmp_path):
    for address, minor in GPUS.items():
        folder = tmp_path / "proc/driver/nvidia/gpus" / address
        folder.mkdir(parents=True)
        (folder / "information").write_text(f"Model: \t\t H100\nDevice Minor: \t {minor}\n")
    for number in (0, 1):
        adapter = tmp_path / f"sys/bus/pci/devices/0000:a3:00.{number}"
        (adapter / "infiniband").mkdir(parents=True)
        verbs = tmp_path / f"sys/class/infiniband_verbs/uverbs{number}"
        verbs.mkdir(parents=True)
        (verbs / "device").symlink_to(adapter)
    return tmp_path


def test_a_process_is_the_jobs_by_descent_and_anothers_only_under_its_own_name(start):
    rank, stranger = start(), start()
    inventory = HostInventory(lambda: {rank})
    (child,) = psutil.Process(rank).children()
    assert inventory.process(rank, "") == inventory.process(child.pid, "") == "used"
    assert inventory.process(stranger, "sh") == "unused"
    assert inventory.process(stranger, "tritonserver") == "unknown"
    assert inventory.process(os.getpid() + (1 << 40), "python3") == "unknown"


def test_a_gpu_is_the_jobs_if_a_rank_holds_it(root, start):
    ranks = {start("nvidia0", "nvidiactl"), start("nvidia1")}
    inventory = HostInventory(lambda: ranks, root)
    asked = ["0000:3b:00", "00000000:9D:00.0", "1", "0000:17:00", "0", "0000:55:00", "7", ""]
    assert list(map(inventory.device, asked)) == ["used"] * 3 + ["unused"] * 2 + ["unknown"] * 3


@pytest.mark.parametrize(("count", "use"), [(3, "used"), (2, "unused")])
def test_gpus_that_every_rank_opens_are_surely_used_only_with_a_rank_each(root, start, count, use):
    ranks = {start("nvidia0", "nvidia1", "nvidia2") for _ in range(count)}
    assert HostInventory(lambda: ranks, root).device("0000:17:00") == use


def test_an_adapter_is_the_jobs_if_a_rank_holds_it(root, start):
    ranks = {start("infiniband/uverbs0")}
    inventory = HostInventory(lambda: ranks, root)
    asked = ["0000:a3:00.0", "0000:a3:00.1", "0000:a4:00.0"]
    assert list(map(inventory.device, asked)) == ["used", "unused", "unknown"]
