"""A *mute* host's kernel answers, and neither its agent nor a stand-in does.

If its stand-in has real-time priority, no load explains that, so the host has frozen. If not, those
two may only be short of CPU. Ranks that have trained need neither, so a job that waits for them
shows that they have stopped too. Ranks that have not may only be waiting for their agent. Such a
host is a lead, and its replica moves with nobody blamed.
"""

from firstfault.attribution.case import Case, name_hosts
from firstfault.attribution.results import NOBODY, Draft
from firstfault.attribution.verdict import Link


def may_be_starved(case: Case, host: str) -> bool:
    return case.facts.silences[host].may_be_starved and case.reach.kernel_answers(host)


def has_frozen(case: Case, host: str) -> bool:
    """Whether that is shown though other trouble holds the job up, so that no wait can show it.

    If the job went on after it fell silent, its ranks ran, and only its agents had been stopped.
    """
    facts, silence = case.facts, case.facts.silences[host]
    if facts.bundle.moving or not silence.has_priority:
        return False
    ranks = {*facts.ranks_on(host)}
    waiters = (node.waiters[0] for node in case.graph.nodes if not ranks.isdisjoint(node.blockers))
    waited_s = max((max(each.still_s, each.apart_s) for each in waiters), default=0.0)
    return waited_s + facts.timing.unseen_s >= silence.for_s


def kept_out(case: Case, hosts: list[str], window_s: float) -> Draft:
    facts = case.facts
    return Draft(
        rule="mute_host",
        outcome="unattributed",
        trouble="healing",
        summary=f"ranks do not start to train on {name_hosts(hosts)}, where no agent answers",
        ranks=tuple(sorted(rank for host in hosts for rank in facts.ranks_on(host))),
        proof=NOBODY,
        links=[
            Link("absence", hosts[0], f"the kernel of {hosts[0]} answers, and its agent does not")
        ],
        may_resume=window_s < facts.timing.collective_timeout_s,
        check="Check whether its processes are frozen, or short of CPU.",
        leads=tuple(hosts),
    )
