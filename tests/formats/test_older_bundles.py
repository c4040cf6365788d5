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
from firstfault.attribution import older
from firstfault.attribution.verdict import Finding, Link, Verdict, to_json
from firstfault.cli.main import main

FOLDER = Path(__file__).parents[1] / "fixtures" / "older-bundles"
STORED = json.loads((FOLDER / "stored.json").read_text())


def replayed(name, folder, events=()):
    """With the stored roots, in a verdict that cites `events`."""
    outcome, hosts = STORED[name]["outcome"], tuple(STORED[name]["hosts"])
    shutil.copy(FOLDER / f"{name}.zst", folder / bundles.FILE_NAME)
    chain = tuple(Link("absence", host, "it stood still", events) for host in hosts)
    finding = Finding("hang", outcome, hosts, (), "as it was then", chain)
    verdict = Verdict(outcome, hosts, (), "as it was then", (finding,), (), int(name[5]))
    (folder / "verdict.json").write_bytes(to_json(verdict))
    return CliRunner().invoke(main, ["replay", str(folder), "--json"], catch_exceptions=False)


@pytest.mark.parametrize("name", STORED)
def test_todays_rules_find_the_hosts_at_fault(name):
    verdict = older.attribute(bundles.decode((FOLDER / f"{name}.zst").read_bytes()))
    assert sorted(verdict.hosts) == STORED[name].get("at_fault", STORED[name]["hosts"])


@pytest.mark.parametrize("name", STORED)
def test_it_replays_to_the_stored_verdict_and_says_if_todays_differs(name, tmp_path):
    result = replayed(name, tmp_path)
    assert result.exit_code == 0, result.output
    assert result.stdout_bytes == (tmp_path / "verdict.json").read_bytes()
    assert ("The roots differ" if "at_fault" in STORED[name] else "the same roots") in result.stderr


def test_a_stored_verdict_must_cite_its_own_bundle(tmp_path):
    result = replayed("rules2-hang-1", tmp_path, events=("h9/1/u1",))
    assert (result.exit_code, result.stdout) == (1, "")
    assert "event h9/1/u1 is not in the bundle" in result.stderr
