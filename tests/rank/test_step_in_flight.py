"""A plan replaces replica 1 once its twin holds the sum of both their gradients."""

import pytest

from firstfault.rank.driver.regroup import Claim, Mark, decide


@pytest.mark.xfail(
    strict=True, reason="it may have been applied and saved, out of the survivor's sight"
)
def test_a_replaced_replicas_gradient_does_not_count_in_the_step_in_flight():
    survivor = Claim(
        replica=0, regroups=(0,), at=Mark(5, 5), held=6, fresh=True, attempts=0, since=0,
        stop=False, laps=0, trained_laps=0, heard_step=0, checkpoint=None,
    )  # fmt: skip
    assert decide([survivor]) == survivor.at
