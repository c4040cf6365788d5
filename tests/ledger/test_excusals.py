"""A majority that is up decides, wherever that can be safe."""

from contextlib import nullcontext

import pytest

from firstfault.ledger.member import Member
from firstfault.ledger.sightings import EXCUSE_AFTER_S
from tests.ledger import planted
from tests.ledger.cluster import Contradiction, settled
from tests.ledger.test_ledger import isolate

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


@pytest.mark.parametrize("into_ms", range(0, 500, 50))
def test_the_excusal_does_not_wait_for_the_next_ping(into_ms):
    cluster = settled(3)
    cluster.delay_s = lambda sender, to, body: 0.01 if sender == "c2" else 0.001
    cluster.run(1 + into_ms / 1000)
    cluster.crash("c2")
    cluster.run(EXCUSE_AFTER_S + 0.03)
    cluster.crash("c1")
    cluster.start("c1")
    assert cluster.commit("c0", b"a", within_s=5)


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


@pytest.mark.parametrize("second_wakes_s", [0, 0.003, 1, 3])
@pytest.mark.parametrize("dies_s", [7, 9.9, 10.002, 10.5])
def test_two_that_were_paused_together_decide_though_the_third_has_died(dies_s, second_wakes_s):
    """On waking, each reads pings in which the third still misses the other."""
    cluster = settled(3)
    cluster.pause("c0", 10)
    cluster.pause("c1", 10 + second_wakes_s)
    cluster.run(dies_s)
    cluster.crash("c2")
    assert cluster.commit("c1", b"a", within_s=15)


def test_an_answer_that_waited_out_a_pause_excuses_nobody():
    cluster = settled(3)
    cluster.pause("c1", 8)
    assert cluster.run(8, lambda: cluster.nodes["c0"].member.absence)
    cluster.pause("c0", 10)
    cluster.run(6)
    cluster.crash("c2")
    assert cluster.commit("c1", b"a", within_s=15)


def test_two_that_have_each_excused_the_other_say_so_and_can_be_recovered():
    cluster = settled(3)
    cluster.crash("c2")
    cluster.nodes["c0"].member.excuse("c1")
    cluster.nodes["c1"].member.excuse("c0")
    cluster.run(3)
    assert quorum(cluster, "c0").needs_recover
    cluster.carry_out("c0", cluster.nodes["c0"].recover(cluster.now))
    assert cluster.commit("c1", b"a")


@pytest.mark.parametrize("useless", ["c0", "c2"])
@pytest.mark.parametrize("why", ["hears nobody", "has another list"])
def test_a_member_that_is_heard_but_never_answers_keeps_nobody_from_restarting(useless, why):
    cluster = settled(3)
    if why == "hears nobody":
        cluster.cut = {(name, useless) for name in cluster.names}
    else:
        cluster.start(useless, members=(*cluster.names, "c3"))
    cluster.run(LONG_S)
    cluster.start("c1")
    assert cluster.commit("c1", b"a")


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


def were_down_together(cluster):
    cluster.crash(*cluster.names)
    cluster.start("c0")
    cluster.start("c1")
    return "c2"


def restarts_in_the_first_seconds(cluster):
    cluster.crash("c2")
    cluster.run(1)
    cluster.crash("c1")
    cluster.start("c1")
    return "c2"


def returns_as_another_is_lost(cluster):
    cluster.crash("c2")
    cluster.run(LONG_S)
    cluster.crash("c1")
    cluster.start("c2")
    return "c1"


@pytest.mark.parametrize("by_recover", [False, True])
@pytest.mark.parametrize(
    "events", [were_down_together, restarts_in_the_first_seconds, returns_as_another_is_lost]
)
def test_a_majority_that_could_fork_waits_and_says_for_whom_until_it_is_told(events, by_recover):
    """The next two tests show, for each, a run that looks the same and in which deciding forks."""
    absent = events(cluster := settled(3))
    assert not cluster.commit("c0", b"a", within_s=30)
    quorum = cluster.nodes["c0"].quorum(cluster.now)
    assert quorum.needs_recover and absent in quorum.waiting_for and "recover" in quorum.waiting_for
    if by_recover:
        cluster.carry_out("c0", cluster.nodes["c0"].recover(cluster.now))
    else:
        cluster.start(absent)
    assert cluster.run(5, lambda: cluster.decided == [b"a"])


def without_c2(member, restarted, has_an_old_disk):
    """c0 is cut off for a moment. In one run the others then decide, and c1's disk forgets it."""
    cluster = settled(3, member=member)
    isolate(cluster, "c0")
    old, end_s = list(cluster.disks["c1"]), cluster.now_s + 1
    if has_an_old_disk:
        assert cluster.commit("c2", b"a", within_s=1)
    cluster.run(end_s - cluster.now_s)
    cluster.crash("c2", *restarted)
    cluster.drop_in_flight()
    cluster.cut = set()
    if has_an_old_disk:
        cluster.disks["c1"] = old
    disks = [list(cluster.disks[name]) for name in ("c0", "c1")]
    for name in restarted:
        cluster.start(name)
    return cluster, disks


@pytest.mark.parametrize("restarted", [("c0", "c1"), ("c1",)])
@pytest.mark.parametrize("member", [Member, planted.TrustsItsDisk])
def test_a_sound_restart_and_one_that_would_fork_leave_the_same_disks(member, restarted):
    (sound, disks), (faulty, same) = (without_c2(member, restarted, old) for old in (False, True))
    assert disks == same
    assert sound.commit("c0", b"b", within_s=30) == (member is not Member)
    with pytest.raises(Contradiction) if member is not Member else nullcontext():
        assert not faulty.commit("c0", b"b", within_s=30)


@pytest.mark.parametrize("member", [Member, planted.ReturnsThroughOnePeer])
def test_letting_it_return_through_one_peer_would_fork_with_one_lost_disk(member):
    cluster = settled(3, member=member)
    cluster.crash("c2")
    cluster.run(LONG_S)
    isolate(cluster, "c1")
    cluster.start("c2")
    is_decided = cluster.commit("c0", b"a", within_s=1)
    cluster.crash("c0", "c2")
    cluster.drop_in_flight()
    cluster.cut, cluster.disks["c0"] = set(), []
    cluster.start("c0")
    with pytest.raises(Contradiction) if member is not Member else nullcontext():
        assert cluster.commit("c0", b"b") and not is_decided


@pytest.mark.parametrize("member", [Member, planted.CatchesUpFromAnyPeers])
def test_peers_that_have_not_caught_up_are_no_majority_to_catch_up_from(member):
    """Three of five decide, and two of those lose their disks while the third is away."""
    cluster = settled(5, member=member)
    for name in ("c3", "c4"):
        isolate(cluster, name)
    assert cluster.commit("c0", b"a")
    cluster.crash("c0", "c1", "c2")
    cluster.cut, cluster.disks["c1"], cluster.disks["c2"] = set(), [], []
    cluster.start("c1")
    cluster.start("c2")
    with pytest.raises(Contradiction) if member is not Member else nullcontext():
        assert not cluster.commit("c3", b"b")
