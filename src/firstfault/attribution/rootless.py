"""The answer when nothing is proved: the job is stuck, and this is what is still open."""

from collections.abc import Iterator, Sequence

from firstfault.attribution.bundle import rules_out_a_cut
from firstfault.attribution.case import MAX_AMBIGUOUS_HOSTS, Case, name_hosts
from firstfault.attribution.earlier import answers
from firstfault.attribution.facts import TRAINING
from firstfault.attribution.results import NOBODY, Draft, Lead, Need, Results
from firstfault.attribution.verdict import FIRST_CLAIMING_RULES, FIRST_PROVISIONAL_RULES, Link
from firstfault.job.spec import MAX_STALL_LIMIT_S

MAX_ASKED_HOSTS = 128  # when more have not reported, their reports are merely late
MIN_SHARING_REPLICAS = 3
LOST = ("crashed", "failed", "terminated")  # an unchanged script cannot go on without such a rank
PATIENCE_TIMEOUTS = 3  # how long the job may be stuck before it is given up on without a root
MAX_WAIT_S = 55.0  # or this long, if a time-out has passed or a rank is lost
PROOF_LAG_S = 5.0  # a proof's clock may start this much later than its stall's
LAST_DEADLINE_S = 57.0  # however near a proof is


def failed_job(case: Case) -> Results:
    """Ranks can all end as victims, as when a connection is reset."""
    facts = case.facts
    is_answered = any(not each.hosts or facts.circles(each.hosts) for each in case.drafts)
    if not (failure := facts.bundle.failure) or is_answered:
        return
    shown, found = facts.symptoms[:2], "and the evidence points at no host"
    check = "No rank shows a fault of its own. Check their errors, and the network."
    if _is_unwatched(case):
        check = "No rank was seen to communicate, as under `python -S`. Try `firstfault analyze`."
    if sizes := next((e for e in facts.symptoms if e.kind == "size_mismatch"), None):
        shown, found = [sizes], f"after {sizes.host} received a tensor of an unexpected size"
        check = "Either side may be wrong. Compare the ranks' shapes, types and order of calls."
    yield Draft(
        rule="no_root",
        outcome="unattributed",
        summary=f"{failure}, {found}",
        trouble="raised",
        proof=NOBODY,
        links=[Link("record", e.host, e.text, (e.id,)) for e in shown],
        check=check,
    )


def _is_unwatched(case: Case) -> bool:
    """Whether ranks gave up a wait, though none has been seen in any operation."""
    facts, seen = case.facts, list(filter(None, case.facts.unordered))
    is_blank = not any(each.pending or each.done or each.enqueued for each in seen)
    is_current = facts.bundle.rules_version >= FIRST_PROVISIONAL_RULES
    return is_blank and is_current and any(each.state == "failed" for each in seen)


def no_root(case: Case) -> Results:
    facts, timing = case.facts, case.facts.timing
    if case.has_a_root(TRAINING) or _awaits_a_repair(case):  # a death has its own verdict
        return
    yield from _ask_for_missing_reports(case)
    stalled_s = facts.bundle.stalled_s
    if not stalled_s or not _has_begun(case) or case.graph.is_winding_down():
        return
    waiters = (waiter for node in case.graph.nodes for waiter in node.unordered)
    timeout_s = min(map(facts.timeout_s, waiters), default=timing.collective_timeout_s)
    patience_s = PATIENCE_TIMEOUTS * timeout_s + timing.step_s
    # Operators have an answer already if a root is named, though its evidence may be out of sight.
    answered = case.reach.recovering or any(ruled.hosts for ruled in facts.bundle.ruled)
    if stalled_s < (patience_s if answered else min(patience_s, MAX_WAIT_S)):
        return
    if _may_back_off(case):
        return
    # Hosts that fall silent together wait a moment past the limit, to share one verdict.
    timed = (x.lasted_s - 3 * timing.settle_s * bool(x.hosts) for x in case.leads if x.lasted_s)
    if stalled_s < 2 * MAX_WAIT_S and not all(map(facts.past_limit, timed)):
        return  # that trouble is newer than the stall, and gets its own verdict within its minute
    lost_a_rank = not facts.job.elastic and any(p and p.state in LOST for p in facts.unordered)
    # New ranks would wait again for a host that gets no orders.
    owing = facts.hosts(case.graph.unknown_ends(TRAINING))
    is_starting = not facts.view.under_way and owing and facts.silences.keys() >= set(owing)
    is_over = lost_a_rank or (case.timed_out and not is_starting)
    yield Draft(
        rule="no_root",
        outcome="unattributed",
        summary="the job is stuck, and the evidence points at no host",
        trouble="stalled",
        proof=NOBODY,
        links=[Link("record", e.host, e.text, (e.id,)) for e in facts.faults[:1]],
        may_resume=not is_over and stalled_s < patience_s,
        check=_still_open(case.leads),
    )


def _awaits_a_repair(case: Case) -> bool:
    """A release voids a host's fatal record, but a rank that died of it still awaits its plan."""
    facts = case.facts
    broken = (each for each in facts.ruled if each.trouble == "broken" and not each.may_resume)
    theirs = (at for each in broken for host in each.hosts for at in facts.positions_on(host))
    is_awaited = any(at.state == "crashed" and facts.circle(at.rank) == TRAINING for at in theirs)
    return is_awaited and facts.bundle.rules_version > FIRST_CLAIMING_RULES


def _may_back_off(case: Case) -> bool:
    """A cut may have ended since the wait began, and TCP may yet try again.

    Its verdict may have closed and its probes may have lapsed, so probes must rule it out.
    """
    facts, reach = case.facts, case.reach
    was_away = any(each.away and TRAINING in facts.circles(each.hosts) for each in facts.ruled)
    is_current = facts.bundle.rules_version > FIRST_CLAIMING_RULES
    is_over = rules_out_a_cut(facts.bundle.stalled_s, case.graph.longest_wait_s)
    if is_over or not (is_current and facts.job.elastic):
        return False
    waiters = (node.waiters[0] for node in case.graph.nodes)
    return bool(was_away or reach.recovering) or not all(map(reach.vouches_for, waiters))


def overdue(case: Case) -> Iterator[Draft]:
    """For the stalls that have come to their deadline with nothing proved, and not just ended.

    Replicas that are held up out of the view in numbers share one verdict, with the first of them.
    """
    bundle = case.facts.bundle
    leads = case.leads_by_circle() if bundle.overdue_s else {}
    circles = {
        circle
        for circle in bundle.overdue_s
        if not (answers(case.facts, circle) or _awaits_a_proof(case, circle, leads.get(circle, [])))
    }
    # The end of a dead path that trains on is still a lead, though that path has had its verdict.
    answered = [set(each.hosts) for each in bundle.ruled if each.hosts]
    is_open = any(set(lead.hosts) not in answered for lead in leads.get(TRAINING, ()))
    is_stuck = is_open or bundle.stalled_s > case.facts.timing.settle_s
    is_suspected = any(lead.hosts for lead in leads.get(TRAINING, ()))
    if TRAINING in circles and is_stuck and (is_suspected or _has_begun(case)):
        ours = leads.get(TRAINING, [])
        yield _held_up("the job has", bundle.overdue_s[TRAINING], ours, MAX_AMBIGUOUS_HOSTS)
    out = sorted(leads.keys() - {TRAINING})
    due = [circle for circle in out if circle in circles]
    if due and len(out) >= MIN_SHARING_REPLICAS:
        ours = [lead for circle in out for lead in leads[circle]]
        who = f"replica {due[0]} and {len(out) - 1:,} more have"
        yield _held_up(who, bundle.overdue_s[due[0]], ours, len(case.facts.places))
        return
    for circle in due:
        who = f"replica {circle} has"
        yield _held_up(who, bundle.overdue_s[circle], leads[circle], len(case.facts.places))


def _awaits_a_proof(case: Case, circle: int, leads: Sequence[Lead]) -> bool:
    """Whether a proof is a moment away, which would make this verdict a needless first one."""
    facts, age_s = case.facts, case.facts.bundle.overdue_s[circle]
    # A report counts for nothing while its successor is on its way, so one look may lack it.
    is_hidden = circle in facts.bundle.proving and not any(x.is_all_but_proved for x in leads)
    proved_by_s = MAX_STALL_LIMIT_S + 2 * facts.timing.settle_s
    is_near = any(age_s - PROOF_LAG_S <= lead.lasted_s < proved_by_s for lead in leads)
    return age_s < LAST_DEADLINE_S and (is_hidden or is_near)


def _has_begun(case: Case) -> bool:
    """A script that has yet to communicate may never do so, and nothing waits for it."""
    graph = case.graph
    return bool(case.facts.job.elastic or graph.nodes or any(each.enqueued for each in graph.idle))


def _held_up(who: str, for_s: float, leads: Sequence[Lead], most_hosts: int) -> Draft:
    hosts = tuple(dict.fromkeys(host for lead in leads for host in lead.hosts or lead.among))
    return Draft(
        rule="no_root",
        outcome="unattributed",
        summary=f"{who} been held up for {for_s:.0f} s, "
        "and the evidence does not yet show by which host",
        trouble="stalled",
        proof=NOBODY,
        may_resume=True,
        check=_still_open(leads),
        early=True,
        leads=hosts if len(hosts) <= most_hosts else (),
    )


def _still_open(leads: Sequence[Lead]) -> str:
    told = (f"{name_hosts(x.hosts)}: {x.because}" if x.hosts else x.because for x in leads[:3])
    return f"Still open: {'; '.join(told)}." if leads else "No rank reports what it waits on."


def _ask_for_missing_reports(case: Case) -> Results:
    """A rank that others wait on and that has not reported may be the cause of anything."""
    facts, ranks = case.facts, case.graph.unknown_ends(TRAINING)
    if not (hosts := facts.hosts(ranks)):
        return
    awaiting = (node for node in case.graph.nodes if not ranks.isdisjoint(node.blockers))
    overdue = all(facts.overdue(waiter) for node in awaiting for waiter in node.unordered)
    if overdue and len(hosts) <= MAX_ASKED_HOSTS:
        yield Need(reports=hosts, ages=hosts if case.timed_out else ())
    if not case.leads:
        yield Lead((), f"no report shows the ranks on {name_hosts(hosts)} to have stopped")
