"""`pytest --shake` hunts for races: it slows every sync, and takes cores away at random.

It is for use outside CI, on a new test of real processes. It needs root and gcc. A failure is a
lead: either the test assumes an order that nothing enforces, or the product does.
"""

import os
import random
import subprocess
import sys
import time

import pytest

STOP_S = (0.2, 0.8)
MEAN_GAP_S = 6
SLOW_SYNC = """
#include <stdlib.h>
#include <sys/syscall.h>
#include <unistd.h>
static int slowly(long call, int fd) { usleep(5000 + random() % 45000); return syscall(call, fd); }
int fsync(int fd) { return slowly(SYS_fsync, fd); }
int fdatasync(int fd) { return slowly(SYS_fdatasync, fd); }
"""


def pytest_addoption(parser):
    parser.addoption("--shake", action="store_true", help="slow syncs, and stop cores at random")


@pytest.fixture(scope="session", autouse=True)
def shaking(request, tmp_path_factory):
    if not request.config.getoption("shake"):
        yield
        return
    library = tmp_path_factory.mktemp("shake") / "slow_sync.so"
    build = ["gcc", "-shared", "-fPIC", "-x", "c", "-", "-o", library]
    subprocess.run(build, input=SLOW_SYNC, text=True, check=True)
    thief = subprocess.Popen([sys.executable, __file__])
    os.sched_setscheduler(
        thief.pid, os.SCHED_FIFO, os.sched_param(os.sched_get_priority_max(os.SCHED_FIFO))
    )
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("LD_PRELOAD", str(library))
        yield
    thief.kill()
    thief.wait()


def steal_cores():
    """As a hypervisor does. Signals would wake the processes that a test has paused."""
    parent = os.getppid()
    while os.getppid() == parent:
        time.sleep(random.expovariate(1 / MEAN_GAP_S))
        os.sched_setaffinity(0, [random.choice(sorted(os.sched_getaffinity(parent)))])
        until = time.monotonic() + random.uniform(*STOP_S)
        while time.monotonic() < until:
            pass


if __name__ == "__main__":
    steal_cores()
