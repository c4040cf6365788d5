"""The rules, in order, and the verdict that they add up to.

A verdict is a pure function of its bundle: no clock, no randomness, no arrival order. A change
that alters any verdict's bytes needs a new RULES_VERSION. An older bundle is judged by today's.
"""

from firstfault.attribution import (
    chain,
    collectives,
    network,
    postmortem,
    records,
    recurrence,
    stalls,
    unseen,
)
from firstfault.attribution.bundle import RULES_VERSION, Bundle
from firstfault.attribution.case import Case, Claim, Rule
from firstfault.attribution.verdict import Verdict

RULES: tuple[Rule, ...] = (
    recurrence.job_error,
    records.fatal_record,
    records.own_exception,
    stalls.port_down,
    stalls.ended_outage,
    network.silent_host,
    stalls.hang,
    unseen.unanswered_check,
    unseen.stuck_out_of_touch,
    collectives.mismatch,
    network.failed_probes,
    network.recovering_paths,
    unseen.unseen_root,
    stalls.slow_start,
    collectives.missing_reports,
    collectives.stuck_in_operation,
    stalls.stuck_loading,
    collectives.wait_cycle,
    collectives.dead_ends,
    collectives.no_root,
)

_STRENGTH = ("attributed", "ambiguous", "unattributed")


def attribute(bundle: Bundle) -> Verdict | None:
    """None if the evidence convicts nobody yet, and may."""
    return conclude(examine(bundle))


def examine(bundle: Bundle) -> Case:
    if bundle.rules_version > RULES_VERSION:
        raise ValueError(
            f"it was decided by rules version {bundle.rules_version}, "
            f"and this release has version {RULES_VERSION}"
        )
    case = Case(bundle)
    for rule in postmortem.RULES if bundle.final else RULES:
        rule(case)
    return case


def conclude(case: Case) -> Verdict | None:
    """A verdict holds the strongest of the new claims. Any others get the next one."""
    bundle = case.facts.bundle
    fresh = [claim for claim in case.claims if not _already_ruled(claim, bundle)]
    if not fresh:
        return None
    strongest = min(map(_weakness, fresh))
    claims = [claim for claim in fresh if _weakness(claim) == strongest]
    hosts = tuple(dict.fromkeys(host for claim in claims for host in claim.hosts))
    return Verdict(
        outcome=claims[0].outcome,
        hosts=hosts,
        ranks=tuple(sorted({rank for claim in claims for rank in claim.ranks})),
        summary=_summary(case, claims, hosts),
        findings=tuple(chain.finding(case, claim) for claim in claims),
        cleared=chain.cleared(case),
        rules_version=RULES_VERSION,
        refines=next((claim.refines for claim in claims if claim.refines), bundle.refines),
    )


def _weakness(claim: Claim) -> tuple[bool, int]:
    return claim.may_resume, _STRENGTH.index(claim.outcome)


def _already_ruled(claim: Claim, bundle: Bundle) -> bool:
    """A held verdict stands for its claim, unless harder evidence has come since."""
    earlier = [
        ruled
        for ruled in bundle.ruled
        if ruled.outcome == claim.outcome
        and (ruled.rule == claim.rule or claim.may_resume or not ruled.may_resume)
    ]
    return bool(earlier) and set(claim.hosts) <= {host for each in earlier for host in each.hosts}


def _summary(case: Case, claims: list[Claim], hosts: tuple[str, ...]) -> str:
    summary = "; ".join(claim.summary for claim in claims[:3])
    if len(claims) > 3:
        summary += f"; and {len(claims) - 3} more"
    facts = case.facts
    networked = all(claim.rule in ("silent_host", "port_down") for claim in claims)
    if networked and len(hosts) > 1 and set(hosts) <= set(facts.job.hosts):
        racks = {facts.topology.rack(facts.job.hosts.index(host)) for host in hosts}
        if len(racks) == 1 and len(facts.job.hosts) > facts.job.hosts_per_rack:
            summary += f". All {len(hosts)} are in rack {racks.pop()}: check its switch and power"
    return summary
