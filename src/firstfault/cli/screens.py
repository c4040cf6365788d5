"""The API's answers, laid out for people. Everything quoted from the cluster is made inert."""

from collections.abc import Iterable

import click

from firstfault.cli import render
from firstfault.cli.connect import stamp, table
from firstfault.cli.render import clip, inert
from firstfault.job.diagnosis import TestResult
from firstfault.report import words
from firstfault.report.models import (
    Cost,
    DiagnosisRow,
    EventRow,
    HostRow,
    IncidentDetail,
    IncidentRow,
    Logged,
    Mention,
    Report,
    Status,
    Swap,
    Why,
)

_COLOURS = {"training": "green", "degraded": "yellow"} | dict.fromkeys(
    ("stalled", "unheard", "held"), "red"
)
STAGES_SHOWN = ("notice", "acknowledge", "decide")  # only these are in the ledger, and so last
MAX_STORM_KINDS = 4
MAX_SWAPS = 3
MAX_OFFENDERS = 20


def status(found: Status) -> list[str]:
    headline = inert(f"{found.job}: {found.headline}" if found.job else found.headline)
    lines = [click.style(headline, fg=_COLOURS.get(found.condition), bold=True)]
    lines += [click.style(f"ACT NOW: {inert(one)}", fg="red", bold=True) for one in found.attention]
    if not found.coordinator:
        lines.append("This is the last state in a data directory, not a live view.")
    elif not found.attention and found.condition not in ("stalled", "unheard"):
        lines.append("Nothing needs you now.")
    facts = [*_job_facts(found), *_trouble_facts(found)]
    if quorum := found.quorum:
        members = ", ".join(f"{m.name} {m.state.replace('_', ' ')}" for m in quorum.members)
        facts.append(
            ("Quorum", f"{'yes' if quorum.has_quorum else 'NO'}, says {quorum.name}: {members}")
        )
    facts += [("Note", note) for note in found.notes]
    return [*lines, "", *(f"{label:<10}{clip(inert(text), 400)}" for label, text in facts)]


def _job_facts(found: Status) -> Iterable[tuple[str, str]]:
    if not found.job:
        return
    size = f"{words.count(found.ranks, 'rank')} on {words.count(found.hosts, 'host')}"
    yield "Job", f"{size}, {found.training} of {words.count(found.replicas, 'replica')} training"
    step = f"step {found.step:,}, " if found.step and found.condition != "ended" else ""
    saved = (
        f"checkpoint of step {found.checkpoint_step:,}"
        if found.checkpoint_step
        else "no known checkpoint"
    )
    yield "Progress", f"{step}{saved}, epoch {found.epoch}, view {found.view}"
    if earlier := [f"{step:,}" for step in found.checkpoints if step != found.checkpoint_step]:
        yield "Also kept", f"steps {'; '.join(earlier[:8])}{'; ...' * (len(earlier) > 8)}"
    if found.progress_age_s is not None:
        what = "a step finished" if found.step else "a rank moved"
        yield "Latest", f"{what} {words.seconds(found.progress_age_s)} ago"
    if found.standby and found.condition != "ended":
        who = f" ({words.replicas(found.standing_by)})" if found.standing_by else ""
        yield "Standbys", f"{found.standbys_left} of {found.standby} left{who}"
    ready = f", {len(found.ready_spares)} ready" if found.coordinator else ""
    listed = f" ({render.hosts(found.spares)})" if found.spares else ""
    yield "Spares", f"{len(found.spares)} in the pool{listed}{ready}"


def _trouble_facts(found: Status) -> Iterable[tuple[str, str]]:
    for suspect in found.suspects:
        yield "Suspect", f"{render.hosts(suspect.hosts)}: {suspect.because}"
    if found.stalled_hosts:
        yield "Stalled", words.count(found.stalled_hosts, "host")
    if found.unheard:
        yield "Unheard", render.hosts(found.unheard)
    if found.diagnosing:
        yield "Testing", render.hosts(found.diagnosing)
    if last := found.last_incident:
        yield "Incident", f"{last.number} at {stamp(last.wall_ns)}, {last.status}: {last.summary}"
        if last.shown:
            yield "", last.shown
        yield from (("", line) for line in words.lead_lines(last.leads))
        if last.diagnosis:
            yield "", f"diagnosis: {last.diagnosis}"
        yield "", f"{last.action} (see `firstfault explain {last.number}`)"
        if last.closing:
            yield "", f"closed as {last.closing}"
        if last.cost:
            yield "", last.cost.text


def incidents(rows: Iterable[IncidentRow]) -> list[str]:
    return table(
        ["#", "TIME", "OUTCOME", "HOSTS", "CLAIM", "DIAGNOSIS", "STATUS", "CLOSED", "LOST",
         "SUMMARY AND ACTION"],
        [
            (r.number, stamp(r.wall_ns), r.outcome, clip(_named(r), 30),
             "fault" if r.broken else r.claim or "-",
             ",".join(sorted({each.stage for each in r.tested})) or "-",
             "provisional" if r.provisional else r.status,
             "cleared" if r.cleared_by else r.closed or "-", _lost(r.cost),
             f"{clip(r.summary, 100)} -> {clip(r.action, 100)}")
            for r in rows
        ],
    )  # fmt: skip


def _named(row: IncidentRow) -> str:
    if row.hosts or not row.leads:
        return render.hosts(row.hosts)
    return inert(f"none (lead: {row.leads[0].host})")


def _lost(cost: Cost | None) -> str:
    if cost is None or cost.lost_s is None:
        return "-"
    return cost.brief + ("" if cost.settled else " so far")


def incident(found: IncidentDetail, *, full: bool) -> list[str]:
    row = found.incident
    lines = [f"Incident {row.number} at {stamp(row.wall_ns)}: {row.status}"]
    lines += render.verdict_lines(
        found.completed, full=full, shown=row.shown, is_settled=not row.provisional
    )
    facts = [f"Diagnosis: {row.diagnosis}"] if row.diagnosis else []
    facts.append(f"Action: {row.action}")
    if row.closing:
        facts.append(f"  closed   {row.closing}")
    if (plan := found.plan or found.would_plan) and plan.reason != row.summary:
        facts.append(f"  because  {plan.reason}")
    for swap in found.swaps if full else found.swaps[:MAX_SWAPS]:
        facts.append(f"  swap     place {swap.place}: {_swap(swap)}")
    if not full and len(found.swaps) > MAX_SWAPS:
        facts.append(f"  swap     and {len(found.swaps) - MAX_SWAPS} more; see --full")
    if row.cost:
        facts.append(f"  cost     {row.cost.text}")
    if steps := found.milestones[1:]:
        reached = (
            f"{m.name} pending" if m.after_s is None else f"{m.name} +{words.seconds(m.after_s)}"
            for m in steps
        )
        facts.append(f"  progress {', '.join(reached)}")
    if stages := [stage for stage in STAGES_SHOWN if stage in found.spent_s]:
        spent = (f"{stage} {words.seconds(found.spent_s[stage])}" for stage in stages)
        facts.append(f"  response {', '.join(spent)}")
    if found.sat_out_s is not None:
        earlier = words.seconds(found.sat_out_s)
        facts.append(f"  sat out  {earlier} before the verdict; the others trained on from then")
        facts.append(f"  because  {found.sat_out_because}")
    if found.logged:
        facts.append(f"Errors: {found.logged}")
    if found.storm:
        ranked = sorted(found.storm.items(), key=lambda item: -item[1])
        shown = dict(ranked if full else ranked[:MAX_STORM_KINDS])
        rest = ", ..." if len(shown) < len(ranked) else ""
        total = words.count(sum(found.storm.values()), "event")
        facts.append(f"Storm: {total} in its epoch: {render.by_kind(shown)}{rest}")
    lines += [inert(fact) if full else clip(inert(fact)) for fact in facts]
    return lines + [inert(f"To do: {text}") for text in found.advice]


def _swap(swap: Swap) -> str:
    if swap.left and swap.left == swap.came:
        return f"{swap.left} returned to it"
    return f"{swap.left or 'vacant'} -> {swap.came or 'vacant'}"


def _part(mention: Mention) -> str:
    return f"{mention.part} [{mention.claim}]" if mention.claim else mention.part


def why(found: Why) -> list[str]:
    row = found.host
    where = f"holds place {row.place} in {words.replicas(row.replicas)}"
    now = f"Now: {'holds no place' if row.place is None else where}"
    lines = [found.answer, f"{now}, {row.doing}" if row.doing else now]
    lines += [f"Against it: {each.kind}, {clip(each.text)}" for each in row.against]
    if row.diagnosis:
        lines.append(f"At {stamp(row.diagnosis.wall_ns)}, {diagnosis(row.diagnosis)}")
        lines += [f"  {result(each)}" for each in row.diagnosis.results]
    parts = [
        (
            m.incident,
            [f"Incident {m.incident}, {_part(m)}: {m.because}"],
        )
        for m in found.mentions
    ]
    if found.outside:
        lines += [found.outside.because, *_errors(found.outside)]
    for logged in found.logged:
        part = [f"Incident {words.numbers(logged.incidents)}: {logged.because}", *_errors(logged)]
        parts.append((max(logged.incidents), part))
    lines += [line for _, part in sorted(parts, key=lambda each: -each[0]) for line in part]
    lines += [f"At {stamp(each.wall_ns)}: {clip(each.text)}" for each in found.history]
    if found.unsearched:
        lines.append(f"For its errors in incident {found.unsearched} or before, add --incident N.")
    return [inert(line) for line in lines]


def _errors(logged: Logged) -> list[str]:
    path = [f"  path     {link}" for link in logged.path]
    return [
        *path,
        f"  kinds    {render.by_kind(logged.kinds)}",
        f"  sample   {clip(logged.sample)}",
    ]


def diagnosis(row: DiagnosisRow) -> str:
    outcome = "was inconclusive" if row.outcome == "inconclusive" else row.outcome
    paths = f". Its path to {render.hosts(row.dead_paths)} is dead" if row.dead_paths else ""
    return f"diagnosis {row.number} {outcome}: {row.reason}{paths}"


def result(one: TestResult) -> str:
    return f"{f'{one.test.kind} {one.test.peer}':16} {one.outcome:12} {one.detail}".rstrip()


def _remark(row: HostRow) -> str:
    unwell = row.unwell and f"its health check fails: {row.unwell}"
    return row.reason or unwell or ("on probation" if row.state == "probation" else "")


def hosts(rows: Iterable[HostRow], *, long: bool) -> list[str]:
    if long:
        return table(
            ["HOST", "STANDING", "DOING", "PLACE", "REPLICAS", "STRIKES", "REASON"],
            [
                (r.host, r.standing, r.doing or "-", "-" if r.place is None else r.place,
                 words.numbers(r.replicas) if r.replicas else "-", r.strikes, _remark(r))
                for r in rows
            ],
        )  # fmt: skip
    alike: dict[tuple[str, str, int, str], list[str]] = {}
    for row in rows:
        alike.setdefault((row.standing, row.doing, row.strikes, _remark(row)), []).append(row.host)
    return table(
        ["STANDING", "DOING", "STRIKES", "COUNT", "HOSTS"],
        [
            (standing, doing or "-", strikes, len(names),
             render.hosts(names) + (f"  ({clip(reason, 120)})" if reason else ""))
            for (standing, doing, strikes, reason), names in sorted(alike.items())
        ],
    )  # fmt: skip


def report(found: Report) -> list[str]:
    if not found.trained_s:
        return ["No job has trained in this period."]
    lines = [
        f"Goodput {found.goodput_brief} over {words.seconds(found.trained_s)} of training, "
        f"from {stamp(found.from_ns)} to {stamp(found.to_ns)}.",
        f"Lost: {found.brief}. "
        f"Dropped: {words.count(found.replica_steps_dropped, 'replica-step')}.",
    ]
    if found.standby:
        warning = "" if found.standbys_left else " Steps will lack the next replica that fails."
        lines.append(f"Standbys: {found.standbys_left} of {found.standby} left.{warning}")
    if found.unmeasured:
        unknown = words.count(found.unmeasured, "disturbance")
        lines.append(f"The cost of {unknown} is not known.")
    if found.unheard_s:
        unheard = words.seconds(found.unheard_s)
        lines.append(f"For {unheard} no training host was heard, so the job may have been at work.")
    if not found.counts_redone:
        lines.append("That leaves out any work that the script redid, since it reports no steps.")
    if found.causes:
        causes = [(c.label, c.times, c.brief, c.replica_steps_dropped) for c in found.causes]
        lines += ["", *table(["CAUSE", "TIMES", "LOST", "DROPPED"], causes)]
    if found.offenders:
        offenders = [
            (
                o.host,
                len(o.incidents),
                o.brief,
                o.replica_steps_dropped,
                f"#{words.numbers(o.incidents)}",
            )
            for o in found.offenders[:MAX_OFFENDERS]
        ]
        lines += ["", *table(["HOST", "TIMES", "LOST", "DROPPED", "INCIDENTS"], offenders)]
    if found.slow:
        slow = [(s.host, f"{s.ratio:.2f}", words.seconds(s.delay_s)) for s in found.slow]
        lines += [
            "",
            *table(["SLOW HOST", "TIMES ITS TWINS", "ADDS TO A STEP"], slow[:MAX_OFFENDERS]),
        ]
    if (more := len(found.offenders) - MAX_OFFENDERS) > 0:
        lines.append(f"... and {words.count(more, 'more host')}; --json lists them all.")
    return lines


def event(row: EventRow) -> str:
    source = row.host if row.rank is None else f"{row.host} rank {row.rank}"
    when = stamp(row.wall_ns, "milliseconds")
    return inert(f"{when} e{row.epoch} {source} {row.role}/{row.kind}: {row.text}")
