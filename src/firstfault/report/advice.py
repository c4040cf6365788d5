"""What an incident means in an operator's words, and what to do about its hosts.

The advice follows from where each host stands now. Only one that is shown to be broken is sent for
repair. For any other, the advice says where to look for the cause.
"""

from collections.abc import Iterator
from enum import Enum

from firstfault.attribution.verdict import Finding
from firstfault.incident import Incident
from firstfault.job import hostlist
from firstfault.recovery.state import JobState
from firstfault.report import words
from firstfault.report.history import Course, is_broken

# By a finding's kind of trouble, or by the cause of a cost that had no verdict.
CAUSES = {
    "broken": "hardware error",
    "crashed": "process died",
    "terminated": "process terminated",
    "lost": "host rebooted or stood still",
    "absent": "host or port down",
    "cut": "network path down",
    "split": "network split",
    "stuck": "hang or mismatch",
    "unseen": "host unheard: down or hung",
    "between_steps": "pause in the script",
    "blocked": "wait for storage or data",
    "starting": "slow start",
    "stalled": "job-wide stall",
    "raised": "error in the job",
    "recurring": "recurring error in the job",
    "healing": "rejoin stalled",
    "parked": "too few hosts at the start",
    "slow": "slow host",
    "flaky": "flaky host",
    "wrong": "wrong numbers",
    "passed": "ranks gave up",
    "sit_out": "sit-out with no verdict",
    "unruled": "stall with no verdict yet",
    "stood": "stall or undeclared pause, with no verdict",
    "slowed": "slow host with no verdict",
    "unheard": "no rank heard to move",
    "outage": "the whole job stood still, unheard",
    "last_stall": "stalled or unheard at the job's end",
    "regroup": "group formed again",
    "failure": "restart",
    "refill": "parked replica refilled",
    "eviction": "eviction",
    "resize": "resize",
    "stalled_healing": "rejoin stalled",
    "operator": "operator's restart",
    "script": "restart that the script needed",
}

_RELEASE = "run `firstfault release {hosts}`."


class _Now(Enum):
    """Where a host stands, and what that leaves to do."""

    BROKEN = "Have {hosts} repaired: {repair} Then " + _RELEASE
    OBSERVED = "Take {hosts} out of service, and have it repaired: {repair} Then " + _RELEASE
    TESTED = "Nothing yet. A diagnosis will return {hosts} to the pool, or show a fault."
    ABSENT = "{lead} Once it is heard and reached again, {hosts} returns to the pool by itself."
    REPEATED = (
        "Nothing shows {hosts} to be broken, but trouble keeps beginning there. {lead} Run "
        "`firstfault diagnose {hosts}` to test it, and once you trust it, " + _RELEASE
    )
    PASSED = "No repair is called for, since {hosts} passed the tests. {lead}"
    PLACED = "{lead} {hurry}"
    UNPROVED = "{lead}"
    DONE = ""  # an operator has released, evicted or removed it


_LEADS_BY_RULE = dict.fromkeys(
    ("mismatch", "wait_cycle"),
    "Hardware seldom does this. Look for other code, packages or settings on {hosts}, and for a "
    "branch that only {ranks} takes.",
)
_LEADS = {
    "broken": "The other end of a link can cause such a record, so look at the peers of {hosts}.",
    "crashed": "One dead process needs no repair. If it comes again on {hosts}, check its memory.",
    "terminated": "Find what sent SIGTERM on {hosts}: a user, a scheduler or a memory daemon.",
    "lost": "Look in the kernel's and the power's logs on {hosts} for why it was away.",
    "absent": "Check the power, ports and switch of {hosts}.",
    "cut": "Check the cables and switches between {hosts}.",
    "stuck": "The process of {ranks} stood still, and logged no cause. Look at its stack and its "
    "storage mounts, and for a signal or a debugger that stopped it.",
    "between_steps": "The script may be evaluating or saving. If so, declare that with "
    "`firstfault.watch.long_section`.",
    "slow": "Look at what else ran on {hosts}, and at its GPUs' clocks and temperatures.",
    "wrong": "Look for state that the script does not track, and for other code on {hosts}.",
    "flaky": "Check the cables, ports and kernel log of {hosts} at the times above.",
}
_REPAIRS = {
    "record": "its record names the device to reset or replace.",
    "diagnosis": "`firstfault why` shows the test that failed.",
    "wrong": "send the vendor this chain, since a GPU that computes wrongly often logs nothing.",
}
_HURRY = "If the job should go on without {hosts}, run `firstfault evict {hosts}`."


def for_hosts(state: JobState, incident: Incident, course: Course) -> tuple[str, ...]:
    """A finding that names no host has its own `check` instead."""
    if incident.cleared_by or (incident.closing and incident.closing.how == "resumed"):
        return ()
    findings = incident.verdict.findings
    found = (text for each in findings for text in _for(each, state, incident, course))
    return tuple(dict.fromkeys(filter(None, found)))


def _for(finding: Finding, state: JobState, incident: Incident, course: Course) -> Iterator[str]:
    alike: dict[_Now, list[str]] = {}
    for host in finding.hosts:
        alike.setdefault(_now(host, state, incident, course), []).append(host)
    local = words.numbers({rank % course.topology.job.ranks_per_host for rank in finding.ranks})
    ranks = f"rank {words.numbers(finding.ranks)} (local rank {local})"
    lead = _LEADS_BY_RULE.get(finding.rule) or _LEADS.get(finding.trouble or "", "")
    if finding.outcome == "ambiguous" and not set(finding.hosts).isdisjoint(course.broken):
        lead = ""  # the cause has been found
    if switches := incident.verdict.switches:
        lead = f"Check the switch of {', '.join(switches)}."
    for now, hosts in alike.items():
        named, proof = hostlist.brief(hosts), "wrong" if finding.trouble == "wrong" else "record"
        about = hostlist.brief(finding.hosts) if finding.trouble == "cut" else named
        yield now.value.format(
            hosts=named,
            lead=lead.format(hosts=about, ranks=ranks if finding.ranks else "a rank"),
            repair=_REPAIRS["diagnosis" if state.standings.has(hosts[0], "diagnosis") else proof],
            hurry=_HURRY.format(hosts=named),
        ).strip()


def _now(host: str, state: JobState, incident: Incident, course: Course) -> _Now:
    aside, tested = state.aside.get(host), course.tested.get(host)
    is_released = state.released.get(host, 0) > incident.slot + 1
    if is_released or (not aside and host not in state.known):
        return _Now.DONE
    if host in course.broken:
        return _Now.BROKEN if aside else _Now.OBSERVED
    if aside and (aside.standing == "evicted" or is_broken(state, host)):
        return _Now.DONE
    if aside and aside.incident == incident.number:
        waits = {"suspect": _Now.TESTED, "absent": _Now.ABSENT}
        return waits.get(aside.standing, _Now.REPEATED)
    if tested and tested.outcome == "passed":
        return _Now.PASSED
    is_held = incident.status == "held" and state.running and host in state.places
    return _Now.PLACED if is_held else _Now.UNPROVED
