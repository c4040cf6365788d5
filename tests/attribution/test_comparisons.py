"""Lost comparisons name a replica, and a host only where they isolate it."""

from math import inf

import pytest
from msgspec.structs import replace

from firstfault.attribution import bundle as bundles
from firstfault.attribution import verifier
from firstfault.attribution.rules import attribute
from firstfault.attribution.verdict import faulty_hosts, to_json
from firstfault.evidence.comparisons import Comparison, Lost, Onset, Result
from firstfault.job.spec import Job
from firstfault.job.view import View


def lost(step, wrong=2, kind="outvoted", **more):
    """Rank 2 is the first of replica 1."""
    own = [Result(2, inf, inf)] * wrong + [Result(2, 1.5, 0.0)] * (2 - wrong)
    results = (*own, Result(0, 1.5, 0.0), Result(4, 1.5, 1e-6))
    return Comparison(2, 0, step, 3 * step + 1, kind, ("head.weight",), 1e-5, results, **more)


def bundle_of(*comparisons, ranks_per_host=2):
    hosts = tuple(f"h{place}" for place in range(6 // ranks_per_host))
    job = Job(pp=2, dp=3, ranks_per_host=ranks_per_host, hosts=hosts)
    return bundles.Bundle(job=job, views=(View(),), events=(), lost=Lost(1, comparisons))


@pytest.mark.parametrize("comparisons", [[lost(7, clean_step=0)], [lost(7, 1), lost(900, 1)]])
def test_two_wrong_results_convict_a_replicas_only_host(comparisons):
    verdict = attribute(bundle := bundle_of(*comparisons))
    assert (verdict.outcome, faulty_hosts(verdict), verdict.ranks) == ("attributed", ("h1",), (2,))
    assert "rank 2 at step 7, batch 22, in head.weight" in verdict.summary
    assert {link.host for link in verdict.findings[0].chain if link.kind == "twin"} == {"h0", "h2"}
    assert to_json(attribute(bundles.decode(bundles.encode(bundle)))) == to_json(verdict)


def test_a_replaced_twins_result_is_not_put_down_to_its_successors_host():
    results = tuple(replace(each, generation=0) for each in lost(7).results)
    bundle = bundle_of(replace(lost(7), results=results))
    verdict = attribute(bundle := replace(bundle, views=(View(generations={0: 1}),)))
    assert [link.host for link in verdict.findings[0].chain if link.kind == "twin"] == ["h2"]
    assert faulty_hosts(verdict) == ("h1",) and not any(verifier.objections(verdict, bundle))


def test_over_several_hosts_they_only_suspect_the_replica():
    verdict = attribute(bundle_of(lost(7), ranks_per_host=1))
    assert (verdict.outcome, verdict.claim, verdict.hosts) == ("ambiguous", "origin", ("h2", "h3"))


@pytest.mark.parametrize(
    "comparisons",
    [
        [lost(7, 1)],
        [lost(7, 1), replace(lost(7, 1), rank=3)],
        [lost(7, may_overflow=True)],
        [lost(step, kind="undecided") for step in (7, 8, 10)],
        [lost(7, kind="weights")],
    ],
    ids=["a slip", "one slip in two ranks", "an overflow", "scattered bad batches", "one heal"],
)
def test_less_names_nobody(comparisons):
    assert attribute(bundle_of(*comparisons)) is None


@pytest.mark.parametrize(("kind", "steps"), [("undecided", (7, 8, 9)), ("weights", (7, 70))])
def test_what_the_data_or_the_script_could_cause_is_never_a_fault(kind, steps):
    verdict = attribute(bundle_of(*(lost(step, kind=kind) for step in steps)))
    assert (verdict.outcome, verdict.claim, verdict.hosts) == ("ambiguous", "origin", ("h1",))


@pytest.mark.parametrize(
    "doctored",
    [
        bundle_of(lost(7, 1)),
        bundle_of(lost(7, kind="undecided")),
        bundle_of(replace(lost(7), results=lost(7).results[:3])),
        bundle_of(lost(7), ranks_per_host=1),
        replace(bundle_of(), lost=None),
    ],
    ids=["a slip", "undecided", "one twin", "two hosts", "no comparison"],
)
def test_the_verifier_refuses_a_fault_that_the_comparisons_do_not_show(doctored):
    verdict = attribute(bundle := bundle_of(lost(7)))
    assert not any(verifier.objections(verdict, bundle))
    assert any(verifier.objections(verdict, doctored))


BEGAN = Onset(3, 1, "send", 0.05, 1e-5, inputs=2, inputs_apart=0.0, twins_apart=0.0)


def traced(*onsets):
    return bundle_of(lost(7, onsets=onsets), ranks_per_host=1)


def test_an_onset_convicts_its_host_and_not_the_one_whose_gradient_it_spoiled():
    verdict = attribute(bundle := traced(BEGAN))
    assert (faulty_hosts(verdict), verdict.ranks) == (("h3",), (3,))
    assert "rank 3 at step 7, batch 22, in head.weight of rank 2" in verdict.summary
    assert not any(verifier.objections(verdict, bundle))
    assert to_json(attribute(bundles.decode(bundles.encode(bundle)))) == to_json(verdict)


def test_onsets_on_two_hosts_convict_neither():
    verdict = attribute(traced(replace(BEGAN, rank=2), BEGAN))
    assert (verdict.outcome, verdict.claim, verdict.hosts) == ("ambiguous", "origin", ("h2", "h3"))


@pytest.mark.parametrize(
    "onsets",
    [
        (),
        (replace(BEGAN, rank=2),),
        (replace(BEGAN, rank=2), BEGAN),
        (replace(BEGAN, inputs_apart=1e-7),),
        (replace(BEGAN, apart=5e-5),),
        (replace(BEGAN, twins_apart=0.04),),
    ],
    ids=["none", "another's", "two", "other inputs", "the same output", "twins that differ"],
)
def test_the_verifier_refuses_a_host_that_the_onsets_do_not_isolate(onsets):
    assert any(verifier.objections(attribute(traced(BEGAN)), traced(*onsets)))


def test_a_verdict_says_since_when_and_which_checkpoint_is_from_before():
    verdict = attribute(bundle_of(lost(480, clean_step=240, clean_checkpoint=200)))
    said = "from step 241 on; the last checkpoint before that is of step 200"
    assert said in verdict.findings[0].chain[-1].text


def late(*ranks, **more):
    results = (replace(each, since=5 * (each.rank in ranks)) for each in lost(7).results)
    return replace(lost(7, **more), results=tuple(results))


@pytest.mark.parametrize(
    "comparison",
    [late(2), late(0, 4), late(0, 2, 4), lost(7, may_be_meant=True)],
    ids=["it missed steps", "both twins did", "all did", "it has never matched"],
)
def test_what_untracked_state_could_cause_is_only_an_origin(comparison):
    verdict = attribute(bundle := bundle_of(comparison))
    assert (verdict.outcome, verdict.claim, verdict.hosts) == ("attributed", "origin", ("h1",))
    assert any(verifier.objections(attribute(bundle_of(lost(7))), bundle))


@pytest.mark.parametrize("comparison", [late(0), late(2, own_apart=0.05)])
def test_unless_a_twin_with_the_same_past_disagrees_or_it_does_itself(comparison):
    assert faulty_hosts(attribute(bundle_of(comparison))) == ("h1",)


@pytest.mark.parametrize(
    ("rivals", "now", "hosts"), [([0], 0, ("h1", "h0")), ([0], 1, None), ([0, 1], 1, ("h1",))]
)
def test_a_tie_suspects_both_until_other_hosts_have_differed_too(rivals, now, hosts):
    ties = (
        replace(lost(240 + born, kind="tied"), results=(Result(2, 1, 0.05), Result(0, 1, 0, born)))
        for born in rivals
    )
    verdict = attribute(replace(bundle_of(*ties), views=(View(generations={0: now}),)))
    assert (verdict and (verdict.outcome, verdict.hosts)) == (hosts and ("ambiguous", hosts))
