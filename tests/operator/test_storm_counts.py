"""Counting a storm by its batches gives what counting each event would."""

import random
from collections import Counter

import pytest

from firstfault.evidence.batch import seal
from firstfault.evidence.events import ERROR_ROLES, Event
from firstfault.job.topology import Topology
from firstfault.job.view import View
from firstfault.records import Reading
from firstfault.report import storms
from firstfault.report.history import Course
from firstfault.report.spans import Clocks
from firstfault.store.reader import EvidenceReader
from firstfault.store.segments import Segments
from tests.attribution.scene import Scene

S = 10**9
LINES = [("symptom", "abort"), ("hardware", "port_down"), ("benign", "other")]


def storm(rng, hosts=6, batches=20):
    for host in (f"h{number}" for number in range(hosts)):
        seq = 0
        for second in range(batches):
            events = []
            for _ in range(rng.randint(1, 5)):
                seq, at_ns = seq + 1, int((second + rng.uniform(-1, 1)) * S)
                epoch = int(bool(events) and rng.random() < 0.02)
                events.append(
                    Event(host, 7, "bulk", seq, seq, 0, at_ns, epoch, 0, *rng.choice(LINES), "")
                )
            yield events


def stored(folder, batches):
    Segments(folder / "bulk-0", 600, 1 << 20, 60).append([seal(each) for each in batches])
    return EvidenceReader(folder)


@pytest.mark.parametrize("seed", range(20))
def test_whatever_the_clocks_and_the_troubles_ends(tmp_path, seed):
    rng = random.Random(seed)
    set_back = (Reading(7, 0, 2.0), Reading(7, rng.randint(1, 50), -3.0, 1))
    course = Course(
        Topology(Scene().job), View(), rng.randint(0, 9) * S, Clocks({"h1": 1.5}, {"h2": set_back}),
        planned_wall_ns=rng.choice([None, 8 * S]), over_ns=rng.choice([None, 9 * S, 14 * S]),
        roots=("h3",), stopped_ranks=rng.random() < 0.7,
    )  # fmt: skip
    batches = list(storm(rng))
    counted = Counter()
    for batch, during, kinds in storms.errors(stored(tmp_path, batches), course):
        counted.update({(batch.host, during, kind): count for kind, count in kinds.items()})
    errors = (event for events in batches for event in events if event.role in ERROR_ROLES)
    assert counted == Counter((e.host, course.spans(e), f"{e.role}/{e.kind}") for e in errors)


def test_only_batches_at_the_troubles_edges_are_opened(tmp_path, monkeypatch):
    opened = []
    monkeypatch.setattr(storms, "events_of", lambda batch: opened.append(batch) or [])
    course = Course(Topology(Scene().job), View(), 50 * S, Clocks({}, {}))
    batches = list(storm(random.Random(0), batches=200))
    assert list(storms.errors(stored(tmp_path, batches), course))
    assert 0 < len(opened) < len(batches) / 10
