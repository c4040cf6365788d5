"""h2's kernel answers and its agent does not. Only rank 3 waits for it directly."""

import pytest

from tests.attribution.scene import LONG, Scene, dp, recv


@pytest.mark.parametrize(
    ("has_priority", "answer"), [(True, ("attributed", "h2")), (False, ("ambiguous", "h2", "h3"))]
)
def test_its_waiter_is_a_candidate_only_if_load_could_have_silenced_it(has_priority, answer):
    scene, probes = Scene(), {"h2": ("silent", LONG, False, True)}
    scene.report(3, recv(2, 3), enqueued=1, probes=probes)
    for rank in (0, 4, 1, 5):
        scene.report(rank, dp(rank % 2), probes=probes)
    scene.silence(2, LONG + 0.4, kernel_answers=True, has_priority=has_priority)
    assert scene.answer() == answer
