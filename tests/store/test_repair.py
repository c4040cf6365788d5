import msgspec

from firstfault.effects import Send
from firstfault.store.repair import Repair, RepairMessage, Stock, Survey
from firstfault.wire.lives import NONCE_BITS, excusing
from firstfault.wire.members import Members
from tests.open_bugs import open_bug
from tests.store.test_core import BATCHES, Group


class Gateways(Group):
    """Every coordinator has just started, and its ledger has caught up."""

    def __init__(self, disks, seed=0, trouble=0.0):
        super().__init__(disks, seed, trouble)
        self.lives, self.absent, self.repairs = {}, set(), {}
        self.members = Members(tuple(disks))
        self.start(*disks)

    def start(self, *names, waived=()):
        self.lives = self.lives | {name: self.lives.get(name, 0) + 1 for name in names}
        for store in self.stores.values():
            store.lives = self.lives
        for name in names:
            store = self.stores[name] = Group(self.disks).stores[name]
            store.lives = self.lives
            self.repairs[name] = Repair(name, self.members, store)
            self.repairs[name].on_grant(self.members, self.lives, True, waived)

    def settle(self, check=lambda: None):
        for _ in range(120):
            for name, repair in self.repairs.items():
                self.do(name, repair.tick())
            self.run(0.5, check)

    def _carry_out(self, name, effect):
        if isinstance(effect, Send) and self.absent & {name, effect.to}:
            return
        if isinstance(effect, Send) and isinstance(effect.message, RepairMessage):
            self.do(effect.to, self.repairs[effect.to].on_message(name, effect.message, self.now))
        else:
            super()._carry_out(name, effect)


def test_nobody_is_called_repaired_before_it_holds_what_only_one_peer_had():
    for seed in range(10):
        group = Gateways({"c0": [], "c1": [], "c2": [*BATCHES]}, seed, trouble=0.15)

        def check(group=group):
            for repair in group.repairs.values():
                for name in set(group.disks) - set(repair.unrepaired()):
                    assert len(group.disks[name]) == len(BATCHES)

        group.settle(check)
        assert [repair.unrepaired() for repair in group.repairs.values()] == [(), (), ()]


def test_an_absent_peer_is_waited_for_unless_an_operator_waived_it():
    group = Gateways({"c0": [], "c1": [], "c2": [*BATCHES]})
    group.absent = {"c2"}
    group.settle()
    assert group.repairs["c0"].unrepaired() == ("c0", "c1", "c2")
    group.start("c0", "c1", waived=("c2",))
    group.settle()
    assert group.repairs["c0"].unrepaired() == ("c2",)


def test_a_majority_of_repaired_peers_is_enough_and_each_start_begins_again():
    group = Gateways({f"c{index}": [] for index in range(5)})
    group.settle()
    group.absent = {"c4"}
    group.start("c0")
    assert group.repairs["c1"].unrepaired() == ("c0",)
    group.settle()
    assert group.repairs["c1"].unrepaired() == ()
    group.start("c0", "c1")
    group.settle()
    assert group.repairs["c2"].unrepaired() == ("c0", "c1")


def test_no_inventory_is_given_to_a_life_that_acks_do_not_yet_carry():
    group = Gateways({"c0": [], "c1": []})
    assert group.repairs["c1"].on_message("c0", Survey(2, False), group.now) == []


def test_one_peer_repairs_a_lost_disk_once_it_covers_for_the_absent():
    group = Gateways({"c0": [], "c1": [], "c2": []})
    group.settle()
    group.disks["c0"] += BATCHES  # acknowledged by c0 and c2, just before c2 is lost
    for each in BATCHES:
        group.stores["c0"].held.add(each)
    group.absent = {"c2"}
    group.lives = group.lives | excusing("c2", group.lives)
    group.start()
    assert group.repairs["c1"].covered() == ""
    group.settle()
    assert [group.repairs[name].covered() for name in ("c0", "c1")] == ["c2", "c2"]
    group.disks["c0"].clear()
    group.start("c0")
    group.settle()
    assert group.repairs["c0"].unrepaired() == ("c2",)
    assert len(group.disks["c0"]) == len(BATCHES)


def test_a_new_list_is_settled_only_once_a_majority_holds_what_the_retired_one_acknowledged():
    group = Gateways({name: [] for name in ("c0", "c1", "c2", "c3", "c4")})
    group.settle()
    for name in ("c2", "c3", "c4"):
        group.disks[name] += BATCHES
        for each in BATCHES:
            group.stores[name].held.add(each)
    group.absent, four = {"c4"}, Members(("c0", "c1", "c2", "c3"), 7)
    for name in four.names:
        group.repairs[name].on_grant(four, group.lives, True, ())

    def check():
        if any(group.repairs[name].settled() == 7 for name in four.names):
            assert sum(len(group.disks[name]) == len(BATCHES) for name in four.names) >= 3

    check()
    group.settle(check)
    assert [group.repairs[name].settled() for name in four.names] == [7] * 4


def test_a_new_member_may_answer_before_this_one_has_heard_of_its_life():
    group = Gateways({name: [] for name in ("c0", "c1", "c2", "c3")})
    four = Members(tuple(group.disks), 7)
    for repair in group.repairs.values():
        repair.on_grant(four, group.lives, True, ())
    group.stores["c0"].lives = {name: life for name, life in group.lives.items() if name != "c3"}
    group.settle()
    assert "c3" in group.repairs["c0"].unrepaired()
    group.stores["c0"].lives = group.lives
    group.settle()
    assert [(each.unrepaired(), each.settled()) for each in group.repairs.values()] == [((), 7)] * 4


def test_a_survey_can_be_sent_however_many_coordinators_there_have_been():
    life = 1_800_000_000 << NONCE_BITS
    stock = Stock(life, life, True, None, {f"c{number}": life + number for number in range(100)})
    survey = Survey(life, False, stock.worth)
    assert msgspec.msgpack.decode(msgspec.msgpack.encode(survey), type=Survey) == survey


def replace_two_disks_in_turn(batches, waits):
    group = Gateways({"c0": [], "c1": [], "c2": []})
    group.settle()
    for name in ("c0", "c1"):  # they acknowledged these, which have yet to reach c2
        group.disks[name] += batches
        for each in batches:
            group.stores[name].held.add(each)
    for name in ("c0", "c1"):
        group.disks[name].clear()
        group.start(name)
        assert name in group.repairs[name].unrepaired()
        if waits:
            group.settle()
    return group


def test_two_disks_of_three_are_replaced_in_turn_and_no_batch_is_lost():
    group = replace_two_disks_in_turn(BATCHES, waits=True)
    assert [len(disk) for disk in group.disks.values()] == [len(BATCHES)] * 3


def test_if_the_first_is_still_unrepaired_a_batch_of_those_two_is_as_if_never_sent():
    def left(batches):
        group = replace_two_disks_in_turn(batches, waits=False)
        assert {"c0", "c1"} <= set(group.repairs["c1"].unrepaired())
        group.settle()
        return group.disks, [each.unrepaired() for each in group.repairs.values()]

    assert left(BATCHES) == left([]) == ({"c0": [], "c1": [], "c2": []}, [(), (), ()])


@open_bug("nothing is left that knew of it")
def test_the_loss_of_such_a_batch_is_shown():
    group = replace_two_disks_in_turn(BATCHES, waits=False)
    group.settle()
    assert any(group.disks.values()) or any(each.unrepaired() for each in group.repairs.values())
