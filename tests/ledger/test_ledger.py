"""One test for each sentence of docs/ledger.md, in virtual time."""

import pytest

from firstfault.ledger import memory, messages
from firstfault.ledger.core import CannotRecover
from tests.ledger.cluster import Cluster, Contradiction, settled

SIZES = [1, 3, 5]


def isolate(cluster: Cluster, name: str) -> None:
    cluster.cut |= {pair for other in cluster.names for pair in ((name, other), (other, name))}


def has_sent(cluster: Cluster, name: str, kind: type) -> bool:
    return any(sender == name and isinstance(e.body, kind) for sender, _, e in cluster.sent)


def agree(cluster: Cluster, *values: bytes) -> bool:
    return cluster.run(5, lambda: all(list(n.chosen) == [*values] for n in cluster.nodes.values()))


@pytest.mark.parametrize("size", SIZES)
def test_every_member_learns_the_values_in_order(size):
    cluster = settled(size)
    assert cluster.commit("c0", b"a") and cluster.commit(cluster.names[-1], b"b")
    assert agree(cluster, b"a", b"b")


def test_rivals_each_get_a_slot_of_their_own():
    cluster = settled(5)
    for name in cluster.names:
        cluster.want(name, name.encode())
    cluster.run(2)
    assert sorted(cluster.decided) == [name.encode() for name in cluster.names]


@pytest.mark.parametrize("sync_s", [0.5, 2.0])
def test_rivals_finish_on_slow_disks_even_when_they_cannot_hear_each_other(sync_s):
    cluster = settled(3)
    cluster.sync_s = lambda name: sync_s
    cluster.cut = {("c0", "c2"), ("c2", "c0")}
    cluster.want("c0", b"a")
    cluster.want("c2", b"b")
    assert cluster.run(120, lambda: len(cluster.decided) == 2)


def test_a_value_crosses_each_link_and_reaches_each_disk_once():
    cluster, value = settled(5), bytes(2 << 20)
    cluster.sync_s = lambda name: 0.05
    assert cluster.commit("c0", value) and agree(cluster, value)
    cluster.run(3)
    assert cluster.sent_bytes < 4.1 * len(value)
    assert all(sum(map(len, disk)) < 1.1 * len(value) for disk in cluster.disks.values())


@pytest.mark.parametrize("dies_after_ms", range(0, 9))
def test_a_minority_that_dies_at_any_point_adds_under_a_quarter_second(dies_after_ms):
    cluster = settled(5)
    cluster.want("c0", b"first")
    cluster.run(dies_after_ms / 1000)
    cluster.crash("c0", "c1")
    assert cluster.commit("c2", b"second", within_s=0.2)


def test_a_value_that_its_dead_proposer_saw_chosen_is_finished_unasked():
    cluster = settled(3)
    cluster.want("c0", b"a")
    cluster.run(1, lambda: has_sent(cluster, "c0", messages.Accept))
    cluster.cut = {("c0", "c1"), ("c0", "c2")}
    assert cluster.run(1, lambda: cluster.decided)
    cluster.crash("c0")
    assert cluster.run(0.2, lambda: all(list(n.chosen) == [b"a"] for n in cluster.nodes.values()))


def test_a_member_that_is_heard_but_deaf_holds_nobody_up_for_long():
    cluster = settled(3)
    cluster.cut = {("c1", "c0"), ("c2", "c0")}
    cluster.want("c0", b"a")
    cluster.run(0.01)
    assert cluster.commit("c1", b"b")


def test_without_a_quorum_nothing_is_decided_until_it_returns():
    cluster = settled(3)
    isolate(cluster, "c0")
    assert not cluster.commit("c0", b"a")
    quorum = cluster.nodes["c0"].quorum(cluster.now)
    assert not quorum.has_quorum and not quorum.needs_recover
    assert "c1, c2 cannot be reached" in quorum.waiting_for
    cluster.cut.clear()
    assert agree(cluster, b"a")


DAMAGE = {
    "intact": lambda disk: disk,
    "torn": lambda disk: disk[:-1],
    "corrupt": lambda disk: disk[::2],
    "old": lambda disk: disk[: len(disk) // 3],
    "empty": lambda disk: [],
}


@pytest.mark.parametrize("damage", DAMAGE)
@pytest.mark.parametrize("together", [False, True])
@pytest.mark.parametrize("size", [3, 5])
def test_a_minority_of_damaged_disks_is_repaired(size, together, damage):
    cluster, values = settled(size), [b"a", b"b", b"c"]
    assert all(cluster.commit("c0", value) for value in values)
    damaged = cluster.names[: size // 2]
    restarted = cluster.names if together else damaged
    cluster.crash(*restarted)
    for name in restarted:
        if name in damaged:
            cluster.disks[name] = DAMAGE[damage](cluster.disks[name])
        cluster.start(name)
    assert cluster.commit("c0", b"d") and agree(cluster, *values, b"d")
    cluster.run(0.1)
    assert all(
        list(memory.MemberMemory(cluster.names, d).chosen) == cluster.decided
        for d in cluster.disks.values()
    )


def test_different_holes_in_every_log_are_filled_from_each_other():
    cluster, values = settled(3), [b"first", b"second", b"third"]
    assert all(cluster.commit("c0", value) for value in values)
    cluster.run(0.1)
    cluster.crash(*cluster.names)
    for name, value in zip(cluster.names, values, strict=True):
        cluster.disks[name] = [record for record in cluster.disks[name] if value not in record]
        cluster.start(name)
    assert agree(cluster, *values)


def roll_back_beside_an_absent_member() -> Cluster:
    """Only c0 and c1 hold "a". Then c0 dies, and c1 comes back without it."""
    cluster = settled(3)
    old_disk = list(cluster.disks["c1"])
    isolate(cluster, "c2")
    assert cluster.commit("c0", b"a")
    cluster.run(0.1)
    cluster.crash("c0", "c1")
    cluster.cut.clear()
    cluster.disks["c1"] = old_disk
    cluster.start("c1")
    return cluster


def test_an_old_disk_beside_an_absent_member_waits_and_says_why():
    cluster = roll_back_beside_an_absent_member()
    assert not cluster.commit("c2", b"b")
    quorum = cluster.nodes["c2"].quorum(cluster.now)
    assert quorum.needs_recover and quorum.risk and "firstfault recover" in quorum.waiting_for
    assert [member.state for member in quorum.members] == ["unreachable", "catching_up", "voting"]
    cluster.start("c0")
    assert agree(cluster, b"a", b"b")


@pytest.mark.parametrize("asked", ["c1", "c2"])
def test_recover_with_intact_disks_loses_nothing(asked):
    cluster = settled(3)
    isolate(cluster, "c2")
    assert cluster.commit("c0", b"a")
    cluster.crash("c0", "c1")
    cluster.cut.clear()
    cluster.start("c1")
    assert not cluster.commit("c2", b"b")
    cluster.carry_out(asked, cluster.nodes[asked].recover(cluster.now))
    assert agree(cluster, b"a", b"b")
    cluster.start("c0")
    assert agree(cluster, b"a", b"b")


def test_recover_over_an_old_disk_has_the_stated_risk_and_the_absentee_is_shut_out():
    cluster = roll_back_beside_an_absent_member()
    cluster.run(3)
    cluster.carry_out("c2", cluster.nodes["c2"].recover(cluster.now))
    with pytest.raises(Contradiction):
        cluster.commit("c2", b"b")

    cluster = roll_back_beside_an_absent_member()
    cluster.run(3)
    cluster.carry_out("c2", cluster.nodes["c2"].recover(cluster.now))
    cluster._check = lambda name, node: None
    assert cluster.commit("c2", b"b")
    cluster.start("c0")
    assert cluster.commit("c2", b"c") and not cluster.run(
        5, lambda: cluster.nodes["c0"].member.caught_up
    )
    assert "another history" in cluster.nodes["c2"].quorum(cluster.now).members[0].trouble
    cluster.crash("c0")
    cluster.disks["c0"] = []
    cluster.start("c0")
    assert agree(cluster, b"b", b"c")


def test_recover_is_refused_when_it_is_needless_or_a_minority_asks():
    cluster = settled(5)
    with pytest.raises(CannotRecover, match="nothing to recover"):
        cluster.nodes["c0"].recover(cluster.now)
    cluster.crash("c1", "c2", "c3", "c4")
    cluster.start("c1")
    cluster.run(3)
    with pytest.raises(CannotRecover, match="would not help"):
        cluster.nodes["c0"].recover(cluster.now)


def test_a_member_with_another_member_list_is_never_counted():
    cluster = settled(3)
    cluster.crash("c2")
    cluster.start("c2", members=("c1", "c2"))
    cluster.run(3)
    assert not cluster.nodes["c2"].member.caught_up
    assert "member list" in cluster.nodes["c1"].quorum(cluster.now).members[2].trouble


def test_three_members_become_five_by_a_restart_of_all():
    three = settled(3)
    isolate(three, "c2")
    assert three.commit("c0", b"a")
    five = Cluster(5)
    five.crash(*five.names)
    five.disks |= three.disks
    for name in five.names:
        five.start(name)
    assert five.commit("c4", b"b") and agree(five, b"a", b"b")


def test_a_full_disk_does_not_vote_and_resumes_without_catching_up_again():
    cluster = settled(3)
    cluster.crash("c2")
    cluster.full.add("c1")
    assert not cluster.commit("c0", b"a")
    assert not has_sent(cluster, "c1", messages.Promise)
    assert (
        "c1 cannot write to its disk (No space"
        in cluster.nodes["c0"].quorum(cluster.now).waiting_for
    )
    cluster.full.clear()
    assert agree(cluster, b"a")


def test_a_read_at_a_member_that_lags_waits_for_what_others_saw():
    cluster = settled(3)
    isolate(cluster, "c2")
    assert cluster.commit("c0", b"a")
    cluster.crash("c0")
    ticket, reader = cluster.read("c2"), cluster.nodes["c2"]
    assert not cluster.run(3, lambda: reader.member.is_fresh(ticket))
    cluster.cut.clear()
    assert cluster.run(3, lambda: reader.member.is_fresh(ticket))
    assert list(reader.chosen) == [b"a"]


def test_a_quiet_member_sends_two_pings_a_second_to_each_peer():
    cluster = settled(5)
    cluster.sent.clear()
    cluster.run(10)
    assert len(cluster.sent) == 5 * 4 * 20


def test_a_log_from_a_later_release_is_refused_by_name():
    with pytest.raises(ValueError, match="format 6"):
        memory.MemberMemory(["c0"], [b"\x06later"])
