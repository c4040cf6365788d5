"""The verdict on a slow or flaky host. Nobody is stalled, so its bundle holds no events."""

from collections import Counter
from datetime import UTC, datetime
from statistics import fmean

from firstfault.attribution.bundle import RULES_VERSION, Bundle
from firstfault.attribution.slow import MAX_UPSETS, NAMED_RATIO, slowdown
from firstfault.attribution.verdict import Finding, Link, Proof, Trouble, Verdict
from firstfault.evidence.laggards import Laggard, Losses, Slowness, Upsets
from firstfault.job.topology import Topology


def verdict(bundle: Bundle, seen: Laggard) -> Verdict | None:
    """None if what was seen is too little to name the host."""
    job, view = bundle.job, bundle.views[-1]
    place = view.places(job).get(seen.host)
    words = _words(seen)
    if words is None or place is None:
        return None
    trouble: Trouble = "slow" if isinstance(seen, Slowness) else "flaky"
    topology, (summary, chain) = Topology(job), words
    ranks = tuple(topology.ranks_at(place))
    finding = Finding(
        rule=f"{trouble}_host",
        outcome="attributed",
        hosts=(seen.host,),
        ranks=ranks,
        summary=summary,
        chain=chain,
        may_resume=True,
        waiting_ranks=len(view.members(job)) * topology.shards - len(ranks),
        trouble=trouble,
        proof=Proof("laggard"),
        claim="origin",
    )
    return Verdict(
        "attributed", finding.hosts, ranks, summary, (finding,), (), RULES_VERSION, claim="origin"
    )


def _words(seen: Laggard) -> tuple[str, tuple[Link, ...]] | None:
    if isinstance(seen, Slowness):
        return _slow(seen)
    return _flaky(seen) if isinstance(seen, Upsets) else _lossy(seen)


def _lossy(seen: Losses) -> tuple[str, tuple[Link, ...]] | None:
    """One path that keeps dying shows nothing of either end, so two must have failed twice."""
    failures = Counter(peer for each in seen.spells for peer in each.peers)
    if len(seen.spells) <= MAX_UPSETS or sum(count > 1 for count in failures.values()) < 2:
        return None
    texts = (
        f"{each.ago_s:.0f} s ago, its connections with {', '.join(each.peers)} were stuck"
        for each in seen.spells
    )
    count = f"{len(seen.spells)} times in {seen.spells[0].ago_s:.0f} s"
    summary = f"{seen.host}'s link has lost the job's packets {count}"
    return summary, tuple(Link("measure", seen.host, text) for text in texts)


def _slow(seen: Slowness) -> tuple[str, tuple[Link, ...]] | None:
    found = slowdown(seen)
    if found is None or found.ratio < NAMED_RATIO:
        return None
    window, unit = seen.samples[-found.samples :], "passes" if seen.of_passes else "steps"
    own = f"it computed for {fmean(each.own_s for each in window):.3g} s, on average, "
    own += f"in each of its latest {found.samples} {unit}"
    twins = f"its twins needed {fmean(each.twins_s for each in window):.3g} s"
    if seen.of_passes or seen.sits_out:
        cost = "its replica cannot keep up, and sits out"
    elif seen.delay_s:
        cost = f"it adds {seen.delay_s:.3g} s to each of the job's steps"
    else:
        cost = "another host takes as long, so it does not hold the job up yet"
    chain = (
        Link("measure", seen.host, own),
        Link("twin", seen.host, twins),
        Link("symptoms", seen.host, cost),
    )
    return f"{seen.host} is {found.ratio:.1f} times slower than its twins; {cost}", chain


def _flaky(seen: Upsets) -> tuple[str, tuple[Link, ...]] | None:
    if len(seen.slots) <= MAX_UPSETS:
        return None
    moments = (datetime.fromtimestamp(ns // 10**9, UTC) for ns in seen.wall_ns)
    times = [f"{each:%Y-%m-%dT%H:%M:%SZ}" for each in moments] or [f"entry {n}" for n in seen.slots]
    chain = [
        Link("measure", seen.host, f"its replica sat out at {when} ({reason})")
        for when, reason in zip(times, seen.reasons, strict=True)
    ]
    cost = f"before this time, its replica missed {seen.out_s:.0f} s of training"
    count = f"{len(seen.slots)} times in {seen.within_s:.0f} s"
    summary = f"{seen.host} has frozen or lost its network {count}; {cost}"
    return summary, (*chain, Link("symptoms", seen.host, cost))
