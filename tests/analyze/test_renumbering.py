"""Each start of a job may number its hosts anew. The logs are model-labelled."""

from itertools import permutations

import pytest

from firstfault.analyze.report import analyze
from tests.analyze.collected import raised, reset, steps, timed_out, torchrun, under
from tests.analyze.test_collected import saved
from tests.analyze.test_innocents import judged, pointed

BAD = "ValueError: a record of the wrong length"


def ends(host, place, lines, at, pid):
    return lines + torchrun(place, 0, 1, at, host, pid)


def first_start(host, place, is_requeued):
    """torchrun sums a failure up only when it gives up."""
    lines = ends(host, place, reset(2 * place) + reset(2 * place + 1), "09:00:41", 6000)
    return steps() + (lines if is_requeued else lines[:10])


def last_start(host, place, ending=None):
    waited = ends(host, place, timed_out(2 * place, 2 * place + 1), "09:10:50", 8000)
    return steps(600) + (waited if ending is None else ending)


@pytest.mark.parametrize("is_requeued", [False, True])
@pytest.mark.parametrize("fault", ["raises", "hangs"])
def test_a_rank_is_on_the_host_that_had_it_in_the_last_start(tmp_path, fault, is_requeued):
    before, now = (
        ["gpu-11", "gpu-13", "gpu-12", "gpu-14"],
        ["gpu-11", "gpu-12", "gpu-13", "gpu-14"],
    )
    own = ends("gpu-12", 1, raised(BAD, 2), "09:00:50", 8000) if fault == "raises" else []
    files = {
        f"{host}/train.log": first_start(host, before.index(host), is_requeued)
        + last_start(host, place, own if host == "gpu-12" else None)
        for place, host in enumerate(now)
    }
    assert pointed(tmp_path, files) == ("attributed" if own else "lead", ("gpu-12",))


@pytest.mark.parametrize("lost_said", [[], [f"[rank4]: {each}" for each in steps()]])
@pytest.mark.parametrize("standby", ["gpu-12", "gpu-15"])
def test_a_host_that_a_standby_replaced_has_no_rank(tmp_path, standby, lost_said):
    now = sorted(["gpu-11", "gpu-13", standby])
    place = now.index(standby)
    own = ends(standby, place, raised(BAD, 2 * place), "09:00:50", 8000)
    files = {
        f"{host}/train.log": first_start(host, at, False) + last_start(host, now.index(host))
        for at, host in enumerate(["gpu-11", "gpu-13"])
    }
    files["gpu-14/train.log"] = steps(600) + lost_said
    files[f"{standby}/train.log"] = last_start(standby, place, own)
    assert judged(tmp_path, files) == ("attributed", (standby,))


@pytest.mark.parametrize(
    ("lost_said", "others"), [(["warming up"], ()), (steps(), ()), (steps(600), ("gpu-14",))]
)
def test_a_host_that_the_job_went_on_without_is_not_blamed_again(tmp_path, lost_said, others):
    files = {
        f"{host}/train.log": first_start(host, at, False)
        + last_start(host, at, [] if at == 2 else None)
        for at, host in enumerate(["gpu-11", "gpu-12", "gpu-13"])
    }
    files["gpu-14/train.log"] = lost_said  # if that has the last step, it is unaccounted for too
    expected = ("ambiguous", ("gpu-13", *others)) if others else ("lead", ("gpu-13",))
    assert pointed(tmp_path, files) == expected


@pytest.mark.parametrize("has_resumed", [True, False])
def test_a_replaced_hosts_failure_is_not_the_last_runs(tmp_path, has_resumed):
    """Only its last step shows which of the two came later."""
    killed = torchrun(1, 0, -9, "09:00:41", "gpu-12", 6000)
    own = ends("gpu-20", 1, raised(BAD, 2), "09:00:50", 8000)
    files = {
        "gpu-11/train.log": first_start("gpu-11", 0, True) + last_start("gpu-11", 0),
        "gpu-12/train.log": steps(500 if has_resumed else 600) + killed,
        "gpu-20/train.log": last_start("gpu-20", 1, own),
    }
    outcome, hosts = judged(tmp_path, files)
    assert "gpu-12" not in hosts
    assert (outcome == "attributed") == has_resumed


def test_nor_is_it_where_both_runs_had_the_same_pids(tmp_path):
    again = ends("gpu-11", 0, reset(0) + reset(1), "09:00:51", 6000)
    files = {
        "gpu-11/train.log": first_start("gpu-11", 0, True) + steps(600) + again,
        "gpu-12/train.log": steps() + torchrun(1, 0, -9, "09:00:41", "gpu-12", 6000),
        "gpu-20/train.log": steps(600) + ends("gpu-20", 1, raised(BAD, 2), "09:00:50", 6000),
    }
    (finding,) = analyze(saved(tmp_path, files)).verdict.findings
    assert (finding.rule, finding.hosts) == ("own_exception", ("gpu-20",))


@pytest.mark.parametrize("order", list(permutations(["gpu-11", "gpu-12", "gpu-13"]))[1:])
def test_a_task_is_on_the_host_that_had_it_last(tmp_path, order):
    lines, now = [], ["gpu-11", "gpu-12", "gpu-13"]
    for task, host in enumerate(order):
        lines += under(f"{task}: ", first_start(host, task, True))
    for task, host in enumerate(now):
        own = ends(host, 1, raised("KeyError: 'ids'", 2), "09:00:50", 8000) if task == 1 else None
        lines += under(f"{task}: ", last_start(host, task, own))
    assert judged(tmp_path, {"slurm-61.out": lines}) == ("attributed", ("gpu-12",))


def test_a_task_whose_new_host_said_nothing_is_not_put_on_its_old_one(tmp_path):
    lines = []
    for task, host in enumerate(["gpu-11", "gpu-12", "gpu-13"]):
        lines += under(f"{task}: ", first_start(host, task, True))
    for task, host in enumerate(["gpu-11", "gpu-20", "gpu-13"]):
        lines += under(f"{task}: ", last_start(host, task, [] if task == 1 else None))
    assert judged(tmp_path, {"slurm-61.out": lines}) != ("attributed", ("gpu-12",))
