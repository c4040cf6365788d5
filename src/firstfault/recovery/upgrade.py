"""Brings an older ledger record up to date as it is applied. The stored bytes never change.

Formats 1 and 2 gave every job three restarts by default. An unchanged script must now ask. Under
format 3, a `start` of the last job copied that default.

Before format 5 no absence said whether it counted. Any that a host had to itself did.

Format 1 had no closings: what a verdict meant for its hosts followed from the verdict alone. Its
findings had no `trouble` either.
"""

from __future__ import annotations

from typing import TYPE_CHECKING

from msgspec.structs import replace

from firstfault import records
from firstfault.attribution.verdict import Finding, Trouble, Verdict
from firstfault.records import Aside, Closing, Plan, Record

if TYPE_CHECKING:
    from firstfault.recovery.state import JobState

_TROUBLE: dict[str, Trouble] = {
    "fatal_record": "broken",
    "shared_exception": "raised",
    "untried_exception": "raised",
    "port_down": "absent",
    "silent_host": "absent",
    "unreachable_host": "absent",
    "dead_path": "cut",
    "stuck_alike": "stalled",
    "no_root": "stalled",
    "healing_stalled": "healing",
    "gave_up": "passed",
}


def upgraded(entry: records.Entry, state: JobState) -> Record:
    record = entry.record
    if entry.format <= 3 and isinstance(record, records.Begin):
        policy = record.job.policy
        if not record.job.elastic and policy.max_restarts is None and policy.max_full_restarts == 3:
            job = replace(record.job, policy=replace(policy, max_full_restarts=0))
            is_copy = state.has_old_default and job == replace(state.job, spares=job.spares)
            if entry.format <= 2 or is_copy:
                return replace(record, job=job)
    return _from_format_1(record, state) if entry.format == 1 else record


def upgraded_closing(closing: Closing, entry: records.Entry, verdict: Verdict) -> Closing:
    if entry.format > 4 or len(verdict.hosts) > 1 or verdict.switches:
        return closing
    aside = {host: replace(why, counts=why.returns) for host, why in closing.aside.items()}
    return replace(closing, aside=aside)


def _from_format_1(record: Record, state: JobState) -> Record:
    verdicts = {incident.number: incident.verdict for incident in state.held()}
    if isinstance(record, records.Ruling):
        findings = tuple(map(_with_trouble, record.verdict.findings))
        record = replace(record, verdict=replace(record.verdict, findings=findings))
        verdicts[number := len(state.incidents) + 1] = record.verdict
        if not record.held and not record.plan:
            return replace(record, closings=(_closing(state, number, record.verdict, None),))
    if isinstance(record, records.End):
        over = [
            each for each in verdicts.items() if not any(f.may_resume for f in each[1].findings)
        ]
        return replace(record, closings=tuple(_closing(state, *each, None) for each in over))
    if isinstance(record, records.Ruling | records.Replan | records.Evict) and record.plan:
        plan = record.plan
        closings = tuple(_closing(state, each, verdicts[each], plan) for each in plan.incidents)
        return replace(record, plan=replace(plan, closings=closings))
    return record


def _with_trouble(finding: Finding) -> Finding:
    trouble = "crashed" if finding.sound_hardware else _TROUBLE.get(finding.rule, "stuck")
    return replace(finding, trouble=trouble)


def _closing(state: JobState, number: int, verdict: Verdict, plan: Plan | None) -> Closing:
    aside: dict[str, Aside] = {}
    struck: dict[str, None] = {}
    for finding in verdict.findings if not state.job.policy.observe_only else ():
        for host in finding.hosts:
            strikes = state.strikes.get(host, 0) + 1
            if finding.outcome == "ambiguous":
                aside[host] = Aside("suspect", finding.summary, number)
            elif not finding.sound_hardware:
                aside[host] = Aside("quarantined", finding.summary, number)
            elif strikes >= state.job.policy.max_strikes:
                aside[host] = Aside("quarantined", f"strike {strikes}: {finding.summary}", number)
            if finding.sound_hardware:
                struck[host] = None
    for host in list(aside):
        place = state.places.get(host)
        stays = plan and place is not None and place not in plan.moves
        if plan and stays and not state.topology.replicas_at(place or 0) <= set(plan.parked):
            del aside[host]  # the plan could not do without it
            struck[host] = None
    return Closing(number, "confirmed", "as release 0.1.0 held", aside, tuple(struck))
