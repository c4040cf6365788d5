"""Coordinators so short of CPU that each reads its sockets and timers only once in a turn."""

import pytest

from tests.ledger.cluster import Cluster, settled

TAKEN_FOR_DOWN = pytest.mark.xfail(
    strict=True, raises=AssertionError, reason="a peer that is unheard for 2 s counts as down"
)


def starve(cluster: Cluster, turn_s: float) -> None:
    phases_s = {name: cluster.random.random() * turn_s for name in cluster.names}
    carry_out = cluster.carry_out

    def until_turn_s(name: str, at_s: float) -> float:
        return (phases_s[name] - at_s) % turn_s

    def put_off_timers(name: str, effects: list) -> None:
        carry_out(name, effects)
        node = cluster.nodes[name]
        node.wake_at += until_turn_s(name, node.wake_at)

    cluster.carry_out = put_off_timers
    cluster.sync_s = lambda name: until_turn_s(name, cluster.now_s) + 1e-6  # just after the timers
    cluster.delay_s = lambda sender, to, body: cluster.sync_s(to)


@pytest.mark.parametrize("size", [3, 5])
@pytest.mark.parametrize("turn_s", [0.6, 1.0, 1.5, pytest.param(2.5, marks=TAKEN_FOR_DOWN)])
def test_rivals_decide_a_slot_within_fifteen_turns(size, turn_s):
    for seed in range(6):
        cluster = settled(size, seed)
        starve(cluster, turn_s)
        cluster.run(15)
        for name in cluster.names:
            cluster.want(name, name.encode())
        assert cluster.run(15 * turn_s, lambda cluster=cluster: cluster.decided)
