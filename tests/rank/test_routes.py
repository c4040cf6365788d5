"""The tree over replicas spans every view, and barely changes between views."""

from hypothesis import given
from hypothesis import strategies as st

from firstfault.job.topology import Topology
from firstfault.job.view import View
from firstfault.rank.routes import Routes
from tests.rank.network import make_job

REPLICAS = 300
TOPOLOGY = Topology(make_job(tp=1, pp=1, dp=REPLICAS, ranks_per_host=1))


def edges(missing):
    view = View(healing=tuple(sorted(missing)))
    routes = {rank: Routes(TOPOLOGY, view, rank).vote for rank in view.members(TOPOLOGY.job)}
    up = {(route.up[0][1], rank) for rank, route in routes.items() if route.up}
    assert up == {(rank, child) for rank, route in routes.items() for child in route.gather}
    return up


@given(st.sets(st.integers(0, 20)), st.sets(st.integers(0, REPLICAS - 1)))
def test_every_member_but_the_lowest_has_one_lower_parent(inner, others):
    members = sorted(set(range(REPLICAS)) - inner - others)
    tree = edges(inner | others)
    assert sorted(child for _, child in tree) == members[1:]
    assert all(parent < child for parent, child in tree)


def test_a_replica_that_leaves_costs_connections_only_to_its_own_children():
    whole = edges(set())
    assert edges({100}) < whole
    assert len(edges({0}) - whole) == 15
    assert len(edges({5}) - whole) == 16
