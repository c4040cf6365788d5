"""A majority that is up decides, wherever that can be safe."""

import pytest

from firstfault.ledger.core import EXCUSE_AFTER_S
from tests.ledger.cluster import settled

LONG_S = EXCUSE_AFTER_S + 2


def quorum(cluster, name):
    return cluster.nodes[name].quorum(cluster.now)


@pytest.mark.parametrize(("size", "lost"), [(3, ["c2"]), (3, ["c0"]), (5, ["c0", "c3"])])
def test_a_bare_majority_restarts_in_turn_on_empty_disks(size, lost):
    cluster = settled(size)
    assert cluster.commit("c1", b"before")
    cluster.crash(*lost)
    cluster.run(LONG_S)
    for name in [*cluster.nodes] * 2:
        cluster.crash(name)
        cluster.disks[name] = []
        cluster.run(2)
        cluster.start(name)
        assert cluster.commit(name, b"after %d" % len(cluster.decided))
        assert cluster.nodes[name].chosen[0] == b"before"
    for name in lost:
        cluster.start(name)
        assert cluster.commit(name, name.encode())
    assert not quorum(cluster, "c1").excused


def test_nobody_is_excused_while_there_is_a_member_to_spare():
    cluster = settled(5)
    cluster.crash("c4")
    cluster.run(LONG_S)
    assert not quorum(cluster, "c0").excused


def test_nobody_is_excused_whom_a_peer_still_hears():
    cluster = settled(3)
    cluster.cut = {("c0", "c2"), ("c2", "c0")}
    cluster.run(LONG_S)
    assert [quorum(cluster, name).excused for name in cluster.names] == ["", "", ""]


def test_a_restart_before_the_excusal_waits_and_says_for_whom():
    cluster = settled(3)
    cluster.crash("c2", "c0")
    cluster.start("c0")
    assert not cluster.commit("c1", b"waits", within_s=30)
    assert "c2 cannot be reached" in quorum(cluster, "c1").waiting_for
    assert quorum(cluster, "c1").needs_recover


def test_an_excused_member_that_was_only_cut_off_catches_up_before_it_votes():
    cluster = settled(3)
    cluster.cut = {link for name in ("c0", "c1") for link in [(name, "c2"), ("c2", name)]}
    cluster.run(LONG_S)
    assert quorum(cluster, "c0").excused == "c2"
    cluster.cut = {("c0", "c2"), ("c2", "c0"), ("c0", "c1"), ("c1", "c0")}
    assert not cluster.commit("c1", b"the price")
    cluster.cut = set()
    assert cluster.commit("c2", b"all three")


@pytest.mark.parametrize("lost", [("c0", "c1"), ("c0", "c4"), ("c2", "c3")])
@pytest.mark.parametrize("into_ms", range(0, 10, 2))
def test_two_that_die_during_a_proposal_never_hold_up_the_rest(lost, into_ms):
    """Neither then, nor as one is excused, nor as they return and catch up."""
    cluster = settled(5)
    cluster.want("c0", b"under way")
    cluster.run(into_ms / 1000)
    cluster.crash(*lost)
    proposer, back_s = next(iter(cluster.nodes)), cluster.now_s + EXCUSE_AFTER_S + 1
    while cluster.now_s < back_s + 1:
        if cluster.now_s >= back_s and lost[0] not in cluster.nodes:
            assert quorum(cluster, proposer).excused in lost
            for name in lost:
                cluster.start(name)
        assert cluster.commit(proposer, b"at %f" % cluster.now_s, within_s=0.25)
        cluster.run(0.05)
    assert {each.state for each in quorum(cluster, proposer).members} == {"voting"}
