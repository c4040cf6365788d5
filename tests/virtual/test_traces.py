"""Traces as scenario files name them, and the two that ship."""

import gzip
from itertools import pairwise
from pathlib import Path
from statistics import median

import pytest

from firstfault.config.loading import ConfigError
from firstfault.sim import scenario as scenarios
from firstfault.sim.processes.layout import Layout
from firstfault.sim.rank.workload import Workload
from firstfault.sim.traces import Worker
from firstfault.wire.peers import Address
from tests.virtual.scenes import outcome_of

SHIPPED = Path(__file__).parents[2] / "scenarios" / "traces"
HEADER = "step,replica,stage,op,microbatch,duration_s"


def trace(slow=(0, 0), replicas=3, microbatches=2):
    """Two stages and two steps. A pass takes 0.1 s, then 0.2 s; the slow worker's, 3 times that."""
    rows = [
        f"{step},{replica},{stage},{op},{number},{(step + 1) * factor / 10}"
        for step in range(2)
        for replica in range(replicas)
        for stage in range(2)
        for factor in [3 if (replica, stage) == slow else 1]
        for op in ("forward", "backward")
        for number in range(microbatches)
    ]
    return "\n".join([HEADER, *rows, ""])


def load(folder, content, name="t.csv", job="dp = 3", more=""):
    (folder / name).write_bytes(content.encode() if isinstance(content, str) else content)
    path = folder / "scenario.toml"
    timing = f'step_s = 2\ncollective_timeout_s = 60\ntrace = "{name}"'
    path.write_text(f"duration_s = 20\n[job]\n{job}\n[timing]\n{timing}\n{more}")
    return scenarios.load(path)


def steps_s(outcome):
    assert outcome.violations == []
    return [later - earlier for earlier, later in pairwise(outcome.steps_at_s)]


@pytest.mark.parametrize(("microbatches", "first_s"), [(1, 0.4), (2, 0.6), (5, 1.2)])
@pytest.mark.parametrize("tp", [1, 2])
def test_a_trace_repeats_and_its_pipeline_has_bubbles(tmp_path, microbatches, first_s, tp):
    scenario = load(tmp_path, trace(None, 3, microbatches), job=f"dp = 3\ntp = {tp}")
    assert steps_s(outcome_of(scenario))[:6] == pytest.approx([2 * first_s, first_s] * 3, abs=0.03)


def test_replacing_the_slow_host_speeds_the_job_up(tmp_path):
    fault = '[[fault]]\nkind = "gpu_fatal"\ntarget = ["h0"]\nat_s = 9'
    outcome = outcome_of(load(tmp_path, trace(), more=fault))
    took_s = steps_s(outcome)
    assert sum(took_s[:2]) == pytest.approx(4.2, abs=0.05)
    assert sum(took_s[-2:]) == pytest.approx(1.8, abs=0.05) and outcome.final.replicas == 3


@pytest.mark.parametrize("replicas", [2, 3])
def test_slowness_stays_with_its_host_wherever_it_is_put(tmp_path, replicas):
    workload = Workload(load(tmp_path, trace(replicas=replicas), job=f"dp = {replicas}"))
    for worker in (Worker(0, 0), Worker(1, 0), Worker(1, 1)):
        for host, pass_s in (("h0", 0.3), ("h1", 0.1), ("h2", 0.1), ("spare0", 0.1)):
            assert workload.step(0, worker, host)[1] == pytest.approx([pass_s] * 4)


@pytest.mark.parametrize(
    ("name", "content"),
    [
        ("t.csv.gz", gzip.compress(trace().encode())),
        ("t.csv", "\ufeff" + trace().replace("\n", "\r\n")),
        ("t.csv.gz", gzip.compress(("\ufeff" + trace().replace("\n", "\r\n")).encode())),
        ("t.csv", trace().replace(",", ", ").rstrip()),
        ("t.csv", trace() + "\n,,,,,\n"),
        ("t.csv", "\n".join(f'"{n}",{row}' for n, row in enumerate(trace().splitlines()))),
    ],
    ids=["gzip", "windows", "both", "spaces", "blank rows", "another column"],
)
def test_a_trace_reads_alike_however_it_was_saved(tmp_path, name, content):
    plain, other = Workload(load(tmp_path, trace())), Workload(load(tmp_path, content, name))
    for step in range(2):
        assert other.step(step, Worker(0, 0), "h0") == plain.step(step, Worker(0, 0), "h0")


def reversed_rows(text):
    return "\n".join([HEADER, *reversed(text.splitlines()[1:])])


@pytest.mark.parametrize(
    ("name", "content", "job", "words"),
    [
        ("t.csv", "", "", "does not name the columns step, replica"),
        ("t.csv", HEADER, "", "it has no rows"),
        ("t.csv", trace() + "2,0,0,sideways,0,1", "", "line 50 has 'sideways' as its op"),
        ("t.csv", trace() + "2,0,0,forward,0,nan", "", "line 50 has 'nan' as its duration_s"),
        ("t.csv", trace() + "2,0,0,forward", "", "line 50 has '' as its duration_s"),
        ("t.csv", trace() + "1,0,0,forward,2,1", "", "stage 0 has 3 forward and 2 backward"),
        ("t.csv", trace() + "99999999999,0,0,forward,0,1", "", "no rows for step 2, replica 0"),
        ("t.csv", reversed_rows(trace()), "", "must be in each worker's order"),
        ("t.csv", gzip.compress(trace().encode(), mtime=0), "", "must end in .gz"),
        ("t.csv.gz", trace(), "", "Not a gzipped file"),
        ("t.csv.gz", gzip.compress(trace().encode())[:-20], "", "it cannot be read"),
        ("t.csv", trace(), "dp = 4", "has only 3 replicas, but job.dp is 4"),
        ("t.csv", trace(), "dp = 3\npp = 4", "has 2 stages, but job.pp is 4"),
        ("t.csv", trace(), "dp = 3\nranks_per_host = 4", "set job.ranks_per_host to 2"),
    ],
    ids=range(14),
)
def test_a_bad_trace_is_refused_with_the_reason(tmp_path, name, content, job, words):
    with pytest.raises(ConfigError) as refused:
        load(tmp_path, content, name, job or "dp = 3")
    (problem,) = refused.value.problems
    assert problem.startswith("timing.trace: ") and words in problem


def test_a_missing_trace_is_named(tmp_path):
    (tmp_path / "s.toml").write_text('[timing]\ntrace = "gone.csv"')
    with pytest.raises(ConfigError, match=r"gone\.csv: it cannot be read: No such file"):
        scenarios.load(tmp_path / "s.toml")


def test_the_system_is_told_nothing_of_passes(tmp_path):
    scenario = load(tmp_path, trace(), more="pass_s = 0.1\nuneven = 0.3")
    told = Layout(scenario, [Address("127.0.0.1", 10_000)]).config(None)
    assert set(told["timing"]).isdisjoint({"pass_s", "trace", "uneven"})


@pytest.mark.parametrize("name", ["long-last-stage", "uneven-sequences"])
def test_a_healthy_trace_trains_undisturbed_at_the_real_jobs_pace(name):
    scenario = scenarios.load(SHIPPED / f"{name}.toml")
    outcome = outcome_of(scenario)
    assert outcome.verdicts == [] and outcome.plans == []
    assert set(outcome.step_members) == {scenario.job.dp}
    # `step_s` is the real job's median, which also had communication and an optimizer in it.
    assert 0.9 < median(steps_s(outcome)) / scenario.timing.step_s < 1.0
    assert outcome.cost.lost_s == pytest.approx(0.0, abs=0.1)
