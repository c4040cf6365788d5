"""Every screen shows a verdict's leads as not blamed, and says when a named host may return."""

import time
from functools import partial

import httpx
from msgspec.structs import replace
from playwright.sync_api import expect

from firstfault import records
from firstfault.attribution import bundle
from firstfault.attribution.verdict import HostLead
from firstfault.cli import render
from firstfault.cli.console import Console
from firstfault.config.hooks import HooksTable
from firstfault.coordinator.api.hooks import owed
from firstfault.observe.observed import Suspect
from firstfault.recovery.retries import Hold
from firstfault.report import alarms
from tests.attribution.scene import Scene
from tests.operator.staged import Ledger, folded, run, serving

LEADS = (HostLead("h2", "its rank sleeps <b>outside</b>\x1b[2J"), HostLead("h1", "it logged last"))


def with_leads(leads=LEADS):
    scene = Scene()
    scene.fault(2, "device")
    verdict = scene.verdict()
    nobody = {"outcome": "unattributed", "hosts": (), "ranks": (), "claim": None}
    finding = replace(verdict.findings[0], **nobody)
    return replace(verdict, **nobody, summary="no rank moves", findings=(finding,), leads=leads)


def test_leads_come_straight_after_the_verdict_in_order_and_inert():
    assert render.verdict_lines(with_leads())[:3] == [
        "Verdict: unattributed: no rank moves",
        "Lead: h2 (not blamed): its rank sleeps <b>outside</b>\\x1b[2J",
        "Lead: h1 (not blamed): it logged last",
    ]


def test_many_leads_are_all_named_in_a_few_lines():
    verdict = with_leads(tuple(HostLead(f"h{n}", "it is silent") for n in range(100)))
    lines = render.verdict_lines(verdict)
    assert lines[5:7] == ["Lead: h4 (not blamed): it is silent", "Less likely leads: h[5-99]"]
    assert (
        sum(each.startswith("Lead: ") for each in render.verdict_lines(verdict, full=True)) == 100
    )


def ruled(verdict):
    ledger, scene = Ledger(), Scene()
    ledger.add(records.Begin(scene.job))
    ledger.add(records.Healed((0, 1, 2)))
    ledger.add(records.Ruling(verdict, bundle.encode(scene.bundle()), held="it may yet move"))
    return ledger


def provisional():
    scene = Scene()
    scene.fault(2, "device")
    verdict = scene.verdict()
    finding = replace(verdict.findings[0], rule="hang", trouble="stuck", claim="origin", early=True)
    ledger = ruled(replace(verdict, findings=(finding,), claim="origin", provisional=True))
    suspects = (Suspect(("h2",), "all waiting ends here"),)
    ledger.live = replace(ledger.live, moving=False, suspects=suspects)
    return ledger


def says(folder, *command):
    return run(*command, "-c", folder / "firstfault.toml").output


def webhooks(ledger):
    hooks = HooksTable(webhook="http://127.0.0.1:1/")  # nothing is sent
    return [each.payload["text"] for each in owed(folded(ledger), hooks, time.time_ns())]


def test_leads_are_on_every_screen(page, tmp_path):
    ledger = ruled(with_leads())
    assert "\nLead: h1 (not blamed): it logged last\n" in webhooks(ledger)[0]
    with serving(tmp_path, ledger) as url:
        said = partial(says, tmp_path)
        for command in "status", "explain":
            assert "Lead: h1 (not blamed): it logged last" in said(command)
        assert "none (lead: h2)" in said("incidents")
        assert "h1 was not blamed, but is a lead in incident 1" in said("why", "h1")
        (row,) = httpx.get(f"{url}/v1/incidents").json()
        assert [each["host"] for each in row["leads"]] == ["h2", "h1"]
        page.goto(url)
        expect(page.locator(".lead")).to_contain_text(["not blamed: h2 its rank sleeps <b>", "h1"])


def test_a_host_may_return_until_the_stall_limit_and_only_then_is_anyone_paged(page, tmp_path):
    ledger, commands = provisional(), [("status",), ("explain",), ("why", "h2")]
    blocked = replace(ledger.live, blocked=Hold("no spare is ready"))
    with serving(tmp_path, ledger) as url:
        assert all("h2 may return" in says(tmp_path, *each) for each in commands)
        assert not webhooks(ledger) and not list(alarms.seen(folded(ledger).state, blocked))
        page.goto(url)
        expect(page.locator("#provisional")).to_contain_text("h2 may return")
        expect(page.locator("#legend")).to_contain_text("1 origin")
        expect(page.locator("#banner")).not_to_contain_text("not blamed")

        ledger.add(records.Lasted((1,)))
        expect(page.locator("#provisional")).to_have_count(0)
        assert not any("may return" in says(tmp_path, *each) for each in commands)
        assert len(webhooks(ledger)) == len(list(alarms.seen(folded(ledger).state, blocked))) == 1
        detail = httpx.get(f"{url}/v1/incidents/1").json()
        assert detail["verdict"]["provisional"] and not detail["incident"]["provisional"]


def test_run_says_that_a_host_may_return_and_then_that_the_limit_has_passed(monkeypatch):
    ledger, console, said = provisional(), Console(frozenset()), []
    ledger.add(records.Lasted((1,)))
    monkeypatch.setattr(console, "say", said.append)
    for value in ledger.values:
        console.record(records.decode(value))
    console.close()
    assert any(line.startswith("Provisional: h2 may return") for line in said)
    assert said[-1] == "the trouble of incident 1 has reached the stall limit"
