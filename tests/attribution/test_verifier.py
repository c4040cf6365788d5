"""The verifier accepts the rules' certificates, and rejects each planted flaw by name."""

import ast
from pathlib import Path

import pytest
from click.testing import CliRunner
from msgspec.structs import replace

from firstfault.attribution import bundle as bundles
from firstfault.attribution import stalls, verifier
from firstfault.attribution.rules import conclude, examine
from firstfault.attribution.verdict import Witness, faulty_hosts, to_json
from firstfault.attribution.verifier.evidence import Evidence, Rejected
from firstfault.cli.main import main
from firstfault.evidence.positions import Position
from tests.attribution.scene import LONG, PING, SHORT, Scene, dp, recv

SILENT, ANSWERED, REFUSED = ("silent", LONG + PING), ("answered", 5.0), ("refused", 5.0)


def hang():
    scene = Scene()
    scene.report(2, enqueued=2)
    scene.others_wait_on_rank_2()
    return scene


def dead_host():
    scene = Scene()
    scene.silence(2)
    scene.others_wait_on_rank_2(probes={"h2": SILENT})
    return scene


def dead_path():
    scene = Scene()
    scene.report(3, recv(2, 3), probes={"h2": SILENT})
    scene.report(2, recv(3, 2), done=[recv(2, 3)])
    scene.report(0, dp(0), probes={"h2": ANSWERED, "h3": ANSWERED})
    return scene


def dead_agent():
    scene = Scene()
    scene.silence(2, 0.0)
    scene.report(3, recv(2, 3), familiar=True, probes={"h2": REFUSED})
    for rank in (0, 4, 1, 5):
        scene.report(rank, dp(rank % 2), probes={"h2": REFUSED})
    return scene


def exception():
    scene = Scene()
    scene.fault(2, "exception", signature="KeyError")
    scene.report(0, still_s=0.0, enqueued=3)
    return scene


def mismatch():
    scene = Scene()
    for rank, name in ((0, "all_reduce"), (2, "broadcast"), (4, "all_reduce")):
        scene.report(rank, dp(0, name))
    return scene


def objection(scene, verdict, proof=None, **changes):
    (finding,) = verdict.findings
    finding = replace(finding, proof=replace(finding.proof, **(proof or {})), **changes)
    return verifier.objection(finding, verifier.Evidence(scene.bundle()))


ALL = [hang, dead_host, dead_path, dead_agent, exception, mismatch]


@pytest.mark.parametrize("build", ALL)
def test_a_certificate_holds_for_its_root_and_for_no_other_host(build):
    verdict = (scene := build()).verdict()
    assert "h2" in verdict.hosts and objection(scene, verdict) == ""
    assert objection(scene, verdict, hosts=("h4", *verdict.hosts[1:]), ranks=(4,))


@pytest.mark.parametrize("build", [hang, exception])
def test_a_missing_control(build):
    verdict = (scene := build()).verdict()
    assert objection(scene, verdict, {"control": None}) == "it has no control"


def test_a_wait_on_an_unseen_rank_that_is_not_known_to_have_finished():
    scene = dead_agent()
    (silence,) = scene.silences
    last = Position(2, 0, 0, 8, 5, "running", (recv(3, 2),), {"pp@2>3": 17}, still_s=3.0)
    scene.silences = [replace(silence, last=(last,))]
    verdict = scene.verdict()
    assert verdict.hosts == ("h3",) and objection(scene, verdict) == ""
    scene.silences = [silence]
    assert objection(scene, verdict) == "rank 2 is not seen"


def test_a_control_that_got_no_further():
    verdict = (scene := hang()).verdict()
    behind = Witness(0, scene.report(0, enqueued=2).id)
    changes = {"control": behind, "waiter": None}
    assert objection(scene, verdict, changes, chain=()) == "its control is behind"


@pytest.mark.parametrize("build", [hang, dead_host, dead_path, dead_agent])
def test_a_window_that_is_longer_than_its_facts(build):
    verdict = (scene := build()).verdict()
    assert "whole window" in objection(scene, verdict, {"window_s": 60.0})


@pytest.mark.parametrize("build", [hang, dead_host, dead_path])
def test_a_limit_that_is_not_the_jobs(build):
    verdict = (scene := build()).verdict()
    assert objection(scene, verdict, {"limit_s": SHORT}) == "its limit is too short"


def test_a_window_with_a_hole_in_which_the_root_moved():
    verdict = (scene := hang()).verdict()
    scene.report(2, enqueued=3, still_s=1.0)
    assert "not the latest report of h2" in objection(scene, verdict)


def test_a_window_with_a_hole_in_which_the_root_answered():
    scene = Scene()
    scene.silence(2)
    for rank in (0, 4):
        scene.report(rank, dp(0), probes={"h2": SILENT})
    verdict = scene.verdict()
    scene.report(5, still_s=0.0, probes={"h2": ANSWERED})
    assert objection(scene, verdict) == "h2 answers a probe"


def test_a_victim_that_waits_on_another():
    verdict = (scene := hang()).verdict()
    proof = {"events": (scene.events[1].id,), "control": None}
    found = objection(scene, verdict, proof, hosts=("h3",), ranks=(3,))
    assert found == "it waits on rank 2"


def test_a_stall_that_began_after_its_symptom():
    scene = Scene()
    symptom = scene.report(1, dp(1), role="symptom", noticed=True)
    scene.report(2, enqueued=2)
    scene.others_wait_on_rank_2(3 * LONG)
    verdict = scene.verdict()
    assert verdict.findings[0].explains == ()
    assert "came before its window" in objection(scene, verdict, explains=(symptom.id,))


def test_a_record_that_came_after_its_symptom():
    scene = Scene()
    symptom = scene.report(3, recv(2, 3), state="failed", noticed=True, role="symptom")
    scene.fault(2, "device", dp(0), noticed=True)
    assert "before its fault" in objection(scene, scene.verdict(), explains=(symptom.id,))


def test_a_claim_that_the_verifier_rejects_is_never_proposed(monkeypatch):
    scene = hang()
    monkeypatch.setattr(stalls, "_control", lambda case, at: at)
    case = examine(scene.bundle())
    assert case.drafts and conclude(case) is None
    assert "rejected: its control is behind" in case.leads[-1].because


def test_replay_refuses_a_stored_verdict_that_is_not_proved(tmp_path):
    verdict = (scene := hang()).verdict()
    (tmp_path / bundles.FILE_NAME).write_bytes(bundles.encode(scene.bundle()))
    (finding,) = verdict.findings
    forged = replace(finding, proof=replace(finding.proof, control=None))
    for findings, status in (((finding,), 0), ((forged,), 1)):
        (tmp_path / "verdict.json").write_bytes(to_json(replace(verdict, findings=findings)))
        result = CliRunner().invoke(main, ["replay", str(tmp_path)])
        assert result.exit_code == status
    assert "is not proved" in result.output and "it has no control" in result.output


def test_the_verifier_imports_no_rule():
    tree = ast.parse("".join(p.read_text() for p in Path(verifier.__file__).parent.glob("*.py")))
    modules = {node.module for node in ast.walk(tree) if isinstance(node, ast.ImportFrom)}
    ours = {name for name in modules if name.startswith("firstfault.attribution")}
    ours = {name for name in ours if not name.startswith("firstfault.attribution.verifier")}
    assert ours == {"firstfault.attribution.bundle", "firstfault.attribution.verdict"}


@pytest.mark.parametrize(
    ("save", "status"),
    [
        (lambda text: b"\xef\xbb\xbf" + text.replace(b"\n", b"\r\n"), 0),
        (lambda text: text.decode().encode("utf-16"), 1),
        (lambda text: text[:40], 1),
    ],
)
def test_replay_reads_a_verdict_that_was_saved_again_or_names_it(tmp_path, save, status):
    (tmp_path / bundles.FILE_NAME).write_bytes(bundles.encode((scene := hang()).bundle()))
    (tmp_path / "verdict.json").write_bytes(save(to_json(scene.verdict())))
    result = CliRunner().invoke(main, ["replay", str(tmp_path)])
    assert (result.exit_code, "verdict.json" in result.stderr) == (status, bool(status))


@pytest.mark.parametrize("build", ALL)
def test_a_fault_is_refused_where_a_sound_host_could_have_left_the_evidence(build):
    verdict = (scene := build()).verdict()
    assert (verdict.claim, faulty_hosts(verdict)) == ("origin", ())
    assert objection(scene, verdict, claim="fault") and objection(scene, verdict, claim=None)
    assert list(verifier.objections(replace(verdict, claim="fault"), scene.bundle()))


def test_a_fatal_record_is_a_fault_under_older_rules_too():
    scene = Scene()
    scene.fault(2, "device")
    verdict = scene.verdict()
    assert (verdict.claim, faulty_hosts(verdict)) == ("fault", ("h2",))
    findings = tuple(replace(each, claim=None) for each in verdict.findings)
    stored = replace(verdict, findings=findings, claim=None, rules_version=6)
    assert faulty_hosts(stored) == ("h2",) and b'"claim"' not in to_json(stored)


@pytest.mark.parametrize("channel", ["pp@999>2", "ep@1,999,2", "dp@-8:16:1"])
def test_a_wait_that_lists_ranks_outside_the_job_vouches_for_nobody(channel):
    evidence = Evidence(hang().bundle())
    assert evidence.includes("pp@3>2", "h2") and not evidence.includes("pp@3>2", "h1")
    with pytest.raises(Rejected, match="is not of the job's ranks"):
        evidence.includes(channel, "h2")
