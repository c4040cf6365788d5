import tomllib

import pytest
from click.testing import CliRunner

from firstfault.cli.main import main
from firstfault.config.loading import validate
from firstfault.config.writing import dump_toml
from firstfault.rank.protocol import StepProtocol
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


def test_a_failing_seed_loses_its_decoys(monkeypatch):
    seed = next(n for n in range(99) if len(modes.draw("attribution", n).tables["fault"]) > 2)
    monkeypatch.setattr(StepProtocol, "open", None)
    tables, result = shrink("attribution", trial("attribution", seed))
    assert [fault["id"] for fault in tables["fault"]] == ["f1"]
    assert result.violations
