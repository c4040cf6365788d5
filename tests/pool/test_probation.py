"""Only a fault quarantines at once. An origin is tested, and only a second that counts does."""

import pytest
from msgspec.structs import replace

from firstfault import records
from firstfault.pool.lifecycle import MOVES, HostState
from tests.pool.ledgers import diagnose, refill, to_be_drained
from tests.recovery.test_planner import Cluster, verdict

DAY_NS = 86_400 * 10**9
HANG = verdict("h3", trouble="stuck")


def either(*hosts, trouble="stuck"):
    return verdict(*hosts, outcome="ambiguous", trouble=trouble)


def back_after(first, **outcomes):
    cluster = Cluster(spares=0)
    cluster.fail(first)
    diagnose(cluster, **dict.fromkeys(first.hosts, "passed") | outcomes)
    cluster.apply(records.AddSpares(("new",) if outcomes else ()))
    refill(cluster)
    return cluster


def test_a_host_goes_through_its_states_in_order():
    cluster, seen = Cluster(spares=0), []
    for step in (
        lambda: cluster.apply(records.AddSpares(("new",))),
        lambda: cluster.fail(HANG),
        cluster.heal,
        lambda: cluster.fail(verdict("new", trouble="stuck")),
        lambda: cluster.apply(records.Diagnose(("new",))),
    ):
        step()
        seen.append(cluster.state.host_state("new"))
    assert seen == ["spare", "reserved", "active", "fenced", "diagnosing"]
    assert set(MOVES) == set(HostState)


@pytest.mark.parametrize(
    ("outcome", "state", "drained"),
    [
        ("passed", "probation", []),
        ("failed", "quarantined", ["h3"]),
        ("inconclusive", "fenced", []),
    ],
)
def test_an_origin_is_drained_only_if_it_fails(outcome, state, drained):
    cluster = Cluster(spares=2)
    cluster.fail(HANG)
    cluster.heal()
    assert (cluster.state.host_state("h3"), to_be_drained(cluster)) == ("fenced", [])
    diagnose(cluster, h3=outcome)
    assert (cluster.state.host_state("h3"), to_be_drained(cluster)) == (state, drained)
    assert list(cluster.state.hosts.diagnoses.queue) == (["h3"] if state == "fenced" else [])


@pytest.mark.parametrize(("days", "state"), [(6, "quarantined"), (8, "fenced")])
def test_a_second_origin_within_a_week_quarantines(days, state):
    cluster = back_after(HANG)
    cluster.wall_ns += days * DAY_NS
    cluster.fail(HANG)
    assert cluster.state.host_state("h3") == state


@pytest.mark.parametrize(
    "explained",
    [
        replace(verdict("h3", trouble="absent"), switches=("rack0",)),
        verdict("h2", "h3", trouble="absent"),
        either("h2", "h3", trouble="cut"),
    ],
    ids=["a switch", "a shared outage", "a path"],
)
@pytest.mark.parametrize("is_first", [True, False])
def test_an_origin_that_something_else_explains_does_not_count(explained, is_first):
    first, second = (explained, HANG) if is_first else (HANG, explained)
    cluster = back_after(first)
    cluster.fail(second)
    assert cluster.state.host_state("h3") == "fenced"


def test_nor_does_one_that_cost_no_plan():
    cluster = Cluster(spares=1)
    idle = verdict("spare0", trouble="stuck")
    cluster.apply(records.Ruling(idle, b"", closings=cluster.planner({1: idle}).closings()))
    diagnose(cluster, spare0="passed")
    cluster.fail(verdict("h3"))
    cluster.fail(idle)
    assert cluster.state.host_state("spare0") == "fenced"


@pytest.mark.parametrize(
    ("second", "outcomes", "quarantined"),
    [(("h3", "h5"), {}, []), (("h2", "h3"), {}, []), (("h3", "h5"), {"h2": "failed"}, ["h2"])],
    ids=["the one in common", "the same two", "the first was the other's"],
)
def test_two_ambiguous_origins_quarantine_only_a_host_that_fails(second, outcomes, quarantined):
    cluster = back_after(either("h2", "h3"), **outcomes)
    cluster.fail(either(*second))
    diagnose(cluster, **dict.fromkeys(second, "passed"))
    assert "h3" not in to_be_drained(cluster)
    assert [host for host, why in cluster.state.aside.items() if not why.returns] == quarantined


def test_a_pass_does_not_lift_what_came_after_its_diagnosis_began():
    cluster = Cluster(spares=1)
    cluster.apply(records.Diagnose(("spare0",)))
    cluster.apply(records.QueueDiagnosis(("spare0",), "a doubt", fenced=True))
    passed = {"spare0": records.Conclusion("passed", "")}
    cluster.apply(records.Diagnosed(1, passed))
    assert cluster.state.host_state("spare0") == "fenced"


def test_a_pass_lifts_no_quarantine():
    cluster = Cluster(spares=2)
    cluster.fail(verdict("h3"))
    diagnose(cluster, h3="passed")
    assert cluster.state.host_state("h3") == "quarantined"


def test_suspects_do_not_trip_the_breaker():
    cluster = Cluster(spares=12, pp=1, dp=8)
    for n in range(6):
        cluster.fail(verdict(f"h{n}", trouble="stuck"))
        cluster.heal()
    cluster.fail(verdict("h6"))
    assert [why.standing for why in cluster.state.aside.values()] == [
        *["suspect"] * 6,
        "quarantined",
    ]


def test_a_suspect_that_logs_a_fatal_record_awaits_no_test():
    cluster = Cluster(spares=2)
    cluster.fail(HANG)
    cluster.apply(records.SetAside({"h3": records.Aside("quarantined", "Xid 79")}))
    assert cluster.state.hosts.diagnoses.wanted("h3") is None
