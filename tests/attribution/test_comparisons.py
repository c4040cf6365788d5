"""Lost comparisons name a replica, and a host only where they isolate it."""

from math import inf

import pytest
from msgspec.structs import replace

from firstfault.attribution import bundle as bundles
from firstfault.attribution import verifier
from firstfault.attribution.rules import attribute
from firstfault.attribution.verdict import faulty_hosts, to_json
from firstfault.evidence.comparisons import Comparison, Lost, Result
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


@pytest.mark.parametrize(
    "comparisons",
    [[lost(7, clean_step=0)], [lost(7, may_overflow=True), lost(900, may_overflow=True)]],
)
def test_results_that_are_wrong_at_every_try_name_a_replicas_only_host(comparisons):
    verdict = attribute(bundle := bundle_of(*comparisons))
    assert (verdict.outcome, verdict.hosts, verdict.ranks) == ("attributed", ("h1",), (2,))
    assert (verdict.claim, faulty_hosts(verdict)) == ("origin", ())
    assert "rank 2 at step 7, batch 22, in head.weight" in verdict.summary
    assert {link.host for link in verdict.findings[0].chain if link.kind == "twin"} == {"h0", "h2"}
    assert to_json(attribute(bundles.decode(bundles.encode(bundle)))) == to_json(verdict)


def test_two_slips_name_the_host_but_claim_no_fault():
    verdict = attribute(bundle := bundle_of(lost(7, 1), lost(900, 1)))
    assert (verdict.outcome, verdict.claim, verdict.hosts) == ("ambiguous", "origin", ("h1",))
    assert not any(verifier.objections(verdict, bundle))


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
def test_the_verifier_refuses_a_lone_host_that_the_comparisons_do_not_show(doctored):
    verdict = attribute(bundle := bundle_of(lost(7)))
    assert not any(verifier.objections(verdict, bundle))
    assert any(verifier.objections(verdict, doctored))
