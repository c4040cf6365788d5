import pytest
from msgspec.structs import replace

from firstfault.analyze.report import analyze
from firstfault.attribution import verifier
from firstfault.attribution.rules import attribute
from tests.analyze.incidents import KINDS, Incident


@pytest.mark.parametrize("seq", [0, -1])
def test_an_operation_with_no_real_number_was_completed_by_nobody(tmp_path, seq):
    bundle = analyze(Incident(0, ()).write(tmp_path)).bundle

    def renumbered(event):
        positions = tuple(
            replace(each, done={}, pending=tuple(replace(op, seq=seq) for op in each.pending))
            for each in event.snapshot.positions
        )
        return replace(event, snapshot=replace(event.snapshot, positions=positions))

    verdict = attribute(replace(bundle, events=tuple(map(renumbered, bundle.events))))
    assert verdict.outcome != "attributed"
    assert not any(link.kind == "twin" for finding in verdict.findings for link in finding.chain)


@pytest.mark.parametrize("kind", KINDS)
def test_a_certificate_holds_for_its_own_hosts_and_no_other(tmp_path, kind):
    bundle = analyze(Incident(3, (kind,)).write(tmp_path)).bundle
    verdict = attribute(bundle)
    assert not list(verifier.objections(verdict, bundle))
    evidence = verifier.Evidence(bundle)
    for finding in verdict.findings:
        for other in set(bundle.job.hosts) - set(verdict.hosts):
            planted = replace(finding, hosts=(other,), outcome="attributed")
            assert verifier.objection(planted, evidence), other


def test_a_claim_that_the_verifier_rejects_names_nobody(tmp_path, monkeypatch):
    monkeypatch.setattr(verifier, "objection", lambda finding, _: "planted" * bool(finding.hosts))
    report = analyze(Incident(3, ("hang",)).write(tmp_path))
    assert (report.verdict.outcome, report.verdict.hosts) == ("unattributed", ())
    assert any("its proof was rejected: planted" in note for note in report.notes)
