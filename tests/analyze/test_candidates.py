"""Where the files leave a choice, each host that may be the culprit is a candidate, and no more."""

import pytest

from firstfault.analyze.report import analyze
from tests.analyze.collected import HOSTS, nccl, started, torchrun
from tests.analyze.outright import KINDS, Job
from tests.analyze.test_collected import saved
from tests.analyze.test_innocents import BROKEN, NOBODY, SOUND, judged, logs


def leads(verdict):
    return [lead.host for lead in verdict.leads]


def unreachable(*places):
    said = "NCCL WARN socketStartConnect: Connect to 10.9.0.{}<4> failed : No route to host"
    return lambda at: [nccl(at, gpu, said.format(to + 1)) for gpu, to in enumerate(places)]


def test_a_host_that_has_yet_to_time_out_beside_one_that_its_peers_lost(tmp_path):
    files = logs({0: [], 2: []}, unreachable(2))
    verdict = analyze(saved(tmp_path, files)).verdict
    assert (verdict.outcome, verdict.hosts, leads(verdict)) == ("attributed", (BROKEN,), [HOSTS[0]])


@pytest.mark.parametrize("dead", [[2], [0, 2]])
def test_silent_hosts_that_their_peers_all_lost_are_still_named(tmp_path, dead):
    outcome, hosts = judged(tmp_path, logs({at: [] for at in dead}, unreachable(*dead)))
    assert (outcome, set(hosts)) == ("attributed", {HOSTS[at] for at in dead})


@pytest.mark.parametrize(
    ("kind", "seed"),
    [
        ("a_monitor_kills_a_waiter", 42),  # srun -l
        ("a_monitor_kills_a_waiter", 104),  # kubectl logs --prefix
        ("a_restart_moves_ranks_and_appends", 105),
        ("a_restart_moves_ranks_and_appends", 106),
    ],
)
def test_a_silent_culprit_in_a_shared_file_or_after_a_restart(tmp_path, kind, seed):
    KINDS[kind](job := Job(seed))
    verdict = analyze(job.write(tmp_path)).verdict
    assert verdict.outcome == "unattributed" and job.culprits <= set(leads(verdict)[:2])


@pytest.mark.parametrize("seed", [2, 22, 113, 206, 239])
def test_a_host_that_did_not_wait_in_the_last_start_is_a_lead(tmp_path, seed):
    KINDS["a_restart_moves_ranks_and_appends"](job := Job(seed))
    verdict = analyze(job.write(tmp_path)).verdict
    assert verdict.outcome == "unattributed" and job.culprits <= set(leads(verdict))
    assert set(leads(verdict)) <= job.culprits | {job.one}  # which broke the first start


@pytest.mark.parametrize(("own", "other"), [(2, 4), (1, 2), (2, 3), (2, 99)])
def test_one_report_of_another_version_gives_both_ends_if_it_counts_the_jobs_ranks(
    tmp_path, own, other
):
    said = f"Mismatched NCCL version detected : rank {other} version 22703 rank {own} version 22809"
    files = {"job.out": [*started(), nccl(1, 0, f"NCCL WARN {said}"), *torchrun(1, 0, 1)]}
    outcome, hosts = judged(tmp_path, files)
    expected = ("ambiguous", (BROKEN, SOUND)) if other == 4 else NOBODY
    assert (outcome, tuple(sorted(hosts))) == expected
