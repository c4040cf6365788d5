"""What was not seen proves nothing, and what a still rank waits for can clear its host."""

import pytest
from msgspec.structs import replace

from firstfault.attribution import verifier
from firstfault.attribution.bundle import Precedent, Ruled
from firstfault.attribution.verdict import Failure
from firstfault.evidence.positions import Op, Resending
from firstfault.job.view import View
from tests.attribution.scene import LONG, Scene, dp, recv
from tests.attribution.test_verifier import hang


def blocked(scene, host, **changes):
    (event,) = (each for each in scene.events if each.host == host)
    positions = tuple(replace(each, **changes) for each in event.snapshot.positions)
    changed = replace(event, snapshot=replace(event.snapshot, positions=positions))
    scene.events[scene.events.index(event)] = changed
    return scene


@pytest.mark.parametrize("what", ["file", "store", "loader"])
def test_a_rank_that_waits_for_something_shared_names_nobody(what):
    scene = blocked(hang(), "h2", blocked_on=what, blocked_name="/data/index")
    verdict = scene.verdict()
    assert (verdict.outcome, verdict.claim, verdict.ranks) == ("unattributed", None, (2,))
    assert "h2" in verdict.summary and "/data/index" in verdict.summary
    (named,) = hang().verdict().findings
    assert "shared" in verifier.objection(named, verifier.Evidence(scene.bundle()))


@pytest.mark.parametrize(
    "seen",
    [{"blocked_on": "device"}, {"blocked_on": "thread"}, {"blocked_on": "file", "suspended": True}],
)
def test_any_other_wait_leaves_its_host_the_origin_and_no_more(seen):
    verdict = blocked(hang(), "h2", **seen).verdict()
    assert (verdict.hosts, verdict.claim) == (("h2",), "origin")


@pytest.mark.parametrize(
    ("waited_s", "probed_s", "is_named"),
    [(50.5, 46.0, True), (50.5, 6.0, False), (170.0, 55.0, False), (400.0, 121.0, True)],
)
def test_probes_vouch_only_for_a_wait_that_no_earlier_cut_explains(waited_s, probed_s, is_named):
    scene, passing = Scene(600.0), ("answered", probed_s)
    scene.report(2, dp(0), done=[recv(2, 3)], still_s=waited_s, probes={"h3": passing})
    scene.report(3, recv(2, 3), still_s=waited_s, probes={"h2": passing})
    assert scene.answer() == (("attributed", "h3") if is_named else None)


def test_a_count_from_an_earlier_view_does_not_show_that_a_frozen_joiner_took_part():
    scene, regroup = Scene(), Op("regroup@2:4:1", 1, "all_reduce")
    scene.view = View(number=3, regroup=1, under_way=True)
    passing = ("answered", LONG)
    scene.report(2, regroup, view=3, state="loading", probes={"h3": passing})
    scene.report(3, done=[regroup], view=2, state="ready", suspended=True, probes={"h2": passing})
    assert scene.answer() == ("attributed", "h3")


def test_the_verifier_refuses_an_origin_that_an_unseen_cut_could_explain():
    def stuck(probed_s):
        scene, passing = Scene(600.0), ("answered", probed_s)
        scene.report(2, dp(0), done=[recv(2, 3)], still_s=50.5, probes={"h3": passing})
        scene.report(3, recv(2, 3), still_s=50.5, probes={"h2": passing})
        return scene

    (named,) = stuck(46.0).verdict().findings
    assert "may have been cut" in verifier.objection(named, verifier.Evidence(stuck(6.0).bundle()))


def test_the_verifier_refuses_an_origin_that_two_outvote_in_a_first_operation():
    def mismatch(familiar):
        scene = Scene()
        for rank, name in ((0, "all_reduce"), (2, "broadcast"), (4, "all_reduce")):
            scene.report(rank, dp(0, name), familiar=familiar and rank != 2)
        return scene

    (named,) = mismatch(True).verdict().findings
    assert mismatch(False).answer() == ("ambiguous", "h0", "h2", "h4")
    assert "other side" in verifier.objection(named, verifier.Evidence(mismatch(False).bundle()))


@pytest.mark.parametrize(("probed_s", "answer"), [(46.0, ("ambiguous", "h2", "h3")), (6.0, None)])
def test_a_stuck_connection_is_a_dead_path_unless_it_may_be_backing_off(probed_s, answer):
    scene, passing = Scene(600.0), ("answered", probed_s)
    stuck = (Resending("h3", 1.0, 50.4),)
    scene.report(2, dp(0), done=[recv(2, 3)], still_s=50.5, probes={"h3": passing}, resending=stuck)
    scene.report(3, recv(2, 3), still_s=50.5, probes={"h2": passing})
    assert scene.answer() == answer


def test_two_ranks_of_one_host_that_disagree_name_it_whichever_is_right():
    scene = Scene()
    scene.job = replace(scene.job, pp=1, tp=2, ranks_per_host=2, hosts=scene.job.hosts[:3])
    event = scene.report(0, Op("tp@0:2:1", 1, "all_reduce"), familiar=False)
    (first,) = event.snapshot.positions
    second = replace(first, rank=1, pending=(Op("tp@0:2:1", 1, "broadcast"),))
    scene.events = [replace(event, snapshot=replace(event.snapshot, positions=(first, second)))]
    assert scene.answer() == ("attributed", "h0")


@pytest.mark.parametrize(("suspended", "trouble"), [(False, "starting"), (True, "stuck")])
def test_a_twin_that_has_compiled_does_not_time_a_replacements_first_pass(suspended, trouble):
    scene = Scene(600.0)
    scene.view = View(number=1, regroup=1, healing=(1,), under_way=True)
    scene.report(2, view=1, state="loading", still_s=51.0, step=0, suspended=suspended)
    scene.report(3, view=1, state="ready", still_s=0.0)
    scene.report(0, view=1, still_s=0.0), scene.report(4, view=1, still_s=0.0)
    (finding,) = blocked(scene, "h2", warming_up=True).verdict(moving=True).findings
    assert (finding.hosts, finding.trouble) == (("h2",), trouble)


def test_many_replicas_that_are_held_up_share_one_verdict_at_the_first_ones_deadline():
    scene = Scene(600.0)
    scene.view = View(number=1, regroup=1, healing=(0, 1, 2), under_way=True)
    for rank in (0, 2, 4):
        scene.silence(rank, 10.0)
    (finding,) = scene.verdict(overdue_s={1: 48.6}).findings
    assert (finding.early, finding.hosts, finding.leads) == (True, (), ("h0", "h2", "h4"))
    ruled = Ruled("no_root", "unattributed", (), True, early=True, among=finding.leads)
    assert scene.verdict(overdue_s={2: 48.6}, ruled=(ruled,)) is None


@pytest.mark.parametrize(("open_s", "named"), [(0.0, set()), (LONG, {"h0", "h1"})])
def test_the_first_hosts_that_a_healing_network_joins_are_no_witnesses(open_s, named):
    scene, hosts = Scene(), [f"h{n}" for n in range(6)]
    for rank, host in enumerate(hosts):
        joined = {other: ("answered", open_s) for other in hosts[2:] if rank >= 2}
        probes = dict.fromkeys(hosts, ("silent", 30.0)) | joined
        del probes[host]
        scene.report(rank, dp(rank % 2), still_s=30.0, probes=probes)
    verdict = scene.verdict()
    assert set(verdict.hosts if verdict else ()) == named


def test_a_prober_that_reaches_nobody_is_no_witness_though_nobody_says_so():
    scene, failing = Scene(), ("silent", 30.0)
    scene.report(2, dp(0), still_s=30.0)
    for rank in (0, 4):
        scene.report(rank, dp(0), still_s=30.0, probes={"h2": failing, f"h{rank + 1}": failing})
    assert scene.answer() is None


@pytest.mark.parametrize(
    ("host", "this_job", "named"),
    [("h2", True, ("h2",)), ("h2", False, ("h0", "h2", "h4")), ("h0", True, ("h0", "h2", "h4"))],
)
def test_a_host_that_is_the_odd_one_again_after_a_restart_is_named_alone(host, this_job, named):
    scene = Scene()
    for rank, name in ((0, "all_reduce"), (2, "broadcast"), (4, "all_reduce")):
        scene.report(rank, dp(0, name), familiar=False)
    failure = Failure(host, int(host[1:]), "mismatch", 8, 5, -1, False, False)
    earlier = Precedent(1, failure, this_job, False)
    assert scene.verdict(precedents=(earlier,)).hosts == named
