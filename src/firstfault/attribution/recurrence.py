"""Process failures that are the job's own, so that no host is named for them.

Twins show whether an error is shared at one moment. Earlier incidents show whether it follows the
job from host to host. A failure has *come back* if an earlier one on another host had the same
signature, and either

- it is the same rank, whose processes were moved for it. Any host may run out of memory, so for
  that, or a segmentation fault, the rank must not have trained in between; or
- it is a twin, at the step that failed then or at the next, which is given the lost batch.
"""

from msgspec.structs import replace

from firstfault.attribution.bundle import Precedent
from firstfault.attribution.case import Case, Claim, name_hosts
from firstfault.attribution.facts import Facts, position_in
from firstfault.attribution.verdict import Failure, Link
from firstfault.evidence.events import Event

_MAY_BE_BUGS = ("oom_kill", "segfault")  # any other signal was sent by someone
MAX_QUOTED_CHARS = 300


def failure_of(facts: Facts, event: Event) -> Failure | None:
    """None unless a program could have brought this on itself."""
    fault = event.fault
    if not fault or not fault.ranks or not (at := position_in(event, fault.ranks[0])):
        return None
    if fault.cause != "exception" and fault.signature not in _MAY_BE_BUGS:
        return None
    healing = facts.heals(at.rank)
    return Failure(event.host, at.rank, fault.signature, at.step, at.enqueued, at.view, healing)


def job_error(case: Case) -> None:
    facts, claims = case.facts, dict[str, Claim]()
    for event in facts.faults:
        failure = failure_of(facts, event)
        if failure and failure.signature not in claims:
            claim = _came_back(facts, event, failure)
            claims |= {failure.signature: claim} if claim else {}
    case.open_faults = [e for e in facts.faults if e.fault and e.fault.signature not in claims]
    for claim in claims.values():
        case.claim(claim)


def _came_back(facts: Facts, event: Event, failure: Failure) -> Claim | None:
    raised = event.fault is not None and event.fault.cause == "exception"
    alike = [
        each
        for each in facts.bundle.precedents
        if each.failure.signature == failure.signature
        and (not each.this_job or each.failure.view < failure.view)
    ]
    again = [each for each in alike if _with_no_progress(facts, each, failure, raised)]
    moved = [each for each in alike if raised and each.failure.rank == failure.rank]
    elsewhere = [each for each in moved + again if each.failure.host != failure.host]
    if not elsewhere:
        return None
    earlier = max(again or moved, key=lambda each: each.incident).failure
    failure = replace(
        failure,
        repeats=earlier.repeats + 1 if again else 0,
        followed_rank=earlier.rank == failure.rank,
    )
    hosts = list(dict.fromkeys([*(each.failure.host for each in elsewhere), failure.host]))
    if failure.followed_rank:
        shared, check = f"each ran rank {failure.rank}", "what that rank alone does or reads"
    else:
        shared, check = f"each was near step {failure.step}", "the data and code of that step"
    return Claim(
        rule="recurring_error",
        trouble="recurring",
        outcome="unattributed",
        summary=f"the same error came on {name_hosts(hosts)}, and {shared}, so the cause is the "
        f"job's code, data or storage: {event.text[:MAX_QUOTED_CHARS]}",
        ranks=(failure.rank,),
        links=[Link("record", event.host, event.text, (event.id,))],
        check=f"No host is at fault. Check {check}.",
        failure=failure,
        refines=min(each.incident for each in elsewhere),
    )


def _with_no_progress(facts: Facts, precedent: Precedent, now: Failure, raised: bool) -> bool:
    then, shard = precedent.failure, facts.topology.shard
    if not precedent.this_job or not (raised or then.healing == now.healing):
        return False
    if then.rank == now.rank and not precedent.trained_since:
        return True
    if not facts.job.elastic:  # its steps are not known, and no batch passes to another rank
        return (then.rank, then.enqueued) == (now.rank, now.enqueued)
    return shard(then.rank) == shard(now.rank) and then.step <= now.step <= then.step + 1
