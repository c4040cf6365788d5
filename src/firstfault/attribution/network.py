"""Rules that rest on probes: silent hosts, unreachable hosts and dead paths."""

from itertools import islice

from firstfault.attribution.case import Case, Claim, Lead, name_hosts
from firstfault.attribution.facts import lone_donor
from firstfault.attribution.graph import Node
from firstfault.attribution.verdict import Link
from firstfault.evidence.positions import Probe

WITNESSES_NEEDED = 2  # one failed probe may be one dead path
MAX_ALL_PAIRS_HOSTS = 256  # a larger group is probed only where its ranks say they wait
MIN_HINTED_HOSTS = 16  # a smaller one is cheap to probe in full


def silent_host(case: Case) -> None:
    """Lost heartbeats convict only with failed probes, and only when the job is waiting."""
    facts, timing = case.facts, case.facts.timing
    anyone_overdue = any(
        facts.past_limit(node.longest_s) and any(map(facts.overdue, node.unordered))
        for node in case.graph.nodes
    )
    due: dict[str, dict[str, Probe]] = {}
    nearly_due = False
    for host, silence in facts.silences.items():
        if host in case.blamed or not facts.is_running(host) or _is_up(case, host):
            continue
        failed = _failed_probes(case, host)
        # Two of three clocks must agree. Probes start late, and can miss a short return. A
        # coordinator's restart resets its count. The job may have been waiting on another host.
        clocks = (
            any(facts.past_limit(probe.for_s) for probe in failed.values()),
            # It may have run on for a whole period after its last heartbeat.
            facts.past_limit(silence.for_s - timing.heartbeat_s),
            anyone_overdue,
        )
        if failed and sum(clocks) >= 2 and silence.for_s >= timing.settle_s:
            due[host] = failed
            continue
        local = bool(failed) and silence.for_s >= timing.settle_s and _is_awaited(case, host)
        case.leads.append(Lead((host,), "it has gone silent", local))
        nearly_due |= -2 <= (silence.for_s - timing.stall_limit_s) / timing.heartbeat_s < 5
    if not due:
        return
    # Those that wait on it may be out of sight, but then no rank moves either.
    awaited = facts.bundle.stalled_s > 0 or any(_is_awaited(case, host) for host in due)
    if nearly_due or not (awaited or _none_left(case) or _is_starting(case)):
        case.leads.append(Lead(tuple(due), "it has gone silent"))  # they share one verdict
        return
    hosts, first = tuple(due), next(iter(due))
    silence = facts.silences[first]
    unheard = f"{', '.join(silence.by)} have not heard {first} for {silence.for_s:.1f} s"
    case.claim(
        Claim(
            rule="silent_host",
            trouble="absent",
            summary=f"{name_hosts(hosts)} went silent on both networks",
            hosts=hosts,
            links=[Link("absence", first, unheard), _probe_link(case, first, due[first])],
            ends=[rank for host in hosts for rank in facts.ranks_on(host)],
            lasted_s=min(facts.silences[host].for_s for host in hosts),
        )
    )


def failed_probes(case: Case) -> None:
    """Tells a host that nobody can reach from one dead path between two healthy hosts."""
    facts = case.facts
    for sink in case.graph.sinks:
        ask_members_to_probe(case, sink)
    for node in case.graph.nodes:
        for host in () if node.in_view else facts.hosts(w.rank for w in node.waiters):
            case.want_probe.setdefault(host, set()).update(
                {*facts.hosts(node.blockers)} - {host, ""}
            )
    if (place := lone_donor(facts.topology, facts.view)) is not None:
        donor = facts.view.holder(facts.job, place)
        healing = (facts.host(facts.topology.rank(replica, 0)) for replica in facts.view.healing)
        for host in islice(healing, WITNESSES_NEEDED):
            case.want_probe.setdefault(host, set()).update({donor} - {host})
    _judge_healing_hosts(case)
    settled = case.blamed | {host for lead in case.leads for host in lead.hosts}
    pairs: dict[tuple[str, ...], tuple[str, Probe]] = {}
    settled.update(host for host in facts.silences if _is_mute(case, host))
    for target, results in sorted(facts.probes.items()):
        for prober, probe in results.items():
            ends = tuple(sorted((prober, target)))
            usable = settled.isdisjoint(ends) and all(map(facts.is_running, ends))
            longest = ends not in pairs or probe.for_s > pairs[ends][1].for_s
            # If the other way is open, the path has just come back, and this result is old.
            back = facts.probes.get(prober, {}).get(target, probe)
            if probe.result == back.result == "silent" and usable and longest:
                pairs[ends] = prober, probe
    first_s, first = max(
        ((probe.for_s, ends) for ends, (_, probe) in pairs.items()), default=(0, ())
    )
    for ends, (prober, probe) in pairs.items():
        if case.blamed.isdisjoint(ends):
            later = first_s - probe.for_s > facts.timing.probe_timeout_s
            _judge_path(case, ends, prober, probe, settled.union(first) if later else settled)


def recovering_paths(case: Case) -> None:
    """TCP's back-off outlasts a cut, so a wait that spans a healed path is still that path's."""
    waiters = (waiter for node in case.graph.nodes for waiter in node.unordered)
    if case.unexplained and case.facts.recovering and any(w.state != "failed" for w in waiters):
        hosts = name_hosts(case.facts.recovering)
        case.leads.append(Lead((), f"the path to {hosts} is back, and traffic has yet to resume"))


def _is_up(case: Case, host: str) -> bool:
    """Whether a host that the coordinators do not hear is known to run all the same."""
    return _responds(case, host) or case.facts.silences[host].served


def paths_answer(case: Case, host: str) -> bool:
    """Whether a probe, in either direction, got through to each host that this one waits with."""
    probes = case.facts.probes
    return case.facts.bundle.final or all(
        any(
            probe and probe.result != "silent"
            for probe in (probes.get(peer, {}).get(host), probes.get(host, {}).get(peer))
        )
        for peer in case.want_probe.get(host, ())
        if peer not in case.facts.silences or not _is_mute(case, peer)
    )


def _is_mute(case: Case, host: str) -> bool:
    """Whether its agent is stalled, so that a failed probe says nothing of the path to it."""
    return case.facts.silences[host].served and not _responds(case, host)


def _judge_path(
    case: Case, ends: tuple[str, ...], prober: str, probe: Probe, settled: set[str]
) -> None:
    facts = case.facts
    sinks = case.sinks_with(ends)
    if not sinks and not (any(map(facts.is_healing, ends)) and _exchange_data(case, ends)):
        return  # nothing is waiting on this path
    case.want_witnesses.update(ends)
    # A wait that other trouble may have begun says nothing of how long this path has been dead.
    own = [sink for sink in sinks if not settled or settled.isdisjoint(case.hosts_in(sink))]
    cut_off = {host: failed for host in ends if (failed := _unreachable_from(case, host))}
    # If others fail to reach an end too, it may be coming back, and this result may be old.
    steady = bool(cut_off) or not any(_failed_for_others(case, host, ends) for host in ends)
    long_enough = facts.past_limit(probe.for_s) or (steady and _waited_out(case, ends, own))
    heard_of = all(_responds(case, host) for host in ends) or facts.heard <= 2
    if not long_enough or not (cut_off or heard_of):
        because = (
            "no probe reaches it" if cut_off else f"no probe passes between {name_hosts(ends)}"
        )
        known = bool(cut_off or (heard_of and steady))
        # A path that only a healing host needs holds up nobody at its other end.
        held_up = ends if sinks else tuple(filter(facts.is_healing, ends))
        case.leads.append(Lead(tuple(cut_off) or held_up, because, known))
        return
    for host, failed in cut_off.items():
        case.claim(_unreachable(case, host, failed))
    if not cut_off:
        text = f"{prober} cannot reach {probe.host}, though other hosts reach both"
        case.claim(
            Claim(
                rule="dead_path",
                trouble="cut",
                outcome="ambiguous",
                summary=f"the path between {ends[0]} and {ends[1]} is dead",
                hosts=ends,
                links=[Link("probe", prober, text, facts.cite(prober), on_host=probe.host)],
                sinks=sinks,
                check="Neither end reports a fault. Check the cables and switches between them.",
            )
        )


def _judge_healing_hosts(case: Case) -> None:
    """Nobody waits on a host that heals, and it keeps asking for state, so only probes can tell."""
    facts = case.facts
    suspected = {host for hosts, _ in case.open_ends() for host in hosts}
    for host in sorted(facts.probes.keys() - suspected - facts.silences.keys()):
        if facts.is_healing(host) and (failed := _unreachable_from(case, host)):
            if any(facts.past_limit(probe.for_s) for probe in failed.values()):
                case.claim(_unreachable(case, host, failed))
            else:
                case.leads.append(Lead((host,), "no probe reaches it", local=True))


def _unreachable(case: Case, host: str, failed: dict[str, Probe]) -> Claim:
    return Claim(
        rule="unreachable_host",
        trouble="absent",
        summary=f"no host can reach {host} on the training network",
        hosts=(host,),
        links=[_probe_link(case, host, failed)],
        sinks=case.sinks_with([host]),
        lasted_s=min(each.for_s for each in failed.values()),
    )


def _waited_out(case: Case, ends: tuple[str, ...], sinks: list[Node]) -> bool:
    """Whether ranks have waited on this path for the stall limit. Probes start later than they."""
    facts, timing = case.facts, case.facts.timing
    for sink in sinks:  # in a large job, hosts other than the ends take turns to report
        nearest = [waiter for waiter in sink.waiters if facts.host(waiter.rank) in ends]
        if nearest and all(map(facts.overdue, nearest)):
            return True
    for waiter, peer in case.graph.checks():
        host, peer_host = facts.host(waiter.rank), facts.host(peer)
        probe = facts.probes.get(peer_host, {}).get(host)
        if {host, peer_host} == set(ends) and probe and probe.result == "silent":
            # A check carries on a wait from before sitting out, so the path must have failed then.
            before_s = probe.for_s - facts.snapshots[host].view_age_s
            # A wait that is much older than the failure was begun by something else.
            own = waiter.still_s - probe.for_s <= 2 * timing.settle_s + timing.step_s
            if before_s >= timing.probe_timeout_s and own and facts.overdue(waiter):
                return True
    return False


def _failed_for_others(case: Case, host: str, ends: tuple[str, ...]) -> bool:
    results = case.facts.probes.get(host, {})
    return any(probe.result == "silent" for prober, probe in results.items() if prober not in ends)


def ask_members_to_probe(case: Case, sink: Node) -> None:
    facts, hosts = case.facts, case.hosts_in(sink)
    hinted = len(hosts) > MIN_HINTED_HOSTS and any(waiter.awaits for waiter in sink.waiters)
    if not hinted and len(hosts) > MAX_ALL_PAIRS_HOSTS:
        return
    for waiter in sink.waiters:
        host = facts.host(waiter.rank)
        awaited = (rank for rank in waiter.awaits if 0 <= rank < facts.job.ranks)
        if targets := set(facts.hosts(awaited) if hinted else hosts) - {host}:
            case.want_probe.setdefault(host, set()).update(targets)
            # A host that the coordinators cannot hear cannot be asked, so its peers probe it.
            for target in targets if host in facts.silences else ():
                case.want_probe.setdefault(target, set()).add(host)


def _exchange_data(case: Case, ends: tuple[str, ...]) -> bool:
    topology = case.facts.topology
    ours, theirs = (case.facts.ranks_on(host) for host in ends)
    return any(
        not set(map(axis, ours)).isdisjoint(map(axis, theirs))
        for axis in (topology.replica, topology.shard)
    )


def _is_awaited(case: Case, host: str) -> bool:
    facts = case.facts
    return facts.is_healing(host) or not case.graph.blocking.isdisjoint(facts.ranks_on(host))


def _none_left(case: Case) -> bool:
    """Whether every host that trains is silent, so that nobody is left to report waiting."""
    facts, admitted = case.facts, []
    for host, place in facts.places.items():
        if host not in facts.silences and facts.is_running(host) and not facts.is_healing(host):
            if facts.replicas_at(place).isdisjoint(facts.view.admitted):
                return False
            admitted.append(host)
    # An admitted replica goes on loading until its donors reach a step boundary. It does not hold
    # still meanwhile, so it reports only if asked.
    case.want_report.update(host for host in admitted if not facts.positions_on(host))
    return all(
        (positions := facts.positions_on(host)) and all(p.state == "loading" for p in positions)
        for host in admitted
    )


def _is_starting(case: Case) -> bool:
    """Whether the job has yet to take its first step, which needs every host.

    Ranks are allowed minutes to start, so none of them counts as waiting meanwhile.
    """
    facts, view = case.facts, case.facts.view
    if view.under_way:
        return False
    replica = facts.topology.replica
    states = {p.state for p in facts.positions if p and view.trains(replica(p.rank))}
    if not states:
        heard = (host for host in facts.places if host not in facts.silences)
        training = (host for host in heard if facts.is_running(host) and not facts.is_healing(host))
        case.want_report.update(islice(training, WITNESSES_NEEDED))
    return states == {"loading"}


def _responds(case: Case, host: str) -> bool:
    return any(probe.result != "silent" for probe in case.facts.probes.get(host, {}).values())


def _failed_probes(case: Case, host: str) -> dict[str, Probe]:
    """The probes of this host that failed, if they are enough to go on."""
    facts = case.facts
    results = facts.probes.get(host, {})
    failed = {prober: probe for prober, probe in results.items() if probe.result == "silent"}
    if len(failed) >= WITNESSES_NEEDED:
        return failed
    return failed if host in facts.silences and facts.heard < WITNESSES_NEEDED else {}


def _unreachable_from(case: Case, host: str) -> dict[str, Probe]:
    """The same, if it responds to nobody, less those from hosts that may be cut off themselves."""

    def failed(target: str) -> dict[str, Probe]:
        return {} if _responds(case, target) else _failed_probes(case, target)

    ours = failed(host)
    sound = {prober: probe for prober, probe in ours.items() if not failed(prober)}
    return sound if len(sound) >= min(len(ours), WITNESSES_NEEDED) else {}


def _probe_link(case: Case, host: str, failed: dict[str, Probe]) -> Link:
    probers = list(failed)
    text = f"{host} answers no probe from {name_hosts(probers)} on the training network"
    return Link("probe", probers[0], text, case.facts.cite(*probers[:4]), on_host=host)
