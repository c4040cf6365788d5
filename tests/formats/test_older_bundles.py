"""Bundles that the two released versions wrote in simulated runs, some of each rule.

`stored.json` has the verdict that each was given. Where that blamed a sound host, or left out one
that was down, `at_fault` has the hosts that the simulator had struck.
"""

import json
import shutil
from pathlib import Path

import pytest
from click.testing import CliRunner

from firstfault.attribution import bundle as bundles
from firstfault.attribution.verdict import Verdict, to_json
from firstfault.cli.main import main

FOLDER = Path(__file__).parents[1] / "fixtures" / "older-bundles"
STORED = json.loads((FOLDER / "stored.json").read_text())


@pytest.mark.parametrize("name", STORED)
def test_it_replays_to_the_same_roots_or_says_why_not(name, tmp_path):
    stored = STORED[name]
    shutil.copy(FOLDER / f"{name}.zst", tmp_path / bundles.FILE_NAME)
    verdict = Verdict(stored["outcome"], tuple(stored["hosts"]), (), "as it was then", (), (), 1)
    (tmp_path / "verdict.json").write_bytes(to_json(verdict))
    result = CliRunner().invoke(main, ["replay", str(tmp_path), "--json"], catch_exceptions=False)
    assert result.exit_code == 0, result.output
    assert sorted(json.loads(result.stdout)["hosts"]) == stored.get("at_fault", stored["hosts"])
    assert "as it was then" in result.stderr
    assert ("The roots differ" if "at_fault" in stored else "the same roots") in result.stderr
