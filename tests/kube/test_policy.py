"""What the controller makes of each picture."""

from dataclasses import replace as changed
from datetime import UTC, datetime, timedelta
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from firstfault import records
from firstfault.integrations.kubernetes import objects, policy
from firstfault.integrations.kubernetes.objects import CORDONED_BY, CORDONED_FOR, INTERRUPTED
from firstfault.integrations.kubernetes.policy import GONE, Ask, Delete, Patch, Picture
from firstfault.integrations.kubernetes.settings import Settings
from firstfault.pool.hosts import Hosts
from firstfault.report.models import Against, HostRow, Status
from tests.open_bugs import open_bug

NOW = datetime(2027, 1, 1, tzinfo=UTC)
CORDONED = "Kubernetes: its node is cordoned"
SETTINGS = Settings(
    namespace="n", release="r", job_name="r-1", job={}, command=("train",), listed=4, places=6,
    controller="", controller_port=1, readiness_port=2, slices=1,
    conditions={"GpuXidError": "True"}, dns_cache_s=0, rotate="",
)  # fmt: skip
TOLERATIONS = [
    {"key": "gpu", "operator": "Exists"},
    {"key": "team", "value": "a"},
    {"key": "soon", "operator": "Exists", "tolerationSeconds": 60},
]


class World:
    """Three replicas of two hosts train on h0 to h5."""

    owner = "us"

    def __init__(self, spares=("s0", "s1"), **status):
        self.nodes, self.pods, self.rows, self.hosted = {}, {}, {}, {}
        for place, host in enumerate([*(f"h{number}" for number in range(6)), *spares]):
            self.node(host)
            self.pod(host)
            where = ("holding", place, (place // 2,)) if place < 6 else ("spare", None, ())
            self.rows[host] = HostRow(host, *where, doing="", strikes=0, reason="")
        self.make_job()
        empty = {each.name: () for each in msgspec.structs.fields(Status) if each.required}
        usual = {"job": self.job.title, "condition": "training", "elastic": True}
        self.status = Status(**empty | usual | {"ready_spares": spares} | status)

    def make_job(self, annotations=None, **spec):
        metadata = {"name": "r-1", "uid": "job", "annotations": annotations or {}}
        spec["template"] = {"spec": {"tolerations": TOLERATIONS}}
        self.job = msgspec.convert({"metadata": metadata, "spec": spec}, objects.Job)

    def node(self, name, by=None, xid="False", why="", **spec):
        metadata = {"name": name, "annotations": {CORDONED_BY: by, CORDONED_FOR: why} if by else {}}
        status = {"conditions": [{"type": "GpuXidError", "status": xid}]}
        body = {"metadata": metadata, "spec": spec, "status": status}
        self.nodes[name] = msgspec.convert(body, objects.Node)

    def pod(self, node, left_s=None, uid="1", ready="True", job="job"):
        metadata = {"name": node, "uid": uid, "labels": {"batch.kubernetes.io/controller-uid": job}}
        if left_s is not None:
            end = NOW + timedelta(seconds=left_s)
            metadata |= {"deletionTimestamp": end, "deletionGracePeriodSeconds": 600}
        status = {"phase": "Running", "conditions": [{"type": "Ready", "status": ready}]}
        body = {"metadata": metadata, "spec": {"nodeName": node}, "status": status}
        self.pods[node] = msgspec.convert(body, objects.Pod)

    def set_aside(self, host, standing, *evictions):
        against = tuple(Against("eviction", text, 0) for text in evictions)
        self.rows[host] = replace(self.rows[host], standing=standing, against=against)
        self.status = replace(self.status, aside=(*self.status.aside, self.rows[host]))

    @property
    def picture(self):
        return Picture(
            SETTINGS,
            self.owner,
            self.nodes,
            self.pods,
            self.job,
            self.status,
            self.rows,
            self.hosted,
            NOW,
        )

    def changes(self):
        return list(map(brief, policy.changes(self.picture)))


def brief(change):
    match change:
        case Ask(verb, fields):
            return " ".join([verb, *fields.get("hosts", ()), *["now"] * fields.get("now", False)])
        case Patch(of, spec, annotations):
            return of.metadata.name, spec or annotations
        case Delete(pod):
            return f"delete {pod.metadata.name}"
    return "wait"


def taint(key, effect="NoSchedule", value=""):
    return {"taints": [{"key": key, "effect": effect, "value": value}]}


@pytest.mark.parametrize(
    ("node", "closes"),
    [
        ({}, False),
        ({"unschedulable": True}, True),
        (taint("repair"), True),
        (taint("repair", "PreferNoSchedule"), False),
        (taint("gpu", value="h200"), False),
        (taint("team", value="a"), False),
        (taint("team", value="b"), True),
        (taint("soon", "NoExecute"), True),
        (taint("node.kubernetes.io/unreachable"), False),
        (taint("node.kubernetes.io/out-of-service", "NoExecute"), True),
    ],
)
def test_what_closes_a_node(node, closes):
    (world := World()).node("h0", **node)
    assert world.changes() == ["evict h0"] * closes


def test_a_condition_is_cordoned_for_as_long_as_it_lasts_but_only_where_the_job_is():
    world = World()
    world.node("h0", xid="True")
    world.node("elsewhere", xid="True")
    assert world.changes() == ["evict h0", ("h0", {"unschedulable": True})]
    world.set_aside("h0", "evicted", "Kubernetes: its node has the condition GpuXidError=True")
    world.node("h0", by="us", xid="True", unschedulable=True)
    assert world.changes() == []
    world.node("h0", by="us", unschedulable=True)
    assert world.changes() == ["release h0", ("h0", {"unschedulable": None})]


def test_cordons_move_only_as_many_hosts_as_open_spares_allow():
    world = World()
    for host in ("h0", "h1", "h2"):
        world.node(host, unschedulable=True)
    assert world.changes() == ["evict h0 h1", "wait"]
    for host in ("h0", "h1"):
        world.set_aside(host, "evicted", CORDONED)
    assert world.changes() == ["wait"]


def test_a_closed_spare_is_evicted_before_its_pod_is_deleted():
    world = World(spares=("s0",))
    world.node("h0", unschedulable=True)
    world.node("s0", unschedulable=True)
    assert world.changes() == ["evict s0", "wait"] and not world.picture.is_free("s0")
    world.set_aside("s0", "evicted", CORDONED)
    assert world.changes() == ["wait", "delete s0"]


@pytest.mark.parametrize(("left_s", "change"), [(301, "wait"), (300, "evict h0")])
def test_a_deleted_pod_waits_half_its_grace_for_spares(left_s, change):
    (world := World(spares=())).pod("h0", left_s)
    assert world.changes() == [change]


def test_a_pod_that_is_deleted_with_no_grace_is_gone():
    (world := World()).pod("h0", left_s=0)
    metadata = replace(world.pods["h0"].metadata, deletion_grace_period_seconds=0)
    world.pods = policy.by_node(world.pods | {"h0": replace(world.pods["h0"], metadata=metadata)})
    assert world.changes() == ["evict h0 now"]


def test_a_pod_that_was_replaced_between_two_looks_has_lost_its_ranks():
    world = World()
    world.hosted = world.picture.hosting
    world.pod("h0", uid="2", ready="False")
    del world.pods["h2"]
    assert world.changes() == ["evict h0 h2 now"]
    for host in ("h0", "h2"):
        world.set_aside(host, "evicted", GONE)
    world.status = replace(world.status, parked=(0, 1))
    assert world.changes() == []
    world.pod("h0", uid="2")
    assert world.changes() == ["release h0"]


@pytest.mark.parametrize("kind", [{"elastic": False}, {"observe_only": True}])
def test_a_job_that_allows_no_restart_is_never_restarted(kind):
    world = World(**kind)
    world.node("h0", unschedulable=True)
    del world.pods["h2"]
    assert world.changes() == []
    world.pod("h1", left_s=1)
    assert world.changes() == ([] if "observe_only" in kind else [("r-1", {INTERRUPTED: "true"})])
    world.make_job({INTERRUPTED: "true"} if "elastic" in kind else None)
    assert world.changes() == ([] if "observe_only" in kind else ["stop"])
    stopped = changed(world.picture, status=replace(world.status, condition="ended"))
    assert "start" not in map(brief, policy.changes(stopped))
    world.make_job()
    world.status = replace(world.status, condition="ended", ended="terminated")
    assert world.picture.exit_status == 1 and "start" not in world.changes()


def test_a_script_that_resumes_is_restarted_for_a_deleted_pod_and_not_for_a_cordon():
    world = World(elastic=False)
    world.node("h0", unschedulable=True)
    world.pod("h2", left_s=599)
    settings = replace(SETTINGS, job={"policy": {"max_full_restarts": 3}})
    found = policy.changes(changed(world.picture, settings=settings))
    assert list(map(brief, found)) == ["evict h2", "wait"]


def test_an_operators_eviction_is_not_ours_to_lift():
    (world := World()).set_aside("s0", "evicted", "a new fan", CORDONED)
    assert policy.changes(world.picture) == [
        Ask("release", {"hosts": ("s0",), "eviction": CORDONED})
    ]


@pytest.mark.parametrize("by", [None, "another release", "us"])
def test_a_release_undoes_only_our_own_cordon(by):
    world = World()
    del world.pods["s0"]
    world.set_aside("s0", "quarantined")
    assert world.changes() == [("s0", {"unschedulable": True})]
    world.node("s0", by, unschedulable=True)
    assert world.changes() == []
    del world.rows["s0"]
    assert world.changes() == [("s0", {"unschedulable": None})] * (by == "us")


@pytest.mark.parametrize("standing", ["suspect", "absent", "held", "evicted"])
def test_no_other_standing_cordons(standing):
    (world := World()).set_aside("s0", standing)
    assert world.changes() == []


def test_the_pods_are_the_pool():
    world = World()
    del world.pods["s0"]
    world.pod("new")
    world.pod("unready", ready="False")
    world.pod("earlier", job="an earlier run")
    assert world.changes() == ["remove-spares s0", "spares new"]


@pytest.mark.parametrize("has_left", [True, False])
def test_a_fenced_host_with_a_pod_comes_to_be_diagnosed(has_left):
    world, hosts = World(), Hosts()
    world.set_aside("s0", "suspect")

    def record(each):
        hosts.apply(each, SimpleNamespace(wall_ns=0, request_id="", actor=""), 1)
        hosts.settle((), 0)
        state = hosts.state_of("s0", has_place=False, has_trained=False)
        awaits = hosts.diagnoses.wanted("s0") is not None
        world.rows["s0"] = replace(world.rows["s0"], state=state, awaits_diagnosis=awaits)

    record(records.RemoveSpares(("s0",)) if has_left else records.AddSpares(("s0",)))
    record(records.QueueDiagnosis(("s0",), "its agent was away at its release", fenced=True))
    assert world.changes() == ["spares s0"] * has_left
    record(records.AddSpares(("s0",)))
    assert world.changes() == [] and world.rows["s0"].awaits_diagnosis


def test_the_job_starts_on_sound_hosts_once_there_are_enough():
    world = World(condition="ended", job="an earlier run")
    world.set_aside("h0", "suspect")
    world.pod("h1", ready="False")
    (start,) = policy.changes(world.picture)
    assert start.fields["job"]["hosts"] == ["h2", "h3", "h4", "h5"]
    assert start.fields["job"]["spares"] == ["s0", "s1"]  # which its standby takes
    world.pod("h2", ready="False")
    assert world.changes() == ["wait"] and world.picture.exit_status is None


@pytest.mark.parametrize(
    ("ended", "status", "changes"),
    [
        ("finished", 0, []),
        ("stopped", 0, []),
        ("failed", 1, [("r-1", {"backoffLimit": 0})]),
        ("terminated", None, ["start"]),
    ],
)
def test_the_pods_end_as_the_job_did(ended, status, changes):
    world = World(condition="ended", ended=ended)
    assert (world.picture.exit_status, world.changes()) == (status, changes)


def test_a_job_that_loses_most_pods_saves_and_starts_again():
    world = World()
    for host in ("h0", "h1", "h2", "h3"):
        world.pod(host, left_s=1)
    assert world.changes() == [("r-1", {INTERRUPTED: "true"})]
    world.make_job({INTERRUPTED: "true"})
    assert world.changes() == ["stop"] and not world.picture.is_free("h0")
    for host in ("h0", "h1", "h2", "h3"):
        world.pod(host)
    world.status = replace(world.status, condition="ended", ended="stopped")
    assert world.changes() == ["start"]
    world.status = replace(world.status, condition="starting", ended="")
    assert world.changes() == [("r-1", {INTERRUPTED: None})]


def test_a_deleted_pod_stops_a_job_that_allows_no_restart_before_it_leaves():
    (world := World(elastic=False)).pod("h1", left_s=599)
    assert world.changes() == [("r-1", {INTERRUPTED: "true"})]
    world.make_job({INTERRUPTED: "true"})
    assert world.changes() == ["stop"] and not world.picture.may_leave("h1")
    world.status = replace(world.status, condition="ended", ended="stopped")
    assert world.picture.may_leave("h1") and world.picture.exit_status == 1


def test_but_a_spares_pod_does_not_and_nothing_stops_a_job_that_is_only_watched():
    (world := World(elastic=False)).pod("s0", left_s=599)
    assert world.changes() == ["evict s0"]
    (world := World(observe_only=True)).pod("h1", left_s=1)
    assert not world.picture.is_interrupted and world.picture.may_leave("h1")


@open_bug("no request tells of a deletion without acting on the job")
def test_the_coordinators_hear_of_a_deletion_in_a_job_that_is_only_watched():
    (world := World(observe_only=True)).pod("h1", left_s=599)
    assert any(isinstance(each, Ask) for each in policy.changes(world.picture))


def test_a_job_stops_before_the_grace_of_a_pod_ends_whose_eviction_is_refused():
    def once_refused():
        return list(map(brief, policy.changes(changed(world.picture, refused={"h0"}))))

    (world := World(spares=())).pod("h0", left_s=151)
    assert once_refused() == ["evict h0"]
    world.pod("h0", left_s=150)
    assert once_refused() == [("r-1", {INTERRUPTED: "true"})]
    world.set_aside("h0", "evicted", "Kubernetes: its pod is being deleted")
    assert once_refused() == []


@pytest.mark.parametrize("spares", [(), ("s0", "s1")])
def test_a_pod_that_is_first_seen_late_in_its_grace_is_evicted_and_stops_nothing(spares):
    (world := World(spares)).pod("h0", left_s=1)
    assert world.changes() == ["evict h0"]


def test_a_host_that_the_breaker_holds_is_not_cordoned():
    record = Against("record", "Xid 79", 0)
    world = World()
    world.rows["s0"] = replace(world.rows["s0"], standing="held", against=(record,))
    assert world.changes() == []


def test_a_cordon_for_a_condition_comes_to_say_that_its_host_is_quarantined():
    (world := World()).set_aside("s0", "quarantined")
    del world.pods["s0"]
    world.node("s0", by="us", why="the condition GpuXidError=True", unschedulable=True)
    marks = [each.annotations[CORDONED_FOR] for each in policy.changes(world.picture)]
    assert marks == ["a quarantine: "]
    world.node("s0", by="us", why=marks[0], unschedulable=True)
    assert world.changes() == []


@pytest.mark.parametrize("condition", ["held", "stalled"])
def test_a_quarantined_holders_pod_makes_way_once_the_job_waits_for_a_spare(condition):
    (world := World(spares=(), condition=condition)).set_aside("h0", "quarantined")
    world.node("h0", by="us", unschedulable=True)
    assert world.changes() == ["delete h0"] * (condition == "held")
    world.pod("h0", left_s=1)
    assert condition != "held" or (world.changes() == [] and world.picture.may_leave("h0"))


def test_a_condition_is_cordoned_before_the_first_job_and_no_old_fault_is_released():
    (world := World(spares=(), condition="waiting", job="")).rows.clear()
    world.node("h0", xid="True")
    world.node("old", by="us", why="a quarantine: Xid 79", unschedulable=True)
    assert world.changes() == ["wait", ("h0", {"unschedulable": True})]


@pytest.mark.parametrize("observes", [False, True])
def test_a_host_whose_fault_was_only_observed_gets_no_place_in_the_next_run(observes):
    world = World(spares=(), condition="ended", job="an earlier run", observe_only=True)
    world.rows["h0"] = replace(world.rows["h0"], against=(Against("record", "Xid 79", 0),))
    settings = replace(SETTINGS, job={"policy": {"observe_only": observes}})
    found = policy.changes(changed(world.picture, settings=settings))
    assert list(map(brief, found)) == ["wait"] + [("h0", {"unschedulable": True})] * (not observes)


@pytest.mark.parametrize("is_known", [True, False])
def test_a_new_install_takes_over_the_cordon_of_a_quarantine_that_its_ledger_has(is_known):
    (world := World()).owner = "n/r/new"
    del world.pods["s0"], world.pods["s1"], world.rows["s1"]
    world.set_aside("s0", "quarantined") if is_known else world.rows.pop("s0")
    world.node("s0", by="n/r/old", why="a quarantine: Xid 79", unschedulable=True)
    world.node("s1", by="n/other/old", unschedulable=True)
    marks = [each.annotations[CORDONED_BY] for each in policy.changes(world.picture)]
    assert marks == ["n/r/new"] * is_known


@pytest.mark.parametrize("actor", ["ana", policy.ACTOR])
def test_only_a_spare_that_the_controller_removed_comes_back_with_its_pod(actor):
    del (world := World(removed={"s0": actor})).rows["s0"]
    assert world.changes() == ["spares s0"] * (actor == policy.ACTOR)


@pytest.mark.parametrize(("condition", "left_s"), [("ended", 0), ("ended", 1), ("training", 0)])
def test_a_pod_on_a_lost_node_is_deleted_by_force_after_the_job_and_its_grace(condition, left_s):
    world = World(condition=condition, ended="stopped" * (condition == "ended"))
    ready = objects.NodeStatus(conditions=(objects.Condition(type="Ready", status="True"),))
    world.nodes["s1"] = replace(world.nodes["s1"], status=ready)
    world.pod("s0", left_s)
    world.pod("s1", left_s)
    forced = [each for each in policy.changes(world.picture) if isinstance(each, Delete)]
    assert forced == [Delete(world.pods["s0"], True)] * (condition == "ended" and not left_s)


def test_a_toleration_that_admission_gave_the_pods_counts():
    (world := World()).node("h0", **taint("amd.com/gpu"))
    added = (objects.Toleration(key="amd.com/gpu", operator="Exists"),)
    spec = replace(world.pods["h0"].spec, tolerations=added)
    world.pods["h0"] = replace(world.pods["h0"], spec=spec)
    assert world.changes() == []
