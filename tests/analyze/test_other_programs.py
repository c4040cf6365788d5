"""The words of PyTorch's nccl2, Slurm, Ray, Horovod and NCCL. All of it is model-labelled."""

import pytest

from firstfault.analyze.report import analyze
from tests.analyze.collected import HOSTS, nccl, raised, started, steps, torchrun
from tests.analyze.test_collected import saved
from tests.analyze.test_innocents import BROKEN, NOBODY, SOUND, judged, logs, lost_a_peer, pointed
from tests.analyze.wrapped import dies, waited

NAMED = ("attributed", (BROKEN,))
ABORT = "Aborting process on rank {in_group} due to timeout - "
NCCL2 = {
    "the watchdog": ["Operation timed out after 600013 ms", ABORT + "timeout watchdog detected"],
    "only the abort": [ABORT + "collective operation timed out"],
}


@pytest.mark.parametrize("words", NCCL2)
@pytest.mark.parametrize("group", ["0", "7"])
def test_waiters_that_time_out_in_the_words_of_nccl2_are_victims(tmp_path, words, group):
    def waits(place):
        head = "[rank{rank}]:[E504 09:10:45.1 WorkNCCL.cpp:291] [TC][rank={in_group}][name={name}] "
        said = [
            (head + line).format(rank=rank, in_group=rank if group == "0" else place, name=group)
            for rank in (2 * place, 2 * place + 1)
            for line in NCCL2[words]
        ]
        return said + torchrun(place, 0, -6)

    stopped = ["W0504 09:11:00.1 6 api.py:9] Received 15 death signal, shutting down workers"]
    assert judged(tmp_path, logs({2: stopped}, waits)) == NAMED


LOST = [
    "Killing JobId={job} on failed node {host}",
    "requeue job JobId={job} due to failure of node {host}",
    "error: Removing failed node {host} from JobId={job}",
    "Killing JobId={job} StepId=0 due to failed node {host}",
]


@pytest.mark.parametrize("row", LOST)
@pytest.mark.parametrize(
    ("file", "job", "is_ours"),
    [
        ("slurm-61.out", "61", True),
        ("slurm-61.out", "62", False),
        ("slurm-61.out", "58_3(61)", True),
        ("slurm-61.out", "61+1(62)", True),
        ("slurm-61_3.out", "61_3(65)", True),
        ("slurm-61_3.out", "61_9(61)", False),
    ],
)
def test_a_node_that_slurm_lost_counts_only_for_its_own_job(tmp_path, row, file, job, is_ours):
    lost = "[2026-05-04T09:01:10.520] " + row.format(job=job, host=BROKEN)
    files = {file: steps(), "slurmctld.log": [lost]}
    assert judged(tmp_path, files) == (NAMED if is_ours else NOBODY)


@pytest.mark.parametrize(
    ("at", "ending", "is_named"),
    [
        ("09:05:45", lambda place: [], True),
        ("09:14:00", lambda place: [], True),
        ("09:14:00", waited, False),  # it lived to time out
        ("11:00:00", lambda place: [], False),
    ],
)
def test_slurm_gives_up_a_silent_node_minutes_later(tmp_path, at, ending, is_named):
    lost = f"[2026-05-04T{at}.520] " + LOST[0].format(job=61, host=BROKEN)
    assert (judged(tmp_path, logs({}, ending) | {"slurmctld.log": [lost]}) == NAMED) == is_named


@pytest.mark.parametrize(
    ("rows", "expected"),
    [
        ({4: "a"}, NAMED),
        ({0: "a"}, ("attributed", HOSTS[:1])),  # the rank that keeps the roll
        ({rank: "a" if rank < 2 else "b" for rank in range(8)}, NOBODY),
    ],
)
def test_horovods_roll_call_may_miss_the_rank_that_keeps_it(tmp_path, rows, expected):
    said = [f"[1,0]<stderr>:{rank}: [allreduce.{name}.weight]" for rank, name in rows.items()]
    assert judged(tmp_path, {"job.out": started() + said}) == expected


@pytest.mark.parametrize("missing", [[5], [4, 5], [0, 1, 2, 3, 6, 7]])
def test_ray_trains_barrier_points_at_the_ranks_that_differ(tmp_path, missing):
    said = f"(SynchronizationActor pid=31) to join the `report` call: {missing}."
    verdict = analyze(saved(tmp_path, {"job.out": [*started(), *steps(), said]})).verdict
    assert verdict.hosts[0] == BROKEN
    assert (verdict.outcome == "attributed") == (missing == [5])


@pytest.mark.parametrize("has_warnings", [False, True])
def test_the_receiver_of_a_wrong_size_is_not_named(tmp_path, has_warnings):
    cause = "NET/Socket : peer 10.9.0.2<41902> message truncated : receiving 8 bytes instead of 4."
    said = [nccl(2, 1, f"net_socket.cc:548 NCCL WARN {cause}")] * has_warnings
    said += raised("torch.distributed.DistBackendError: NCCL error in: a.cpp:9, invalid usage", 5)
    said += ["[rank5]: ncclInvalidUsage: This usually reflects", "Last error:", cause]
    verdict = analyze(saved(tmp_path, logs({2: said + torchrun(2, 1, 1)}, lost_a_peer))).verdict
    assert (verdict.outcome, set(verdict.hosts)) == ("ambiguous", {SOUND, BROKEN})


@pytest.mark.parametrize("stepping", [(), range(4)])
def test_a_host_with_fewer_adapters_is_a_candidate_if_the_job_never_stepped(tmp_path, stepping):
    files = logs({}, stepping=stepping)
    for place, lines in enumerate(files.values()):
        adapters = "[0]mlx5_0:1/IB " + "[1]mlx5_1:1/IB " * (place != 2)
        lines.insert(1, nccl(place, 0, f"NCCL INFO NET/IB : Using {adapters}[RO]"))
    assert judged(tmp_path, files) == (NOBODY if stepping else ("ambiguous", (BROKEN,)))


@pytest.mark.parametrize(("places", "expected"), [([2], (BROKEN,)), (range(4), ())])
def test_a_launcher_that_alone_is_told_to_stop(tmp_path, places, expected):
    order = ["W0504 09:00:42.1 6 api.py:9] Received 15 death signal, shutting down workers"]
    assert judged(tmp_path, logs(dict.fromkeys(places, order), lost_a_peer))[1] == expected


def test_a_host_whose_driver_does_not_load_is_named(tmp_path):
    said = nccl(2, 1, "nvmlwrap.cc:127 NCCL WARN nvmlInit_v2() failed: Driver Not Loaded")
    ending = [said, *dies("torch.distributed.DistBackendError: NCCL error in: a.cpp:9")]
    assert judged(tmp_path, logs({2: ending}, stepping=())) == NAMED


@pytest.mark.parametrize(("name", "outcome"), [("slurm-61.out", "attributed"), ("job.out", "lead")])
def test_a_node_lost_hours_into_a_job_that_dates_no_step(tmp_path, name, outcome):
    begun = ["W0504 09:00:00.1 6 run.py:7] Setting OMP_NUM_THREADS", *started()]
    lost = "[2026-05-04T13:17:10.520] " + LOST[0].format(job=61, host=BROKEN)
    assert pointed(tmp_path, {name: begun, "slurmctld.log": [lost]}) == (outcome, (BROKEN,))


def test_of_several_launchers_that_were_stopped_the_one_that_a_peer_lost_is_the_lead(tmp_path):
    order = ["W0504 09:00:42.1 6 api.py:9] Received 15 death signal, shutting down workers"]
    closed = nccl(1, 0, "NCCL WARN Connection closed by remote peer 10.9.0.3<4>")
    assert pointed(tmp_path, logs({1: [closed]}, lambda place: order)) == ("lead", (BROKEN,))
