"""What should change, given what Kubernetes and the coordinators say now.

| Seen | Done |
|---|---|
| A ready pod on an open node | Its host joins the pool, and our eviction of it is lifted |
| Enough of those | The job starts |
| A closed node, or a deleted pod | Its host is evicted, once spares can take its work |
| Half of that pod's grace has passed | Its host is evicted, whatever that costs |
| A host with ranks and no pod | It is evicted at once |
| An idle pod on a closed node | It is deleted, so the Job makes another elsewhere |
| A broken host, or a node with a condition | It is cordoned, for as long as that lasts |
| A deleted pod whose work cannot move | The job stops, so that nobody is blamed |
| A pod that has outlived its grace on a lost node, after the job | It is deleted by force |
| The Job is suspended, replaced, or loses most pods | The job stops, with a checkpoint |

Every rule holds for as long as what it sees, so a change that fails is simply asked for again.
"""

from collections.abc import Collection, Iterator, Mapping
from dataclasses import dataclass
from datetime import datetime, timedelta
from functools import cached_property
from typing import Any

from msgspec import Struct

from firstfault.config.agent import command_digest
from firstfault.integrations.kubernetes.objects import (
    CORDONED_BY,
    CORDONED_FOR,
    INTERRUPTED,
    Job,
    Node,
    Pod,
)
from firstfault.integrations.kubernetes.settings import Settings
from firstfault.pool.lifecycle import HostState
from firstfault.report.models import HostRow, Status

ACTOR = "kubernetes"
OURS = "Kubernetes: "  # begins the reason of each eviction that is ours to lift
GONE = f"{OURS}its pod was deleted or has failed"
_QUARANTINE, _CONDITION = "a quarantine: ", "the condition "
# Kubernetes mirrors a cordon and its own conditions as taints. One missed lease must move nothing.
_MIRRORS, _OUT_OF_SERVICE = "node.kubernetes.io/", "node.kubernetes.io/out-of-service"


class Ask(Struct, frozen=True):
    """Of the coordinators."""

    verb: str
    fields: dict[str, Any]


class Patch(Struct, frozen=True):
    of: Node | Job
    spec: dict[str, Any] = {}
    annotations: dict[str, str | None] = {}


class Delete(Struct, frozen=True):
    pod: Pod
    by_force: bool = False


class Wait(Struct, frozen=True):
    why: str


Change = Ask | Patch | Delete | Wait


@dataclass(frozen=True)
class Picture:
    settings: Settings
    owner: str  # of our cordons
    nodes: Mapping[str, Node]
    pods: Mapping[str, Pod]  # by node
    job: Job | None
    status: Status
    rows: Mapping[str, HostRow]
    hosted: Mapping[str, str]  # `hosting` of the picture before
    now: datetime
    refused: Collection[str] = ()  # hosts whose eviction was refused as their pods were leaving

    @property
    def is_running(self) -> bool:
        return self.status.condition not in ("waiting", "ended")

    @cached_property
    def working(self) -> set[str]:
        """The hosts whose ranks the job counts on.

        A quarantined host of a held job keeps its place until the spare comes that its pod keeps
        away.
        """
        parked, rows = set(self.status.parked), self.rows.values()
        placed = (row for row in rows if self.is_running and not parked >= set(row.replicas))
        awaits_spares = self.status.condition == "held" and self.may_restart
        return {row.host for row in placed if not (awaits_spares and row.standing == "quarantined")}

    @cached_property
    def may_restart(self) -> bool:
        """A script that does not resume would overwrite its checkpoints."""
        policy = self.settings.job.get("policy", {})
        resumes = policy.get("max_full_restarts", policy.get("max_restarts"))
        return bool(self.status.elastic or resumes) and not self.status.observe_only

    @property
    def exit_status(self) -> int | None:
        job, status = self.job, self.status
        if job is None or (status.job, status.condition) != (job.title, "ended"):
            return None
        if INTERRUPTED in job.metadata.annotations or status.ended == "terminated":
            return None if self.may_restart else 1
        return int(status.ended == "failed")

    @property
    def hosting(self) -> dict[str, str]:
        """The pod in which each host's ranks were started. Another may follow it between looks."""
        found = (h for h in self.working if h in self.pods and GONE not in self.evictions(h))
        return {host: self.hosted.get(host, self.pods[host].metadata.uid) for host in found}

    def has_lost_its_pod(self, host: str) -> bool:
        pod = self.pods.get(host)
        return pod is None or self.hosted.get(host, pod.metadata.uid) != pod.metadata.uid

    def evictions(self, host: str) -> list[str]:
        against = self.rows[host].against if host in self.rows else ()
        return [r.text for r in against if r.kind == "eviction" and r.text.startswith(OURS)]

    def is_free(self, host: str) -> bool:
        """Whether it has no work, and can be given none."""
        is_spare = host in self.rows and self.rows[host].standing in ("spare", "holding")
        is_spare = is_spare and not self.fatal_record(host)
        return not self.is_running or not (is_spare or host in self.working)

    def may_leave(self, host: str) -> bool:
        """For a pod that is deleted. Nothing is evicted or stopped for one that is only watched."""
        return self.is_free(host) or self.status.observe_only

    def fatal_record(self, host: str) -> str:
        """One for which the coordinators give an idle host no place, whatever its standing."""
        against = self.rows[host].against if host in self.rows and host not in self.working else ()
        return next((each.text for each in against if each.kind in ("record", "noted")), "")

    def why_broken(self, host: str) -> str:
        if (row := self.rows.get(host)) and row.standing == "quarantined":
            return _QUARANTINE + row.reason
        if row and row.standing == "held":  # by the breaker, so that it is not drained
            return ""
        observes = self.settings.job.get("policy", {}).get("observe_only")
        observes = observes or (self.is_running and self.status.observe_only)
        return _QUARANTINE + text if not observes and (text := self.fatal_record(host)) else ""

    def has_our_cordon(self, node: Node) -> bool:
        return node.metadata.annotations.get(CORDONED_BY) == self.owner

    def has_an_earlier_installs_cordon(self, node: Node) -> bool:
        release, by = self.owner.rpartition("/")[0], node.metadata.annotations.get(CORDONED_BY, "")
        return bool(release) and by != self.owner and by.rpartition("/")[0] == release

    def taint(self, node: Node) -> str:
        """The first that keeps the job's pods off it. Admission may add to their tolerations."""
        if self.job is None:
            return ""
        pod = self.pods.get(node.metadata.name) or self._any_own_pod
        tolerations = self.job.spec.template.spec.tolerations + (
            pod.spec.tolerations if pod else ()
        )
        for taint in node.spec.taints:
            is_mirror = taint.key.startswith(_MIRRORS) and taint.key != _OUT_OF_SERVICE
            is_tolerated = any(each.lasts_under(taint) for each in tolerations)
            if not (is_mirror or is_tolerated or taint.effect == "PreferNoSchedule"):
                return taint.key
        return ""

    @cached_property
    def _any_own_pod(self) -> Pod | None:
        return next(filter(self.is_own, self.pods.values()), None)

    def condition(self, node: Node) -> str:
        bad = self.settings.conditions
        found = (each for each in node.status.conditions if bad.get(each.type) == each.status)
        return next((f"{_CONDITION}{each.type}={each.status}" for each in found), "")

    def why_closed(self, host: str) -> str:
        if (node := self.nodes.get(host)) is None:
            return ""
        if node.spec.unschedulable and not self.has_our_cordon(node):
            return "its node is cordoned"
        if taint := self.taint(node):
            return f"its node has the taint {taint}"
        return f"its node has {condition}" if (condition := self.condition(node)) else ""

    def why_out(self, host: str) -> str:
        return self.why_closed(host) or ("its pod is being deleted" * self.is_leaving(host))

    def is_leaving(self, host: str) -> bool:
        return host in self.pods and self.pods[host].is_leaving

    def is_own(self, pod: Pod) -> bool:
        """Otherwise it is of an earlier run."""
        return self.job is not None and pod.job_uid == self.job.metadata.uid

    @cached_property
    def usable(self) -> set[str]:
        ready = (host for host, pod in self.pods.items() if pod.is_ready and self.is_own(pod))
        wanted = (host for host in ready if self.status.removed.get(host, ACTOR) == ACTOR)
        return {host for host in wanted if not self.why_out(host)}

    @cached_property
    def is_interrupted(self) -> bool:
        """Pods that have already gone leave nothing to save, and are evicted like any other."""
        leaving = list(filter(self.is_leaving, self.working))
        is_most = 2 * len(leaving) > len(self.working) and len(leaving) > len(self.spares)
        is_suspended = bool(self.job and self.job.spec.suspend)
        return is_most or is_suspended or any(map(self._cannot_move, leaving))

    def _cannot_move(self, host: str) -> bool:
        """The end of its pod would be taken for a failure of its node."""
        if self.status.observe_only or self.has_lost_its_pod(host):
            return False
        is_refused = host in self.refused and not self.evictions(host)
        return (is_refused and self.has_used(host, of_its_grace=3 / 4)) or not self.may_restart

    def has_used(self, host: str, of_its_grace: float) -> bool:
        pod = self.pods.get(host)
        if pod is None or pod.metadata.deletion_timestamp is None:
            return False
        left = timedelta(seconds=pod.metadata.deletion_grace_period_seconds * (1 - of_its_grace))
        return self.now >= pod.metadata.deletion_timestamp - left

    @cached_property
    def spares(self) -> set[str]:
        return self.usable.intersection(self.status.ready_spares)


def by_node(pods: Mapping[str, Pod]) -> dict[str, Pod]:
    placed = (pod for pod in pods.values() if pod.is_on_its_node)
    return {
        p.spec.node_name: p for p in sorted(placed, key=lambda p: p.metadata.creation_timestamp)
    }


def changes(seen: Picture) -> list[Change]:
    """The pool is put right first, so that nothing moves or starts onto a closed node."""
    work = list(_job(seen)) or [*_losses(seen), *_moves(seen)]
    return [*_pool(seen), *work, *_cordons(seen), *_idle_pods(seen), *_lost_pods(seen)]


def _ask(verb: str, hosts: list[str], **fields: Any) -> Iterator[Ask]:
    if hosts:
        yield Ask(verb, {"hosts": tuple(sorted(hosts)), **fields})


def _evict(seen: Picture, hosts: list[str]) -> Iterator[Ask]:
    reasons = {host: OURS + seen.why_out(host) for host in hosts}
    for reason in sorted(set(reasons.values())):
        yield from _ask("evict", [host for host in hosts if reasons[host] == reason], reason=reason)


def _pool(seen: Picture) -> Iterator[Ask]:
    if seen.status.condition == "waiting":
        return
    rows = seen.rows
    if seen.is_running and not seen.status.observe_only:
        idle = (h for h in seen.pods if h not in seen.working and not seen.is_free(h))
        yield from _evict(seen, [host for host in idle if seen.why_out(host)])
    vacated = {h for h in rows.keys() - seen.pods.keys() if rows[h].place is None}
    yield from _ask("remove-spares", [h for h in vacated if rows[h].standing == "spare"])
    yield from _ask("spares", [host for host in seen.usable if host not in rows])
    # A host that was fenced after it left the pool has a row, and is tested only once it is back.
    fenced = (h for h in seen.usable if h in rows and rows[h].state is HostState.FENCED)
    yield from _ask("spares", [host for host in fenced if not rows[host].awaits_diagnosis])
    back = [h for h in seen.usable if h not in seen.working or not seen.has_lost_its_pod(h)]
    back += [host for host in vacated if not seen.why_closed(host)]
    for reason in sorted({reason for host in back for reason in seen.evictions(host)}):
        yield from _ask(
            "release", [h for h in back if reason in seen.evictions(h)], eviction=reason
        )


def _losses(seen: Picture) -> Iterator[Ask]:
    lost = (host for host in seen.working if seen.has_lost_its_pod(host))
    if seen.may_restart:
        fresh = [host for host in lost if GONE not in seen.evictions(host)]
        yield from _ask("evict", fresh, reason=GONE, now=True)


def _moves(seen: Picture) -> Iterator[Change]:
    """A cordon lets running pods be, so it must not cost the job a replica."""
    status, rows = seen.status, seen.rows
    due = sorted(h for h in seen.working if seen.why_out(h) and not seen.evictions(h))
    if not (due and seen.may_restart):
        return
    going = [host for host in due if _is_late(seen, host)]
    promised = len({host for host in seen.working if rows[host].standing == "evicted"} | {*going})
    can_move = status.elastic and status.condition in ("training", "degraded") and not status.paused
    room = max(0, len(seen.spares) - promised) if can_move else 0
    going += [host for host in due if host not in going][:room]
    yield from _evict(seen, going)
    for host in (host for host in due if host not in going):
        lack = "too few spares are ready" if can_move else "the job cannot move a replica now"
        yield Wait(f"{host} trains on though {seen.why_out(host)}, since {lack}")


def _is_late(seen: Picture, host: str) -> bool:
    """Half of a pod's grace is for the Job to bring another, and the rest for the move."""
    if not seen.is_leaving(host):
        return False
    restarts_anyway = not seen.status.elastic and bool(seen.spares)
    return restarts_anyway or seen.has_used(host, of_its_grace=1 / 2)


def _job(seen: Picture) -> Iterator[Change]:
    job, status, places = seen.job, seen.status, seen.settings.places
    is_marked = job is not None and INTERRUPTED in job.metadata.annotations
    if not seen.is_running:
        if job and seen.exit_status and job.spec.backoff_limit != 0:
            yield Patch(job, spec={"backoffLimit": 0})  # so its pods' failure is its own
        if job is None or job.spec.suspend or seen.exit_status is not None:
            return
        in_service = seen.usable - {row.host for row in status.aside}
        hosts = sorted(host for host in in_service if not seen.fatal_record(host))
        if len(hosts) < places:
            yield Wait(f"{len(hosts)} of the {places} pods that the job needs are ready")
            return
        listed = seen.settings.listed
        table = {"name": job.title, "hosts": hosts[:listed], "spares": hosts[listed:]}
        command = command_digest(seen.settings.command)
        yield Ask("start", {"job": seen.settings.job | table, "command": command})
    elif job is None or status.job != job.title:
        yield _stop(seen)
    elif seen.is_interrupted:
        is_our_stop = not is_marked and status.condition != "stopping"
        yield Patch(job, annotations={INTERRUPTED: "true"}) if is_our_stop else _stop(seen)
    elif status.condition == "stopping":
        yield _stop(seen)
    elif is_marked and status.condition in ("starting", "training", "degraded"):
        yield Patch(job, annotations={INTERRUPTED: None})


def _stop(seen: Picture) -> Change:
    if all(map(seen.has_lost_its_pod, seen.working)):
        return Ask("stop", {"now": True})
    if seen.status.condition == "stopping":
        return Wait("the job is stopping")
    return Ask("stop", {"request_id": f"stop/{seen.status.job}/{seen.status.epoch}"})


def _cordons(seen: Picture) -> Iterator[Patch]:
    """The scheduler ignores conditions, so only a cordon keeps the Job's next pod away."""
    for name, node in seen.nodes.items():
        is_ours, broken = seen.has_our_cordon(node), seen.why_broken(name)
        was_for = node.metadata.annotations.get(CORDONED_FOR, "")
        was_for_a_fault = was_for.startswith(_QUARANTINE)
        if was_for_a_fault and seen.status.condition == "waiting":
            continue  # an empty ledger releases nobody
        # A release that is installed again may have a new ledger, which knows of no old fault.
        inherits = seen.has_an_earlier_installs_cordon(node) and (broken or not was_for_a_fault)
        is_ours = is_ours or bool(inherits)
        why = broken or (seen.condition(node) if is_ours or name in seen.pods else "")
        is_outdated = is_ours and broken and was_for.startswith(_CONDITION)
        if why and (inherits or is_outdated or not node.spec.unschedulable):
            marks: dict[str, str | None] = {CORDONED_BY: seen.owner, CORDONED_FOR: why[:1000]}
            yield Patch(node, {"unschedulable": True}, marks)
        elif is_ours and not why:
            yield Patch(node, {"unschedulable": None}, dict.fromkeys((CORDONED_BY, CORDONED_FOR)))


def _idle_pods(seen: Picture) -> Iterator[Delete]:
    for host, pod in seen.pods.items():
        node = seen.nodes.get(host)
        is_barred = node and (node.spec.unschedulable or seen.taint(node))
        if is_barred and seen.is_free(host) and not pod.is_leaving and seen.exit_status is None:
            yield Delete(pod)


def _lost_pods(seen: Picture) -> Iterator[Delete]:
    """A Job ends only once all its pods have, and no kubelet will say so of these."""
    for host, pod in seen.pods.items() if seen.exit_status is not None else ():
        is_lost = host not in seen.nodes or not seen.nodes[host].is_ready
        if is_lost and seen.has_used(host, of_its_grace=1):
            yield Delete(pod, by_force=True)
