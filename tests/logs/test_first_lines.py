"""A process's first lines may be read by several threads, as posts to a new coordinator are."""

import importlib
import threading
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

reading = importlib.import_module("firstfault.evidence.logs.classify")


def test_no_two_threads_build_the_classifier_at_once(monkeypatch):
    build, both, met = reading.Classifier, threading.Barrier(2), []

    def wait_for_the_other_and_build():
        with suppress(threading.BrokenBarrierError):
            met.append(both.wait(timeout=0.5))
        return build()

    monkeypatch.setattr(reading, "Classifier", wait_for_the_other_and_build)
    reading._default.cache_clear()
    with ThreadPoolExecutor(2) as threads:
        read = list(threads.map(reading.classify, ["NVRM: Xid (PCI:0000:3b:00): 79, pid=0"] * 2))
    assert not met and [each.role for each in read] == ["hardware"] * 2
