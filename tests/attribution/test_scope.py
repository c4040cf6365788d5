"""An explanation covers certain ranks for a certain time, and silences nothing else."""

import pytest
from msgspec.structs import replace

from firstfault.attribution.rules import examine
from firstfault.evidence.events import Fault
from firstfault.evidence.positions import NOT_YET_READ, UNWATCHED_S, NotedRecord, Op, Resending
from firstfault.job.spec import Job
from tests.attribution.scene import LONG, Scene, dp, recv
from tests.open_bugs import the_rest_is_an_open_bug

NOTED = NotedRecord("gpu_off_bus", "Xid 79")


def edit(scene, event, **changes):
    scene.events[scene.events.index(event)] = replace(event, **changes)


def edit_positions(scene, event, *changes):
    positions = tuple(replace(event.snapshot.positions[0], **each) for each in changes)
    edit(scene, event, snapshot=replace(event.snapshot, positions=positions))


def dies(scene, rank, kind, after_s):
    edit(scene, scene.fault(rank, "device", own_words=True, wall_ns=after_s * 10**9), kind=kind)


def a_spare_breaks(scene):
    edit(scene, scene.fault(0, "device"), host="spare0", snapshot=None, fault=Fault("device"))


@pytest.mark.parametrize(
    ("rank", "kind", "after_s", "is_named"),
    [
        (4, "ecc_uncorrectable", 1, True),
        (4, "nvlink_error", 60, True),
        (1, "ecc_uncorrectable", 60, True),
        (4, "nvlink_error", 1, False),
        (1, "nvlink_error", 60, False),
        (1, "ecc_uncorrectable", 1, False),
    ],
)
def test_an_open_fatal_record_explains_only_the_deaths_that_it_could_cause(
    rank, kind, after_s, is_named
):
    scene = Scene()
    scene.fault(0, "device")
    dies(scene, rank, kind, after_s)
    assert scene.verdict().hosts == ("h0", *[f"h{rank}"] * is_named)


def test_a_spares_open_record_hides_no_death():
    scene = Scene()
    a_spare_breaks(scene)
    dies(scene, 1, "ecc_uncorrectable", 1)
    assert scene.verdict().hosts == ("spare0", "h1")


@pytest.mark.parametrize("trouble", [{"stalled_s": 60.0}, {"failure": "a rank has failed"}])
def test_a_spares_open_record_does_not_leave_a_job_with_no_root_unanswered(trouble):
    scene = Scene()
    a_spare_breaks(scene)
    scene.report(0, dp(0))
    assert [each.rule for each in examine(scene.bundle(**trouble)).drafts] == [
        "fatal_record",
        "no_root",
    ]


def test_a_noted_record_does_not_explain_a_wait_for_a_file():
    scene = Scene()
    edit_positions(scene, scene.report(2, enqueued=2, noted=NOTED), {"blocked_on": "file"})
    scene.others_wait_on_rank_2()
    assert [each.rule for each in scene.verdict().findings] == ["blocked"]


@pytest.mark.parametrize(("worked_s", "answer"), [(0.3, None), (LONG, ("attributed", "h2"))])
def test_nor_is_that_wait_held_against_a_rank_whose_file_has_come(worked_s, answer):
    scene = Scene()
    report = scene.report(2, enqueued=2, still_s=20 + worked_s, noted=NOTED)
    edit_positions(scene, report, {"excused_s": 20.0, "waited_s": 20.0})
    scene.others_wait_on_rank_2(20 + worked_s)
    assert scene.answer() == answer


def test_a_pause_beside_a_noted_record_may_still_end():
    scene = Scene(timeout_s=600)
    scene.report(2, enqueued=2, still_s=51, noted=NOTED)
    scene.others_wait_on_rank_2(still_s=51)
    (finding,) = scene.verdict().findings
    assert (finding.claim, finding.may_resume) == ("fault", True)


@pytest.mark.parametrize(
    ("other", "named"), [("unknown", ("h1",)), ("thread", ()), ("file", ()), ("polls", ())]
)
def test_a_wait_for_a_file_does_not_excuse_a_neighbours_hang(other, named):
    scene = Scene()
    scene.job = replace(scene.job, ranks_per_host=2, hosts=scene.job.hosts[:3])
    hung, waits = {"rank": 2, "blocked_on": other}, {"rank": 3, "blocked_on": "file", "still_s": 7}
    hung = {"rank": 2, "polls": True} if other == "polls" else hung
    edit_positions(scene, scene.report(1, enqueued=2), hung, waits)
    for place in (0, 2):
        twins = ({"rank": 2 * place + stage, "pending": (dp(stage),)} for stage in (0, 1))
        edit_positions(scene, scene.report(place), *twins)
    assert scene.verdict().hosts == named


def test_a_script_that_has_yet_to_communicate_has_no_deadline():
    scene = Scene(timeout_s=600)
    scene.job = replace(scene.job, elastic=False)
    for rank in range(6):
        scene.report(rank, state="loading", enqueued=0, step=0, still_s=49)
    assert scene.verdict(stalled_s=49.0, overdue_s={-1: 49.0}) is None


def test_a_witness_that_dies_with_its_twin_shows_a_bad_batch():
    scene = Scene()
    scene.view = replace(scene.view, generations={2: 1}, epoch=1)
    scene.fault(0, "exception", signature="bad")
    edit_positions(
        scene, scene.fault(4, "exception", signature="bad", generation=1), {"joining": True}
    )
    scene.report(2, dp(0))
    verdict = scene.verdict()
    assert (verdict.hosts, verdict.findings[0].rule) == ((), "recurring_error")


@pytest.mark.parametrize(
    ("senders", "answer"), [((0, 4), ("attributed", "h2")), ((0,), ("ambiguous", "h0", "h2"))]
)
def test_dead_paths_that_meet_at_one_host_name_it(senders, answer):
    scene = Scene()
    for rank in (0, 2, 4):
        probes = {f"h{other}": ("answered", LONG) for other in (0, 2, 4) if other != rank}
        stuck = (Resending("h2", 0.0, LONG),) * (rank in senders)
        scene.report(rank, dp(0), probes=probes, resending=stuck)
    assert scene.answer() == answer


@pytest.mark.parametrize(
    ("dormant", "twin_step", "has_finishes", "named"),
    [
        ((2,), 9, False, True),
        ((2,), 8, True, True),
        ((2,), 8, False, False),
        ((2, 4), 9, False, False),
        ((), 9, True, False),
    ],
)
def test_an_undeclared_allowance_delays_only_the_plan_for_a_rank_that_does_not_run(
    dormant, twin_step, has_finishes, named
):
    scene = Scene(timeout_s=600)
    scene.report(0, step=twin_step, still_s=0.0)
    for rank in (2, 4):
        edit_positions(
            scene, scene.report(rank, still_s=51), {"allowed_s": 600.0, "dormant": rank in dormant}
        )
    verdict = scene.verdict(has_finishes=has_finishes)
    found = (
        [(each.hosts, each.trouble, each.may_resume) for each in verdict.findings]
        if verdict
        else []
    )
    assert found == [(("h2",), "starting", True)] * named


@pytest.mark.parametrize("still_s", [60, 660])
def test_a_rank_that_spins_where_it_has_an_allowance_is_named(request, still_s):
    scene = Scene(timeout_s=600)
    scene.report(0, step=9, still_s=0.0)
    edit_positions(
        scene, scene.report(2, still_s=still_s), {"allowed_s": 600.0, "blocked_on": "device"}
    )
    if still_s == 60:
        assert scene.answer() in (None, ("attributed", "h2"))
        the_rest_is_an_open_bug(request, "it may be at work until its allowance has run out")
    assert scene.answer() == ("attributed", "h2")


@pytest.mark.parametrize(("name", "answer"), [(NOT_YET_READ, None), ("", ("attributed", "h2"))])
def test_a_rank_is_not_named_before_its_new_agent_has_read_what_it_waits_for(name, answer):
    scene = Scene()
    edit_positions(scene, scene.report(2, enqueued=2), {"blocked_name": name})
    scene.others_wait_on_rank_2()
    assert scene.answer() == answer


def test_a_rank_that_polls_a_hung_device_is_named(request):
    scene = Scene()
    edit_positions(scene, scene.report(2, enqueued=2), {"polls": True})
    scene.others_wait_on_rank_2()
    verdict = scene.verdict()
    assert list(verdict.hosts or (each.host for each in verdict.leads)) == ["h2"]
    the_rest_is_an_open_bug(request, "it may poll for a file")
    assert verdict.hosts == ("h2",)


@pytest.mark.parametrize(
    "hung",
    [{"still_s": 0.1, "main_still_s": 60.0}, {"allowed_s": UNWATCHED_S}],
    ids=["beside a busy thread", "with no group"],
)
def test_a_hang_under_an_unchanged_script_is_named_before_its_peers_time_out(hung):
    scene = Scene(timeout_s=600)
    scene.job = replace(scene.job, elastic=False)
    edit_positions(scene, scene.report(2, enqueued=2, still_s=60), hung | {"dormant": True})
    scene.others_wait_on_rank_2(still_s=60)
    assert scene.answer() == ("attributed", "h2")


@pytest.mark.parametrize("elastic", [True, False])
@pytest.mark.parametrize(("suspended", "is_named"), [(True, True), (False, False)])
def test_a_suspended_rank_is_named_after_ten_seconds_and_one_that_sleeps_is_not(
    elastic, suspended, is_named
):
    scene = Scene(timeout_s=600)
    scene.job = replace(scene.job, elastic=elastic)
    scene.report(2, enqueued=2, still_s=10.1, suspended=suspended)
    scene.others_wait_on_rank_2(still_s=10)
    verdict = scene.verdict()
    assert (verdict.hosts, verdict.provisional) == (("h2",), True) if is_named else not verdict


def test_a_verdict_lists_a_host_that_may_have_frozen_behind_its_root_as_a_lead():
    scene = Scene()
    scene.report(2, enqueued=2)
    scene.report(3, recv(2, 3), enqueued=1)
    for rank in (0, 4, 1):
        scene.report(rank, dp(rank % 2))
    scene.silence(5, kernel_answers=True)
    verdict = scene.verdict()
    assert (verdict.hosts, [each.host for each in verdict.leads]) == (("h2",), ["h5"])


def test_no_switch_is_named_unless_the_site_has_said_how_large_its_racks_are():
    scene = Scene()
    scene.silence(2), scene.silence(3)
    for rank in (0, 4, 1, 5):
        scene.report(rank, dp(rank % 2), probes=dict.fromkeys(("h2", "h3"), ("silent", 6.1)))
    assert scene.verdict().switches == ("rack1",)
    scene.job = replace(scene.job, hosts_per_rack=Job(hosts=()).hosts_per_rack)
    assert (scene.verdict().hosts, scene.verdict().switches) == (("h2", "h3"), ())


def test_a_chain_does_not_say_that_a_rank_waits_for_one_that_nobody_has_seen():
    scene = Scene()
    scene.silence(2)
    scene.others_wait_on_rank_2(probes={"h2": ("silent", 6.1)})
    waits = [x for x in scene.verdict().findings[0].chain if x.on_host == "h2" and x.op]
    assert waits and all(x.on_rank is None and "not been seen" in x.text for x in waits)


@pytest.mark.parametrize(("still_s", "named"), [(11.0, ()), (51.0, ("h2",))])
def test_a_rank_that_is_last_to_meet_may_wait_for_name_servers_whatever_the_time_out(
    still_s, named
):
    scene, meeting = Scene(timeout_s=10), Op("join@0:6:1", 1, "init_process_group")
    scene.job = replace(scene.job, elastic=False)
    probes = {f"h{rank}": ("answered", still_s) for rank in range(6)}
    scene.report(2, meeting, state="loading", still_s=still_s, step=0, enqueued=0, probes=probes)
    for rank in (0, 1, 3, 4, 5):
        first = Op("pg0@0:6:1", 1, "allreduce")
        scene.report(
            rank, first, done=[meeting], still_s=still_s, step=0, enqueued=1, probes=probes
        )
    verdict = scene.verdict()
    assert (verdict.hosts if verdict else ()) == named


def test_a_host_that_only_a_cut_off_one_has_probed_is_probed_by_others():
    scene, silent = Scene(timeout_s=600), ("silent", 6.0)
    scene.report(5, dp(1), probes=dict.fromkeys(("h0", "h1", "h3", "h4"), silent))
    for rank in (1, 3, 4):
        others = {f"h{each}": ("answered", 6.0) for each in (1, 3, 4) if each != rank}
        scene.report(rank, dp(1) if rank % 2 else recv(5, 4), probes=others | {"h5": silent})
    assert scene.verdict() is None and "h0" in examine(scene.bundle()).needs.witnesses
    scene.report(2, still_s=0.0, probes={"h0": ("answered", 0.5)})
    assert (scene.verdict().hosts, scene.verdict().provisional) == (("h5",), True)


@pytest.mark.parametrize(("usual_s", "is_named"), [(0.9, True), (1.0, False)])
def test_a_busy_rank_is_not_named_early_by_the_sites_guess_of_a_step(usual_s, is_named):
    scene = Scene(timeout_s=600)  # which guesses 1 s
    busy = {"usual_s": usual_s, "blocked_on": "device"}
    edit_positions(scene, scene.report(2, enqueued=2, still_s=11), busy)
    scene.others_wait_on_rank_2(still_s=11)
    assert bool(scene.verdict()) == is_named
