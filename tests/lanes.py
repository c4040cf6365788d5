"""`pytest --lanes CORES` runs tests that keep real time side by side, each with that many cores.

Each test takes cores of its own from the machine's, so its load cannot make another's cluster late.
One that is known to do little work takes two, and one that would crowd its lane up to twice as many.
Each worker also gets a network of its own where the user may make one. Elsewhere the workers share
the machine's, which is safe since every test claims its ports.
"""

import fcntl
import math
import os
import shlex
import subprocess
import sys
import tempfile
import time
from contextlib import ExitStack, suppress
from pathlib import Path

import psutil
import pytest

from tests.longest_first import CPU, DURATIONS, recorded

NARROW = 2
LIGHT = 1.0  # cores, on average
BURST_S = 10  # of CPU time, which four PyTorches take as they start, however idle they are later
HEADROOM = 1.75  # a lane's cores, over those that its test keeps busy on average
# The simulator packs its processes by the cores that it has, and the scripts are written for three.
WIDE = ("tests/harness/", "tests/bugs/", "tests/bench/", "tests/audit/")

# Slurm resolves its own name only if loopback has a second address.
LOOPBACK = "ip link set lo up && ip address add 127.0.0.2/8 dev lo"
OWN_NETWORK = ["unshare", "--net", "sh", "-c", f'{LOOPBACK} && exec "$@"', "sh"]

# Any other test is taken to keep real time, and so is one of these that starts processes.
UNTIMED = (
    *("tests/analyze/", "tests/attribution/", "tests/decider/", "tests/harness/", "tests/ledger/"),
    *("tests/policy/", "tests/rank/", "tests/recovery/", "tests/virtual/"),
)
TIMED = ("tests/policy/test_doctor_on_a_host.py",)


def starts_processes(item):
    return any(map(item.get_closest_marker, ("processes", "job", "script")))


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    for item in items:
        if item.nodeid.startswith(UNTIMED) and not (
            starts_processes(item) or item.nodeid.startswith(TIMED)
        ):
            item.add_marker("untimed")


def cores_for(item, usual):
    seconds, cpu = (recorded(file).get(item.nodeid) for file in (DURATIONS, CPU))
    if item.nodeid.startswith(WIDE):
        return usual
    if seconds is None:
        return usual if starts_processes(item) else min(NARROW, usual)
    if cpu is None:
        return usual
    if cpu < min(LIGHT * seconds, BURST_S):
        return min(NARROW, usual)
    return min(max(usual, math.ceil(HEADROOM * cpu / seconds)), 2 * usual)


class Lane:
    """The cores that one worker holds. Each is a locked file, so a worker that dies frees them."""

    def __init__(self, folder, cores):
        self.folder, self.cores = Path(folder), cores
        self.held, self.locks = [], ExitStack()

    def take(self, count):
        """One worker gathers at a time, so that a wide test is not passed over."""
        with (self.folder / "turn").open("w") as turn:
            fcntl.flock(turn, fcntl.LOCK_EX)
            while True:
                for core in self.cores:
                    if core not in self.held and self._lock(core) and len(self.held) == count:
                        return
                time.sleep(0.02)

    def _lock(self, core):
        file = (self.folder / str(core)).open("w")
        try:
            fcntl.flock(file, fcntl.LOCK_EX | fcntl.LOCK_NB)
        except BlockingIOError:
            file.close()
            return False
        self.held.append(core)
        self.locks.callback(file.close)
        self.locks.callback(fcntl.flock, file, fcntl.LOCK_UN)  # a forked child shares the lock
        return True

    def leave(self):
        self.locks.close()
        self.held = []


def move_to(cores):
    """Moves this process, and what its fixtures keep running."""
    for process in (psutil.Process(), *psutil.Process().children(recursive=True)):
        with suppress(psutil.Error):
            for thread in process.threads():
                with suppress(ProcessLookupError):
                    os.sched_setaffinity(thread.id, cores)


class Driver:
    def __init__(self, folder, width):
        self.lane = Lane(folder, sorted(os.sched_getaffinity(0)))
        self.width = width

    def width_of(self, item):
        return min(cores_for(item, self.width), len(self.lane.cores))

    @pytest.hookimpl(wrapper=True, tryfirst=True)
    def pytest_runtest_protocol(self, item, nextitem):
        if not self.lane.held:
            self.lane.take(self.width_of(item))
            move_to(self.lane.held)
        try:
            return (yield)
        finally:
            is_short = nextitem and nextitem.nodeid not in recorded(DURATIONS)
            if not (is_short and self.width_of(nextitem) == len(self.lane.held)):
                self.lane.leave()


def pytest_addoption(parser):
    parser.addoption("--lanes", type=int, metavar="CORES", help="with -n auto: cores for each test")


def pytest_configure(config):
    if folder := getattr(config, "workerinput", {}).get("lanes"):
        config.pluginmanager.register(Driver(folder, config.getoption("lanes")))


@pytest.hookimpl(optionalhook=True, tryfirst=True)
def pytest_xdist_auto_num_workers(config):
    return max(1, len(os.sched_getaffinity(0)) // min(NARROW, config.getoption("lanes") or 1))


FOLDER = pytest.StashKey[str]()


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_setupnodes(config, specs):
    if not config.getoption("lanes"):
        return
    folder = tempfile.TemporaryDirectory(prefix="lanes-")
    config.add_cleanup(folder.cleanup)
    config.stash[FOLDER] = folder.name
    is_refused = subprocess.run([*OWN_NETWORK, "true"], capture_output=True).returncode
    # Linux shares a core among sessions, and thins a session's weight over all that it uses.
    python = ["setsid", "--wait", sys.executable]
    for spec in specs:
        spec.python = shlex.join(python if is_refused else OWN_NETWORK + python)


@pytest.hookimpl(optionalhook=True)
def pytest_configure_node(node):
    node.workerinput["lanes"] = node.config.stash.get(FOLDER, None)


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport():
    """A failure comes with the machine's load, which tells a starved test from a race."""
    report = yield
    if report.failed:
        files = sorted(Path("/proc/pressure").glob("*"))
        lines = [f"{file.name}: {file.read_text().splitlines()[0]}" for file in files]
        report.sections.append(("Share of time spent waiting, in percent", "\n".join(lines)))
    return report
