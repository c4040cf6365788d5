"""The verdict on a replica that computes wrong numbers. Nobody is stalled, so there are no events.

| The replica has | The answer |
|---|---|
| One wrong result | None. It is only noted |
| Two, and one host has all its ranks, or all their onsets | That host, with a `fault` |
| The same, but its script could have made them | That host, as an `origin` |
| Two, and its activations may have carried the error anywhere | `ambiguous`, over its hosts |
| Stood out in three steps running, with no twin to decide | `ambiguous`, over either of those |
| Twice had other weights than a majority, from the same sum | The same, over those ranks' hosts |
| Tied with its only twin | `ambiguous`, over both. The younger moves to spares |
| Tied with that twin's successor too | `ambiguous`, over its own hosts |

A process that has missed steps may lack state that the script does not track. So it may differ from
a twin, or side with another such against a sound one, but it does not differ from itself.
"""

from collections import Counter
from collections.abc import Iterable, Iterator, Sequence

from firstfault.attribution.bundle import RULES_VERSION, Bundle
from firstfault.attribution.verdict import Claim, Finding, Link, Outcome, Proof, Verdict
from firstfault.evidence.comparisons import APART_TIMES, GRADIENT, MAX_KEPT, Comparison, Lost, Onset
from firstfault.job import hostlist
from firstfault.job.topology import Topology
from firstfault.job.view import View

MAX_SHOWN = 4  # comparisons in a chain


def verdict(bundle: Bundle, lost: Lost) -> Verdict | None:
    """None if it has lost too little to be named."""
    job, view, topology = bundle.job, bundle.views[-1], Topology(bundle.job)
    ties = _standing_ties(lost, view, topology)
    if not (cited := _enough(lost.comparisons) or ties):
        return None

    def host(rank: int) -> str:
        return view.holder(job, topology.place(rank))

    first, ranks = cited[0], tuple(sorted({each.rank for each in cited}))
    suspects = ranks if first.kind == "weights" else tuple(topology.ranks_of_world(lost.replica))
    if first.kind == "tied" and len({generation for _, generation in map(_rival, ties)}) == 1:
        suspects += tuple(topology.ranks_of_world(topology.replica(_rival(first)[0])))
    onsets = {onset.rank: onset for each in reversed(cited) for onset in each.onsets}
    if len(set(map(host, onsets))) == 1:
        suspects = ranks = tuple(sorted(onsets))
        cited.sort(
            key=lambda each: (not each.onsets, each.step, each.batch, each.rank not in onsets)
        )
    hosts = tuple(dict.fromkeys(map(host, suspects)))
    is_isolated = first.kind == "outvoted" and len(hosts) == 1
    outcome: Outcome = "attributed" if is_isolated else "ambiguous"
    is_the_hosts = _count_wrong(filter(_no_script_explains, cited)) > 1
    claim: Claim = "fault" if is_isolated and is_the_hosts else "origin"
    own = [each for each in hosts if each in map(host, topology.ranks_of_world(lost.replica))]
    who = hosts[0] if is_isolated else f"replica {lost.replica} ({hostlist.brief(own)})"
    shown = [each for each in cited if each.rank in ranks][:MAX_SHOWN] or cited[:1]
    summary = f"{who} {_DID[first.kind]}: {_where(shown[0], ranks)}"
    chain = [
        Link("measure", host(r), _onset(onsets[r]), rank=r) for r in sorted(onsets)[:MAX_SHOWN]
    ]
    chain += [link for each in shown for link in _links(each, host(each.rank), bundle)]
    finding = Finding(
        rule="wrong_numbers",
        outcome=outcome,
        hosts=hosts,
        ranks=ranks,
        summary=summary,
        chain=(*chain, Link("symptoms", hosts[0], _harm(cited))),
        check=_CHECK_SCRIPT * (not is_the_hosts) if is_isolated else _CHECK[first.kind],
        trouble="wrong",
        proof=Proof("comparison"),
        claim=claim,
    )
    return Verdict(
        outcome, hosts, finding.ranks, summary, (finding,), (), RULES_VERSION, claim=claim
    )


_DID = {
    "outvoted": "computes wrong gradients",
    "undecided": "keeps computing gradients far from its twins'",
    "weights": "gets other weights than its twins from the same update",
    "tied": "and its only twin compute different gradients from one batch",
}
_CHECK = {
    "outvoted": "Activations carry one GPU's error to every rank of a replica. Test each host.",
    "undecided": "No two twins could outvote it. Test each host, and check its data.",
    "weights": "Test each host, and check that the script updates alike in every replica.",
    "tied": "Either may be wrong, so a replica on other hosts decides. Test each host.",
}
_CHECK_SCRIPT = (
    "The script could be the cause, since a process has missed steps or never matched a twin. "
    "Test the host, and look for state that the script does not track."
)


def _standing_ties(lost: Lost, view: View, topology: Topology) -> list[Comparison]:
    """Empty once the twin that it last tied with has been replaced."""
    ties = sorted(
        {each for each in lost.comparisons if each.kind == "tied"},
        key=lambda each: (-each.step, each.batch, each.rank),
    )
    rivals = map(_rival, ties)
    return ties if any(born == view.generation(topology.replica(r)) for r, born in rivals) else []


def _rival(tie: Comparison) -> tuple[int, int | None]:
    """The twin's rank and generation."""
    others = ((each.rank, each.generation) for each in tie.results if each.rank != tie.rank)
    return next(others, (tie.rank, None))


def _no_script_explains(lost: Comparison) -> bool:
    most = APART_TIMES * lost.noise
    whole = {
        r.rank for r in lost.results if not r.since and (r.apart <= most or r.rank == lost.rank)
    }
    return lost.own_apart > most or (whole > {lost.rank} and not lost.may_be_meant)


def _count_wrong(comparisons: Iterable[Comparison]) -> int:
    wrong = Counter[tuple[int, int]]()  # a replica's ranks share each result
    for each in comparisons:
        wrong[each.step, each.batch] = max(each.wrong_results, wrong[each.step, each.batch])
    return wrong.total()


def _enough(comparisons: Sequence[Comparison]) -> list[Comparison]:
    """Those of the strongest kind that it has lost often enough, in order."""
    ordered = sorted(set(comparisons), key=lambda each: (each.step, each.batch, each.rank))
    outvoted, undecided, weights, _ = (
        [each for each in ordered if each.kind == kind] for kind in _DID
    )
    if _count_wrong(outvoted) > 1:
        return outvoted
    steps = {each.step for each in undecided}
    if any(steps.issuperset(range(step, step + MAX_KEPT)) for step in steps):
        return undecided
    return weights if len({each.step for each in weights}) > 1 else []


def _where(lost: Comparison, ranks: Sequence[int] = ()) -> str:
    rank = lost.rank if lost.rank in ranks or not ranks else ranks[0]
    batch = "" if lost.kind == "weights" else f", batch {lost.batch}"
    tensors = f", in {', '.join(lost.tensors)}" if lost.tensors else ""
    whose = f" of rank {lost.rank}" * (bool(tensors) and rank != lost.rank)
    return f"rank {rank} at step {lost.step}{batch}{tensors}{whose}"


def _onset(onset: Onset) -> str:
    what = "its gradient" if onset.operation == GRADIENT else f"what it gave to {onset.operation}"
    inputs = (
        f"each of the {onset.inputs:,} that it had received was within {onset.inputs_apart:.2g}"
        if onset.inputs
        else "it had received nothing yet"
    )
    return (
        f"an error began at rank {onset.rank}: {what} was {onset.apart:.2g} from its twins' "
        f"tensor, and {inputs}"
    )


def _links(lost: Comparison, host: str, bundle: Bundle) -> Iterator[Link]:
    limit = f"; sound ranks are under {APART_TIMES * lost.noise:.2g} apart"
    text = _where(lost) + limit * (lost.kind == "outvoted")
    text += f": {lost.times:.3g} times the usual norm" * bool(lost.times)
    yield Link("measure", host, text, rank=lost.rank)
    view, topology = bundle.views[-1], Topology(bundle.job)
    for result in lost.results:
        if result.generation not in (None, view.generation(topology.replica(result.rank))):
            continue  # that twin has been replaced since, so the view no longer says where it ran
        on = view.holder(bundle.job, topology.place(result.rank))
        text = f"rank {result.rank} got a gradient of norm {result.norm:.6g}"
        text += f", {result.apart:.2g} from the right one" * (lost.kind == "outvoted")
        yield Link("measure" if result.rank == lost.rank else "twin", on, text, rank=result.rank)


def _harm(cited: Sequence[Comparison]) -> str:
    clean, saved = min((each.clean_step, each.clean_checkpoint) for each in cited)
    if cited[0].kind == "weights":
        return "it took its twins' state each time, so no step holds these errors"
    applied = ", ".join(map(str, sorted({each.step for each in cited if each.was_applied})))
    these = (
        f"its gradient was applied at step {applied}, and"
        if applied
        else "none of these results was applied, but"
    )
    if clean < 0:
        return f"{these} smaller errors may have been at any step, since no patrol has cleared it"
    back = (
        f"the last checkpoint before that is of step {saved} (`firstfault rollback {saved}`)"
        if saved >= 0
        else "no checkpoint is from before that"
    )
    return f"{these} smaller errors may have been, from step {clean + 1} on; {back}"
