"""No rule takes a line of an earlier start for the last one's. All of it is model-labelled."""

import pytest

from firstfault.analyze.report import analyze
from tests.analyze.additions import ECC, an_earlier_launch, an_earlier_preemption, with_addition
from tests.analyze.collected import HOSTS, raised, reset, steps, timed_out, torchrun
from tests.analyze.outright import LAYOUTS, score
from tests.analyze.test_collected import saved, shown
from tests.analyze.test_innocents import BROKEN, at_hour, judged
from tests.analyze.wrapped import dies, waited

LOADING = "2026-05-04 09:00:00,000 loading the data"
BAR = [f" {n}%|#    | {n}/100 [00:03<00:10, 9.9it/s]" for n in (11, 12, 13)]


@pytest.mark.parametrize("seed", range(len(LAYOUTS)))
@pytest.mark.parametrize("kind", ["one_fabric_manager_is_down", "a_rank_is_killed_at_once"])
def test_an_earlier_order_to_stop_makes_no_teardown_of_the_last_failure(tmp_path, kind, seed):
    job = with_addition(kind, an_earlier_preemption, seed)
    assert score(job, analyze(job.write(tmp_path)).verdict) == "right"


def test_such_an_order_ends_its_start_in_a_file_with_no_labels_too(tmp_path):
    job = with_addition("one_host_has_another_nccl", an_earlier_preemption, 103)
    assert (job.layout, score(job, analyze(job.write(tmp_path)).verdict)) == ("one file", "right")


@pytest.mark.parametrize("old", ["IndexError: 4", ECC])
def test_a_host_that_shows_only_the_first_of_two_runs_is_not_convicted(tmp_path, old):
    files = {
        f"{host}/train.log": at_hour(7, waited(at)) + waited(at) for at, host in enumerate(HOSTS)
    }
    files[f"{HOSTS[1]}/train.log"] = at_hour(7, dies(old, 1))
    files[f"{BROKEN}/train.log"] = at_hour(7, waited(2)) + dies("KeyError: 1")
    assert judged(tmp_path, files) == ("attributed", (BROKEN,))


@pytest.mark.parametrize("error", ["IndexError: 4", ECC])
def test_a_replacement_that_shows_only_the_second_is(tmp_path, error):
    files = {f"{x}/train.log": at_hour(7, waited(at)) + waited(at) for at, x in enumerate(HOSTS)}
    files[f"{BROKEN}/train.log"] = dies(error)
    assert judged(tmp_path, files) == ("attributed", (BROKEN,))


def job_at(minute, folder, endings, trains):
    """It lasts under a minute. No line shows a launch, and only the first host logs steps."""
    files = {}
    for at, host in enumerate(HOSTS):
        ending = endings.get(at, reset(2 * at) + torchrun(at, 0, 1, at="09:00:52"))
        lines = [LOADING, *BAR * (trains and not at), *ending]
        files[f"{folder}/{host}.log"] = [line.replace("09:00:", minute) for line in lines]
    return files


@pytest.mark.parametrize(
    ("ending", "trains"), [(dies("KeyError: 1"), True), (dies("KeyError: 1"), False), ([], True)]
)
def test_of_two_jobs_folders_only_the_last_is_judged(tmp_path, ending, trains):
    last = job_at("09:00:", "4712", {2: ending}, trains)
    first = job_at("08:59:", "4711", {1: dies(ECC, 1)}, trains)
    report = analyze(saved(tmp_path, first | last))
    assert {each.path for each in report.skipped} == first.keys()
    assert shown(report.verdict) == ("attributed" if ending else "lead", (BROKEN,))


def test_a_second_launcher_on_a_host_does_not_replace_the_one_that_failed_first(tmp_path):
    files = {f"{BROKEN}/a.log": dies("KeyError: 1"), f"{BROKEN}/b.log": timed_out(0, 1)}
    files[f"{BROKEN}/b.log"] += torchrun(0, 0, -6, host=BROKEN)
    assert not analyze(saved(tmp_path, files)).skipped


@pytest.mark.parametrize("is_a_chain", [True, False])
def test_an_arrays_tasks_are_runs_of_their_own_if_a_rank_speaks_in_two(tmp_path, is_a_chain):
    """Otherwise they are the nodes of one job."""
    files = {
        "slurm-500_9.out": raised(ECC, 0),
        "slurm-500_10.out": reset(0) + raised("KeyError: 1", 1) if is_a_chain else reset(1),
    }
    assert analyze(saved(tmp_path, files)).verdict.ranks == ((1,) if is_a_chain else (0,))


@pytest.mark.parametrize("nodes", [2, 4])
def test_a_restart_that_moves_ranks_makes_no_array_of_one_jobs_nodes(tmp_path, nodes):
    """As `srun --output=slurm-%j_%n.out` names them."""

    def start(node, rank, hour):
        ended = raised(ECC, rank) if (node, hour) == (0, 11) else reset(rank)
        return steps(100 * hour, hour) + ended

    files = {
        f"slurm-500_{node}.out": start(node, node, 9) + start(node, (node + 1) % nodes, 11)
        for node in range(nodes)
    }
    report = analyze(saved(tmp_path, files))
    assert (report.skipped, report.verdict.ranks) == ([], (1,))


def test_an_arrays_tasks_that_ran_side_by_side_are_runs_of_their_own(tmp_path):
    began = steps(hour=8) + steps(600)
    files = {
        "slurm-500_1.out": began + raised(ECC, 0) + reset(1),
        "slurm-500_2.out": began + reset(0) + raised("KeyError: 1", 1),
    }
    assert analyze(saved(tmp_path, files)).verdict.ranks == (1,)


def test_a_host_that_raised_is_the_first_lead_though_no_line_settles_its_ranks(tmp_path):
    job = with_addition("a_restart_moves_ranks_and_appends", an_earlier_launch, 6)
    verdict = analyze(job.write(tmp_path)).verdict
    assert shown(verdict) == ("lead", tuple(job.culprits))
