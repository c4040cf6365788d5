from hypothesis import given
from hypothesis import strategies as st

from tests.longest_first import dealt


@given(st.lists(st.sampled_from([0, 0, 3, 40, 300])), st.integers(1, 12))
def test_every_test_is_run_once(seconds, workers):
    tests = list(range(len(seconds)))
    assert sorted(dealt(tests, seconds.__getitem__, workers)) == tests


def test_each_worker_begins_with_a_long_test_and_short_ones_keep_their_order():
    seconds = {"x": 90, "y": 50, "z": 30}
    assert "".join(dealt(list("abcdxyz"), lambda test: seconds.get(test, 0), 2)) == "xabyzcd"
