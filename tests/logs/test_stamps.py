import pytest

from firstfault.evidence.logs.stamps import wall


@pytest.mark.parametrize(
    ("eve", "day"),
    [("Feb 28", "Mar 01"), ("Feb 28", "Feb 29"), ("Feb 29", "Mar 01"), ("Dec 31", "Jan 01")],
)
def test_midnight_takes_no_time_in_any_year(eve, day):
    before, after = wall(f"{eve} 23:59:00"), wall(f"{day} 00:01:00")
    assert (after.since(before), before.since(after)) == (120, -120)
