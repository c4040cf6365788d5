"""Incidents: what was concluded, what was done, and how far that has got."""

from msgspec.structs import replace

from firstfault.attribution.verdict import Link, Verdict, claim_of, common_claim
from firstfault.incident import Incident
from firstfault.job import hostlist
from firstfault.records import FollowUp
from firstfault.report import advice, diagnoses, words
from firstfault.report.goodput import Figures
from firstfault.report.history import Course, History
from firstfault.report.live import Live
from firstfault.report.models import IncidentDetail, IncidentRow, Milestone

# From a fault to the survivors' next step, in order. They may train through most of these.
STAGES = ("notice", "acknowledge", "decide", "commit", "deliver", "regroup")


def row(history: History, incident: Incident, figures: Figures | None = None) -> IncidentRow:
    verdict, course = incident.verdict, history.courses.peek(incident.number - 1)
    known = history.state.hosts.diagnoses
    tested = diagnoses.of_incident(known, incident.number, verdict.hosts, course.tested)
    return IncidentRow(
        number=incident.number,
        wall_ns=incident.wall_ns,
        epoch=incident.epoch,
        outcome=verdict.outcome,
        hosts=verdict.hosts,
        summary=verdict.summary,
        status=incident.status,
        action=_action(incident, course),
        closed=incident.closing.how if incident.closing else "",
        closing=closing_text(incident),
        cleared_by=incident.cleared_by,
        cost=figures.of_incident(incident.number) if figures else None,
        claim=common_claim(verdict.findings),
        switches=verdict.switches,
        broken=course.broken,
        shown=words.claim_line(verdict, course.broken),
        tested=tested,
        diagnosis=diagnoses.line(tested),
        provisional=is_provisional(incident),
        leads=verdict.leads,
        superseded_by=course.superseded_by,
        supersedes=course.supersedes,
    )


def is_provisional(incident: Incident) -> bool:
    return incident.early and incident.status == "held"


def closing_text(incident: Incident) -> str:
    closing = incident.closing
    text = f"{closing.how} ({closing.reason})" if closing else ""
    if incident.cleared_by:
        text += f"; its host is cleared by incident {incident.cleared_by}"
    return text


def _action(incident: Incident, course: Course) -> str:
    if plan := incident.plan:
        later = [swap.came for swap in course.swaps if swap.came and not plan.moves[swap.place]]
        text = words.plan_line(plan) + f"; {hostlist.brief(later)} came later" * bool(later)
        again = f"; before it trained, incident {course.superseded_by} restarted it again"
        if incident.rest:
            text += f"; no plan yet for {hostlist.brief(incident.rest.hosts)}"
        return text + again * bool(course.superseded_by)
    if incident.would_plan:
        return f"observe-only; would have opened {words.plan_line(incident.would_plan)}"
    if incident.status == "held":
        return f"no plan yet: {incident.held}"
    if incident.status == "dismissed":
        return "no plan: the job moved again by itself"
    if not incident.closing and incident.verdict.findings[0].trouble in ("slow", "flaky"):
        return "no plan yet: it trains on until a spare is ready, and a swap costs less"
    return f"no plan was made: {incident.held}" if incident.held else "no plan was needed"


def completed(verdict: Verdict, follow_up: FollowUp | None) -> Verdict:
    """For display: the verdict with what came after it in place of what it could not yet know."""
    findings = [
        replace(each, chain=tuple(map(_as_it_was, each.chain)), claim=claim_of(each))
        for each in verdict.findings
    ]
    verdict = replace(verdict, claim=common_claim(findings))
    if follow_up is None:
        return replace(verdict, findings=tuple(findings))
    if follow_up.waits:
        chain = (link for link in findings[0].chain if link.kind != "needs")
        findings[0] = replace(findings[0], chain=(*chain, *follow_up.waits))
    named = (each for each in verdict.cleared if each.suspected_as == "most_named")
    return replace(verdict, findings=tuple(findings), cleared=(*follow_up.cleared, *named))


def _as_it_was(link: Link) -> Link:
    if link.kind != "needs":
        return link
    counts = link.text.rpartition(": ")[2]
    text = (
        f"none had waited by the verdict, but ranks could not end their step without it: {counts}"
    )
    return replace(link, text=text)


def detail(
    history: History, live: Live | None, figures: Figures, number: int, storm: dict[str, int]
) -> IncidentDetail:
    incident, course = history.state.incidents[number - 1], history.courses[number - 1]
    spent_s = incident.spent_s | (live.spent_s.get(number, {}) if live else {})
    if "decide" in spent_s:
        spent_s["decide"] += course.unwatched_s
    sat_out_ns = course.sat_out_wall_ns
    return IncidentDetail(
        incident=row(history, incident, figures),
        verdict=incident.verdict,
        plan=incident.plan,
        would_plan=incident.would_plan,
        swaps=course.swaps,
        follow_up=(follow_up := course.follow_up),
        completed=completed(incident.verdict, follow_up),
        logged=_logged(incident, course),
        milestones=_milestones(incident, course),
        replacing={} if course.superseded_by else _replacing(history, live, incident),
        spent_s={stage: spent_s[stage] for stage in STAGES if stage in spent_s},
        sat_out_s=None if sat_out_ns is None else max(0, incident.wall_ns - sat_out_ns) / 1e9,
        sat_out_because=course.sat_out_because,
        needed_by=_needed_by(incident.verdict, course),
        advice=advice.for_hosts(history.state, incident, course),
        arose_in=course.arose_in,
        storm=storm,
    )


def _needed_by(verdict: Verdict, course: Course) -> int:
    """A step needs every replica that trains, though the verdict may come before most wait."""
    topology, members = course.topology, course.view.members(course.topology.job)
    if not course.stopped_ranks or course.replicas_on(verdict.hosts).isdisjoint(members):
        return 0
    own = len(verdict.ranks) or len(verdict.hosts) * topology.job.ranks_per_host
    return max(0, len(members) * topology.shards - own)


def _logged(incident: Incident, course: Course) -> str:
    """It was counted once, so it says when."""
    if course.follow_up is None:
        return ""
    after = words.seconds(max(0, course.followed_up_ns - incident.wall_ns) / 1e9)
    return f"by {after} after the verdict, {words.storm_line(course.follow_up)}"


def _milestones(incident: Incident, course: Course) -> tuple[Milestone, ...]:
    reached: dict[str, int | None] = {"verdict": incident.wall_ns}
    if incident.plan or (incident.status == "held" and not incident.would_plan):
        reached["plan"] = course.planned_wall_ns
        if not incident.plan or incident.plan.scope == "partial":
            reached["admitted"] = course.admitted_wall_ns
        reached["recovered"] = None if course.superseded_by else incident.recovered_wall_ns
    # Entries are stamped by different coordinators, so a short gap can come out negative.
    return tuple(
        Milestone(name, None if wall_ns is None else max(0, wall_ns - incident.wall_ns) / 1e9)
        for name, wall_ns in reached.items()
        if wall_ns is not None or not (course.has_ended or course.superseded_by)
    )


def _replacing(history: History, live: Live | None, incident: Incident) -> dict[str, str]:
    state = history.state
    if not (live and incident.plan and incident.status == "healing"):
        return {}
    holders = (
        state.view.holder(state.job, place)
        for replica in incident.plan.replicas
        for place in state.topology.places_of(replica)
    )
    return {host: live.phases.get(host, "training") for host in holders if host}
