"""Every screen shows a verdict's leads as not blamed, and says when a named host may return."""

from msgspec.structs import replace

from firstfault.attribution.verdict import HostLead
from firstfault.cli import render
from tests.attribution.scene import Scene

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
