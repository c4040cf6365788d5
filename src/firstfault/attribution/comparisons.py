"""The verdict on a replica that computes wrong numbers. Nobody is stalled, so there are no events.

| The replica has | The answer |
|---|---|
| Slipped once, and been right at another try | None. It is only noted |
| Been wrong at every try, and all its ranks are on one host | That host |
| The same, and its activations may have carried the error anywhere | `ambiguous`, over its hosts |
| Slipped twice, as a script's own random numbers can make it | The same |
| Stood out in three steps running, with no twin to decide | The same |
| Twice had other weights than a majority, from the same sum | The same, over those ranks' hosts |

Each claims only the `origin`, since a script can compute otherwise in one replica.
"""

from collections.abc import Iterator, Sequence

from firstfault.attribution.bundle import RULES_VERSION, Bundle
from firstfault.attribution.verdict import Finding, Link, Outcome, Proof, Verdict
from firstfault.evidence.comparisons import APART_TIMES, MAX_KEPT, Comparison, Lost
from firstfault.job import hostlist
from firstfault.job.topology import Topology

MAX_SHOWN = 4  # comparisons in a chain


def verdict(bundle: Bundle, lost: Lost) -> Verdict | None:
    """None if it has lost too little to be named."""
    job, view, topology = bundle.job, bundle.views[-1], Topology(bundle.job)
    if not (cited := _enough(lost.comparisons)):
        return None

    def host(rank: int) -> str:
        return view.holder(job, topology.place(rank))

    first, ranks = cited[0], tuple(sorted({each.rank for each in cited}))
    everyone = tuple(topology.ranks_of(lost.replica))
    suspects = ranks if first.kind == "weights" else everyone
    hosts = tuple(dict.fromkeys(map(host, suspects)))
    is_isolated = _lasts(cited) and len(hosts) == 1
    outcome: Outcome = "attributed" if is_isolated else "ambiguous"
    who = hosts[0] if is_isolated else f"replica {lost.replica} ({hostlist.brief(hosts)})"
    shown = cited[:MAX_SHOWN]
    check = _SLIPS if first.kind == "outvoted" and not _lasts(cited) else _CHECK[first.kind]
    summary = f"{who} {_DID[first.kind]}: {_where(shown[0])}"
    chain = [link for each in shown for link in _links(each, host(each.rank), bundle)]
    finding = Finding(
        rule="wrong_numbers",
        outcome=outcome,
        hosts=hosts,
        ranks=ranks,
        summary=summary,
        chain=(*chain, Link("symptoms", hosts[0], _harm(cited))),
        check="" if is_isolated else check,
        trouble="wrong",
        proof=Proof("comparison"),
        claim="origin",
    )
    return Verdict(
        outcome, hosts, finding.ranks, summary, (finding,), (), RULES_VERSION, claim="origin"
    )


_DID = {
    "outvoted": "computes wrong gradients",
    "undecided": "keeps computing gradients far from its twins'",
    "weights": "gets other weights than its twins from the same update",
}
_CHECK = {
    "outvoted": "Activations carry one GPU's error to every rank of a replica. Test each host.",
    "undecided": "No two twins could repeat its batches. Test each host, and check its data.",
    "weights": "Test each host, and check that the script updates alike in every replica.",
}
_SLIPS = "Other tries were right. Test each host, and look for generators that are not tracked."


def _enough(comparisons: Sequence[Comparison]) -> list[Comparison]:
    """Those of the strongest kind that it has lost often enough, in order."""
    ordered = sorted(set(comparisons), key=lambda each: (each.step, each.batch, each.rank))
    outvoted, undecided, weights = (
        [each for each in ordered if each.kind == kind] for kind in _DID
    )
    if _lasts(outvoted) or len({(c.step, c.batch) for c in outvoted if c.wrong_results}) > 1:
        return outvoted
    steps = {each.step for each in undecided}
    if any(steps.issuperset(range(step, step + MAX_KEPT)) for step in steps):
        return undecided
    return weights if len({each.step for each in weights}) > 1 else []


def _lasts(cited: Sequence[Comparison]) -> bool:
    """A replica's ranks share each result, and one batch's overflows count as one."""
    lasting = [each for each in cited if each.is_lasting]
    batches = {(each.step, each.batch) for each in lasting}
    return len(batches) > 1 or any(each.wrong_results > 1 for each in lasting)


def _where(lost: Comparison) -> str:
    batch = "" if lost.kind == "weights" else f", batch {lost.batch}"
    tensors = f", in {', '.join(lost.tensors)}" if lost.tensors else ""
    return f"rank {lost.rank} at step {lost.step}{batch}{tensors}"


def _links(lost: Comparison, host: str, bundle: Bundle) -> Iterator[Link]:
    limit = f"; sound ranks are under {APART_TIMES * lost.noise:.2g} apart"
    text = _where(lost) + limit * (lost.kind == "outvoted")
    yield Link("measure", host, text, rank=lost.rank)
    for result in lost.results:
        on = bundle.views[-1].holder(bundle.job, result.rank // bundle.job.ranks_per_host)
        text = f"rank {result.rank} got a gradient of norm {result.norm:.6g}"
        text += f", {result.apart:.2g} from the right one" * (lost.kind == "outvoted")
        yield Link("measure" if result.rank == lost.rank else "twin", on, text, rank=result.rank)


def _harm(cited: Sequence[Comparison]) -> str:
    clean = min(each.clean_step for each in cited)
    since = f"after step {clean}" if clean >= 0 else "since this run began"
    return (
        f"none of these results was applied, but errors that no check saw may have been, {since}"
        + f"; any checkpoint up to step {clean} is from before that" * (clean >= 0)
    )
