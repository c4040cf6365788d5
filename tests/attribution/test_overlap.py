"""Rank 3 is in a receive that rank 2 has finished. All the others wait for rank 3."""

import pytest
from msgspec.structs import replace

from firstfault.attribution import verifier
from firstfault.attribution.rules import examine
from firstfault.evidence.positions import Op, Pause
from firstfault.job.view import View
from tests.attribution.scene import Scene, dp, recv


def stuck(still_s, pauses=(), peer_later_s=0, **more):
    scene = Scene(timeout_s=600)
    answered = {f"h{n}": ("answered", 100.0) for n in range(6)}
    scene.report(3, recv(2, 3), still_s=still_s, probes=answered, **more)
    scene.report(2, recv(3, 2), done=[recv(2, 3)], still_s=2.0, pauses=pauses, probes=answered)
    scene.events[-1] = replace(scene.events[-1], hlc=peer_later_s * 10**9)
    for rank in (0, 4, 1, 5):
        scene.report(rank, dp(rank % 2), still_s=still_s, probes=answered)
    return scene


@pytest.mark.parametrize(
    ("still_s", "answer"), [(54, None), (60, None), (63, ("attributed", "h3"))]
)
def test_its_wait_must_have_outlasted_its_peers_pause(still_s, answer):
    assert stuck(still_s, (Pause(8, 4, 59.0, ago_s=2.0),)).answer() == answer


def test_a_pause_from_before_its_wait_excuses_nothing():
    assert stuck(54, (Pause(7, 4, 59.0, ago_s=70.0),)).answer() == ("attributed", "h3")


@pytest.mark.parametrize(("later_s", "answer"), [(1, ("attributed", "h3")), (5, None)])
def test_its_report_must_be_later_than_its_peers_last_move(later_s, answer):
    assert stuck(54, peer_later_s=later_s).answer() == answer


@pytest.mark.parametrize(("still_s", "rule"), [(54, None), (63, "port_down")])
def test_nor_is_a_port_that_it_can_do_without_named_for_such_a_wait(still_s, rule):
    verdict = stuck(still_s, (Pause(8, 4, 59.0, ago_s=2.0),), port_down_s=900.0).verdict()
    assert (verdict and verdict.findings[0].rule) == rule


def on_one_host(still_s, rested_s, pauses):
    """Ranks 0 and 1 sum on one host, in a replica that sits out. Rank 0 has finished."""
    scene, op = Scene(timeout_s=600), Op("tp@0:2:1", 567, "all_reduce")
    scene.job = replace(scene.job, tp=2, pp=1, ranks_per_host=2, hosts=scene.job.hosts[:3])
    scene.view = View(healing=(0,))
    (waiter,) = scene.report(1, op, still_s=still_s).snapshot.positions
    event = scene.report(0, state="ready", done=[op], still_s=rested_s, pauses=pauses)
    both = (replace(event.snapshot.positions[0], allowed_s=10.0), waiter)
    scene.events = [replace(event, snapshot=replace(event.snapshot, positions=both))]
    return scene


@pytest.mark.parametrize("pauses", [(), (Pause(8, 4, 59.6, ago_s=0.0),)])
def test_a_report_that_falls_between_one_ranks_finishing_and_the_next_names_nobody(pauses):
    scene = on_one_host(58.75, 0.0, pauses)
    assert scene.answer() is None and "h0" in examine(scene.bundle()).needs.ages


@pytest.mark.parametrize("pauses", [(), (Pause(8, 4, 59.6, ago_s=3.0),)])
def test_one_that_is_still_there_three_seconds_later_is_named(pauses):
    assert on_one_host(62.6, 3.0, pauses).answer() == ("attributed", "h0")


def test_the_verifier_rejects_a_wait_that_its_controls_pause_explains():
    (finding,) = stuck(54).verdict().findings
    evidence = verifier.Evidence(stuck(54, (Pause(8, 4, 59.0, ago_s=2.0),)).bundle())
    assert verifier.objection(finding, evidence) == "its control's pause explains its whole wait"
