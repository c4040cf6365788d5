"""Process failures that are the job's own, so that no host is named for them.

Twins show whether an error is shared at one moment. Earlier incidents show whether it follows the
job from host to host. A failure has *come back* if an earlier one on another host had the same
signature, and either

- it is the same rank, whose processes were moved for it. Any host may run out of memory, so for
  that, or a segmentation fault, the rank must not have trained in between; or
- it is a twin, at the step that failed then or at the next, which is given the lost batch.

A hang follows a job in the same ways. But all hangs look alike, and two hosts do hang together, so
the second way needs a third host.
"""

import dataclasses

from msgspec.structs import replace

from firstfault.attribution.bundle import Precedent
from firstfault.attribution.case import Case, Claim, name_hosts
from firstfault.attribution.facts import Facts, position_in
from firstfault.attribution.verdict import Failure, Link
from firstfault.evidence.events import Event
from firstfault.evidence.positions import Position

_MAY_BE_BUGS = ("oom_kill", "segfault")  # any other signal was sent by someone
HANG = "hang"  # the signature of every one
MAX_QUOTED_CHARS = 300
MAX_CLEARED = 16  # any before those were cleared by an earlier verdict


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
            raised = event.fault is not None and event.fault.cause == "exception"
            record = Link("record", event.host, event.text, (event.id,))
            claim = _came_back(facts, failure, raised, record)
            claims |= {failure.signature: claim} if claim else {}
    case.open_faults = [e for e in facts.faults if e.fault and e.fault.signature not in claims]
    for claim in claims.values():
        case.claim(claim)


def unless_recurring(facts: Facts, hung: Claim, at: Position) -> Claim:
    """The claim against a hung host, or the one that clears it."""
    if hung.trouble != "stuck" or at.state != "running":
        return hung
    failure = Failure(hung.hosts[0], at.rank, HANG, at.step, at.enqueued, at.view, False)
    if recurring := _came_back(facts, failure, False, hung.links[0]):
        return dataclasses.replace(recurring, may_resume=hung.may_resume)
    return dataclasses.replace(hung, failure=failure)


def _came_back(facts: Facts, failure: Failure, raised: bool, evidence: Link) -> Claim | None:
    alike = [
        each
        for each in facts.bundle.precedents
        if each.failure.signature == failure.signature
        and (not each.this_job or each.failure.view < failure.view)
    ]
    again = [each for each in alike if _with_no_progress(facts, each, failure, raised)]
    moved = [each for each in alike if raised and each.failure.rank == failure.rank]
    earlier = max(again or moved, key=lambda each: each.incident, default=None)
    if earlier is None:
        return None
    followed_rank = earlier.failure.rank == failure.rank
    if again:  # and whatever led up to that one
        again += [each for each in alike if _with_no_progress(facts, each, earlier.failure, raised)]
    elsewhere = [each for each in moved + again if each.failure.host != failure.host]
    needed = 2 if failure.signature == HANG and not followed_rank else 1
    cleared = {n for each in elsewhere for n in (each.incident, *each.failure.earlier)}
    if len(cleared) < needed:
        return None
    failure = replace(
        failure,
        earlier=tuple(sorted(cleared))[-MAX_CLEARED:],
        repeats=earlier.failure.repeats + 1 if again else 0,
        followed_rank=followed_rank,
    )
    hosts = list(dict.fromkeys([*(each.failure.host for each in elsewhere), failure.host]))
    what = "hang" if failure.signature == HANG else "error"
    if failure.followed_rank:
        shared, check = f"each ran rank {failure.rank}", "what that rank alone does or reads"
    else:
        shared, check = f"each was near step {failure.step}", "the data and code of that step"
    return Claim(
        rule="recurring_error",
        trouble="recurring",
        outcome="unattributed",
        summary=f"the same {what} came on {name_hosts(hosts)}, and {shared}, so the cause is "
        f"the job's code, data or storage: {evidence.text[:MAX_QUOTED_CHARS]}",
        ranks=(failure.rank,),
        links=[evidence],
        check=f"No host is at fault. Check {check}.",
        failure=failure,
        refines=min(cleared),
    )


def _with_no_progress(facts: Facts, precedent: Precedent, now: Failure, raised: bool) -> bool:
    then, shard = precedent.failure, facts.topology.shard
    if not precedent.this_job or then.view >= now.view:
        return False
    if not raised and then.healing != now.healing:
        return False
    if then.rank == now.rank and not precedent.trained_since:
        return True
    if not facts.job.elastic:  # its steps are not known, and no batch passes to another rank
        return (then.rank, then.enqueued) == (now.rank, now.enqueued)
    return shard(then.rank) == shard(now.rank) and then.step <= now.step <= then.step + 1
