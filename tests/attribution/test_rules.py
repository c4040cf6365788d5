"""One test for each case that the rules must tell apart."""

import random

import pytest
from msgspec.structs import replace

from firstfault import records
from firstfault.attribution import bundle as bundles
from firstfault.attribution import verifier
from firstfault.attribution.bundle import Ruled
from firstfault.attribution.case import Case
from firstfault.attribution.rules import attribute, examine
from firstfault.attribution.stalls import past_stalls
from firstfault.attribution.verdict import Failure, to_json
from firstfault.evidence.positions import Op, Outage, Pause, Position
from firstfault.job.view import View
from firstfault.recovery.sanctions import Sanctions, has_record
from firstfault.recovery.state import JobState
from tests.attribution.scene import BEAT, LONG, PING, SHORT, Scene, dp, recv

SILENT, ANSWERED, REFUSED = ("silent", 5.0), ("answered", 5.0), ("refused", 5.0)


@pytest.fixture
def scene():
    return Scene()


@pytest.mark.parametrize("cause", ["device", "killed", "lost"])
def test_a_fatal_record_convicts_at_once(scene, cause):
    scene.fault(2, cause)
    assert scene.answer() == ("attributed", "h2")
    assert scene.verdict().findings[0].sound_hardware == (cause == "killed")


def test_the_earliest_timestamp_is_cleared(scene):
    symptom = scene.report(
        3, recv(2, 3), still_s=0.01, state="failed", noticed=True, role="symptom", wall_ns=1
    )
    scene.fault(2, "device", wall_ns=40_000_000)
    verdict = scene.verdict()
    assert verdict.hosts == ("h2",)
    assert verdict.findings[0].explains == (symptom.id,)
    assert [(c.host, c.suspected_as) for c in verdict.cleared] == [("h3", "earliest")]


def test_a_wait_for_a_dead_rank_is_in_the_chain_before_it_has_settled(scene):
    scene.fault(2, "device")
    scene.report(3, recv(2, 3), still_s=0.01)
    record, waits, _ = scene.verdict().findings[0].chain
    assert (record.host, waits.rank, waits.on_rank) == ("h2", 3, 2)


def test_a_fault_after_a_symptom_is_a_root_that_explains_nothing(scene):
    scene.report(3, recv(2, 3), state="failed", noticed=True, role="symptom")
    scene.fault(2, "device", dp(0), noticed=True)
    (finding,) = scene.verdict().findings
    assert (finding.hosts, finding.explains, finding.waiting_ranks) == (("h2",), (), 0)


@pytest.mark.parametrize(("step", "healing"), [(8, False), (0, True)])
def test_a_death_is_one_of_healing_only_if_the_process_had_no_state(scene, step, healing):
    scene.view = View(number=2, epoch=1, regroup=2, healing=(1,), generations={1: 1})
    scene.fault(2, "killed", signature="signal 9", generation=1, step=step)
    assert scene.verdict().findings[0].failure.healing == healing


def test_a_fenced_generations_crash_convicts_nobody(scene):
    scene.view = View(number=1, epoch=1, regroup=1, generations={1: 1})
    scene.fault(2, "killed")
    assert scene.answer() is None


def test_an_exception_waits_for_a_twin_to_get_past_it(scene):
    scene.fault(2, "exception", signature="KeyError")
    assert scene.answer() is None
    assert examine(scene.bundle()).needs.reports == {"h0", "h4"}
    scene.report(0, still_s=0.0, enqueued=3)
    assert scene.answer() == ("attributed", "h2")


@pytest.mark.parametrize("state", ["loading", "running"])
def test_an_exception_waits_for_twins_that_are_slow_to_start(scene, state):
    scene.fault(2, "exception", signature="ImportError", enqueued=0)
    for rank in (0, 4):
        scene.report(rank, state=state, enqueued=0, still_s=3.0)
    assert scene.answer() is None


@pytest.mark.parametrize("has_reported", [False, True])
def test_an_unchanged_scripts_exception_waits_for_twins_that_still_load(scene, has_reported):
    scene.job = replace(scene.job, elastic=False)
    scene.fault(2, "exception", signature="RuntimeError", step=0, enqueued=0)
    for rank in (0, 4) if has_reported else ():
        scene.report(rank, state="loading", step=0, enqueued=0, still_s=0.5)
    assert scene.verdict(ended_s={"h2": SHORT}) is None
    assert scene.verdict(ended_s={"h2": LONG}).outcome == "unattributed"


def test_ranks_that_wait_to_meet_a_rank_that_raised_are_its_controls(scene):
    scene.job = replace(scene.job, elastic=False)
    scene.fault(2, "exception", signature="RuntimeError", step=0, enqueued=0)
    for rank in (0, 1, 3, 4, 5):
        scene.report(rank, Op("join@0:6:1", 1, "init"), state="loading", step=0, enqueued=1)
    assert scene.answer() == ("attributed", "h2")


def test_a_twin_on_a_host_that_is_failing_too_clears_nobody(scene):
    scene.fault(2, "exception", signature="KeyError")
    scene.fault(0, "exception", signature="OSError", enqueued=3)
    assert scene.answer() is None


def test_an_exception_convicts_once_twins_wait_for_it_at_the_same_point(scene):
    scene.fault(2, "exception", signature="KeyError", enqueued=6)
    scene.others_wait_on_rank_2()
    assert scene.answer() == ("attributed", "h2")


def test_an_exception_blames_nobody_if_other_trouble_stopped_its_twins_sooner(scene):
    scene.fault(2, "exception", signature="KeyError", enqueued=6, done=[dp(0)])
    for rank in (0, 4):
        scene.report(rank, dp(0))
    assert scene.verdict(ended_s={"h2": SHORT}) is None  # they may yet get there
    scene.report(2, state="crashed", enqueued=6, done=[dp(0)])
    (finding,) = scene.verdict().findings
    assert (finding.rule, finding.hosts, finding.ranks) == ("untried_exception", (), (2,))
    scene.report(4, dp(0), port_down_s=SHORT)
    assert scene.answer() is None  # with that host out of the way, they still may


def test_a_twin_that_redoes_an_earlier_step_in_a_later_view_is_not_ahead(scene):
    scene.view = View(number=1, regroup=1)
    scene.fault(2, "exception", signature="KeyError", step=9)
    for rank in (0, 4):
        scene.report(rank, Op("regroup@0:6:1", 1, "all_reduce"), view=1)
    assert scene.answer() == ("unattributed",)


def test_an_exception_that_twins_share_is_job_wide(scene):
    for rank in (0, 2, 4):
        scene.fault(rank, "exception", signature="KeyError")
    assert scene.answer() == ("unattributed",)


@pytest.mark.parametrize(("still_s", "answer"), [(LONG, ("attributed", "h2")), (SHORT, None)])
def test_a_rank_that_waits_on_nobody_is_hung_only_past_the_limit(scene, still_s, answer):
    scene.report(2, still_s=still_s, enqueued=2)
    scene.others_wait_on_rank_2()
    assert scene.answer() == answer


def test_a_hang_inside_a_long_time_out_may_resume():
    scene = Scene(timeout_s=600)
    scene.report(2, still_s=50.1, enqueued=2)
    scene.others_wait_on_rank_2(50.0)
    (finding,) = scene.verdict().findings
    assert (finding.hosts, finding.may_resume, finding.waiting_ranks) == (("h2",), True, 5)


def test_ranks_stuck_alike_blame_nobody(scene):
    for rank in range(6):
        scene.report(rank, enqueued=0)
    assert scene.answer() == ("unattributed",)


def test_a_rank_left_behind_by_a_regroup_keeps_its_age(scene):
    scene.view = View(number=1, epoch=1, regroup=1, healing=(0,), generations={0: 1})
    scene.report(2, dp(0))
    for rank in (3, 4, 5):
        scene.report(rank, Op("regroup@0:6:1", 1, "all_reduce"), view=1, still_s=1.5)
    assert scene.answer() == ("attributed", "h2")


@pytest.mark.parametrize(
    ("probe", "silent_s", "answer"),
    [
        (SILENT, LONG + BEAT, ("attributed", "h2")),
        (SILENT, LONG, None),  # it may have been up for a period after its last heartbeat
        (SILENT, SHORT, None),
        (ANSWERED, 60.0, None),
        (None, 60.0, None),
    ],
)
def test_silence_convicts_only_with_failed_probes(scene, probe, silent_s, answer):
    scene.silence(2, silent_s)
    scene.others_wait_on_rank_2(probes=probe and {"h2": probe})
    assert scene.answer() == answer


@pytest.mark.parametrize(("state", "hosts"), [("loading", ("h2",)), ("running", None)])
def test_a_job_that_is_starting_needs_a_silent_host_though_nobody_waits_yet(scene, state, hosts):
    scene.view = View(under_way=state == "running")
    scene.silence(2)
    for rank in (0, 4):
        scene.report(rank, state=state, still_s=0.0, probes={"h2": ("silent", LONG)})
    verdict = scene.verdict(moving=True)
    assert (verdict and verdict.hosts) == hosts


@pytest.mark.parametrize(("waited_s", "answer"), [(LONG, ("attributed", "h2")), (2.0, None)])
def test_old_probes_of_a_host_that_was_heard_lately_need_a_long_wait_too(scene, waited_s, answer):
    scene.silence(2, 2.0)
    scene.others_wait_on_rank_2(waited_s, probes={"h2": ("silent", LONG)})
    assert scene.answer() == answer


@pytest.mark.parametrize(("beats", "answer"), [(4.9, None), (5.1, ("attributed", "h2"))])
def test_a_silent_host_waits_five_heartbeats_for_the_probes_of_another(scene, beats, answer):
    timing = scene.job.timing
    scene.silence(2), scene.silence(3, timing.stall_limit_s + beats * timing.heartbeat_s)
    for rank in (0, 4, 1, 5):
        scene.report(rank, dp(rank % 2), probes={"h2": SILENT})
    assert scene.answer() == answer


@pytest.mark.parametrize(
    ("later", "explained"),
    [({}, True), ({"still_s": 2 * LONG}, False), ({"still_s": LONG + 1, "state": "failed"}, False)],
)
def test_a_silent_host_explains_no_time_out_that_may_be_older(scene, later, explained):
    scene.silence(2)
    scene.others_wait_on_rank_2(probes={"h2": SILENT})
    symptom = scene.report(3, recv(2, 3), role="symptom", noticed=True)
    scene.report(3, recv(2, 3), noticed=True, **later)
    assert scene.verdict().findings[0].explains == ((symptom.id,) if explained else ())


def test_the_survivors_count_as_waiting_on_a_replica_that_sits_out(scene):
    scene.view = View(number=1, regroup=1, healing=(1,), under_way=True)
    scene.silence(2)
    for rank in (0, 4):
        scene.report(rank, view=1, still_s=0.0, probes={"h2": ("silent", LONG)})
    (finding,) = scene.verdict(moving=True).findings
    assert (finding.hosts, finding.waiting_ranks) == (("h2",), 4)


@pytest.mark.parametrize(
    ("probe", "waited_s", "answer"),
    [
        (REFUSED, LONG, ("ambiguous", "h2", "h3")),  # a dead GPU on h3 would leave the same waits
        (REFUSED, SHORT, None),
        (ANSWERED, LONG, None),  # its agent will speak for it
    ],
)
def test_a_rank_with_no_agent_is_named_if_all_waiting_ends_there(scene, probe, waited_s, answer):
    scene.silence(2, 0.0)
    scene.report(3, recv(2, 3), still_s=waited_s, familiar=True, probes={"h2": probe})
    for rank in (0, 4, 1, 5):
        scene.report(rank, dp(rank % 2), still_s=waited_s, probes={"h2": probe})
    assert scene.answer() == answer


@pytest.mark.parametrize(
    ("last", "answer"),
    [
        ({"pending": (), "done": {}}, ("attributed", "h2")),
        ({"pending": (recv(2, 3),), "done": {}}, ("ambiguous", "h2", "h3")),
        ({"pending": (recv(3, 2),), "done": {"pp@2>3": 17}}, ("attributed", "h3")),
    ],
)
def test_a_hosts_last_report_says_which_side_of_a_wait_is_stuck(scene, last, answer):
    scene.silence(2, 0.0, last=(Position(2, 0, 0, 8, 5, "running", still_s=3.0, **last),))
    scene.report(3, recv(2, 3), familiar=True, probes={"h2": REFUSED})
    for rank in (0, 4, 1, 5):
        scene.report(rank, dp(rank % 2), probes={"h2": REFUSED})
    assert scene.answer() == answer


def test_a_waiter_that_has_followed_a_view_is_not_suspected_with_a_blind_host(scene):
    scene.view = View(number=1, regroup=1, healing=(1,), under_way=True)
    scene.silence(2, 0.0)
    scene.report(3, recv(2, 3), view=1, familiar=True, probes={"h2": REFUSED})
    for rank in (0, 4, 1, 5):
        scene.report(rank, view=1, step=9, still_s=0.0, probes={"h2": REFUSED})
    assert scene.answer() == ("attributed", "h2")


def test_a_hosts_own_report_refines_a_held_verdict_that_suspected_it(scene):
    held = bundles.Ruled("unseen_root", "ambiguous", ("h2", "h3"), True, incident=4)
    scene.report(2, enqueued=2)
    scene.others_wait_on_rank_2()
    verdict = scene.verdict(ruled=(held,))
    assert (verdict.hosts, verdict.refines) == (("h2",), 4)


def test_most_of_a_small_jobs_hosts_do_not_hang_at_one_point_by_chance(scene):
    scene.job = replace(scene.job, pp=1, dp=5, hosts=scene.job.hosts[:5])
    for rank in (0, 1, 2):
        scene.report(rank, enqueued=0)
    for rank in (3, 4):
        scene.report(rank, Op("dp@0:5:1", 9, "all_reduce"))
    assert scene.answer() == ("unattributed",)


@pytest.mark.parametrize(("idle_s", "answer"), [(LONG, ("attributed", "h2")), (SHORT, None)])
def test_a_stall_stays_open_when_its_hosts_agent_dies(scene, idle_s, answer):
    scene.view = View(number=1, regroup=1, healing=(1,), under_way=True)
    scene.silence(2, 0.0, idle_ranks=(2,), idle_s=idle_s, dropped=True)
    scene.report(0, view=1, still_s=0.0, probes={"h2": REFUSED})
    assert scene.answer() == answer


def test_a_port_that_went_down_is_still_timed_once_its_host_is_not_heard(scene):
    scene.silence(2, 2.0, unplugged_s=LONG + BEAT)
    scene.others_wait_on_rank_2(probes={"h2": ("silent", 1.0)})
    assert scene.answer() == ("attributed", "h2")


def test_a_hung_host_that_is_cut_off_is_named_although_it_missed_the_view(scene):
    scene.report(2, enqueued=2)
    scene.view = View(number=1, regroup=1, healing=(1,))
    scene.report(0, view=1, step=10, still_s=0.0, probes={"h2": ANSWERED})
    assert scene.answer() is None  # a host that is in touch will report again
    scene.silence(2, 0.0)
    assert scene.answer() == ("attributed", "h2")


def test_a_dead_agent_is_not_blamed_for_a_hang_elsewhere(scene):
    scene.silence(3, 60.0)
    scene.report(2, enqueued=2)
    for rank in (0, 4, 1, 5):
        scene.report(rank, dp(rank % 2), probes={"h3": REFUSED})
    assert scene.answer() == ("attributed", "h2")


def test_a_rack_that_falls_silent_shares_one_verdict(scene):
    scene.silence(2), scene.silence(3, LONG + BEAT - 0.3)
    for rank in (0, 4, 1, 5):
        scene.report(rank, dp(rank % 2), probes={"h2": SILENT, "h3": SILENT})
    assert scene.answer() is None
    scene.silences.pop(), scene.silence(3)
    assert scene.answer() == ("attributed", "h2", "h3")
    assert "rack 1" in scene.verdict().summary and scene.verdict().switches == ("rack1",)


def stuck_receive(scene, probe, **more):
    """Rank 2 sent, and rank 3 never finished receiving."""
    third_party = {"h2": ANSWERED, "h3": ANSWERED}
    scene.report(3, recv(2, 3), still_s=LONG + PING, probes=probe and {"h2": probe}, **more)
    scene.report(2, recv(3, 2), done=[recv(2, 3)])
    for rank in (0, 4, 1, 5):
        scene.report(rank, dp(rank % 2), probes=third_party)


@pytest.mark.parametrize(
    ("probe", "answer"),
    [(None, None), (ANSWERED, ("attributed", "h3")), (SILENT, ("ambiguous", "h2", "h3"))],
)
def test_probes_tell_a_stuck_device_from_a_dead_path(scene, probe, answer):
    stuck_receive(scene, probe)
    assert scene.answer() == answer


@pytest.mark.parametrize(
    ("waited_s", "failed_s", "answer"),
    [
        (LONG + PING, 4.0, ("ambiguous", "h2", "h3")),
        (LONG, 4.0, None),  # it may have opened since the last ping
        (LONG + PING, 2.0, None),  # the path failed long after the wait began
    ],
)
def test_a_dead_path_is_timed_from_the_wait_before_sitting_out(scene, waited_s, failed_s, answer):
    scene.view = View(number=1, regroup=1, healing=(1,))
    check, probes = Op("check@2>3", 1, "recv"), {"h2": ("silent", failed_s)}
    scene.report(3, check, view=1, state="loading", still_s=waited_s, probes=probes, view_age_s=3.0)
    scene.report(0, view=1, still_s=0.0, probes={"h2": ANSWERED, "h3": ANSWERED})
    assert scene.answer() == answer


@pytest.mark.parametrize(
    ("waited_s", "witness", "answer"),
    [
        (LONG + PING, ANSWERED, ("ambiguous", "h2", "h3")),
        (LONG + PING, ("answered", 0.1, True), None),  # h2 has just come back
        (2 * LONG, ANSWERED, None),  # something else began the wait
    ],
)
def test_a_wait_times_a_path_only_if_nothing_else_explains_it(scene, waited_s, witness, answer):
    scene.view = View(number=1, regroup=1, healing=(1,))
    check, probes = Op("check@2>3", 1, "recv"), {"h2": ("silent", 4.0)}
    scene.report(3, check, view=1, state="loading", still_s=waited_s, probes=probes, view_age_s=3.0)
    scene.report(0, view=1, still_s=0.0, probes={"h2": ANSWERED, "h3": ANSWERED})
    scene.report(1, view=1, still_s=0.0, probes={"h2": witness})
    assert scene.answer() == answer


@pytest.mark.parametrize(("paused_s", "answer"), [(LONG, None), (0.0, ("attributed", "h2"))])
def test_a_pause_that_a_twin_shared_does_not_count(scene, paused_s, answer):
    scene.report(2, enqueued=0)
    scene.report(0, still_s=0.0, pauses=(Pause(8, 0, paused_s),))
    assert scene.answer() == answer


@pytest.mark.parametrize(("waited_s", "answer"), [(0.0, ("h2",)), (LONG, None)])
def test_a_signal_takes_longer_to_end_a_job_that_is_stuck(scene, waited_s, answer):
    scene.report(2, dp(0), state="terminated", still_s=2.0 + waited_s)
    scene.report(0, dp(0), still_s=2.0 + waited_s, enqueued=6)
    verdict = scene.verdict(ended_s={"h2": 2.0})
    assert (verdict and verdict.hosts) == answer
    assert scene.verdict(ended_s={"h2": LONG}).hosts == ("h2",)


@pytest.mark.parametrize("cause", ["killed", "device"])
def test_processes_that_die_alike_on_many_hosts_name_nobody(scene, cause):
    scene.fault(2, cause, signature="segfault", own_words=True)
    assert scene.verdict(ended_s={"h2": 0.1}) is None  # it gets a moment to show it was alone
    assert scene.answer() == ("attributed", "h2")
    for rank in (0, 1, 3, 4, 5):
        scene.fault(rank, cause, signature="segfault", own_words=True)
    assert scene.answer() == ("unattributed",)


def test_of_hosts_whose_ranks_die_of_one_dead_device_only_its_host_is_named(scene):
    for rank in (0, 1, 3):
        scene.fault(rank, "device", signature="nvlink", own_words=True)
    scene.fault(2, "device")
    assert scene.answer() == ("attributed", "h2")


def test_hosts_that_nobody_reaches_are_no_witnesses_against_another(scene):
    failing = ("silent", LONG + PING)
    for rank in (2, 4):
        scene.report(rank, dp(0), probes={"h0": failing})
    scene.report(0, dp(0), probes={"h2": failing, "h4": failing})
    for rank in (1, 3):
        scene.report(rank, still_s=0.0, probes={"h2": failing, "h4": failing})
    assert scene.answer() is None and "h3" in examine(scene.bundle()).needs.probes["h1"]
    for rank, other in ((1, "h3"), (3, "h1")):
        probes = {"h2": failing, "h4": failing, other: ("answered", LONG)}
        scene.report(rank, still_s=0.0, probes=probes)
    assert scene.answer() == ("attributed", "h2", "h4")


@pytest.mark.parametrize(("down_s", "answer"), [(LONG, ("attributed", "h3")), (SHORT, None)])
def test_a_port_that_is_down_convicts_only_past_the_limit(scene, down_s, answer):
    stuck_receive(scene, SILENT, port_down_s=down_s)
    assert scene.answer() == answer


def test_a_rank_that_gave_up_after_a_passing_cause_is_not_blamed(scene):
    stuck_receive(scene, ANSWERED, state="failed", noticed=True)
    assert scene.answer() == ("unattributed",)


@pytest.mark.parametrize(
    ("waited_s", "open_s", "answer"),
    [
        (LONG, 5.0, ("attributed", "h3")),
        (LONG, 2.9, ("unattributed",)),
        (0.5, 5.0, ("unattributed",)),
    ],
)
def test_a_rank_that_timed_out_on_an_open_path_is_a_root(scene, waited_s, open_s, answer):
    stuck_receive(scene, ("answered", open_s), state="failed", failed_after_s=waited_s)
    assert scene.answer() == answer


def test_a_host_that_woke_too_late_is_blamed_if_more_than_its_agent_was_away(scene):
    scene.report(2, dp(0), still_s=2.0, outage=Outage("paused", 9.0))
    scene.report(3, recv(2, 3), state="failed", noticed=True)
    assert scene.answer() is None
    scene.report(
        3, recv(2, 3), state="failed", noticed=True, probes={"h2": ("answered", 2.0, True)}
    )
    assert scene.answer() == ("attributed", "h2")


def test_a_named_host_that_wakes_still_explains_why_its_peers_gave_up(scene):
    scene.report(2, dp(0), still_s=2.0, outage=Outage("paused", 9.0))
    scene.report(3, recv(2, 3), state="failed", noticed=True)
    named = Ruled(
        incident=1, outcome="attributed", hosts=("h2",), rule="silent_host", may_resume=True
    )
    case = Case(scene.bundle(ruled=(named,)))
    assert [draft.hosts for draft in past_stalls(case)] == [("h2",)]


def woken_unprobed(scene, failed_after_s=LONG, **h4_also):
    """Ranks 0 and 4 have given up on an all-reduce with rank 2, whose agent tells of a pause."""
    failed = {"state": "failed", "noticed": True}
    scene.report(2, dp(0), still_s=2.0, outage=Outage("paused", 9.0), **failed)
    scene.report(0, dp(0), failed_after_s=failed_after_s, **failed)
    scene.report(4, dp(0), failed_after_s=failed_after_s, **failed, **h4_also)


def test_a_host_that_was_frozen_while_nobody_probed_it_is_named(scene):
    woken_unprobed(scene)
    assert scene.answer() == ("attributed", "h2")


@pytest.mark.parametrize(
    "rival",
    [
        {"failed_after_s": 0.5},
        {"probes": {"h0": ("answered", 1.0, True)}},
    ],
    ids=["nobody timed out", "a healed cut"],
)
def test_but_not_if_anything_else_could_have_failed_its_peers(scene, rival):
    woken_unprobed(scene, **rival)
    assert scene.answer() is None


def test_nor_is_a_host_whose_agent_has_just_woken_named_beside_a_real_root(scene):
    woken_unprobed(scene)
    scene.fault(4, "killed")
    assert scene.answer() == ("attributed", "h4")


def test_the_odd_operation_out_is_blamed(scene):
    for rank, name in ((0, "all_reduce"), (2, "broadcast"), (4, "all_reduce")):
        scene.report(rank, dp(0, name), familiar=name == "all_reduce")
    assert scene.answer() == ("attributed", "h2")


def test_a_bare_majority_in_a_new_operation_does_not_convict_one_in_its_usual(scene):
    scene.report(0, dp(0, "broadcast")), scene.report(4, dp(0, "broadcast"))
    scene.report(2, dp(0), familiar=True)
    assert scene.answer() == ("ambiguous", "h0", "h2", "h4")


@pytest.mark.parametrize(
    ("before", "has_trained", "answer"),
    [(["old"], False, "attributed"), (["old"], True, "ambiguous"), (["a", "b"], False, "unattributed")],
)  # fmt: skip
def test_a_rank_that_is_the_odd_one_on_each_new_host_does_not_fence_its_peers_for_ever(
    scene, before, has_trained, answer
):
    """New processes have done no operation before."""
    scene.report(0, dp(0)), scene.report(4, dp(0)), scene.report(2, dp(0, "broadcast"))
    failures = (Failure(host, 2, bundles.MISMATCH, 8, 5, -1, False, False) for host in before)
    earlier = (bundles.Precedent(n, x, True, has_trained) for n, x in enumerate(failures, 1))
    assert scene.verdict(precedents=tuple(earlier)).outcome == answer


@pytest.mark.parametrize(("state", "explained"), [("running", True), ("failed", False)])
def test_a_mismatch_explains_a_time_out_but_no_lost_connection(scene, state, explained):
    scene.report(2, dp(0, "broadcast")), scene.report(4, dp(0), familiar=True)
    symptom = scene.report(0, dp(0), familiar=True, role="symptom", noticed=True, state=state)
    (finding,) = scene.verdict().findings
    assert (finding.hosts, finding.explains) == (("h2",), (symptom.id,) if explained else ())


def test_a_mismatch_of_two_is_ambiguous(scene):
    scene.report(0, Op("tp@0:2:1", 3, "all_reduce"))
    scene.report(1, Op("tp@0:2:1", 3, "broadcast"))
    assert scene.answer() == ("ambiguous", "h0", "h1")


def test_a_rank_alone_in_a_cycle_is_blamed(scene):
    scene.report(0, dp(0)), scene.report(4, dp(0))
    scene.report(2, Op("other@0:6:2", 1, "barrier"))
    assert scene.answer() == ("attributed", "h2")


def test_independent_ends_explain_only_their_own_waiters(scene):
    scene.report(2, enqueued=2), scene.report(4, enqueued=3)
    behind_2 = scene.report(3, recv(2, 3), enqueued=1, role="symptom", noticed=True)
    behind_4 = scene.report(5, recv(4, 5), enqueued=1, role="symptom", noticed=True)
    for rank in (0, 1):
        scene.report(rank, dp(rank), role="symptom", noticed=True)
    found = [(f.hosts, f.explains, f.waiting_ranks) for f in scene.verdict().findings]
    assert found == [(("h2",), (behind_2.id,), 3), (("h4",), (behind_4.id,), 3)]


def test_a_job_that_stays_stuck_gets_a_verdict_that_says_what_is_missing(scene):
    scene.others_wait_on_rank_2()
    assert scene.verdict(stalled_s=10.0) is None
    verdict = scene.verdict(stalled_s=20.0)
    assert verdict.outcome == "unattributed"
    assert "h2" in verdict.findings[0].check


def test_but_none_while_it_is_held_for_a_broken_host_that_has_been_released(scene):
    scene.others_wait_on_rank_2()
    held = bundles.Ruled(
        "fatal_record", "attributed", ("h2",), False, False, 1, False, False, "broken"
    )
    assert scene.verdict(stalled_s=600.0, ruled=(held,)).outcome == "unattributed"  # its rank lives
    scene.report(2, state="crashed")
    assert scene.verdict(stalled_s=600.0, ruled=(held,)) is None
    assert scene.verdict(stalled_s=600.0, ruled=(held,), rules_version=7).outcome == "unattributed"


def test_nor_while_tcp_may_still_back_off_from_a_cut_that_began_the_wait(scene):
    scene.others_wait_on_rank_2(still_s=90.0, probes={"h2": ("answered", 30.0, True)})
    assert scene.verdict(stalled_s=30.0) is None
    assert scene.verdict(stalled_s=46.0).outcome == "unattributed"


def test_nor_if_that_cuts_verdict_has_closed_and_no_probe_remembers_it(scene):
    scene.others_wait_on_rank_2(still_s=90.0, probes={"h2": ("answered", 30.0)})
    assert scene.verdict(stalled_s=30.0) is None


def test_a_held_verdict_is_not_given_twice(scene):
    scene.fault(2, "device")
    assert (
        scene.verdict(ruled=(bundles.Ruled("fatal_record", "attributed", ("h2",), False),)) is None
    )
    assert scene.verdict(ruled=(bundles.Ruled("hang", "attributed", ("h2",), True),)).hosts == (
        "h2",
    )


def test_replay_ignores_order_and_repeats(scene):
    scene.report(2, enqueued=2)
    scene.others_wait_on_rank_2()
    bundle, rng = scene.bundle(), random.Random(1)
    for _ in range(20):
        events = [*bundle.events, *rng.choices(bundle.events, k=4)]
        rng.shuffle(events)
        stored = bundles.decode(bundles.encode(replace(bundle, events=tuple(events))))
        assert to_json(attribute(stored)) == to_json(attribute(bundle))


def test_a_bundle_from_another_release_is_refused_with_the_reason(scene):
    with pytest.raises(ValueError, match="rules version 99"):
        scene.verdict(rules_version=99)
    with pytest.raises(ValueError, match="bundle format 99"):
        bundles.decode(bundles.encode(scene.bundle(format=99)))


@pytest.mark.parametrize(
    ("suspended", "named"), [((), ()), ((0,), ("h0",)), ((0, 1), ())], ids=["none", "one", "all"]
)
def test_a_suspended_rank_needs_no_twin_that_got_further(scene, suspended, named):
    scene.job = replace(scene.job, pp=1, dp=2, hosts=scene.job.hosts[:2])
    scene.view = View(number=1, regroup=1, healing=(1,), under_way=True)
    scene.report(0, view=1, suspended=0 in suspended)
    scene.report(
        1, view=1, step=2, state="ready", still_s=LONG * (1 in suspended), suspended=1 in suspended
    )
    verdict = scene.verdict()
    assert (verdict.hosts if verdict else ()) == named


@pytest.mark.parametrize(
    ("suspended", "version", "named"), [((0,), 10, ("h0",)), ((0, 1), 10, ()), ((0,), 9, ())]
)
def test_nor_does_one_that_is_suspended_as_it_loads(scene, suspended, version, named):
    scene.job = replace(scene.job, elastic=True)
    scene.view = View(number=1, regroup=1, healing=(0,), under_way=True)
    for rank in suspended:
        scene.report(rank, view=1, state="loading", step=0, enqueued=0, suspended=True)
    for rank in range(2, 6):
        scene.report(rank, view=1, still_s=0.1)
    verdict = scene.verdict(rules_version=version, moving=True)
    assert (verdict.hosts if verdict else ()) == named
    bundle = scene.bundle(rules_version=version, moving=True)
    assert not (verdict and list(verifier.objections(verdict, bundle)))


def test_a_lone_sigterm_is_not_held_against_its_host(scene):
    scene.report(2, state="terminated", enqueued=2)
    scene.others_wait_on_rank_2()
    verdict, state = scene.verdict(ended_s={"h2": LONG}), JobState()
    state.apply(records.Entry(record=records.Begin(scene.job), by="c0", wall_ns=1))
    closing = Sanctions(state, 2).close(1, verdict, "confirmed", "", ())
    assert (verdict.hosts, closing.struck, closing.aside) == (("h2",), (), {})
    assert has_record(verdict.findings[0])


@pytest.mark.parametrize(("ago_s", "answer"), [(0.5, None), (LONG, ("attributed", "h2"))])
def test_a_suspension_that_a_twin_shared_does_not_count(scene, ago_s, answer):
    scene.report(2, enqueued=2, suspended=True)
    scene.report(0, dp(0), still_s=0.5, woken=Pause(0, 0, LONG, ago_s=ago_s))
    assert scene.answer() == answer


def test_a_twin_that_was_suspended_a_little_further_on_is_no_control(scene):
    scene.report(2, enqueued=2, suspended=True)
    scene.report(0, enqueued=3, suspended=True)
    scene.report(4, enqueued=4, suspended=True)
    assert scene.answer() == ("unattributed",)


@pytest.mark.parametrize(("step", "trained_since", "named"), [(0, True, ("h2",)), (0, False, ()), (8, True, ())])  # fmt: skip
@pytest.mark.parametrize("rank", [0, 2])
def test_new_processes_that_die_alike_repeat_only_until_one_has_trained(
    scene, rank, step, trained_since, named
):
    scene.job = replace(scene.job, elastic=True)
    scene.view = View(number=2, epoch=1, regroup=2, healing=(1,), generations={1: 1})
    scene.fault(2, "killed", signature="oom_kill", step=step, generation=1, view=2)
    earlier = Failure("s0", rank, "oom_kill", step, 0, 1, not step, False)
    precedent = bundles.Precedent(1, earlier, True, trained_since)
    assert scene.verdict(precedents=(precedent,)).hosts == named


@pytest.mark.parametrize(("this_job", "named"), [(True, ()), (False, ("h2",))])
def test_only_this_jobs_mismatches_clear_a_host(scene, this_job, named):
    for rank in (0, 2, 4):
        scene.report(rank, dp(0, "broadcast") if rank == 2 else dp(0), familiar=rank != 2)
    earlier = (Failure(f"s{n}", 2, "mismatch", 8, 5, -n, False, False) for n in (2, 1))
    precedents = tuple(
        bundles.Precedent(n, each, this_job, True) for n, each in enumerate(earlier, 1)
    )
    assert scene.verdict(precedents=precedents).hosts == named


def test_ranks_whose_gpus_fail_alike_get_a_moment_for_the_record_that_explains_them(scene):
    for rank in (0, 2, 4):
        scene.fault(rank, "device", own_words=True)
    assert scene.verdict(ended_s={"h0": 0.05, "h2": 0.01, "h4": 0.01}) is None
    assert scene.verdict(ended_s={"h0": 1.1, "h2": 1.0, "h4": 0.01}).outcome == "unattributed"
    scene.fault(1, "device")
    assert scene.answer() == ("attributed", "h1")
