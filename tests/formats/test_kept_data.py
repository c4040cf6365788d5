"""Every data directory in tests/fixtures/ was written by some release, and must still open."""

import json
import re
import shutil
import subprocess
import sys
from contextlib import closing
from pathlib import Path

import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from benchmarks.restart import client_of, until_healthy_s
from firstfault import records
from firstfault.agent.shell.spool import Spool
from firstfault.attribution import bundle as bundles
from firstfault.attribution import verifier
from firstfault.cli.main import main
from firstfault.coordinator.api.archive import Archive
from firstfault.coordinator.core import CoordinatorCore
from firstfault.coordinator.ledger_files import LEDGER_FILE, LEDGER_KIND, READERS, Volumes
from firstfault.coordinator.machine import Machine
from firstfault.evidence.batch import unseal
from firstfault.ledger.chosen import Trimming
from firstfault.sim.bench.cluster import LocalCluster
from firstfault.store.logfile import LogFile, scan
from firstfault.store.segments import KIND, URGENT_FOLDER, Segments, bulk_folder

FIXTURES = Path(__file__).parents[1] / "fixtures"
KEPT = sorted(path.name for path in FIXTURES.glob("data-*"))


@pytest.fixture(params=KEPT)
def kept(request, tmp_path):
    """A copy, since opening a log may write to it."""
    return shutil.copytree(FIXTURES / request.param, tmp_path / "kept")


def expected(kept):
    return json.loads((kept / "expected.json").read_text())


def firstfault(*arguments):
    result = CliRunner().invoke(main, list(map(str, arguments)), catch_exceptions=False)
    assert result.exit_code == 0, result.output
    return result.stdout


def test_there_is_one_to_open():
    assert KEPT


def test_a_coordinator_opens_all_of_it(kept):
    data, batches = kept / "coordinator", {}
    assert {scan(path, KIND).damage for path in data.glob("[ub]*/*.log")} == {"none"}
    for name in (URGENT_FOLDER, bulk_folder(0)):
        with closing(Segments(data / name, 1 << 20, 1 << 30, 3600)) as segments:
            batches[name] = list(segments.recover())
    events = [event for lane in batches.values() for batch in lane for event in unseal(batch)]
    assert len(events) == expected(kept)["events"]

    with closing(LogFile(data / LEDGER_FILE, LEDGER_KIND)) as log:
        assert log.damage == "none"
        stored = {"log": log.take_recovered(), "urgent": batches[URGENT_FOLDER]}
    volumes = Volumes(data)
    stored |= {"trimming": Trimming(volumes.end()), "archived": volumes.values}
    core = CoordinatorCore("c0", ("c0",), None, Machine().now(), nonce=1, **stored)
    assert core.decider.state.slot == expected(kept)["entries"]
    assert (core.members.names, bool(core.members.number)) == (("c0",), "changes" in expected(kept))


@pytest.mark.processes
def test_a_coordinator_starts_on_it_serves_every_record_and_decides(kept, tmp_path):
    """Its snapshots are of other code by now, and must be passed over."""
    with LocalCluster(tmp_path, 1, 1, []) as cluster:
        shutil.copytree(kept / "coordinator", cluster.config.coordinator("c0").data)
        cluster.start()
        until_healthy_s(cluster, "c0", 0.0)
        client, read = client_of(cluster, "c0"), []
        slot = client.act("pause", reason="after the upgrade").entry.slot
        while len(read) <= slot:
            read += [entry.record for entry in client.entries(len(read))]
        assert [list(row.hosts) for row in client.incidents()] == expected(kept)["roots"]
        assert not cluster.complaints()
    assert slot >= expected(kept)["entries"] and read[slot] == records.Pause("after the upgrade")
    changes = [[each.verb, each.name] for each in read if isinstance(each, records.Coordinators)]
    assert changes == expected(kept).get("changes", [])


def test_the_one_of_0_2_0_has_each_format_that_was_new_in_it():
    data = FIXTURES / "data-0.2.0" / "coordinator"
    assert 0 < Volumes(data).end().slot < expected(data.parent)["entries"]
    assert {path.stem for path in data.glob("ledger/*.snapshot")} == set(READERS)
    for incident in (archive := Archive(data)).history.state.incidents:
        evidence = bundles.decode(archive.bundle(incident.number))
        assert all(finding.proof for finding in incident.verdict.findings)
        assert not list(verifier.objections(incident.verdict, evidence))


def test_an_agent_opens_its_folder(kept):
    with closing(Spool(kept / "agent")) as spool:
        assert spool.memory() is not None
        assert spool.bookmarks is not None


def test_incidents_and_events_are_listed(kept):
    source = ("--data-dir", kept / "coordinator", "--json")
    incidents = json.loads(firstfault("incidents", *source))
    assert [incident["hosts"] for incident in incidents] == expected(kept)["roots"]
    assert len(firstfault("events", "--limit=0", *source).splitlines()) == expected(kept)["events"]


def test_each_verdict_is_explained_and_replays_to_the_same_answer(kept):
    source = ("--data-dir", kept / "coordinator")
    for number, roots in enumerate(expected(kept)["roots"], 1):
        assert f"attributed {roots[0]}" in firstfault("explain", number, *source)
        firstfault("export", number, "--out", out := kept / f"incident-{number}", *source)
        result = CliRunner().invoke(main, ["replay", str(out), "--json"], catch_exceptions=False)
        replayed, stored = json.loads(result.stdout), json.loads((out / "verdict.json").read_text())
        assert result.exit_code == 0
        if stored["rules_version"] == bundles.RULES_VERSION:
            assert result.stdout == (out / "verdict.json").read_text()
        else:
            assert "rule version differs" in result.stderr and stored["summary"] in result.stderr
            assert answer(replayed) == answer(stored)


def answer(verdict):
    """A chain's totals may be worded anew, but keep their numbers."""

    def fact(link):
        numbers = {"text": re.findall(r"\d+", link["text"])}
        return link | numbers if link["kind"] == "symptoms" else link

    findings = [(f["rule"], f["trouble"], list(map(fact, f["chain"]))) for f in verdict["findings"]]
    return verdict["outcome"], verdict["hosts"], verdict["ranks"], findings


@pytest.mark.parametrize("shape", [{"tp": 0}, {"dp": 1 << 62}, {"hosts": ("h0",)}])
def test_a_bundle_of_an_impossible_job_is_refused(kept, shape):
    sound = bundles.decode(Archive(kept / "coordinator").bundle(1))
    (path := kept / "bad").write_bytes(
        bundles.encode(replace(sound, job=replace(sound.job, **shape)))
    )
    result = CliRunner().invoke(main, ["replay", str(path)], catch_exceptions=False)
    assert result.exit_code == 1 and "could not run" in result.output


@pytest.mark.processes
def test_a_ledger_of_a_later_format_is_refused_in_a_line_and_left_alone(tmp_path):
    with LocalCluster(tmp_path, 1, 1, []) as cluster:
        path = cluster.config.coordinator("c0").data / LEDGER_FILE
        with closing(LogFile(path, LEDGER_KIND)) as log:
            log.append([b"\x63 from a later release"])
        before = path.read_bytes()
        command = [sys.executable, "-m", "firstfault", "coordinator", "--config", cluster.path]
        result = subprocess.run(command, capture_output=True, text=True, check=False)
    assert result.returncode == 1
    assert "has format 99" in result.stderr and "Traceback" not in result.stderr
    assert path.read_bytes() == before
