"""The small incidents that testers reported, and their twins. All are model-labelled."""

import json
from pathlib import Path

import pytest

from firstfault.analyze.report import NoEvidence, analyze
from tests.analyze.test_collected import shown

FOLDERS = sorted((Path(__file__).parents[1] / "bugs" / "reports").glob("*/*/expect.json"))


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
