import threading
from types import SimpleNamespace

import pytest

from tests import lanes


def test_no_core_is_in_two_lanes_and_a_wide_test_waits_for_enough(tmp_path):
    first, second, wide = (lanes.Lane(tmp_path, [0, 1, 2, 3, 4]) for _ in range(3))
    first.take(2)
    second.take(2)
    waiting = threading.Thread(target=wide.take, args=[3])
    waiting.start()
    waiting.join(0.2)
    assert waiting.is_alive() and (first.held, second.held) == ([0, 1], [2, 3])
    first.leave()
    waiting.join()
    assert sorted(wide.held) == [0, 1, 4]
    second.leave()
    wide.leave()


@pytest.mark.parametrize(
    ("name", "marker", "seconds", "cpu", "is_light"),
    [
        ("tests/run/a", "job", 20, 10, True),
        ("tests/run/a", "job", 20, 30, False),
        ("tests/run/a", "job", 20, None, False),
        ("tests/run/a", "job", None, None, False),
        ("tests/run/a", None, None, None, True),
        ("tests/harness/a", "processes", 20, 1, False),
    ],
)
def test_only_a_test_known_to_be_light_gets_fewer_cores(
    monkeypatch, name, marker, seconds, cpu, is_light
):
    known = {lanes.DURATIONS: {name: seconds}, lanes.CPU: {name: cpu}}
    monkeypatch.setattr(lanes, "recorded", known.get)
    item = SimpleNamespace(nodeid=name, get_closest_marker=lambda each: each == marker)
    assert lanes.is_light(item) == is_light
