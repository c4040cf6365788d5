"""The small incidents that testers reported, and their twins. All are model-labelled."""

import json
from pathlib import Path

import pytest

from firstfault.analyze.report import NoEvidence, analyze
from tests.analyze.test_collected import shown

BUGS = Path(__file__).parents[1] / "bugs"
UNCLAIMED = "launchers-health-check-fails"  # lines that the manual does not say that it reads
FOLDERS = sorted(x for x in BUGS.glob("**/reports/*/*/expect.json") if x.parent.name != UNCLAIMED)


@pytest.mark.parametrize("key", FOLDERS, ids=lambda key: "/".join(key.parts[-3:-1]))
def test_the_answer_is_an_accepted_one(key):
    expected = json.loads(key.read_text())
    try:
        verdict = analyze(key.parent).verdict
    except NoEvidence as refusal:
        verdict, why = None, str(refusal)
    if verdict is None:
        assert expected["or_skipped"] in why
        return
    accepted = [(each["outcome"], set(each["hosts"])) for each in expected["acceptable"]]
    if "first_lead" in expected:
        assert shown(verdict) == ("lead", (expected["first_lead"],))
    else:
        assert (verdict.outcome, set(verdict.hosts)) in accepted
    assert {each.host for each in verdict.cleared}.isdisjoint(expected.get("never_clear", ()))
