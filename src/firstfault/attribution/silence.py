"""Proof by reach for a host that the coordinators do not hear, and that answers no probe.

`_timed` turns each such silence into one fact, and the rules then only compare it with the limit.
If the host's kernel still answers, it counts only for as long as the job has waited (`mute`).
"""

from collections.abc import Sequence
from functools import partial
from math import inf
from statistics import median
from typing import NamedTuple

from firstfault.attribution import mute
from firstfault.attribution.bundle import Silence
from firstfault.attribution.case import Case, name_hosts
from firstfault.attribution.results import Draft, Lead, Need, Results
from firstfault.attribution.unreachable import absent, is_needed, probe_link
from firstfault.attribution.verdict import Link, Shape
from firstfault.evidence.positions import REFUSAL_GAP_S
from firstfault.job.spec import OUTAGE_S

MAX_HOSTS_SHOWN = 2  # in a chain, which stays within ten lines. The bundle has them all
APART_BEATS = 3  # hosts whose last heartbeats were this close fell silent together
AGENTLESS_S = 1.0  # more, since an agent may have died just before, with no stand-in yet
TOGETHER_BEATS = 4  # and wait this long to share one verdict


class _Absence(NamedTuple):
    silence: Silence
    unheard_s: float = 0.0  # by the coordinators' clocks, given that probes fail too
    agreed_s: float = 0.0  # by two clocks of three, which a plan needs
    timed_by: tuple[str, ...] = ()  # the hosts whose waits went into these


def silent_hosts(case: Case) -> Results:
    facts, timing = case.facts, case.facts.timing
    silent = (h for h in facts.silences if facts.is_running(h) and not case.reach.is_up(h))
    absences = {host: _timed(case, host) for host in silent if host not in case.blamed}
    yield Need(ages=[host for each in absences.values() for host in each.timed_by])
    windows_s = {
        host: each.unheard_s if facts.is_hurried else each.agreed_s
        for host, each in absences.items()
    }
    due = [host for host, window_s in windows_s.items() if facts.past_limit(window_s)]
    # Those that wait on it may be out of sight, or still within their allowance for starting.
    all_need_it = not (facts.bundle.moving and facts.view.under_way)
    gone_s = {host: case.reach.unreached_s(host) for host in absences if host not in facts.named}
    # A host with no agent may have gone with them, and its last refusal stands for a while.
    lag_s = REFUSAL_GAP_S + timing.unseen_s - OUTAGE_S
    lag_s *= any(map(case.reach.is_unseen, facts.silences))
    gone = [h for h in gone_s if min(gone_s[h], facts.silences[h].for_s - lag_s) >= OUTAGE_S]
    is_missed = all_need_it or any(is_needed(case, host) for host in due or gone)
    if not is_missed or _company_is_near(case, windows_s, due):
        due = []
    window_s = min(map(gone_s.__getitem__, gone), default=0.0)
    early = partial(_went_silent, case, [facts.silences[h] for h in gone], window_s, "outage")
    origins = dict.fromkeys(gone * is_missed, early)
    yield Need(kernels=case.reach.doubted.intersection(absences).difference(due))
    for host in sorted(windows_s.keys() - due):
        silence = facts.silences[host]  # it may be older than it looks, or follow a stall there
        age_s = inf if silence.never_heard or silence.idle_ranks else silence.unheard_s or inf
        lasted_s = min(mute.silent_s(case, host), absences[host].unheard_s + timing.unseen_s)
        yield Lead((host,), "it has gone silent", (), lasted_s, age_s, origins.get(host))
    doubts = {host: mute.one_of_several(case, host) for host in due}
    yield from filter(None, doubts.values())
    if due := [host for host in due if not doubts[host]]:
        yield _went_silent(case, [facts.silences[h] for h in due], min(windows_s[h] for h in due))


def silent_leavers(case: Case) -> Results:
    """It lost its place to another fault's plan. No wait times it, so both other clocks must."""
    facts = case.facts
    for silence in sorted(facts.bundle.leavers):
        failed = case.reach.witnesses_against(silence.host).values()
        probed_s = max((probe.for_s for probe in failed), default=0.0)
        if facts.past_limit(window_s := min(silence.for_s - facts.timing.heartbeat_s, probed_s)):
            yield _went_silent(case, [silence], window_s)


def _went_silent(
    case: Case, silences: Sequence[Silence], window_s: float, shape: Shape = "unreachable"
) -> Draft:
    hosts, against = [each.host for each in silences], case.reach.witnesses_against
    links = []
    for each in silences[:MAX_HOSTS_SHOWN]:
        text = f"{', '.join(each.by)} have not heard {each.host} for {each.for_s:.1f} s"
        links += [Link("absence", each.host, text), probe_link(case, each.host, against(each.host))]
    events = case.facts.cite(*sorted({prober for host in hosts for prober in against(host)}))
    summary = f"{name_hosts(hosts)} went silent on both networks"
    return absent(case, "silent_host", summary, hosts, window_s, events, links, shape)


def _company_is_near(case: Case, windows_s: dict[str, float], due: list[str]) -> bool:
    """Whether hosts that fell silent with these are a moment from being due too."""
    facts, timing, silences = case.facts, case.facts.timing, case.facts.silences
    # One that had no agent is timed from its last heartbeat or refusal, which come now and then.
    refused = (s for s in silences.values() if s.unheard_s - s.for_s > timing.heartbeat_s)
    gap_s = REFUSAL_GAP_S if any(refused) else 0.0
    longest_s = max((windows_s[host] for host in due), default=0.0)
    if any(map(case.reach.is_unseen, silences)) and longest_s < gap_s + 2 * timing.settle_s:
        return True  # its refusal may be from before the others went
    newest_s = min((silences[host].for_s for host in due), default=0.0)
    newest_s -= APART_BEATS * timing.heartbeat_s + max(gap_s, AGENTLESS_S)
    latest_s = timing.stall_limit_s + timing.unseen_s + TOGETHER_BEATS * timing.heartbeat_s + gap_s
    others_s = (facts.silences[host].for_s for host in windows_s.keys() - due)
    return longest_s < latest_s and any(newest_s <= each < latest_s for each in others_s)


def _timed(case: Case, host: str) -> _Absence:
    """Probes start late, and can miss a short return. The job may have waited on another host.

    A coordinator that has restarted has no count, so then the other two clocks must agree.
    """
    facts, graph, failed = case.facts, case.graph, case.reach.witnesses_against(host)
    silence = facts.silences[host]
    # A handshake counts for two settle times, so its answer may be from before the silence.
    least_s = facts.timing.settle_s
    least_s += (least_s + 2 * facts.timing.heartbeat_s) * silence.kernel_answers
    if not failed or silence.for_s < least_s:
        return _Absence(silence)
    waited_s, timers = graph.longest_wait_s, list[int]()
    if silence.never_heard and (facts.is_healing(host) or graph.is_starting):
        waited_s = inf  # one that is out, or has yet to start, serves nobody
    elif silence.never_heard:
        owed = [node for rank in facts.ranks_on(host) for node in graph.owed_by.get(rank, ())]
        waited_s = max([waited_s, *(node.waiters[0].apart_s for node in owed)])
        timers += [node.lowest for node in owed[:1]]
    unheard_s = silence.for_s - facts.timing.unseen_s
    agreed_s = median([unheard_s, max(probe.for_s for probe in failed.values()), waited_s])
    missed_s = inf
    if mute.kernel_answers(case, host):
        missed_s, waiters = mute.missed_s(case, host)
        timers += waiters
    # Its own word about its port needs no second clock.
    unheard_s, agreed_s = (
        max(min(each, missed_s), silence.unplugged_s)
        for each in (max(unheard_s, agreed_s), agreed_s)
    )
    return _Absence(silence, unheard_s, agreed_s, facts.hosts(timers))
