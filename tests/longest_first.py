"""Starts the longest tests first, so that no stage ends with one worker busy and the rest idle.

`pytest --record-durations` brings tests/durations.json and tests/cpu.json up to date for the tests
that it runs. A test that is not listed counts as short. It needs root, since only a control group
counts the CPU time of processes that are killed or orphaned.
"""

import json
import os
from collections import Counter
from functools import cache
from pathlib import Path

import psutil
import pytest

DURATIONS = Path(__file__).with_name("durations.json")
CPU = DURATIONS.with_name("cpu.json")
LONG_S = 3  # shorter tests stay in their files' order, and so share their modules' fixtures


@cache
def recorded(file):
    return json.loads(file.read_text())


def dealt(tests, seconds_of, workers):
    """xdist gives each worker an equal run of the list, and an idle one steals another's tail.

    So each run begins with its share of the long tests, the longest first.
    """
    sizes = [(len(tests) + worker) // workers for worker in range(workers)]
    runs, loads = [[] for _ in sizes], [0] * workers
    for test in sorted(filter(seconds_of, tests), key=seconds_of, reverse=True):
        with_room = (each for each in range(workers) if len(runs[each]) < sizes[each])
        worker = min(with_room, key=loads.__getitem__)
        runs[worker].append(test)
        loads[worker] += seconds_of(test)
    short = (test for test in tests if not seconds_of(test))
    for run, size in zip(runs, sizes, strict=True):
        run += [next(short) for _ in range(size - len(run))]
    return [test for run in runs for test in run]


@pytest.hookimpl(trylast=True)
def pytest_collection_modifyitems(config, items):
    if worker := getattr(config, "workerinput", None):
        known = recorded(DURATIONS)
        items[:] = dealt(items, lambda item: known.get(item.nodeid, 0), worker["workercount"])


class Meter:
    """Counts the CPU time of this process, and of all that it starts."""

    def __init__(self):
        mounts = psutil.disk_partitions(all=True)
        root = next(each.mountpoint for each in mounts if each.fstype == "cgroup2")
        own = Path("/proc/self/cgroup").read_text().rpartition("0::/")[2].strip()
        self.group = Path(root, own, f"pytest-{os.getpid()}")
        self.group.mkdir()
        (self.group / "cgroup.procs").write_text("0")
        self.last = self.read()

    def read(self):
        counts = dict(map(str.split, (self.group / "cpu.stat").read_text().splitlines()))
        return int(counts["usage_usec"]) / 1e6

    @pytest.hookimpl(wrapper=True)
    def pytest_runtest_makereport(self):
        report, now = (yield), self.read()
        report.cpu_s, self.last = now - self.last, now
        return report

    def pytest_collection_finish(self):
        self.last = self.read()

    def pytest_unconfigure(self):
        for pid in (self.group / "cgroup.procs").read_text().split():
            (self.group.parent / "cgroup.procs").write_text(pid)
        self.group.rmdir()


class Recorder:
    def __init__(self):
        self.seconds, self.cpu = Counter(), Counter()

    def pytest_runtest_logreport(self, report):
        self.seconds[report.nodeid] += report.duration
        if "untimed" not in report.keywords:
            self.cpu[report.nodeid] += getattr(report, "cpu_s", 0)

    def pytest_sessionfinish(self):
        seconds = recorded(DURATIONS) | self.seconds
        for file, known in (DURATIONS, seconds), (CPU, recorded(CPU) | self.cpu):
            long = {key: round(known[key]) for key in known if seconds.get(key, 0) >= LONG_S}
            file.write_text(json.dumps(long, indent=0, sort_keys=True) + "\n")


def pytest_addoption(parser):
    parser.addoption("--record-durations", action="store_true", help=f"update {DURATIONS.name}")


def pytest_configure(config):
    if not config.getoption("record_durations"):
        return
    is_worker = hasattr(config, "workerinput")
    if not is_worker:
        config.pluginmanager.register(Recorder())
    if is_worker or not config.getoption("numprocesses"):
        config.pluginmanager.register(Meter())
