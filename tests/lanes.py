"""`pytest --lanes CORES` runs tests that keep real time side by side, each with that many cores.

Each worker is pinned to cores of its own, so one test's load cannot make another's cluster late.
It also gets a network of its own where the user may make one. Elsewhere the workers share the
machine's, which is safe since every test claims its ports.
"""

import os
import shlex
import subprocess
import sys
from pathlib import Path

import pytest

# Slurm resolves its own name only if loopback has a second address.
LOOPBACK = "ip link set lo up && ip address add 127.0.0.2/8 dev lo"
OWN_NETWORK = ["unshare", "--net", "sh", "-c", f'{LOOPBACK} && exec "$@"', "sh"]

# Any other test is taken to keep real time, and so is one of these that starts processes.
UNTIMED = (
    *("tests/analyze/", "tests/attribution/", "tests/decider/", "tests/harness/", "tests/ledger/"),
    *("tests/policy/", "tests/rank/", "tests/recovery/", "tests/virtual/"),
)
TIMED = ("tests/policy/test_doctor_on_a_host.py",)


@pytest.hookimpl(tryfirst=True)
def pytest_collection_modifyitems(items):
    for item in items:
        starts_processes = any(map(item.get_closest_marker, ("processes", "job", "script")))
        if item.nodeid.startswith(UNTIMED) and not (
            starts_processes or item.nodeid.startswith(TIMED)
        ):
            item.add_marker("untimed")


def shares(cores, each):
    """Splits the cores among as many lanes as get `each` of them, and at least one."""
    lanes = max(1, len(cores) // each)
    return [cores[n * len(cores) // lanes : (n + 1) * len(cores) // lanes] for n in range(lanes)]


def lanes_of(config):
    return shares(sorted(os.sched_getaffinity(0)), config.getoption("lanes") or 1)


def pytest_addoption(parser):
    parser.addoption("--lanes", type=int, metavar="CORES", help="with -n auto: cores for each test")


@pytest.hookimpl(optionalhook=True, tryfirst=True)
def pytest_xdist_auto_num_workers(config):
    return len(lanes_of(config))


@pytest.hookimpl(optionalhook=True)
def pytest_xdist_setupnodes(config, specs):
    if not config.getoption("lanes"):
        return
    is_refused = subprocess.run([*OWN_NETWORK, "true"], capture_output=True).returncode
    for spec, cores in zip(specs, lanes_of(config), strict=True):
        # Linux shares a core among sessions, and thins a session's weight over all that it uses.
        pinned = ["setsid", "--wait", "taskset", "-c", ",".join(map(str, cores)), sys.executable]
        spec.python = shlex.join(pinned if is_refused else OWN_NETWORK + pinned)


@pytest.hookimpl(wrapper=True)
def pytest_runtest_makereport():
    """A failure comes with the machine's load, which tells a starved test from a race."""
    report = yield
    if report.failed:
        files = sorted(Path("/proc/pressure").glob("*"))
        lines = [f"{file.name}: {file.read_text().splitlines()[0]}" for file in files]
        report.sections.append(("Share of time spent waiting, in percent", "\n".join(lines)))
    return report
