"""Counting a repeat without reading it leaves the same notes as reading it."""

import random

import pytest

from firstfault.analyze.read.logfile import Log, condense
from firstfault.analyze.read.repeats import Repeats
from firstfault.analyze.read.who import NOBODY, Labels
from firstfault.evidence.logs.classify import Classifier
from tests.analyze.collected import INCIDENTS
from tests.analyze.wrapped import COLLECTORS, STORIES


def notes(lines):
    log, classifier = Log("job.out", {}, NOBODY), Classifier()
    condense(lines, log, classifier, Labels(classifier.labels))
    return log


@pytest.mark.parametrize("seed", range(12))
def test_shortcuts_change_no_note(seed, monkeypatch):
    rng = random.Random(seed)
    made = [make()[0] for make in rng.sample(list(INCIDENTS.values()), 6)]
    made += [COLLECTORS["tee"](*make()[:2]) for make in rng.sample(list(STORIES.values()), 3)]
    sample = [line for files in made for lines in files.values() for line in lines]
    starts = rng.choices(range(len(sample)), k=1500)
    lines = [line for start in starts for line in sample[start : start + 5]]
    with_shortcuts = notes(lines)
    monkeypatch.setattr(Repeats, "remember", lambda *arguments: None)
    monkeypatch.setattr(Repeats, "ignore", lambda *arguments: None)
    assert with_shortcuts == notes(lines)
