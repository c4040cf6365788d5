"""A cut in the training network is judged as a whole. h0 and h1 are a rack, and replica 0."""

from itertools import permutations

import pytest
from msgspec.structs import replace

from firstfault.attribution import verifier
from firstfault.attribution.rules import examine
from firstfault.evidence.positions import PortUse
from firstfault.job.view import View
from tests.attribution.scene import LONG, PING, SHORT, Scene, dp, recv

ANSWERED, JUST_HEALED = ("answered", 5.0), ("answered", 0.1, True)
RACK, REST = (0, 1), (2, 3, 4, 5)


def probes(rank, sides, for_s=LONG + PING, **results):
    """Of every other host."""
    own = next(side for side in sides if rank in side)
    found = {f"h{n}": ANSWERED if n in own else ("silent", for_s) for n in range(6) if n != rank}
    return found | results


def stalled(*sides, for_s=LONG + PING):
    scene = Scene()
    for rank in range(6):
        scene.report(rank, dp(rank % 2), still_s=for_s, probes=probes(rank, sides, for_s))
    return scene


def with_replicas_out(replicas, *sides, **h2_finds):
    scene = Scene()
    scene.view = View(number=1, regroup=1, healing=replicas, under_way=True)
    for rank in range(6):
        found = probes(rank, sides, **(h2_finds if rank == 2 else {}))
        state = "ready" if rank // 2 in replicas else "running"
        scene.report(rank, view=1, state=state, still_s=0.0, probes=found)
    return scene


def test_a_rack_without_its_uplink_is_named_and_nobody_else():
    scene = stalled(RACK, REST)
    assert scene.answer() == ("attributed", "h0", "h1")
    assert [claim.hosts for claim in examine(scene.bundle()).drafts] == [("h0", "h1")]
    assert "rack 0" in scene.verdict().summary


def test_a_rack_is_not_named_before_the_limit():
    assert stalled(RACK, REST, for_s=SHORT).answer() is None


def test_nor_does_an_old_probe_of_a_dead_host_that_has_left_make_its_cut_older():
    scene = stalled(RACK, REST, for_s=SHORT)
    found = probes(0, (RACK, REST), SHORT, dead=("silent", 2 * LONG))
    scene.report(0, dp(0), still_s=SHORT, probes=found)
    assert scene.answer() is None


def test_a_host_that_only_the_rack_has_probed_is_not_named():
    scene = Scene()
    for rank in RACK:
        scene.report(rank, dp(rank % 2), probes=probes(rank, [RACK, REST]))
    for rank in REST:
        scene.report(rank, dp(rank % 2), probes={"h2": ANSWERED} if rank != 2 else {})
    assert [claim.hosts for claim in examine(scene.bundle()).drafts] == [("h0", "h1")]


@pytest.mark.parametrize("sides", [[(0, 1, 2), (3, 4, 5)], [(0, 1), (2, 3), (4, 5)]])
def test_a_stalled_job_that_is_cut_into_equal_parts_names_nobody(sides):
    verdict = stalled(*sides).verdict(stalled_s=60.0)
    assert (verdict.outcome, verdict.hosts) == ("unattributed", ())
    assert "network is split" in verdict.findings[0].check


def test_the_side_that_the_job_trains_on_is_never_named():
    verdict = with_replicas_out((1, 2), RACK, REST).verdict(moving=True)
    assert (verdict.outcome, verdict.ranks) == ("unattributed", REST)


def test_a_rack_that_sits_out_is_named():
    assert with_replicas_out((0,), RACK, REST).verdict(moving=True).hosts == ("h0", "h1")


def test_old_probes_give_no_verdict_as_a_cut_heals():
    assert with_replicas_out((0,), RACK, REST, h0=JUST_HEALED).verdict(moving=True) is None


def test_probers_that_cannot_reach_each_other_convict_nobody():
    scene, failing = Scene(), ("silent", LONG + PING)
    scene.report(0, dp(0))
    for one, other in permutations((2, 4)):
        scene.report(one, dp(0), probes={"h0": failing, f"h{other}": failing})
    assert scene.answer() is None


def test_the_witnesses_against_a_host_are_asked_to_probe_each_other():
    scene = Scene()
    scene.report(0, dp(0))
    for rank in (3, 5):
        scene.report(rank, still_s=0.0, probes={"h0": ("silent", 2.0)})
    case = examine(scene.bundle())
    assert "h5" in case.needs.probes["h3"] and "h0" in case.needs.witnesses


def test_the_verifier_rejects_an_island_with_a_way_out():
    scene = stalled(RACK, REST)
    verdict = scene.verdict()
    scene.report(4, dp(0), probes=probes(4, [RACK, REST], h1=ANSWERED))
    assert "not shown to be cut off" in next(verifier.objections(verdict, scene.bundle()))
    (finding,) = verdict.findings
    longer = replace(finding, proof=replace(finding.proof, window_s=100.0))
    bundle = stalled(RACK, REST).bundle()
    assert "covers" in verifier.objection(longer, verifier.Evidence(bundle))


@pytest.mark.parametrize(("waited_s", "answer"), [(3.0, None), (LONG, ("attributed", "h2"))])
def test_a_port_convicts_a_host_that_answers_probes_only_once_it_has_stopped(waited_s, answer):
    scene = Scene()
    scene.report(2, dp(0), still_s=waited_s, port_down_s=2 * LONG)
    for rank in (0, 4):
        scene.report(rank, dp(0), still_s=waited_s)
    scene.report(5, still_s=0.0, probes={"h2": ANSWERED})
    assert scene.answer() == answer


def test_an_unused_port_does_not_convict_a_host_that_waits_on_ranks_whose_reports_are_late():
    scene = Scene()
    scene.report(2, dp(0), port_down_s=2 * LONG)
    scene.report(5, still_s=0.0, probes={"h2": ANSWERED})
    case = examine(scene.bundle())
    assert not case.drafts and case.needs.reports >= {"h0", "h4"}


def test_a_port_convicts_a_host_that_is_stuck_where_a_peer_got_through():
    scene = Scene()
    scene.report(2, dp(0), port_down_s=2 * LONG)
    scene.report(0, still_s=0.0, done=[dp(0)], probes={"h2": ANSWERED})
    assert scene.answer() == ("attributed", "h2")


def test_an_unused_port_does_not_convict_a_host_in_an_operation_with_one_that_is_cut_off():
    scene = Scene()
    scene.report(2, dp(0), port_down_s=LONG, probes={"h0": ("silent", LONG)})
    for one, other in permutations((0, 4)):
        found = {f"h{other}": ANSWERED, "h2": ("silent", LONG)}
        scene.report(one, dp(0), port_down_s=LONG, probes=found)
    assert [hosts for hosts, _ in examine(scene.bundle()).open_ends()] == [("h2",)]


def test_witnesses_that_cannot_reach_each_other_are_probed_for_as_long_as_that_lasts():
    scene, failing = Scene(), ("silent", LONG + PING)
    for rank in (0, 2, 4):
        scene.report(rank, dp(0), probes={f"h{n}": failing for n in (0, 2, 4) if n != rank})
    for one, other in permutations((3, 5)):
        scene.report(one, still_s=0.0, probes={"h0": failing, f"h{other}": failing})
    case = examine(scene.bundle())
    assert not case.drafts
    assert "h5" in case.needs.probes["h3"] and "h3" in case.needs.probes["h5"]


def test_an_unused_port_does_not_convict_a_host_that_waits_for_a_hung_one():
    scene = Scene()
    scene.report(2, enqueued=2)
    scene.others_wait_on_rank_2(probes={"h0": ANSWERED})
    scene.report(0, dp(0), port_down_s=LONG)
    assert [hosts for hosts, _ in examine(scene.bundle()).open_ends()] == [("h2",)]


def test_a_port_does_not_convict_a_host_that_nobody_has_probed_yet():
    scene = Scene()
    scene.report(3, still_s=2.0, enqueued=2)
    scene.report(2, recv(3, 2), still_s=2.0, port_down_s=LONG)
    case = examine(scene.bundle())
    assert not case.drafts and "h2" in case.needs.witnesses


@pytest.mark.parametrize(("communicates", "named"), [(True, ("h2",)), (False, None)])
def test_a_port_convicts_a_host_that_loads_if_the_script_has_used_the_network(communicates, named):
    scene = Scene()
    scene.job = replace(scene.job, elastic=False)
    scene.report(2, state="loading", still_s=0.0, port_down_s=LONG)
    for rank in (0, 4):
        scene.report(rank, state="loading", still_s=0.0, probes={"h2": ("silent", LONG + PING)})
    verdict = scene.verdict(communicates=communicates)
    assert (verdict and verdict.hosts) == named


def test_a_used_port_convicts_a_host_that_loads_though_only_one_other_can_probe_it():
    scene, used = Scene(), (PortUse("ib0", True, LONG),)
    scene.job = replace(scene.job, elastic=False)
    scene.report(2, state="loading", still_s=0.0, port_down_s=LONG, ports=used)
    scene.report(0, state="loading", still_s=0.0, probes={"h2": ("silent", LONG)})
    assert scene.verdict(communicates=True)


def test_an_unused_port_does_not_age_a_short_cut_of_a_host_that_loads():
    scene = Scene()
    scene.job = replace(scene.job, elastic=False)
    scene.report(2, state="loading", still_s=0.0, port_down_s=LONG)
    for rank in (0, 4):
        scene.report(rank, state="loading", still_s=0.0, probes={"h2": ("silent", 1.0)})
    assert scene.verdict(communicates=True) is None


@pytest.mark.parametrize(("silent_s", "answer"), [(2.0, ("attributed", "h3")), (SHORT, None)])
def test_a_host_that_falls_silent_later_does_not_hide_a_rank_stuck_in_a_receive(silent_s, answer):
    scene = Scene()
    scene.report(2, dp(0), done=[recv(2, 3)], probes={"h3": ANSWERED})
    scene.report(3, recv(2, 3), probes={"h2": ANSWERED})
    scene.silence(4, silent_s, unheard_s=silent_s)
    assert scene.answer() == answer


def test_an_unused_port_does_not_convict_a_host_that_waits_for_a_dead_one():
    scene = Scene()
    scene.silence(2)
    scene.others_wait_on_rank_2(probes={"h0": ANSWERED, "h2": ("silent", LONG)})
    scene.report(0, dp(0), port_down_s=LONG)
    assert [claim.hosts for claim in examine(scene.bundle()).drafts] == [("h2",)]


def test_a_port_convicts_a_host_that_waits_on_a_rank_which_its_data_never_reached():
    scene = Scene()
    scene.report(2, recv(3, 2))
    scene.report(3, recv(2, 3), done=[recv(3, 2)], port_down_s=LONG)
    for rank in (0, 4, 1, 5):
        scene.report(rank, dp(rank % 2), probes={"h2": ANSWERED, "h3": ANSWERED})
    assert scene.answer() == ("attributed", "h3")


@pytest.mark.parametrize("state", ["loading", "running"])
def test_an_unused_port_does_not_convict_a_host_whose_twins_pause_with_it(state):
    scene = Scene()
    scene.report(2, state=state, port_down_s=LONG)
    scene.report(3, recv(2, 3))
    for rank in (0, 4):
        scene.report(rank, state=state, probes={"h2": ANSWERED})
    assert not any(hosts for hosts, _ in examine(scene.bundle()).open_ends())


@pytest.mark.parametrize(
    ("down_s", "suspended", "found"),
    [
        (LONG + 1, False, ("port_down", "absent")),
        (LONG - 0.5, False, ("port_down", "absent")),  # the kernel logged it a moment later
        (1.0, False, ("hang", "stuck")),
        (LONG + 1, True, ("hang", "stuck")),
    ],
)
def test_a_dead_port_explains_a_rank_that_stopped_with_it_and_sits_out(down_s, suspended, found):
    scene = Scene()
    scene.view = View(number=1, regroup=1, healing=(1,), under_way=True)
    scene.report(2, port_down_s=down_s, suspended=suspended)
    scene.report(0, view=1, step=20, still_s=0.0, probes={"h2": ANSWERED})
    (finding,) = scene.verdict(moving=True).findings
    assert (finding.hosts, (finding.rule, finding.trouble)) == (("h2",), found)


def test_a_host_whose_kernel_answers_may_be_waiting_for_a_hung_rank_of_its_replica():
    scene = Scene()
    scene.silence(3, kernel_answers=True)
    scene.report(2, enqueued=2)
    for rank in (0, 4, 1, 5):
        scene.report(rank, dp(rank % 2), probes={"h3": ("silent", LONG)})
    assert scene.answer() == ("attributed", "h2")


def test_a_host_with_a_port_down_asks_where_the_ranks_are_that_it_waits_on():
    scene = Scene()
    scene.report(3, recv(2, 3), still_s=SHORT, port_down_s=SHORT)
    scene.report(5, still_s=0.0, probes={"h3": ANSWERED})
    assert "h2" in examine(scene.bundle()).needs.reports


@pytest.mark.parametrize(
    ("kernel_answers", "waited_s", "named"),
    [(True, 0.0, ()), (True, SHORT, ()), (True, LONG, ("h2", "h3")), (False, 0.0, ("h2",))],
)
def test_in_a_shared_pause_a_host_whose_kernel_answers_must_be_waited_for(
    kernel_answers, waited_s, named
):
    scene = Scene()
    scene.silence(2, kernel_answers=kernel_answers)
    for rank in (0, 4):
        scene.report(rank, probes={"h2": ("silent", LONG)})
    if waited_s:
        scene.report(3, recv(2, 3), still_s=waited_s)
    assert tuple(h for claim in examine(scene.bundle()).drafts for h in claim.hosts) == named


def test_a_stalled_agent_with_no_stand_in_is_not_named_though_its_replica_sits_out():
    scene = Scene()
    scene.view = View(number=1, regroup=1, healing=(1,), under_way=True)
    scene.silence(2, kernel_answers=True)
    for rank in (0, 4):
        scene.report(rank, view=1, still_s=0.0, probes={"h2": ("silent", LONG)})
    assert scene.verdict(moving=True) is None


@pytest.mark.parametrize(("awaits", "answer"), [((0,), ("h2",)), ((), ())])
def test_a_port_convicts_a_replacement_that_no_twin_answers(awaits, answer):
    scene = Scene()
    scene.view = View(number=1, regroup=1, healing=(1,), under_way=True)
    scene.report(2, view=1, state="loading", awaits=awaits, port_down_s=LONG)
    scene.report(0, view=1, still_s=0.0, probes={"h2": ANSWERED})
    claims = examine(scene.bundle()).drafts
    assert tuple(h for each in claims if each.rule == "port_down" for h in each.hosts) == answer


@pytest.mark.parametrize("trouble", ["dead", "unplugged", None])
def test_a_host_whose_kernel_answers_is_not_named_beside_a_fault(trouble):
    scene, failing = Scene(), {"h3": ("silent", LONG), "h2": ("silent", LONG)}
    scene.silence(3, 2 * LONG, kernel_answers=True)
    if trouble == "dead":
        scene.silence(2, 2 * LONG)
    else:
        scene.report(2, recv(3, 2), port_down_s=LONG if trouble else None)
    for rank in (0, 4, 1, 5):
        scene.report(rank, dp(rank % 2), probes=failing if trouble else {"h3": failing["h3"]})
    # With no trouble shown, the one rank that waits for it may still have a dead GPU.
    assert scene.answer() == (("attributed", "h2") if trouble else ("ambiguous", "h3", "h2"))


def test_a_joiner_does_not_excuse_a_frozen_donor():
    scene = Scene()
    scene.silence(2, kernel_answers=True)
    for rank in (0, 4):
        scene.report(rank, state="ready", probes={"h2": ("silent", LONG)})
    assert scene.answer() == ("attributed", "h2")
