import json
import random
import re

import pytest
from click.testing import CliRunner

from firstfault.analyze.report import analyze
from firstfault.cli.main import main
from tests.analyze import bystanders  # noqa: F401 (it adds to INCIDENTS)
from tests.analyze.collected import (
    BOOT,
    HOSTS,
    INCIDENTS,
    a_ray_worker_is_killed,
    nccl,
    raised,
    reset,
    started,
    steps,
    timed_out,
    torchrun,
    under,
    xid,
)


def saved(folder, files):
    for name, lines in files.items():
        (folder / name).parent.mkdir(exist_ok=True, parents=True)
        (folder / name).write_text("\n".join(lines) + "\n")
    return folder


def shown(verdict):
    """Its outcome and hosts. If it names nobody, "lead" and its first lead, if it has one."""
    if verdict.outcome == "unattributed" and verdict.leads:
        return "lead", (verdict.leads[0].host,)
    return verdict.outcome, verdict.hosts


# One file that just stops may have been cut, and a kernel log with no zone may be hours off.
UNPROVED = {
    "the_dead_hosts_file_just_stops": "lead",
    **dict.fromkeys(("kernel_logs_through_pdsh", "one_syslog_for_all_hosts"), "lead"),
    **dict.fromkeys(("files_joined_with_tail", "journal_per_host_amd"), "lead"),
}


@pytest.mark.parametrize("name", INCIDENTS)
def test_the_host_at_fault_is_named_and_no_other(tmp_path, name):
    files, culprit = INCIDENTS[name]()
    verdict = analyze(saved(tmp_path, files)).verdict
    if culprit:
        assert shown(verdict) == (UNPROVED.get(name, "attributed"), (culprit,)), verdict.summary
    else:
        assert (verdict.outcome, verdict.hosts) == ("unattributed", ()), verdict.summary


def test_a_worker_that_ray_lost_for_no_known_reason_is_the_first_lead(tmp_path):
    files, culprit = a_ray_worker_is_killed()
    verdict = analyze(saved(tmp_path, files)).verdict
    assert shown(verdict) == ("lead", (culprit,))


def run(*arguments):
    result = CliRunner().invoke(main, ["analyze", *map(str, arguments), "--json"])
    assert result.exit_code == 0, result.output
    return json.loads(result.stdout)


def test_single_files_are_arguments_too(tmp_path):
    files, culprit = INCIDENTS["output_and_errors_apart_with_long_names"]()
    saved(tmp_path, files | {"other.log": raised("KeyError: 1", 0)})
    assert run(tmp_path / "fit-61.err")["hosts"] == [culprit]
    both = run(tmp_path / "fit-61.err", tmp_path / "fit-61.out")
    assert (both["hosts"], both["read"]["logs"]) == ([culprit], 2)


@pytest.mark.parametrize(
    ("job", "said"),
    [
        ({"hosts": HOSTS[::-1], "ranks_per_host": 2}, "it puts rank 0 on dune-40, but the files"),
        ({"hosts": HOSTS, "ranks_per_host": 4}, "it puts rank 2 on dune-3, but the files"),
        ({"hosts": HOSTS, "ranks_per_host": 1}, "it has 4 ranks, but the files show at least 8"),
    ],
)
def test_a_job_file_that_the_logs_contradict_is_set_aside(tmp_path, job, said):
    files, culprit = INCIDENTS["an_exception_with_a_plain_name"]()
    answer = run(saved(tmp_path, files | {"job.json": [json.dumps(job)]}))
    assert answer["hosts"] == [culprit]
    assert said in answer["notes"][0]


def test_a_job_file_may_have_comments(tmp_path):
    job = ["# last night", '{"hosts": "dune-[3,8,12,40]", // in order', '"ranks_per_host": 2,}']
    lines = steps() + raised("KeyError: 1", 5)
    answer = run(saved(tmp_path, {"job.json": job, "out": lines}))
    assert (answer["hosts"], answer["notes"]) == (["dune-12"], [])


@pytest.mark.parametrize(
    "names",
    [
        ("agents/rank0.log", "output/rank1.log"),
        ("run1/rank0.log", "run2/rank1.log"),
        ("train_0.log", "train_1.log"),
    ],
)
def test_no_hosts_name_is_invented(tmp_path, names):
    files = {names[0]: timed_out(0), names[1]: raised("KeyError: 1", 1)}
    answer = run(saved(tmp_path, files))
    assert (answer["hosts"], answer["ranks"]) == ([], [1])


def test_a_kernel_log_with_no_host_is_quoted_and_names_nobody(tmp_path):
    answer = run(saved(tmp_path, {"dmesg.txt": [BOOT, xid()]}) / "dmesg.txt")
    assert (answer["outcome"], answer["hosts"]) == ("unattributed", [])
    assert "no file says which host wrote dmesg.txt:2" in answer["notes"][0]


def test_the_folder_that_run_leaves(tmp_path):
    logs = "data/agents/vm/logs"
    files = {
        f"{logs}/rank-0-g0.log": raised("KeyError: 'earlier'", 0),
        f"{logs}/rank-0-g1.log": reset(0),
        f"{logs}/rank-1-g1.log": raised("KeyError: 'labels'", 1),
        "credentials/ca.key": ["KeyError: 'never read'"],
        "coordinator.log": ["level=info event=listening"],
    }
    answer = run(saved(tmp_path, files))
    assert (answer["hosts"], answer["ranks"], answer["read"]["logs"]) == (["vm"], [1], 3)


def test_an_earlier_run_and_the_schedulers_reason_are_noted(tmp_path):
    files, _ = INCIDENTS["a_requeued_job_fails_on_other_hosts"]()
    assert "holds an earlier run, up to line 23" in run(saved(tmp_path / "a", files))["notes"][0]
    files, _ = INCIDENTS["the_job_steps_on_after_its_preemption"]()
    assert "DUE TO PREEMPTION" in run(saved(tmp_path / "b", files))["notes"][0]


@pytest.mark.parametrize(
    ("port", "outcome"),
    [("mlx5_0: Port: 1 Link DOWN", "attributed"), ("eth2: Link down", "lead")],
)
def test_only_a_port_that_nccl_uses_convicts(tmp_path, port, outcome):
    using = nccl(1, 0, "NCCL INFO NET/IB : Using [0]mlx5_0:1/IB [RO]")
    files = {
        "slurm-61.out": [*started(), using, *steps(), *timed_out(*range(8))],
        "dmesg-dune-8.txt": [f"2026-05-04T09:00:44+00:00 mlx5_core 0000:29:00.1 {port}"],
    }
    assert shown(analyze(saved(tmp_path, files)).verdict) == (outcome, ("dune-8",))


def test_a_site_adds_its_own_label(tmp_path):
    site = "[[label]]\nregex = '<(?P<host>[\\w-]+)> '"
    saved(tmp_path, {"out": ["<dune-8> NVRM: GPU has fallen off the bus."]})
    assert analyze(tmp_path, patterns=[site]).verdict.hosts == ("dune-8",)


@pytest.mark.parametrize(("raisers", "hosts"), [((0,), ["dune-3"]), ((0, 1), [])])
def test_on_one_host_an_error_needs_a_rank_that_was_spared(tmp_path, raisers, hosts):
    errors = [line for rank in raisers for line in raised("KeyError: 1", rank)]
    lines = started(HOSTS[:1], [0]) + under("[rank0]: ", steps()) + errors + torchrun(0, 0, 1)
    assert run(saved(tmp_path, {"out": lines}))["hosts"] == hosts


def test_a_rotated_log_that_begins_with_a_caught_error(tmp_path):
    lines = under("[default0]:", ["OSError: a read that it retried", *steps()])
    assert run(saved(tmp_path, {"rank0.log": lines, "rank1.log": steps()}))["ranks"] == []


@pytest.mark.parametrize("seed", range(20))
def test_scrambled_incidents_still_get_a_verdict(tmp_path, seed):
    rng = random.Random(seed)
    made = [make()[0] for make in rng.sample(list(INCIDENTS.values()), 4)]
    pool = [line for files in made for lines in files.values() for line in lines]
    odd = ("", "0", "1", "7", "-1", "99999", "9" * 30)

    def damaged(line):
        return re.sub(r"\d+", lambda n: rng.choice(odd) if rng.random() < 0.05 else n[0], line)

    names = sorted({name for files in made for name in files} - {"job.json"})
    saved(tmp_path, {name: list(map(damaged, rng.choices(pool, k=40))) for name in names})
    assert run(tmp_path)["outcome"] in ("attributed", "ambiguous", "unattributed")
