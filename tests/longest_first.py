"""Starts the longest tests first, so that no stage ends with one worker busy and the rest idle.

`pytest --record-durations` brings tests/durations.json up to date for the tests that it runs.
A test that is not listed there counts as short.
"""

import json
from collections import Counter
from pathlib import Path

import pytest

DURATIONS = Path(__file__).with_name("durations.json")
LONG_S = 3  # shorter tests stay in their files' order, and so share their modules' fixtures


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
        known = json.loads(DURATIONS.read_text())
        items[:] = dealt(items, lambda item: known.get(item.nodeid, 0), worker["workercount"])


class Recorder:
    def __init__(self):
        self.seconds = Counter()

    def pytest_runtest_logreport(self, report):
        self.seconds[report.nodeid] += report.duration

    def pytest_sessionfinish(self):
        known = json.loads(DURATIONS.read_text()) | self.seconds
        long = {name: round(each) for name, each in known.items() if each >= LONG_S}
        DURATIONS.write_text(json.dumps(long, indent=0, sort_keys=True) + "\n")


def pytest_addoption(parser):
    parser.addoption("--record-durations", action="store_true", help=f"update {DURATIONS.name}")


def pytest_configure(config):
    if config.getoption("record_durations") and not hasattr(config, "workerinput"):
        config.pluginmanager.register(Recorder())
