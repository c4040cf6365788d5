"""Which real processes are the job's."""

import os
import subprocess
import sys
from contextlib import ExitStack

import psutil
import pytest

from firstfault.agent.shell.inventory import HostInventory

HOLDER = "import sys; print(flush=True); sys.stdin.read()"


@pytest.fixture
def start():
    """Starts a process under a wrapper."""
    with ExitStack() as stack:

        def wrapped():
            command = ["sh", "-c", '"$@"; true', "sh", sys.executable, "-c", HOLDER]
            child = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE)
            stack.enter_context(child).stdout.readline()
            return child.pid

        yield wrapped


def test_a_process_is_the_jobs_by_descent_and_anothers_only_under_its_own_name(start):
    rank, stranger = start(), start()
    inventory = HostInventory(lambda: {(0, 0): rank})
    (child,) = psutil.Process(rank).children()
    assert inventory.process(rank, "") == inventory.process(child.pid, "") == "used"
    assert inventory.process(stranger, "sh") == "unused"
    assert inventory.process(stranger, "tritonserver") == "unknown"
    assert inventory.process(os.getpid() + (1 << 40), "python3") == "unknown"
