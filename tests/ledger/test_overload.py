"""Coordinators that are short of CPU, or have slow disks, still decide, and `status` names them."""

import math

import pytest

from firstfault.ledger.messages import PeerPing
from tests.ledger.cluster import Cluster, settled
from tests.ledger.test_excusals import LONG_S, quorum


def starve(cluster: Cluster, turn_s: float, names=None) -> None:
    """Each reads its sockets and timers only once in a turn."""
    phases_s = {name: cluster.random.random() * turn_s for name in names or cluster.names}
    carry_out = cluster.carry_out

    def until_turn_s(name: str, at_s: float) -> float:
        return (phases_s[name] - at_s) % turn_s if name in phases_s else 0.0

    def put_off_timers(name: str, effects: list) -> None:
        carry_out(name, effects)
        node = cluster.nodes[name]
        node.wake_at += until_turn_s(name, node.wake_at)

    cluster.carry_out = put_off_timers
    cluster.sync_s = lambda name: until_turn_s(name, cluster.now_s) + 1e-6  # just after the timers
    cluster.delay_s = lambda sender, to, body: cluster.sync_s(to)


@pytest.mark.parametrize("size", [3, 5])
@pytest.mark.parametrize("turn_s", [0.6, 1.0, 1.5, 2.5, 5, 15])
def test_rivals_decide_a_slot_within_fifteen_turns(size, turn_s):
    for seed in range(6):
        cluster = settled(size, seed)
        starve(cluster, turn_s)
        cluster.run(15)
        for name in cluster.names:
            cluster.want(name, name.encode())
        assert cluster.run(15 * turn_s, lambda cluster=cluster: cluster.decided)


@pytest.mark.parametrize("turn_s", [2.5, 8])
@pytest.mark.parametrize("asked", ["c0", "c1"])
def test_a_bare_majority_with_one_starved_member_decides_and_names_it(turn_s, asked):
    cluster = settled(3)
    cluster.crash("c2")
    starve(cluster, turn_s, ["c1"])
    assert cluster.commit(asked, b"a", within_s=15 * turn_s)
    cluster.run(5 * turn_s)
    assert " s to answer c0" in quorum(cluster, "c0").members[1].slowness
    assert "c1 takes" in quorum(cluster, "c0").warning
    assert cluster.run(15 * turn_s, lambda: quorum(cluster, "c0").excused == "c2")


def test_one_pause_does_not_make_a_dead_peer_count_for_longer():
    cluster = settled(3)
    cluster.run(3)
    cluster.pause("c1", 30)
    cluster.run(30.1)
    cluster.crash("c1", "c2")
    cluster.run(2.1)
    assert not quorum(cluster, "c0").has_quorum


@pytest.mark.parametrize("write_s", [5.5, 30])
@pytest.mark.parametrize("slow", [["c0"], ["c1"], ["c0", "c1"]])
def test_a_slow_disk_that_every_vote_needs_costs_only_time_and_is_named(write_s, slow):
    cluster = settled(3)
    cluster.crash("c2")
    cluster.run(LONG_S)
    cluster.sync_s = lambda name: write_s if name in slow else 0.002
    cluster.want("c0", b"a")
    cluster.want("c1", b"b")
    assert cluster.run(10 * write_s, lambda: len(cluster.decided) == 2)
    for name in slow:
        assert f"{name} takes {write_s:.1f} s to write" in quorum(cluster, "c0").warning
    cluster.sync_s = lambda name: 0.002
    cluster.run(200)
    assert not quorum(cluster, "c0").warning


def test_rivals_that_do_not_hear_each_other_finish_on_very_slow_disks():
    cluster = settled(3)
    cluster.sync_s = lambda name: 12
    cluster.cut = {("c0", "c2"), ("c2", "c0")}
    cluster.want("c0", b"a")
    cluster.want("c2", b"b")
    assert cluster.run(30 * 12, lambda: len(cluster.decided) == 2)


def test_a_slow_disk_that_no_vote_needs_is_named_but_needs_nobody():
    cluster = settled(3)
    cluster.sync_s = lambda name: 6 if name == "c2" else 0.002
    assert cluster.commit("c0", b"a", within_s=0.1)
    cluster.run(20)
    assert quorum(cluster, "c0").members[2].slowness and not quorum(cluster, "c0").warning


def test_a_disk_that_never_answers_is_no_vote():
    cluster = settled(3)
    cluster.crash("c2")
    cluster.sync_s = lambda name: math.inf if name == "c1" else 0.002
    assert not cluster.commit("c0", b"a", within_s=6)
    assert "c1 has waited over 5 s for its disk" in quorum(cluster, "c0").waiting_for


@pytest.mark.parametrize(("size", "slow"), [(3, "c0"), (5, "c4")])
def test_a_slow_member_that_no_vote_needs_delays_no_takeover(size, slow):
    cluster = settled(size)
    cluster.delay_s = lambda sender, to, body: 4 if slow in (sender, to) else 0.001
    cluster.run(60)
    cluster.crash(*{slow} - {"c0"})
    cluster.want("c0", b"a")
    assert cluster.run(10, lambda: cluster.nodes["c1"].member.memory.votes)
    cluster.crash("c0")
    cluster.drop_in_flight()
    assert cluster.commit("c1", b"b", within_s=0.25)


def test_an_echo_from_before_a_reboot_does_not_silence_its_peer():
    cluster = settled(3)
    member = cluster.nodes["c1"].member
    member.send(("c0",), PeerPing(True, echoes={"c0": 604_800.0}))
    cluster.carry_out("c1", member.take_effects())
    cluster.run(1)
    cluster.crash("c2")
    assert cluster.run(5, lambda: quorum(cluster, "c1").excused == "c2")
