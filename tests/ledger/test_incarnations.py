"""After a `recover`, whatever a returning member alone holds is kept, and never contradicts."""

from functools import partial
from itertools import count

import pytest

from firstfault.coordinator import superseded
from firstfault.coordinator.ledger_files import LEDGER_FILE, LedgerFiles
from firstfault.ledger import memory, messages
from firstfault.ledger.chosen import Trimming
from firstfault.ledger.member import Member
from firstfault.ledger.memory import Confirmed, Learned, MemberMemory, Orphan, Voted
from firstfault.ledger.messages import Ballot, Vote, Write
from tests.ledger.chaos import Chaos
from tests.ledger.cluster import (
    RECOVER,
    NoEvidence,
    change_to,
    is_recover,
    members_in,
    settled,
    values_in,
)
from tests.ledger.test_excusals import quorum
from tests.ledger.test_ledger import agree, has_sent, isolate
from tests.ledger.test_recover import recover


def rolled_back(first=(b"first",), has_learned=True, volume=0):
    """c1 decides "a" with c0, which dies. c1 is then rolled back, and recovered with c2."""
    cluster = settled(3, volume=volume)
    cluster._check = lambda name, node: None
    assert all(cluster.commit("c0", value) for value in first)
    cluster.run(1)
    snapshot = list(cluster.disks["c1"]), dict(cluster.volumes["c1"])
    isolate(cluster, "c2")
    assert cluster.commit("c1", b"a")
    cluster.run(1 if has_learned else 0)
    cluster.crash("c0", "c1")
    cluster.drop_in_flight()
    cluster.cut, (cluster.disks["c1"], cluster.volumes["c1"]) = set(), snapshot
    cluster.start("c1")
    recover(cluster, "c2")
    assert cluster.commit("c2", RECOVER)
    return cluster


@pytest.mark.parametrize("first", [(), (b"first",)])
@pytest.mark.parametrize(("later", "volume"), [(0, 0), (1, 0), (7, 2)])
def test_a_member_that_returns_with_a_lost_record_finds_its_ledger_superseded(first, later, volume):
    cluster = rolled_back(first, volume=volume)
    assert all(cluster.commit("c2", b"%d" % number) for number in range(later))
    cluster.start("c0")
    cluster.run(3)
    assert [name for name, node in cluster.nodes.items() if node.is_superseded] == ["c0"]
    assert cluster.values("c0") == [*first, b"a"] and not cluster.nodes["c0"].member.caught_up


def test_it_keeps_its_ledger_for_as_long_as_a_majority_may_share_it():
    cluster = rolled_back()
    cluster.crash("c2")
    cluster.run(3)
    cluster.start("c0")
    cluster.run(3)
    assert not any(node.is_superseded for node in cluster.nodes.values())
    assert "history --data-dir" in quorum(cluster, "c1").waiting_for
    cluster.run(60)
    assert not superseded_in(cluster), "a member that is silent may hold either history"


def superseded_in(cluster):
    return [name for name, node in cluster.nodes.items() if node.is_superseded]


def test_it_yields_to_a_majority_that_has_restarted_and_waits_for_it():
    cluster = rolled_back()
    cluster.run(1)
    cluster.crash("c1", "c2")
    for name in cluster.names:
        cluster.start(name)
    cluster.run(2)
    assert superseded_in(cluster) == ["c0"]


def test_a_majority_that_restarts_does_not_yield_to_one_former_disk():
    cluster = settled(3)
    cluster._check = lambda name, node: None
    assert cluster.commit("c0", b"first") and agree(cluster, b"first")
    backup = {name: list(disk) for name, disk in cluster.disks.items()}
    assert cluster.commit("c0", RECOVER) and agree(cluster, b"first", RECOVER)
    cluster.run(1)
    former, cluster.disks = cluster.disks["c2"], backup
    for disk in (backup["c2"], former):
        cluster.crash(*cluster.names)
        cluster.disks["c2"] = disk
        for name in reversed(cluster.names):
            cluster.start(name)
            cluster.run(1)
        assert disk is former or cluster.commit("c0", b"since")
        cluster.run(10)
    assert not superseded_in(cluster) and quorum(cluster, "c0").needs_recover
    recover(cluster, "c0")
    assert cluster.commit("c0", RECOVER + b" again")
    cluster.run(2)
    assert superseded_in(cluster) == ["c2"]


@pytest.mark.parametrize("later", [0, 1])
def test_it_yields_to_a_recover_over_empty_disks_though_its_own_had_a_later_slot(later):
    cluster = settled(3)
    cluster._check = lambda name, node: None
    assert all(cluster.commit("c0", value) for value in (b"a", b"b", RECOVER))
    cluster.run(1)
    cluster.crash(*cluster.names)
    for name in ("c1", "c2"):
        cluster.disks[name] = []
        cluster.start(name)
    recover(cluster, "c2", absent_lost=True)
    assert all(cluster.commit("c2", RECOVER + b"%d" % number) for number in range(1 + later))
    cluster.start("c0")
    cluster.run(3)
    assert superseded_in(cluster) == ["c0"]


@pytest.mark.parametrize("harm", ["the log is lost", "the log was not replaced"])
def test_all_that_follows_from_a_volume_outlives_the_log(harm):
    held = MemberMemory(("c0",), (), members_in, Trimming(volume_values=3), is_recover)
    vote = Vote(ballot := Ballot(1, "c0", 1), ballot, b"lost")
    facts = [Learned(0, change_to(["c0", "c1"])), Voted(1, vote), Learned(1, RECOVER)]
    for fact in (*facts, Learned(2, b"last")):
        held.apply(fact)
    (volume,) = held.chosen.full_volumes()
    log = [memory.encode(fact) for fact in facts[:2] if harm == "the log was not replaced"]
    trimming, reads = Trimming(volume.end, 3), partial(values_in, {0: volume})
    for archived in (reads, lambda first, end: iter(())):  # the second start needs no volume
        found = MemberMemory(("c0",), log, members_in, trimming, is_recover, archived)
        assert (found.incarnation, found.origin, found.members) == (2, held.origin, held.members)
        assert found.orphans == [Orphan(1, b"lost")] * (harm == "the log was not replaced")
        log += Member("c0", found, NoEvidence(), 1).take_effects()[0].records


def test_a_value_beyond_a_gap_does_not_follow_the_recover_that_fills_it():
    held = MemberMemory((), opens_incarnation=is_recover)
    ballot = Ballot(1, "c0", 1)
    for fact in (Voted(1, Vote(ballot, ballot, b"b")), Confirmed(1, ballot), Learned(0, RECOVER)):
        held.apply(fact)
    assert list(held.chosen) == [RECOVER] and held.orphans == [Orphan(1, b"b")]


@pytest.mark.parametrize("volume", [0, 1])
def test_a_decided_value_that_it_had_only_accepted_is_kept_across_its_starts(volume):
    cluster = rolled_back(has_learned=False, volume=volume)
    for _ in range(2):
        cluster.start("c0")
        assert cluster.commit("c0", b"at %f" % cluster.now_s)
        cluster.run(1)
        assert cluster.nodes["c0"].member.memory.orphans == [Orphan(1, b"a")]
        cluster.crash("c0")
    assert not any(node.member.memory.orphans for node in cluster.nodes.values())


def test_with_intact_disks_nothing_is_orphaned_though_rivals_lost_slots():
    cluster = settled(3)
    cluster.want("c0", b"a")
    cluster.run(1, lambda: has_sent(cluster, "c0", messages.Accept))
    cluster.drop_in_flight()
    isolate(cluster, "c0")
    assert cluster.commit("c1", b"b")
    cluster.cut = set()
    assert agree(cluster, b"b", b"a")
    cluster.crash("c0", "c1")
    cluster.start("c1")
    recover(cluster, "c2")
    assert cluster.commit("c2", RECOVER)
    cluster.start("c0")
    assert agree(cluster, b"b", b"a", RECOVER)
    for node in cluster.nodes.values():
        assert not (node.is_superseded or node.member.memory.orphans)


def test_a_vote_from_before_the_recover_decides_no_later_slot():
    """c0 lagged, and had accepted a value beyond the slot that `recover` then took."""
    cluster, ballot = rolled_back(has_learned=False), Ballot(9, "c1", 1)
    cluster.disks["c0"].append(memory.encode(Voted(2, Vote(ballot, ballot, b"stale"))))
    cluster.start("c0")
    cluster.run(3)
    cluster.crash("c2")
    assert cluster.commit("c1", b"b") and agree(cluster, b"first", RECOVER, b"b")
    assert cluster.nodes["c0"].member.memory.orphans == [Orphan(1, b"a"), Orphan(2, b"stale")]


@pytest.mark.parametrize("size", [3, 5])
def test_incarnations_that_open_among_random_faults_void_no_vote_that_counts(size):
    for seed in range(15):
        chaos = Chaos(size, seed)
        chaos.values = (b"%s%d" % (RECOVER * (number % 2), number) for number in count())
        nodes = chaos.run().nodes.values()
        assert all(node.member.memory.incarnation and not node.is_superseded for node in nodes)
        opened = [slot for slot, value in enumerate(chaos.cluster.decided, 1) if is_recover(value)]
        assert all([at.slot for at in node.member.memory.openings] == opened for node in nodes)


@pytest.mark.parametrize("moved_before_a_crash", [(), (LEDGER_FILE,), (LEDGER_FILE, "ledger")])
def test_a_superseded_ledger_moves_aside_whole(tmp_path, moved_before_a_crash):
    held = MemberMemory((), trimming=Trimming(volume_values=2))
    for slot, value in enumerate([b"first", b"a", b"b"]):
        held.apply(Learned(slot, value))
    held.apply(Voted(3, Vote(ballot := Ballot(1, "c0", 1), ballot, b"c")))
    facts = tuple(map(memory.encode, held.facts_since(2)))
    files = LedgerFiles(tmp_path)
    files.write(Write(facts, held.chosen.full_volumes()))
    files.log.close()
    superseded.supersede(tmp_path)
    for name in moved_before_a_crash:
        (tmp_path / name).rename(tmp_path / "superseding" / name)
    superseded.finish_superseding(tmp_path)
    assert not list(tmp_path.glob("ledger*"))
    found = superseded.find_orphans(tmp_path, lambda: iter([b"first", RECOVER]))
    assert found == [Orphan(1, b"a", True), Orphan(2, b"b", True), Orphan(3, b"c")]
