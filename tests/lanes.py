"""`pytest --lanes CORES` runs tests of real processes side by side, each with that many cores.

Each worker is pinned to cores of its own, so one test's load cannot make another's cluster late.
It also gets a network of its own where the user may make one. Elsewhere the workers share the
machine's, which is safe since every test claims its ports.
"""

import os
import shlex
import subprocess
import sys

import pytest

# Slurm resolves its own name only if loopback has a second address.
LOOPBACK = "ip link set lo up && ip address add 127.0.0.2/8 dev lo"
OWN_NETWORK = ["unshare", "--net", "sh", "-c", f'{LOOPBACK} && exec "$@"', "sh"]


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
        pinned = ["taskset", "-c", ",".join(map(str, cores)), sys.executable]
        spec.python = shlex.join(pinned if is_refused else OWN_NETWORK + pinned)
