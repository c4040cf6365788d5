"""Hosts that keep dropping out together are not flaky. One that keeps dropping out alone is."""

import pytest

from firstfault.records import Lasted, Note, SitOut
from firstfault.recovery.laggards import SHARED
from firstfault.sim.checker.run import Run
from firstfault.sim.virtual.run import run
from tests.virtual.scenes import fault, scene
from tests.virtual.test_innocents import REAL

FLAPS, EVERY_S = 7, 9.13


def flaps(kind, hosts, job, for_s, count=FLAPS):
    everyone = [f"h{n}" for n in range(job["pp"] * job["dp"])] + ["spare0", "spare1"]
    targets = [hosts]
    if kind == "path_blackhole":  # only the training network, and no port goes down
        targets = [(near, far) for near in hosts for far in everyone if far not in hosts]
    elif kind == "switch_down":
        targets = [["rack2"]]
    return [
        fault(kind, *each, id=f"{n}-{'-'.join(each)}", at_s=2 + n * EVERY_S, for_s=for_s)
        for n in range(count)
        for each in targets
    ]


def play(kind, hosts, for_s=2.5, seed=1, **job):
    job = {"tp": 1, "pp": 2, "dp": 3, "ranks_per_host": 1, "hosts_per_rack": 2, "spares": 2} | job
    scenario = scene(
        *flaps(kind, hosts, job, for_s),
        job=job,
        timing=REAL | {"step_s": 0.5, "resync_s": 2.0},
        seed=seed,
        duration_s=4 + FLAPS * EVERY_S,
    )
    return Run(scenario, run(scenario))


def flaky(played):
    findings = (finding for each in played.judgements for finding in each.verdict.findings)
    return [host for each in findings if each.trouble == "flaky" for host in each.hosts]


@pytest.mark.parametrize(
    ("kind", "options"),
    [
        ("switch_down", {}),
        ("host_freeze", {}),
        ("path_blackhole", {"for_s": 4.0}),
        ("path_blackhole", {"for_s": 4.0, "dp": 12}),
        ("path_blackhole", {"elastic": False}),
    ],
    ids=["a switch", "frozen", "only training", "more than a panel", "an unchanged script"],
)
def test_a_rack_that_keeps_dropping_out_has_no_flaky_host(kind, options):
    played = play(kind, ["h4", "h5"], **options)
    made = [each.record for each in played.decisions]
    assert flaky(played) == []
    assert sum(isinstance(each, SitOut) for each in made) >= 4 * options.get("elastic", True)
    assert all(
        {"h4", "h5"} <= {*x.hosts} for x in made if isinstance(x, Note) and x.topic == SHARED
    )


@pytest.mark.parametrize(
    ("kind", "options"),
    [
        ("nic_down", {}),
        ("host_freeze", {}),
        ("path_blackhole", {"for_s": 4.0}),
        ("path_blackhole", {"elastic": False}),
    ],
)
def test_one_host_of_it_that_does_so_alone_is_named(kind, options):
    assert flaky(play(kind, ["h5"], **options)) == ["h5"]


@pytest.mark.parametrize("is_shared", [True, False])
def test_an_outage_is_known_to_be_shared_though_its_verdict_came_before_the_spare_was_missed(
    is_shared,
):
    """Its plan waits, and by then the spare's short outage is forgotten."""
    faults = [fault("host_freeze", "h1", at_s=5.0)]
    faults += [fault("host_freeze", "spare0", id="too", at_s=5.0, for_s=8)] * is_shared
    job = {"tp": 1, "pp": 1, "dp": 4, "elastic": False}
    scenario = scene(*faults, job=job, timing=REAL | {"step_s": 1.0}, duration_s=62)
    played = Run(scenario, run(scenario))
    (lasted,) = (each.record for each in played.decisions if isinstance(each.record, Lasted))
    assert played.judgements[0].verdict.provisional and not played.plans
    assert lasted.accompanied == ("h1",) * is_shared
    assert played.state.hosts.outages.latest["h1"].is_shared == is_shared
