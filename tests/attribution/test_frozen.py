"""A host whose agent is not heard, and the one host that waits for it directly."""

import pytest
from msgspec.structs import replace

from firstfault.evidence.positions import Op
from firstfault.job.view import View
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


@pytest.mark.parametrize(
    ("label", "answer"), [("regroup", ("attributed", "h1")), ("dp", ("ambiguous", "h1", "h2"))]
)
def test_a_lone_waiter_that_has_come_to_regroup_has_no_dead_gpu_to_blame(label, answer):
    """Replica 0 has just left the view, and every process on h1 has been killed."""
    scene = Scene()
    scene.job = replace(scene.job, pp=1, hosts=scene.job.hosts[:3])
    scene.view = View(number=2, regroup=2, healing=(0,))
    op, refused = Op(f"{label}@0:3:1", 1, "all_reduce"), {"h1": ("refused", LONG)}
    scene.report(2, op, view=2, familiar=True, probes=refused)
    scene.silence(1, 0.0, unheard_s=LONG)
    assert scene.answer() == answer
