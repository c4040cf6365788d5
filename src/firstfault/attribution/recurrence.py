"""Failures that are the job's own, so that no host is named for them.

Twins show whether an error is shared at one moment. Earlier incidents show whether it follows the
job from host to host. A failure *repeats* an earlier one with the same signature if it is

- in the same rank, which has not trained in between; or
- in another replica at the step that failed then, or in the one that the next gives the lost batch.

It is the job's once it has repeated on a second host. An exception or a wrong operation says more
than a kill or a hang does, so in the same rank it is the job's whatever came between. All hangs
look alike, and two hosts do hang together, so a batch is blamed for hangs only on the third host,
and never for a signal or a wrong operation. Two hosts can share the wrong package, so a wrong
operation takes a third host too. A hang that began before an earlier one's replica had left the
view cannot be of that one's batch. Nor can one in the same step, unless the job keeps its global
batch, has standbys, or has gone back.
"""

import dataclasses

from msgspec.structs import replace

from firstfault.attribution.bundle import HANG, MISMATCH, Precedent
from firstfault.attribution.case import Case, name_hosts
from firstfault.attribution.facts import Facts, position_in
from firstfault.attribution.results import NOBODY, Draft, Results
from firstfault.attribution.verdict import Failure, Link
from firstfault.evidence.events import Event
from firstfault.evidence.positions import Position

OF_LIVE_RANKS = (HANG, MISMATCH)  # no event tells of these, and no process has ended
_MAY_COME_OF_A_BATCH = ("oom_kill", "segfault", HANG)
MAX_QUOTED_CHARS = 300
MAX_CLEARED = 16  # any before those were cleared by an earlier verdict


def failure_of(facts: Facts, event: Event) -> Failure | None:
    """None unless it is a process that failed."""
    fault = event.fault
    if not fault or fault.cause not in ("exception", "killed") or not fault.ranks:
        return None
    if not (at := position_in(event, fault.ranks[0])):
        return None
    # The view cannot tell, since a replica sits out as soon as one of its processes dies.
    healing = at.generation > facts.view.lineage and (at.joining or not at.step)
    raised = fault.cause == "exception"
    # A rank that heals acts in no view, and may give one that is older than its own process.
    view = event.snapshot.view if healing and event.snapshot else at.view
    failure = Failure(
        event.host, at.rank, fault.signature, at.step, at.enqueued, view, healing, raised
    )
    return _counted(facts, replace(failure, warming_up=at.warming_up))


def job_error(case: Case) -> Results:
    facts, drafts = case.facts, dict[str, Draft]()
    failures = [failure_of(facts, event) for event in facts.faults]
    joiners = [each for each in failures if each and each.healing and each.step]
    for event, failure in zip(facts.faults, failures, strict=True):
        if failure and failure.signature not in drafts:
            record = Link("record", event.host, event.text, (event.id,))
            draft = _came_back(facts, failure, record) or _with_a_witness(joiners, failure, record)
            drafts |= {failure.signature: draft} if draft else {}
    case.open_faults = [e for e in facts.faults if e.fault and e.fault.signature not in drafts]
    for draft in drafts.values():
        yield draft


def _with_a_witness(joiners: list[Failure], failure: Failure, evidence: Link) -> Draft | None:
    """For a twin that has died with the replacement that repeated its batch."""
    if not (witness := next((x for x in joiners if _ran_one_batch(x, failure)), None)):
        return None
    return Draft(
        rule="recurring_error",
        trouble="recurring",
        outcome="unattributed",
        summary=f"the same error came on {witness.host}, {failure.host}, and both ran one batch, "
        f"so the cause is the job's code, data or storage: {evidence.text[:MAX_QUOTED_CHARS]}",
        ranks=(witness.rank, failure.rank),
        proof=NOBODY,
        links=[evidence],
        check=f"No host is at fault. Check the data and code of step {failure.step}.",
        failure=replace(failure, repeats=2),  # each counts, so that no third replica is given it
    )


def _ran_one_batch(one: Failure, other: Failure) -> bool:
    """A replacement's first step repeats a twin's batch, as its witness."""
    is_alike = (one.signature, one.step) == (other.signature, other.step)
    return is_alike and one.raised and one.step > 0 and one.healing != other.healing


def unless_recurring(facts: Facts, hung: Draft, at: Position, signature: str = HANG) -> Draft:
    """The draft against a host whose rank has stopped, or the one that clears it."""
    is_in_a_step = at.state == "running" or at.warming_up or signature == MISMATCH
    if hung.trouble != "stuck" or not is_in_a_step:
        return hung
    healing = at.warming_up
    view = facts.view.number if healing else at.view
    failure = Failure(hung.hosts[0], at.rank, signature, at.step, at.enqueued, view, healing, False)
    failure = replace(failure, warming_up=at.warming_up)
    for_s = at.still_s if signature == HANG else 0.0
    counted = _counted(facts, failure, for_s)
    if recurring := _came_back(facts, counted, hung.links[0], for_s):
        return dataclasses.replace(recurring, may_resume=hung.may_resume)
    # A host that keeps entering the wrong operation is at fault each time.
    return dataclasses.replace(hung, failure=counted if signature == HANG else failure)


def _counted(facts: Facts, failure: Failure, for_s: float = 0.0) -> Failure:
    if not (repeated := _repeated(facts, failure, for_s)):
        return failure
    last = repeated[-1].failure
    return replace(failure, repeats=last.repeats + 1, followed_rank=last.rank == failure.rank)


def _came_back(facts: Facts, failure: Failure, evidence: Link, for_s: float = 0.0) -> Draft | None:
    repeated = _repeated(facts, failure, for_s)
    before = repeated + (_repeated(facts, repeated[-1].failure) if repeated else [])
    in_that_rank = [each for each in _alike(facts, failure) if each.failure.rank == failure.rank]
    if failure.raised:
        before += in_that_rank
    elif failure.signature == MISMATCH:  # all look alike, so another job's says nothing of this one
        before += [each for each in in_that_rank if each.this_job]
    elsewhere = [each for each in before if each.failure.host != failure.host]
    cleared = {n for each in elsewhere for n in (each.incident, *each.failure.earlier)}
    followed_rank = failure.followed_rank or not repeated
    if len(cleared) < (2 if failure.signature == HANG and not followed_rank else 1):
        return None
    if failure.signature == MISMATCH and len({each.failure.host for each in elsewhere}) < 2:
        return None
    hosts = name_hosts(list(dict.fromkeys([*(e.failure.host for e in elsewhere), failure.host])))
    what = failure.signature if failure.signature in OF_LIVE_RANKS else "error"
    if followed_rank:
        shared, check = f"each ran rank {failure.rank}", "what that rank alone does or reads"
    else:
        shared, check = f"each was near step {failure.step}", "the data and code of that step"
    earlier = tuple(sorted(cleared))[-MAX_CLEARED:]
    return Draft(
        rule="recurring_error",
        trouble="recurring",
        outcome="unattributed",
        summary=f"the same {what} came on {hosts}, and {shared}, so the cause is the job's "
        f"code, data or storage: {evidence.text[:MAX_QUOTED_CHARS]}",
        ranks=(failure.rank,),
        proof=NOBODY,
        links=[evidence],
        check=f"No host is at fault. Check {check}.",
        failure=replace(failure, earlier=earlier, followed_rank=followed_rank),
        refines=min(cleared),
    )


def _alike(facts: Facts, failure: Failure) -> list[Precedent]:
    """Oldest first. Failures in one view came together, so neither follows from the other."""
    return [
        each
        for each in facts.bundle.precedents
        if each.failure.signature == failure.signature
        if not each.this_job
        or each.failure.view < failure.view
        or _ran_one_batch(each.failure, failure)
    ]


def _repeated(facts: Facts, failure: Failure, for_s: float = 0.0) -> list[Precedent]:
    """`for_s` is how long it has lasted. A hung rank follows later views, so those cannot tell."""
    earlier = (x for x in _alike(facts, failure) if x.left_s is None or x.left_s >= for_s)
    return [each for each in earlier if _is_repeat(facts, each, failure)]


def _is_repeat(facts: Facts, precedent: Precedent, now: Failure) -> bool:
    then, shard = precedent.failure, facts.topology.shard
    if not precedent.this_job or not (now.raised or then.in_step == now.in_step):
        return False
    if then.rank == now.rank and not precedent.trained_since:
        return True
    if not (now.raised or now.signature in _MAY_COME_OF_A_BATCH):
        return False
    if not facts.job.elastic:  # its steps are not known, and no batch passes to another rank
        return (then.rank, then.enqueued) == (now.rank, now.enqueued)
    if not then.step and precedent.trained_since:
        return False  # every new process says step 0, wherever the job is
    same_code = now.raised or shard(then.rank) == shard(now.rank)
    is_next = now.step == then.step + 1 and _may_have_its_batch(facts, then, now)
    is_own_batch = now.signature == HANG and precedent.step_is_over and not now.healing
    return same_code and (is_next or (now.step == then.step and not is_own_batch))


def _may_have_its_batch(facts: Facts, then: Failure, now: Failure) -> bool:
    """A step's lost batches are the lowest of the next, which go in order to those that stayed.

    A witness repeats the first of those. Only ranks know who has a seat, if there are standbys.
    """
    view, replica = facts.view, facts.topology.replica
    if now.healing or facts.job.standby:
        return True
    loser, taker = replica(then.rank), replica(now.rank)

    def has_stayed(each: int) -> bool:
        return each != loser and view.trains(each) and view.returned.get(each, 0) <= then.view

    lost_before = sum(not has_stayed(each) for each in range(loser) if each != taker)
    return sum(map(has_stayed, range(taker))) <= lost_before
