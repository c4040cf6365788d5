"""A busy rank beside another host that has stopped. Ranks 2 and 3 are one replica's stages."""

import pytest
from msgspec.structs import replace

from firstfault.attribution import verifier
from firstfault.attribution.bundle import Ruled
from tests.attribution.scene import LONG, Scene, dp
from tests.attribution.test_scope import edit_positions

BUSY = [{"spins": True}, {"blocked_on": "device"}]
SILENT = {"h3": ("silent", LONG)}


def stopped(ranks, still_s=(), probes=None, absent=()):
    scene = Scene()
    for rank in sorted({*range(6)} - {*absent}):
        if rank in ranks:
            event = scene.report(rank, enqueued=2, still_s=dict(still_s).get(rank, LONG))
            edit_positions(scene, event, ranks[rank])
        else:
            scene.report(rank, dp(rank % 2), probes=probes)
    return scene


def leads(verdict):
    return [each.host for each in verdict.leads]


@pytest.mark.parametrize("busy", BUSY)
@pytest.mark.parametrize("other", [{}, {"suspended": True}])
def test_beside_a_rank_that_cannot_be_waiting_it_is_only_a_lead(busy, other):
    verdict = stopped({2: busy, 3: other}).verdict()
    assert (verdict.outcome, verdict.hosts, leads(verdict)) == ("attributed", ("h3",), ["h2"])


@pytest.mark.parametrize("busy", BUSY)
def test_so_it_is_beside_a_dead_host(busy):
    scene = stopped({2: busy}, probes=SILENT, absent=[3])
    scene.silence(3)
    verdict = scene.verdict()
    assert (verdict.outcome, verdict.hosts, leads(verdict)) == ("attributed", ("h3",), ["h2"])


@pytest.mark.parametrize("busy", BUSY)
def test_and_beside_a_rank_that_waits_for_its_data(busy):
    assert stopped({2: busy, 3: {"blocked_on": "loader"}}).answer() == ("unattributed",)


@pytest.mark.parametrize("busy", BUSY)
def test_two_that_spin_may_each_be_waiting_for_the_other(busy):
    assert stopped({2: busy, 3: busy}).answer() == ("ambiguous", "h2", "h3")


@pytest.mark.parametrize(
    ("silent_s", "answer"),
    [
        (LONG + 0.4, ("ambiguous", "h2", "h3")),
        (60, ("attributed", "h2")),
        (3, ("attributed", "h2")),
    ],
)
def test_nor_is_it_named_beside_a_host_that_may_have_frozen_as_it_stopped(silent_s, answer):
    scene = stopped({2: BUSY[0]}, probes={"h3": ("silent", LONG, False, True)}, absent=[3])
    scene.silence(3, silent_s, kernel_answers=True)
    assert scene.answer() == answer


def test_one_that_still_spins_once_the_other_is_named_becomes_a_candidate():
    named = Ruled("hang", "attributed", ("h3",), False, incident=1, trouble="stuck", ranks=(3,))
    verdict = stopped({2: BUSY[0], 3: {}}).verdict(ruled=(named,))
    assert (verdict.outcome, verdict.hosts) == ("ambiguous", ("h2", "h3"))


def test_one_that_stopped_well_before_the_other_is_named():
    assert stopped({2: BUSY[0], 3: {}}, still_s={2: 20, 3: 3}).answer() == ("attributed", "h2")


def test_an_elastic_jobs_replicas_meet_only_in_operations_that_are_watched():
    scene = stopped({2: BUSY[0], 5: {}})
    assert scene.answer() == ("attributed", "h2", "h5")
    scene.job = replace(scene.job, elastic=False)
    assert scene.answer() == ("attributed", "h5")


def test_the_verifier_takes_no_candidate_that_it_cannot_wait_for():
    scene = stopped({2: BUSY[0], 3: BUSY[0]})
    finding = replace(scene.verdict().findings[0], hosts=("h2", "h5"))
    objection = verifier.objection(finding, verifier.Evidence(scene.bundle()))
    assert objection == "it cannot be waiting for h5"
