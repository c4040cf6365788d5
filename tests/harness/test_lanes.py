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
    ("name", "marker", "seconds", "cpu", "cores"),
    [
        ("tests/run/a", "job", 20, 9, 2),
        ("tests/run/a", "job", 80, 30, 3),
        ("tests/run/a", "job", 20, 30, 3),
        ("tests/run/a", "job", 20, 40, 4),
        ("tests/run/a", "job", 62, 157, 5),
        ("tests/run/a", "job", 20, 120, 6),
        ("tests/run/a", "job", 20, None, 3),
        ("tests/run/a", "job", None, None, 3),
        ("tests/run/a", None, None, None, 2),
        ("tests/harness/a", "processes", 20, 1, 3),
        ("tests/harness/a", "processes", 20, 59, 3),
    ],
)
def test_a_lane_is_as_wide_as_its_test_is_known_to_need(
    monkeypatch, name, marker, seconds, cpu, cores
):
    known = {lanes.DURATIONS: {name: seconds}, lanes.CPU: {name: cpu}}
    monkeypatch.setattr(lanes, "recorded", known.get)
    item = SimpleNamespace(nodeid=name, get_closest_marker=lambda each: each == marker)
    assert lanes.cores_for(item, 3) == cores
