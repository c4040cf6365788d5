import tomllib

import pytest
from click.testing import CliRunner

from firstfault.cli.main import main
from firstfault.config.loading import validate
from firstfault.config.writing import dump_toml
from firstfault.rank.driver.stepping import Stepping
from firstfault.sim.fuzz import modes
from firstfault.sim.fuzz.trial import shrink, trial
from firstfault.sim.scenario import Scenario

EACH_CLASS_FOUR_TIMES = 4 * len(modes.CLASSES)


@pytest.mark.parametrize("mode", modes.MODES)
def test_a_drawn_scenario_survives_being_written_as_a_file(mode):
    for seed in range(len(modes.CLASSES)):
        tables = modes.draw(mode, seed).tables
        assert validate(tomllib.loads(dump_toml(tables)), Scenario) == validate(tables, Scenario)


def test_a_fixed_batch_of_each_class_gets_the_exact_answer():
    arguments = ["sim", "fuzz", "--runs", str(EACH_CLASS_FOUR_TIMES), "--jobs", "2"]
    result = CliRunner().invoke(main, arguments)
    assert result.exit_code == 0, result.output
    total = next(line for line in result.output.splitlines() if line.startswith("| all"))
    assert [cell.strip() for cell in total.split("|")[2:7]] == ["60", "0", "60", "100%", "0"]


@pytest.mark.parametrize("seed", range(40))
def test_a_fixed_batch_of_everything_at_once_keeps_every_promise(seed):
    assert trial("everything", seed).violations == []


@pytest.mark.parametrize(("mode", "runs"), [("healthy", 12), ("outage", 4)])
def test_a_fixed_batch_that_needs_no_help_comes_to_no_harm(mode, runs):
    assert [trial(mode, seed).violations for seed in range(runs)] == [[]] * runs


def test_the_draws_span_real_jobs():
    drawn = [modes.draw("healthy", seed).tables for seed in range(300)]
    timings = [tables["timing"] for tables in drawn]
    for key, ends in {
        "step_s": (0.2, 45),
        "collective_timeout_s": (2, 1800),
        "resync_s": (1, 420),
    }.items():
        assert (min(t[key] for t in timings), max(t[key] for t in timings)) == ends
    assert {tables["job"]["elastic"] for tables in drawn} == {True, False}
    assert any(t.get("pass_s") == t["step_s"] for t in timings)
    assert any("uneven" in t for t in timings)
    kinds = {pause["kind"] for tables in drawn for pause in tables["pause"]}
    assert kinds == {"loader", "evaluation", "checkpoint"}


def test_a_failing_seed_loses_its_decoys(monkeypatch):
    seed = next(n for n in range(99) if len(modes.draw("attribution", n).tables["fault"]) > 2)
    monkeypatch.setattr(Stepping, "open", None)
    tables, result = shrink("attribution", trial("attribution", seed))
    assert [fault["id"] for fault in tables["fault"]] == ["f1"]
    assert result.violations
