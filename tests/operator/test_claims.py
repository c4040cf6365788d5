"""Every screen tells an origin from a fault, and how far the host's diagnosis has got."""

import json
import time

import httpx
import pytest
from msgspec.structs import replace
from playwright.sync_api import expect

from firstfault import records
from firstfault.attribution import bundle
from firstfault.cli import render
from firstfault.config.hooks import HooksTable
from firstfault.coordinator.api.hooks import owed
from firstfault.job import diagnosis
from firstfault.report import advice, incidents
from tests.attribution.scene import Scene
from tests.operator.staged import Ledger, folded, run, serving

ORIGIN = "origin: the trouble began on h2, which shows no host to be broken"
WRONG = "the product was wrong <img src=x>"


def hung(standing="suspect", **changes):
    """h2's rank hangs, and spare0 takes its place. `changes` are to the verdict's finding."""
    ledger, scene = Ledger(), Scene()
    scene.fault(2, "device")
    verdict, summary = scene.verdict(), "rank 2 on h2 never entered tp all_reduce #12"
    changes = {"rule": "hang", "trouble": "stuck", "claim": "origin", "summary": summary} | changes
    finding = replace(verdict.findings[0], **changes)
    verdict = replace(
        verdict, outcome=finding.outcome, hosts=finding.hosts, summary=summary,
        findings=(finding,), claim=finding.claim,
    )  # fmt: skip
    aside = dict.fromkeys(finding.hosts, records.Aside(standing, summary, 1, True, True))
    closing = records.Closing(1, "replaced", "a restart cost less than waiting", aside)
    plan = records.Plan(epoch=1, scope="partial", trigger="failure", reason=summary, replicas=(1,),
                        moves={2: "spare0"}, incidents=(1,), closings=(closing,))  # fmt: skip
    ledger.add(records.Begin(replace(scene.job, spares=("spare0", "spare1"))))
    ledger.add(records.Healed((0, 1, 2)))
    ledger.add(records.Ruling(verdict, bundle.encode(scene.bundle()), plan))
    return ledger


def conclude(ledger, outcome):
    reason = {"failed": WRONG, "passed": "all is well", "inconclusive": "its agent restarted"}[
        outcome
    ]
    result = diagnosis.TestResult(diagnosis.Test("t", "compute"), outcome, reason)
    aside = {"h2": records.Aside("quarantined", reason, 1)} if outcome == "failed" else {}
    found = {"h2": diagnosis.Conclusion(outcome, reason)}
    ledger.add(records.Diagnosed(1, found, {"h2": (result,)}, aside))


def diagnosed(outcome):
    ledger = hung()
    ledger.add(records.Diagnose(("h2",)))
    conclude(ledger, outcome)
    return ledger


def to_do(ledger):
    history = folded(ledger)
    return " ".join(advice.for_hosts(history.state, history.state.incidents[0], history.courses[0]))


def said(tmp_path, ledger):
    commands = ("status", "incidents", "explain", "why h2", "report --incident 1")
    with serving(tmp_path, ledger) as url:
        config = ("-c", tmp_path / "firstfault.toml")
        found = {each: run(*each.split(), *config).output for each in commands}
        return found | {"metrics": httpx.get(f"{url}/metrics").text}


def test_an_origin_under_test_is_not_called_broken(tmp_path):
    ledger = hung()
    ledger.add(records.Diagnose(("h2",)))
    texts = said(tmp_path, ledger)
    for command in ("status", "explain", "report --incident 1"):
        assert ORIGIN in texts[command] and "tests are running on h2" in texts[command]
    assert texts["incidents"].splitlines()[1].split()[3:6] == ["h2", "origin", "running"]
    assert "Incident 1, root [origin]" in texts["why h2"]
    assert "shows no machine to be broken" in texts["report --incident 1"]
    assert not [text for text in texts.values() if "repair" in text or "is broken" in text]
    for line in ('claims_total{claim="origin"} 1', "hosts_diagnosing 1", "hosts_broken 0"):
        assert f"firstfault_{line}" in texts["metrics"]


def test_a_failed_diagnosis_shows_the_fault_and_leaves_the_verdict_as_it_was(tmp_path):
    texts = said(tmp_path, diagnosed("failed"))
    for command in ("status", "explain", "report --incident 1"):
        assert "h2 is now shown to be broken" in texts[command]
        assert f"h2 failed: {WRONG}" in texts[command]
    assert "all_reduce #12 [origin]" in texts["explain"]
    assert "To do: Have h2 repaired" in texts["explain"]
    assert texts["incidents"].splitlines()[1].split()[3:6] == ["h2", "fault", "failed"]
    assert "shows a fault of h2" in texts["report --incident 1"]
    assert "test     compute" in texts["report --incident 1"]
    for line in ('diagnoses_total{outcome="failed"} 1', "hosts_diagnosing 0", "hosts_broken 1"):
        assert f"firstfault_{line}" in texts["metrics"]


@pytest.mark.parametrize(
    ("outcome", "stage", "advised"),
    [("passed", "passed", "No repair is called for"), ("inconclusive", "queued", "Nothing yet")],
)
def test_any_other_end_of_a_diagnosis_shows_no_fault(outcome, stage, advised):
    history = folded(ledger := diagnosed(outcome))
    row = incidents.row(history, history.state.incidents[0])
    assert (row.shown, row.broken) == (ORIGIN, ())
    assert [(each.stage, each.ended.outcome) for each in row.tested] == [(stage, outcome)]
    assert to_do(ledger).startswith(advised) and "release" not in to_do(ledger)


def test_a_fatal_record_that_comes_later_shows_the_fault_too():
    ledger = hung()
    ledger.add(records.SetAside({"h2": records.Aside("quarantined", "Xid 79")}))
    assert to_do(ledger).startswith("Have h2 repaired: its record")


@pytest.mark.parametrize("standing", ["suspect", "absent", "quarantined", "held"])
@pytest.mark.parametrize("trouble", advice._LEADS)
def test_no_origin_is_sent_for_repair(trouble, standing):
    text = to_do(hung(standing, trouble=trouble))
    assert text and not [word for word in ("repaired", "replace", "vendor") if word in text]
    assert ("release" in text) == (standing in ("quarantined", "held"))


def test_nothing_is_left_to_do_for_a_host_that_was_released(ledger):
    assert "firstfault release h2" in to_do(ledger)
    ledger.add(records.Release(("h2",)))
    assert to_do(ledger) == ""


def test_one_of_two_suspects_is_broken_and_the_other_is_not_called_so():
    ledger = hung(hosts=("h2", "h3"), outcome="ambiguous")
    ledger.add(records.Diagnose(("h2",)))
    conclude(ledger, "failed")
    history = folded(ledger)
    row = incidents.row(history, history.state.incidents[0])
    assert row.shown.endswith("at or between h[2-3], and h2 is now shown to be broken")
    assert row.diagnosis.endswith("tests of h3 have yet to begin")
    assert "Have h2 repaired" in to_do(ledger) and "return h3 to the pool" in to_do(ledger)


@pytest.mark.parametrize(
    ("ledger", "claim", "ends"),
    [(diagnosed("failed"), "fault", ["failed"]), (hung("quarantined"), "origin", [])],
)
def test_the_hooks_tell_of_the_claim_and_of_the_diagnosis(ledger, claim, ends):
    table = HooksTable(webhook="http://127.0.0.1/", drain=["drain"])
    first, *later, drain = (each.payload for each in owed(folded(ledger), table, time.time_ns()))
    assert first["incident"].claim == "origin" and "\nClaim: origin" in first["text"]
    assert [one.stage for each in later for one in each["diagnosis"]] == ends
    assert all(
        "for incident 1: h2 failed" in each["text"] and "<" not in each["text"] for each in later
    )
    assert drain["claim"] == claim


def test_the_verdict_line_keeps_its_form_and_its_claim_however_long_it_is():
    (ruling,) = hung().records(records.Ruling)
    line = render.verdict_lines(replace(ruling.verdict, summary="x" * 999))[0]
    assert line.startswith("Verdict: attributed h2: xx") and line.endswith("... [origin]")


def test_a_verdict_of_older_rules_is_shown_with_the_claim_that_it_amounts_to(tmp_path):
    ledger = hung("quarantined", trouble="broken", claim=None)
    with serving(tmp_path, ledger):
        found = json.loads(run("explain", "--json", "-c", tmp_path / "firstfault.toml").output)
    assert (found["incident"]["claim"], found["completed"]["claim"]) == ("fault", "fault")
    assert found["incident"]["shown"] == "fault: h2 is broken"


def test_the_page_follows_a_diagnosis_to_its_end(page, tmp_path):
    ledger = hung()
    with serving(tmp_path, ledger) as url:
        page.goto(f"{url}/#host=h2")
        expect(page.locator("#claim")).to_contain_text(ORIGIN)
        expect(page.locator("#diagnosis")).to_contain_text("yet to begin")
        ledger.add(records.Diagnose(("h2",)))
        expect(page.locator("#diagnosis")).to_contain_text("tests are running on h2")
        expect(page.locator("#pool")).to_contain_text("Being tested: h2")
        expect(page.locator(".node.origin")).to_contain_text("h2")
        conclude(ledger, "failed")
        expect(page.locator(".node.fault")).to_contain_text("h2")
        expect(page.locator("#incidents .pill.fault")).to_be_visible()
        expect(page.locator("#incident")).to_contain_text("Have h2 repaired")
        expect(page.locator("#why .links")).to_contain_text(f"computefailed, {WRONG}")
        assert page.locator("img").count() == 0
