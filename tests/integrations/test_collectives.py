"""No collective of a framework's script may pass in a world of one."""

import json
import subprocess
import sys
from functools import cache
from pathlib import Path

import pytest

pytest.importorskip("torch")

REAL = {"barrier", "monitored_barrier", "broadcast"}


@cache
def printed():
    script = Path(__file__).with_name("every_collective.py")
    return subprocess.check_output([sys.executable, script])


def test_a_barrier_before_the_trainer_is_made_waits_for_the_other_replicas():
    assert json.loads(printed())["before the trainer"] == {"barrier": "met"}


def test_every_collective_by_any_import_meets_the_other_replicas_or_is_refused():
    found = json.loads(printed())
    assert set(found.pop("framework").values()) == {"alone"}
    assert found.pop("before the trainer")["barrier"] == "met"
    assert len(found["dist"]) > 20 and len(found["nn"]) > 8
    for way, outcomes in found.items():
        real = REAL | {"broadcast_object_list"} if way == "dist" else REAL
        assert outcomes == {name: "met" if name in real else "refused" for name in outcomes}, way
