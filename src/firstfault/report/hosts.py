"""Hosts: where each stands, why it was or was not blamed, and the page's grid of them."""

from collections.abc import Iterable, Iterator

from firstfault.attribution.verdict import Verdict, faulty_hosts
from firstfault.incident import Incident
from firstfault.job import hostlist
from firstfault.pool.lifecycle import HostState
from firstfault.recovery.state import JobState
from firstfault.report import diagnoses, incidents, words
from firstfault.report.history import Course, History
from firstfault.report.live import Live
from firstfault.report.models import (
    Against,
    Grid,
    HostRow,
    Layout,
    Logged,
    Mention,
    Standing,
    Tested,
    Why,
)

INCIDENTS_SEARCHED = 64  # for any mention of a host; earlier ones count only if they named it
MAX_MENTIONS = 50  # likewise
ASIDE = {
    "quarantined": "quarantined",
    "suspect": "a suspect, and returns to the pool by itself if it passes a diagnosis",
    "evicted": "evicted",
    "absent": "absent, and returns to the pool by itself once it is sound",
    "held": "out of the job, but not quarantined or drained, as so many hosts just were",
}


def activity(state: JobState, live: Live | None) -> dict[str, str]:
    """What each host is doing, unless it simply trains or idles. Later sources say more."""
    if live is None:
        return {}
    doing = dict.fromkeys(live.ready_spares, "available") | live.phases
    doing.update(dict.fromkeys(live.stalled, "stalled"))
    doing.update(dict.fromkeys(live.unheard_s, "unheard"))
    doing.update({host: "suspected" for suspect in live.suspects for host in suspect.hosts})
    for verdict in (incident.verdict for incident in state.held()):
        doing.update(dict.fromkeys(verdict.hosts, "origin"))
        doing.update(dict.fromkeys(faulty_hosts(verdict), "blamed"))
    return doing


def rows(history: History, live: Live | None, names: Iterable[str]) -> Iterator[HostRow]:
    state, doing, strikes = history.state, activity(history.state, live), history.state.strikes
    busy = {True: "training", False: "waiting", None: "unheard"}[live.moving if live else None]
    parked = set(state.view.parked)
    for host in names:
        place, aside = state.places.get(host), state.aside.get(host)
        reasons, noted = state.standings.reasons.get(host, ()), state.standings.noted.get(host)
        standing: Standing = "spare" if host in state.known else "retired"
        if aside or place is not None:
            standing = aside.standing if aside else "holding"
        usual = busy if place is not None and state.running else "idle"
        if place is not None and state.topology.replicas_at(place) <= parked:
            usual = "idle"
        if standing == "spare":
            usual = "not ready"  # unhealthy, still ending its ranks, or running other code
        if (now := state.host_state(host)) is HostState.DIAGNOSING:
            doing[host] = "diagnosing"
        reason = aside.reason if aside else noted.text if noted else ""
        if live and doing.get(host, usual) == "not ready":
            reason = reason or _dead_paths(host, state)
        yield HostRow(
            host=host,
            standing=standing,
            place=place,
            replicas=() if place is None else tuple(sorted(state.topology.replicas_at(place))),
            doing=doing.get(host, usual) if live else "",
            strikes=strikes.get(host, 0),
            reason=reason,
            against=tuple(Against(r.kind, r.text, r.wall_ns, r.incident) for r in reasons),
            state=now,
            diagnosis=diagnoses.latest(state.hosts.diagnoses, host),
            awaits_diagnosis=state.hosts.diagnoses.wanted(host) is not None,
            unwell=live.unwell.get(host, "") if live else "",
        )


def _dead_paths(host: str, state: JobState) -> str:
    ends = {end for pair in state.hosts.paths if host in pair for end in pair} - {host}
    return f"its path to {hostlist.brief(ends)} was dead, so they are kept apart" if ends else ""


def why(
    history: History,
    live: Live | None,
    host: str,
    logged: tuple[Logged, ...],
    asked: int | None = None,
) -> Why:
    row = next(rows(history, live, [host]))
    outside = next((each for each in logged if not each.incidents), None)
    logged = tuple(each for each in logged if each.incidents)
    mentions: list[Mention] = []
    for brief in reversed(history.briefs):
        number = brief.number
        is_recent = (
            number > len(history.briefs) - INCIDENTS_SEARCHED and len(mentions) < MAX_MENTIONS
        )
        if not (is_recent or number == asked or host in brief.hosts):
            continue
        incident, course = (
            history.state.incidents.peek(number - 1),
            history.courses.peek(number - 1),
        )
        verdict = incidents.completed(incident.verdict, course.follow_up)
        mentions += _mentions(host, incident, verdict, course)
    if not mentions and not logged and history.state.incidents:
        last = history.state.incidents[-1]
        because = f"None of the evidence points at it. The verdict was: {last.verdict.summary}"
        mentions.append(Mention(last.number, "bystander", because))
    suspicions = [s.because for s in live.suspects if host in s.hosts] if live else []
    open_ = [each for each in history.state.held() if host in each.verdict.hosts]
    answer = _answer(row, open_, mentions, suspicions, live)
    past = tuple(map(history.rows.peek, history.rows_of.get(host, ())))
    return Why(row, answer, tuple(mentions), logged, history=past, outside=outside)


def _answer(
    row: HostRow,
    open_: list[Incident],
    mentions: list[Mention],
    suspicions: list[str],
    live: Live | None,
) -> str:
    host = row.host
    if row.standing in ASIDE:
        return f"{host} is {ASIDE[row.standing]}: {row.reason or 'no reason was given'}"
    if open_:
        last = open_[-1]
        if incidents.is_provisional(last):
            return (
                f"{host} is named in incident {last.number}, which is provisional: "
                f"{last.verdict.summary}. {words.may_return(last.verdict)}."
            )
        return (
            f"{host} is named in incident {last.number}, which is still open: "
            f"{last.verdict.summary}. It keeps its place for now: {last.held}."
        )
    if any(each.kind == "noted" for each in row.against):
        return f"{host} is not blamed, but gets no new place and is drained later: {row.reason}"
    if row.unwell:
        return f"{host} gets no place while it fails its health check: {row.unwell}"
    if row.doing == "not ready" and row.reason:
        return f"{host} is a spare, but is not ready: {row.reason}."
    if suspicions:
        how = "the job waits on it now" if live and live.moving is False else "it is suspected"
        return f"{host} is not blamed, but {how}: {suspicions[0]}"
    if named := [m.incident for m in mentions if m.part in ("root", "candidate")]:
        strikes = f", and has {words.count(row.strikes, 'strike')}" if row.strikes else ""
        now = {"spare": "a spare", "retired": "retired"}.get(row.standing, "in service")
        now += " on probation" if row.state is HostState.PROBATION else ""
        return f"{host} was named in incident {words.numbers(named)}. It is {now}{strikes}."
    if led := [m.incident for m in mentions if m.part == "lead"]:
        return f"{host} was not blamed, but is a lead in incident {words.numbers(led)}."
    return f"{host} was not blamed in any incident."


def _mentions(host: str, incident: Incident, verdict: Verdict, course: Course) -> list[Mention]:
    number, plan = incident.number, incident.plan
    closed = f". Closed: {closing}" if (closing := incidents.closing_text(incident)) else ""
    if ended := course.tested.get(host):
        closed += f". Diagnosis: {diagnoses.line([Tested(host, ended.outcome, ended)])}"
    found = [
        Mention(
            number,
            "candidate" if f.outcome == "ambiguous" else "root",
            f.summary + closed,
            f.claim,
        )
        for f in verdict.findings
        if host in f.hosts
    ]
    if found:
        return found
    found = [Mention(number, "lead", each.why) for each in verdict.leads if each.host == host]
    for cleared in verdict.cleared:
        if cleared.host == host:
            suspected_as = cleared.suspected_as.replace("_", " ")
            is_final = course.follow_up or cleared.suspected_as == "most_named"
            when = "" if is_final else ", by the errors that had come before the verdict"
            because = f"It was the {suspected_as}{when}: {cleared.because}"
            found.append(Mention(number, "cleared", because))
    for finding in verdict.findings:
        cause = hostlist.brief(finding.hosts) or "a cause outside this host"
        if link := next((k for k in finding.chain if k.kind == "waits" and k.host == host), None):
            found.append(Mention(number, "victim", f"It waited on {cause}: {link.text}"))
        elif any(event.startswith(f"{host}/") for event in finding.explains):
            found.append(Mention(number, "victim", f"Its errors came of waiting on {cause}."))
    if plan and host in plan.moves.values():
        found.append(Mention(number, "replacement", f"It took a place in {words.plan_line(plan)}"))
    elif refilled := [swap.place for swap in course.swaps if swap.came == host]:
        found.append(Mention(number, "replacement", f"It took vacant place {refilled[0]} later."))
    elif plan and host in course.restarted:
        found.append(Mention(number, "restarted", f"Its ranks ended with {words.plan_line(plan)}"))
    return found


def layout(state: JobState) -> Layout:
    if not state.begun:
        return Layout(0, (), (), (), str(state.ledger))
    topology = state.topology
    places = tuple(tuple(topology.places_of(replica)) for replica in range(state.sized.dp))
    stages = tuple(
        words.numbers(
            topology.stage(r) for r in topology.ranks_at(place) if topology.replica(r) == 0
        )
        for place in places[0]
    )
    return Layout(state.begun, stages, places, state.job.hosts, str(state.ledger))


def grid(state: JobState, live: Live | None) -> Grid:
    doing = activity(state, live)
    marks: dict[str, list[str]] = {}
    for host, what in doing.items():
        if host in state.places:
            marks.setdefault(what, []).append(host)
    moved = {at: host for at, host in state.view.moved.items() if host != state.job.hosts[at]}
    return Grid(state.begun, moved, marks, str(state.ledger), state.sized.dp * bool(state.begun))
