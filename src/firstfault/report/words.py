"""Counts, ranges and plans in words, shared by the API and the command line."""

from __future__ import annotations

from collections.abc import Collection, Iterable, Sequence
from typing import TYPE_CHECKING

from firstfault.attribution.verdict import HostLead, Verdict, faulty_hosts
from firstfault.job import hostlist

if TYPE_CHECKING:  # `classify` and `analyze` use this file, and need none of the coordinator
    from firstfault.records import Closing, Escalation, FollowUp, Plan
    from firstfault.report.models import Cost

MAX_LEADS = 5  # that are given with their reasons
ROUGH_SHARE = 0.1  # a margin is shown if it is more than this share of its figure
_ESCALATIONS: dict[Escalation, str] = {
    "closure_is_whole_job": "no part of the job can restart alone",
    "no_live_holder": "no other replica holds the state",
    "below_min_replicas": "too few replicas would train on",
    "no_root": "there is no root to replace",
    "operator": "an operator asked",
}


def count(number: int, noun: str) -> str:
    return f"{number:,} {noun}{'' if number == 1 else 's'}"


def seconds(value: float) -> str:
    if value < 1:
        return f"{value * 1000:.0f} ms"
    if value < 120:
        return f"{value:.1f} s"
    return f"{value / 60:.0f} min" if value < 7200 else f"{value / 3600:.1f} h"


def numbers(values: Iterable[int]) -> str:
    """Ranks or replicas as ranges: 0-7,16."""
    return hostlist.brief(map(str, values)).strip("[]") or "none"


def replicas(values: Sequence[int]) -> str:
    return f"replica{'' if len(values) == 1 else 's'} {numbers(values)}"


def lost(lost_s: float, margin_s: float, unheard_s: float = 0.0) -> str:
    """A loss that the steps' own variation could hide is given as a bound."""
    if unheard_s:
        least_s = lost_s - unheard_s - margin_s
        return f"{seconds(least_s) if least_s > 0 else 'up'} to {seconds(lost_s + margin_s)}"
    if lost_s < margin_s:
        return f"under {seconds(lost_s + margin_s)}"
    is_rough = margin_s > lost_s * ROUGH_SHARE
    return f"{seconds(lost_s)} ± {seconds(margin_s)}" if is_rough else seconds(lost_s)


def goodput(least: float, most: float, has_floor: bool) -> str:
    if not has_floor:
        return f"at most {most:.2%}"
    return f"{least:.2%}" if least == most else f"between {least:.2%} and {most:.2%}"


def cost_line(cost: Cost) -> str:
    if cost.lost_s is None:
        return "not measured by the release that recorded it"
    parts = [f"{lost(cost.lost_s, cost.margin_s, cost.unheard_s)} lost"]
    if cost.replica_steps_dropped:
        parts.append(f"{count(cost.replica_steps_dropped, 'replica-step')} dropped")
    text = " and ".join(parts) + ("" if cost.settled else " so far")
    if cost.shared:
        text += ", as its share of what overlapping faults cost"
    return text if cost.counts_redone else f"{text}, and any work that the script redid"


def storm_line(follow_up: FollowUp) -> str:
    explained, rest = sum(follow_up.explained.values()), sum(follow_up.unexplained.values())
    logged = f"{count(follow_up.hosts, 'host')} logged {count(explained + rest, 'error')}"
    if not rest:
        return f"{logged}, all explained by it" if explained else "no error had been logged"
    kinds = ", ".join(list(follow_up.unexplained)[:3])
    return f"{logged} in its epoch: it explains {explained:,}, and not {rest:,} others ({kinds})"


def claim_line(verdict: Verdict, broken: Iterable[str] = ()) -> str:
    """What is shown of its hosts. Those that are `broken` have been shown to be, then or since."""
    faulty = [host for host in faulty_hosts(verdict) if host in verdict.hosts]
    origins = [host for host in verdict.hosts if host not in faulty]
    parts = [f"fault: {_are(faulty)} broken"] if faulty else []
    if origins:
        named = hostlist.brief(origins)
        if verdict.switches:
            began = f"at {', '.join(verdict.switches)}, the switch above {named}"
        elif verdict.outcome == "ambiguous":
            began = f"at or between {named}" if len(origins) > 1 else f"at or near {named}"
        else:
            began = f"on {named}"
        since = set(broken).intersection(origins)
        proof = f"and {_are(since)} now shown to be" if since else "which shows no host to be"
        parts.append(f"origin: the trouble began {began}, {proof} broken")
    return "; ".join(parts)


def may_return(verdict: Verdict) -> str:
    """Of a verdict that came early."""
    named = hostlist.brief(verdict.switches or verdict.hosts)
    return f"{named} may return, so nobody is paged and nothing restarts until the stall limit"


def lead_lines(leads: Sequence[HostLead], most: int = MAX_LEADS) -> list[str]:
    lines = [f"Lead: {each.host} (not blamed): {each.why}" for each in leads[:most]]
    if rest := leads[most:]:
        lines.append(f"Less likely leads: {hostlist.brief(each.host for each in rest)}")
    return lines


def _are(hosts: Collection[str]) -> str:
    return f"{hostlist.brief(hosts)} {'is' if len(hosts) == 1 else 'are'}"


def plan_line(plan: Plan, follows_its_reason: bool = False) -> str:
    """What a plan does, in one sentence. After its reason, an escalation needs only its name."""
    if plan.scope == "full":
        # With no checkpoint of ours, an unchanged script may still load one of its own.
        start = f" from the checkpoint of step {plan.restore.step}" if plan.restore else ""
        start += (" or a later one" if start else " from any checkpoint") * plan.or_later
        why = plan.escalation and _ESCALATIONS[plan.escalation]
        acts = [f"full restart{start} ({plan.escalation if follows_its_reason else why})"]
    else:
        started = [replica for replica in plan.replicas if replica not in plan.parked]
        acts = [f"{'add' if plan.size else 'restart'} {replicas(started)}"] if started else []
    if arrivals := [host for host in plan.moves.values() if host]:
        acts.append(f"bring in {hostlist.brief(arrivals)}")
    if plan.size and plan.parked == plan.replicas and not arrivals:
        acts.append(f"go on without {replicas(plan.parked)}")
    elif plan.parked:
        until = "an operator resumes it" if plan.stopped else "a spare arrives"
        acts.append(f"park {replicas(plan.parked)} until {until}")
    return f"epoch {plan.epoch}: {', '.join(acts)}"


def closing_line(closing: Closing) -> str:
    """How an incident closed, and what that means for hosts."""
    parts = [f"incident {closing.incident} closed as {closing.how} ({closing.reason})"]
    for standing in dict.fromkeys(why.standing for why in closing.aside.values()):
        hosts = (host for host, why in closing.aside.items() if why.standing == standing)
        parts.append(f"{hostlist.brief(hosts)} {standing}")
    if closing.struck:
        parts.append(f"a strike for {hostlist.brief(closing.struck)}")
    if closing.clears:
        parts.append(f"the hosts of incident {numbers(closing.clears)} are cleared")
    return ", ".join(parts)
