"""The job at a glance: how it is doing, and whether anyone needs to act."""

from collections.abc import Iterator, Sequence
from itertools import islice

from firstfault.job import hostlist
from firstfault.job.view import View
from firstfault.ledger.status import Quorum
from firstfault.observe.observed import Suspect
from firstfault.pool.breaker import breaker_limit
from firstfault.pool.standing import is_fenced
from firstfault.recovery.replicas import State
from firstfault.recovery.sanctions import has_record
from firstfault.recovery.state import JobState
from firstfault.report import alarms, hosts, incidents, planned, standbys, words
from firstfault.report.goodput import Figures
from firstfault.report.history import History
from firstfault.report.live import Live
from firstfault.report.models import Condition, Status
from firstfault.store.status import StoreStatus

MAX_SUSPECTS = 20
MAX_SLOW_HOSTS = 3
UNDER_WAY: tuple[Condition, ...] = ("training", "degraded", "quiet", "stopping")
BEHIND_ALARM_S = 3.0
UNHEARD_ALARM_S = 10.0  # agents take a few seconds to reach a coordinator that has restarted


def status(
    history: History,
    live: Live | None,
    quorum: Quorum | None,
    stores: Sequence[StoreStatus],
    now_ns: int = 0,
) -> Status:
    """`live` and `quorum` are None for a data directory, which shows only the ledger."""
    state = history.state
    job, view = state.sized, state.view
    condition = _condition(state, live)
    training = len(state.replicas.holders) if condition in UNDER_WAY else 0
    last = state.incidents[-1] if state.incidents else None
    age_s = _progress_age_s(state, live, now_ns)
    return Status(
        coordinator=quorum.name if quorum else "",
        job=job.name if state.begun else "",
        condition=condition,
        headline=_headline(state, live, condition, training, age_s or 0.0)
        + planned.headline(state),
        attention=(*_attention(state, live, quorum, stores), *_orphans(history.orphans)),
        held=live.blocked.reason if live and live.blocked and condition == "held" else "",
        ended=state.ended,
        failure=state.failure,
        notes=tuple(_notes(state, live, quorum, stores)),
        slot=state.slot,
        epoch=view.epoch,
        view=view.number,
        step=live.step if live else 0,
        progress_age_s=age_s,
        checkpoint_step=state.checkpoint.step if state.checkpoint else None,
        checkpoints=live.kept if live else (),
        ranks=job.ranks if state.begun else 0,
        hosts=-(-job.ranks // job.ranks_per_host) if view.size else len(job.hosts),
        replicas=job.dp if state.begun else 0,
        training=training,
        standby=job.standby,
        standbys_left=standbys.left(state),
        standing_by=standbys.unseated(state, live),
        healing=view.healing,
        parked=_parked(state),
        wanted_replicas=state.job.at_size(state.wanted_size).dp if state.is_resizing else 0,
        paused=state.paused,
        observe_only=job.policy.observe_only,
        elastic=job.elastic,
        suspects=_unnamed(state, live.suspects)[:MAX_SUSPECTS] if live else (),
        stalled_hosts=len(live.stalled) if live else 0,
        unheard=tuple(live.unheard_s) if live else (),
        spares=tuple(state.pool()),
        ready_spares=tuple(filter(set(state.pool()).__contains__, live.ready_spares))
        if live
        else (),
        aside=tuple(hosts.rows(history, live, state.aside)),
        removed=dict(state.hosts.removed_by),
        diagnosing=tuple(h for each in state.hosts.diagnoses.open.values() for h in each.wanted),
        incidents=len(state.incidents),
        last_incident=incidents.row(history, last, Figures(history, live, now_ns))
        if last
        else None,
        quorum=quorum,
    )


def unrepaired(quorum: Quorum, stores: Sequence[StoreStatus]) -> list[str]:
    """The coordinators that are up, and not known to have held every acknowledged event since.

    One that is down already counts as lost, and waiting does not repair it.
    """
    names = {name for store in stores for name in store.unrepaired}
    up = (m for m in quorum.members if m.state != "unreachable")
    return [m.name for m in up if m.name in names or m.state == "catching_up"]


def _progress_age_s(state: JobState, live: Live | None, now_ns: int) -> float | None:
    if not (live and live.pace and state.running) or live.pace.lineage != state.view.lineage:
        return None
    return round(max(0, now_ns - live.jumped_ns - live.pace.at_ns) / 1e9, 1)


def _unnamed(state: JobState, suspects: Sequence[Suspect]) -> tuple[Suspect, ...]:
    """A host that has its verdict is no mere suspect."""
    named = {host for incident in state.held() for host in incident.verdict.hosts}
    return tuple(each for each in suspects if not named.issuperset(each.hosts))


def _condition(state: JobState, live: Live | None) -> Condition:
    if not state.running:
        return "ended" if state.begun else "waiting"
    if live and _unheard_s(state, live):
        return "unheard"
    moving = _is_moving(state, live)
    blocked = live and live.blocked and state.held() and not state.paused
    if blocked and (moving is False or not state.job.elastic):
        return "stalled" if live and alarms.awaited_tests(state, live) else "held"
    if state.view.stopping:
        return "stopping"
    starting = state.replicas.unproven.issuperset(state.view.members(state.job))
    if moving is None and not starting:
        return "unheard"
    if moving is False and not (starting and live and not live.stalled):
        return "stalled"
    if starting:
        return "starting"
    if live and live.quiet_s:
        return "quiet"
    return "degraded" if state.view.healing or _parked(state) or _joining(state) else "training"


def _parked(state: JobState) -> tuple[int, ...]:
    return tuple(each for each in state.view.parked if each not in state.replicas.retired)


def _is_moving(state: JobState, live: Live | None) -> bool | None:
    """A data directory has only the ledger to go by."""
    if live is None:
        return not state.held()
    return live.moving if state.view.members(state.job) else False


def _joining(state: JobState) -> list[int]:
    """Replicas that were admitted, and have yet to take a step with the others."""
    return sorted(state.replicas.that_are(State.JOINING, State.RETURNING))


def _unheard_s(state: JobState, live: Live) -> float:
    """For how long no host that trains has been heard; 0 if one is. Nobody knows what they do.

    A joiner does not count, since those that hold the state can train on without it.
    """
    training = state.replicas.holders or set(state.view.members(state.job))
    silences_s = []
    for host in state.places:
        if not training.isdisjoint(state.replicas_on([host])):
            if host not in live.unheard_s:
                return 0.0
            silences_s.append(live.unheard_s[host])
    return min(silences_s, default=0.0)


def _headline(
    state: JobState, live: Live | None, condition: Condition, training: int, age_s: float
) -> str:
    job, view = state.sized, state.view
    match condition:
        case "waiting":
            return "No job has begun."
        case "ended":
            why = f": {state.failure}" if state.failure else "."
            return f"The job has ended ({state.ended}){why}"
        case "quiet":
            quiet = words.seconds(max(age_s, live.quiet_s if live else 0.0))
            nothing = "No step has finished" if live and live.step else "No rank has moved"
            return f"{nothing} for {quiet}, which may be a pause in the script."
        case "unheard":
            if not live or _unheard_s(state, live):
                return "No training host of the job is heard."
            if unheard := [
                h for h in live.unheard_s if any(map(view.trains, state.replicas_on([h])))
            ]:
                return f"The job may be waiting on {hostlist.brief(unheard)}, which is not heard."
            return "This coordinator has yet to hear enough to tell whether the job moves."
        case "held":
            return "The job is held, and cannot go on."
        case "stopping":
            return "The job is saving a checkpoint, and will then stop."
        case "starting":
            return f"The job is starting{' again' if state.restarts else ''}{_start(view)}."
        case "stalled":
            if live and not live.stalled and not live.suspects and not state.held():
                return "No rank is seen to move."
            named = [incident.verdict.hosts for incident in state.held()]
            named += [suspect.hosts for suspect in live.suspects] if live else []
            waited_on = hostlist.brief(host for some in named for host in some)
            return f"The job is waiting on {waited_on}." if waited_on else "The job is stalled."
        case "training":
            if job.standby:
                extra = words.count(job.standby, "standby")
                return f"All {job.dp} replicas are training, {extra} among them."
            return f"All {job.dp} replicas are training." if job.dp > 1 else "The job is training."
        case "degraded":
            absent = {
                "sitting out": sorted(state.replicas.that_are(State.OUT)),
                "healing": sorted(state.replicas.that_are(State.STARTING)),
                "joining": _joining(state),
                "parked": sorted(state.replicas.that_are(State.PARKED)),
                "stopped": sorted(state.replicas.stopped),
            }
            out = [f"{words.replicas(some)} {how}" for how, some in absent.items() if some]
            are = "is" if training == 1 else "are"
            total = words.count(job.dp, "replica")
            is_covered = job.standby and training >= job.seats
            cover = " A standby keeps steps at full strength." if is_covered else ""
            return f"{training} of {total} {are} training; {', '.join(out)}.{cover}"


def _start(view: View) -> str:
    """A new job's ranks choose from their folder, and after a reboot they may find a later one."""
    if not view.restore:
        return ""
    if view.restore.lineage < view.first_epoch:
        return " from the latest checkpoint in its folder"
    return f" from step {view.restore.step:,}{' or later' if any(view.ended.values()) else ''}"


def _attention(
    state: JobState, live: Live | None, quorum: Quorum | None, stores: Sequence[StoreStatus]
) -> list[str]:
    found = []
    if quorum and (quorum.warning or not quorum.has_quorum):
        risk = f" The risk of `firstfault recover`: {quorum.risk}" if quorum.needs_recover else ""
        found.append((quorum.warning or quorum.waiting_for) + risk)
    if quorum and quorum.mixed_credentials:
        found.append(quorum.mixed_credentials)
    if live and live.behind_s >= BEHIND_ALARM_S:
        found.append(
            f"This coordinator is {words.seconds(live.behind_s)} behind its hosts, so what it shows"
            " and decides is that late. If this lasts, give it more CPU."
        )
    for trouble in dict.fromkeys(store.trouble for store in stores if store.trouble):
        found.append(f"This coordinator cannot store evidence: {trouble}.")
    if quorum and not _can_store(quorum):
        found += _peers_store_troubles(quorum)
    found += [each.text for each in alarms.standing(state, live) if each.kind != "no_spare"]
    found += _job_attention(state, live) if state.running else []
    if held := [host for host, why in state.aside.items() if why.standing == "held"]:
        found.append(
            f"The breaker has tripped: {breaker_limit(state.job)} hosts were quarantined within "
            f"an hour, so it did not drain {hostlist.brief(held)}. Look for a shared cause, "
            "then run `firstfault release` or `firstfault evict`."
        )
    if state.paused and not any("paused" in text for text in found):
        found.append("Plans are paused, so no fault is repaired. Run `firstfault resume`.")
    return found


def _orphans(orphans: Sequence[str]) -> Iterator[str]:
    if orphans:
        yield (
            f"The ledger went on without {words.count(len(orphans), 'record')}, which had no effect"
            f" since. {orphans[-1]}. Read `firstfault history`, and repeat what still matters."
            " Any action, such as `firstfault resume`, ends this message."
        )


def _can_store(quorum: Quorum) -> bool:
    """Whether a majority takes events, without which none is acknowledged."""
    sound = sum(m.state == "voting" and not m.store_trouble for m in quorum.members)
    return 2 * sound > len(quorum.members)


def _peers_store_troubles(quorum: Quorum) -> list[str]:
    return [
        f"Coordinator {each.name} cannot store evidence: {each.store_trouble}."
        for each in quorum.members
        if each.store_trouble and each.name != quorum.name and each.state != "unreachable"
    ]


def _job_attention(state: JobState, live: Live | None) -> Iterator[str]:
    held = state.held()
    unexplained = [] if live and live.blocked else held  # that has an alarm
    # A coordinator that is not blocked makes the plan by itself, after a save or a last word.
    will_plan = live and not (state.paused or state.job.policy.observe_only)
    stuck = [each for each in unexplained if any(map(has_record, each.verdict.findings))]
    if stuck and not will_plan:
        yield from (f"Incident {each.number} has no plan: {each.held}." for each in stuck)
    is_still = live and live.moving is False and not stuck
    if is_still and any(not each.verdict.hosts for each in unexplained):
        yield (
            "No rank moves, and no host stands out. Unless the job is saving or evaluating, "
            "check what its hosts share, such as storage. If that is sound, run "
            "`firstfault restart --full --reason TEXT`."
        )
    if live and (unheard_s := _unheard_s(state, live)) >= UNHEARD_ALARM_S:
        yield (
            f"No training host of the job has been heard for {words.seconds(unheard_s)}. "
            "Check its hosts, its agents and the management network."
        )
    elif live and (unheard := _unheard_replacements(state, live)):
        yield (
            f"The agent on {hostlist.brief(unheard)} is not heard, so its replica cannot rejoin. "
            "Start it, or run `firstfault evict`."
        )
    for incident in state.laggards():
        if not incident.closing and state.replicas_on(incident.verdict.hosts):
            yield (
                f"Incident {incident.number}: {incident.verdict.summary}. It is still in the job: "
                "run `firstfault spares add`, or `firstfault evict`."
            )
    if state.full_restarts > 1 and not held and not (live and live.step > _restored_step(state)):
        yield (
            f"The job has restarted {state.full_restarts} times in a row with no progress. "
            "Check its code, data and storage; `firstfault explain` shows the last cause."
        )
    for incident in state.incidents[-1:] if not held else ():
        recurring = any(each.trouble == "recurring" for each in incident.verdict.findings)
        if recurring and not state.replicas.stopped and incident.status == "healing":
            yield f"Incident {incident.number}: {incident.verdict.summary}."


def _long_unheard(state: JobState, live: Live) -> list[str]:
    return [
        h for h, for_s in live.unheard_s.items() if for_s >= UNHEARD_ALARM_S and h in state.places
    ]


def _restored_step(state: JobState) -> int:
    return state.view.restore.step if state.view.restore else 0


def _unheard_replacements(state: JobState, live: Live) -> list[str]:
    restarting = state.replicas.that_are(State.STARTING)
    long_s = state.job.timing.stall_limit_s + UNHEARD_ALARM_S  # a dead host has its verdict by then
    unheard = (host for host, silent_s in live.unheard_s.items() if silent_s >= long_s)
    return [host for host in unheard if not restarting.isdisjoint(state.replicas_on([host]))]


def _numbers(live: Live) -> Iterator[str]:
    if live.sums_through_host:
        yield (
            "Gradients cross replicas through host memory, not NCCL. The copies alone add about "
            "40 ms to a step for each GB that a rank has. Unless reduce_over asks for that, NCCL "
            "has failed its self-test, and the job's log says why."
        )
    if live.unverified:
        yield f"Gradients are screened, but unverified, since {live.unverified}."
    for lost in live.lost[:MAX_SLOW_HOSTS]:
        latest = max(lost.comparisons, key=lambda each: each.step)
        what = "weights" if latest.kind == "weights" else "gradient"
        yield (
            f"At step {latest.step:,}, the {what} of rank {latest.rank} in replica {lost.replica} "
            "stood out from its twins', and did not count."
        )


def _notes(
    state: JobState, live: Live | None, quorum: Quorum | None, stores: Sequence[StoreStatus]
) -> list[str]:
    found = [
        f"Incident {each.number} is provisional: {words.may_return(each.verdict)}."
        for each in state.held()
        if incidents.is_provisional(each)
    ]
    if live and live.moving and (lost := _long_unheard(state, live)):
        found.append(
            f"The agent on {hostlist.brief(lost)} is not heard. If its host is up, start it again."
        )
    if (
        live
        and live.waiting_for
        and (not quorum or quorum.has_quorum)
        and not (state.paused or live.blocked)
    ):
        found.append(f"{live.waiting_for[0].upper()}{live.waiting_for[1:].rstrip('.')}.")
    if live and live.blocked and alarms.needs_only_tests(state, live):
        tested = alarms.awaited_tests(state, live)
        found.append(
            f"The restart waits for the tests of {hostlist.brief(tested)}, or for a spare."
        )
    slow = live.slow if live else ()
    for each in slow[:MAX_SLOW_HOSTS]:
        cost = f", and adds {words.seconds(each.delay_s)} to each step" if each.delay_s else ""
        found.append(f"{each.host} computes {each.ratio:.2f} times slower than its twins{cost}.")
    if more := slow[MAX_SLOW_HOSTS:]:
        found.append(f"Also slower than their twins: {hostlist.brief(each.host for each in more)}.")
    if state.running and state.job.standby and not standbys.left(state):
        found.append("No standby is left, so steps will lack the next replica that fails.")
    found += _numbers(live) if live and state.running else []
    if state.job.policy.observe_only:
        found.append("Observe-only: plans are shown, and not carried out.")
    for member in quorum.members if quorum else ():
        if member.state != "voting":
            cause = member.trouble or member.state.replace("_", " ")
            found.append(f"Coordinator {member.name} is not voting: {cause}.")
        elif member.slowness:
            found.append(f"Coordinator {member.name} {member.slowness}.")
    if quorum and _can_store(quorum):
        found += _peers_store_troubles(quorum)
    if quorum and quorum.changing_credentials:
        found.append(quorum.changing_credentials)
    if quorum and quorum.has_quorum and quorum.excused:
        found.append(
            f"The others cover for {quorum.excused}. If one of them goes down too, decisions wait, "
            "but only until that one is back."
        )
    if quorum and (names := unrepaired(quorum, stores)):
        found.append(
            f"Do not take down another coordinator: {', '.join(names)} may still lack"
            " acknowledged events."
        )
    found += [each.text for each in alarms.standing(state, live) if each.kind == "no_spare"]
    if lasting := [host for host, why in state.aside.items() if not is_fenced(why)]:
        found.append(f"Set aside: {hostlist.brief(lasting)}. Release each once it is sound.")
    if suspects := [host for host, why in state.aside.items() if why.standing == "suspect"]:
        found.append(f"Out of the pool until a diagnosis passes: {hostlist.brief(suspects)}.")
    queue = state.hosts.diagnoses.queue.items() if state.running else ()
    if doubted := [h for h, wanted in queue if h in state.places and wanted.incident is None]:
        found.append(
            f"In doubt, and not tested while it has a place: {hostlist.brief(doubted)}. "
            "`firstfault why` gives the reason. To test it now, `evict` and then `diagnose` it."
        )
    if unwell := live.unwell if live else {}:
        first, why_not = next(iter(unwell.items()))
        found.append(f"The health check fails on {hostlist.brief(unwell)}. On {first}, {why_not}")
    if live and live.mismatched:
        found.append(
            f"No new rank starts on {hostlist.brief(live.mismatched)}, whose command or code is "
            "not what the job began with. Put it back, or run `firstfault stop` and `start`."
        )
    for one, other in islice(state.hosts.paths, MAX_SLOW_HOSTS):
        found.append(
            f"The path between {one} and {other} was dead, and both hosts are sound. They get "
            "places together only while they reach each other."
        )
    if noted := [host for host in state.standings.noted if host not in state.aside]:
        found.append(
            f"A fatal hardware record has stopped no rank on {hostlist.brief(noted)}. Each gets "
            "no new place. `firstfault why` shows the record."
        )
    if absent := [host for host, why in state.aside.items() if why.standing == "absent"]:
        found.append(
            f"Out of the pool until a healthy agent is heard there: {hostlist.brief(absent)}."
        )
    return found
