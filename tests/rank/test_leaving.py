"""Leaving a loop, and twins' digests, with the test as every rank's shell."""

from collections import deque

import pytest
from msgspec.structs import replace

from firstfault.job import channels
from firstfault.job.topology import Topology
from firstfault.job.view import View
from firstfault.rank.driver import effects
from firstfault.rank.driver.core import Driver
from firstfault.rank.driver.group import group_number
from firstfault.rank.driver.script import ProtocolError
from firstfault.rank.driver.vote import odd_ones
from firstfault.rank.fence import Sender
from tests.rank.network import make_job


class Twins:
    """One-rank replicas, whose groups form, copy and reduce at once."""

    def __init__(self, replicas):
        self.topology = Topology(make_job(tp=1, pp=1, dp=replicas, ranks_per_host=1))
        self.drivers, self.answers, self.differs = {}, {}, []
        self.digests = dict.fromkeys(range(replicas), 7)
        self.copies = []
        for rank in range(replicas):
            self.add(rank, View())
        self.each("start", 0)

    def add(self, rank, view):
        sender = Sender(rank, view.generation(rank), 0)
        self.drivers[rank] = Driver(self.topology, sender, view, f"h{rank}", checkpoint_steps=100)

    def each(self, method, *arguments, ranks=None):
        for rank in list(self.drivers) if ranks is None else ranks:
            self.call(rank, method, *arguments)

    def step(self):
        self.each("offer", ranks=sorted(self.answers))
        self.each("applied", ranks=self.told(effects.Decided))

    def told(self, kind):
        return sorted(rank for rank, answer in self.answers.items() if isinstance(answer, kind))

    def call(self, *call):
        todo = deque([call])
        if call[1] in ("offer", "leave"):
            del self.answers[call[0]]
        while todo:
            rank, method, *arguments = todo.popleft()
            for effect in getattr(self.drivers[rank], method)(*arguments):
                todo += self._calls_for(rank, effect)

    def _calls_for(self, rank, effect):
        match effect:
            case effects.Post():
                return [(to, "receive", effect.message) for _, to in effect.to]
            case effects.Form():
                return [(rank, "introduce", effect.group, b"")]
            case effects.Connect():
                return [(rank, "formed", effect.group)]
            case effects.Serve():
                return [(rank, "served", effect.group, effect.to)]
            case effects.Fetch():
                self.copies.append(rank)
                self.digests[rank] = self.digests[effect.donors[0]]
                return [(rank, "fetched", effect.group)]
            case effects.Reduce():
                return [(rank, "reduced", effect.group, self.digests[rank])]
            case effects.Save():
                return [(rank, "saved", effect.step, True)]
            case effects.Differs():
                self.differs.append(effect)
            case effects.Abort() | effects.Learned():
                pass
            case _:
                self.answers[rank] = effect
        return []


def with_a_replacement(replicas, admitted=True):
    twins, last = Twins(replicas), replicas - 1
    twins.step()
    out = View(number=1, epoch=1, regroup=1, healing=(last,), generations={last: 1})
    twins.add(last, out)
    twins.each("learn", out)
    twins.call(last, "start", None)
    twins.step()
    twins.admission = View(number=2, epoch=1, regroup=1, admitted=(last,), generations={last: 1})
    if admitted:
        twins.each("learn", twins.admission)
        for _ in range(3):
            twins.step()
        assert twins.answers[last].members == tuple(range(replicas))
    return twins


def test_all_leave_with_a_complete_checkpoint():
    twins = Twins(3)
    twins.step()
    twins.each("leave", True)
    assert twins.told(effects.Left) == [0, 1, 2]
    assert {driver.checkpoint.step for driver in twins.drivers.values()} == {1}


def test_a_rank_that_leaves_while_another_trains_on_is_told_so():
    twins = Twins(3)
    twins.call(1, "leave", False)
    twins.call(0, "offer")
    assert (twins.told(effects.Alone), twins.told(effects.Left)) == ([1], [])


def test_a_replacement_that_would_train_on_leaves_with_the_eldest_and_takes_their_state():
    twins = with_a_replacement(3)
    twins.each("leave", False, ranks=[0, 1])
    assert not twins.told(effects.Left)
    twins.call(2, "offer")
    assert (twins.told(effects.Left), twins.told(effects.Overtaken)) == ([0, 1], [2])
    assert twins.copies == [2, 2]


def test_a_replacement_cannot_end_the_loop_for_the_eldest():
    twins = with_a_replacement(3)
    twins.call(2, "leave", False)
    twins.each("offer", ranks=[0, 1])
    assert twins.told(effects.Alone) == [2]


def test_a_job_that_gathers_leaves_only_with_the_replica_that_was_out():
    twins = with_a_replacement(3, admitted=False)
    twins.each("leave", False, None, True, ranks=[0, 1])
    twins.each("resend")
    assert not twins.told(effects.Left)
    assert all(twins.drivers[rank].pending() for rank in (0, 1)), "or they would look hung"
    twins.each("learn", twins.admission)
    twins.each("resend")
    assert (twins.told(effects.Left), twins.told(effects.Overtaken)) == ([0, 1], [2])
    assert twins.drivers[2].step == twins.drivers[0].step == 2


def test_a_new_process_learns_how_many_loops_have_ended_from_a_twin_that_is_new_too():
    twins = Twins(3)
    twins.each("leave", False)
    twins.step()
    generations = {0: 1, 1: 1}
    out = View(number=1, epoch=1, regroup=1, healing=(0, 1), generations=generations)
    twins.add(0, out)
    twins.add(1, out)
    twins.each("learn", out)
    twins.call(0, "start", None)
    twins.each("leave", False, None, True, ranks=[0, 2])
    twins.each("learn", replace(out, number=2, healing=(1,), admitted=(0,)))
    twins.each("resend")
    twins.call(1, "start", None)  # which asks replica 0
    twins.call(1, "leave", False, None, True)
    twins.each("learn", replace(out, number=3, healing=(), admitted=(0, 1)))
    twins.each("resend")
    assert twins.told(effects.Left) == [0, 1, 2]
    assert not any(driver.is_overtaken for driver in twins.drivers.values())


def test_a_majority_heals_a_survivor_that_differs_and_names_it():
    twins = Twins(3)
    twins.digests[0] = 8
    twins.step()
    assert set(twins.differs) == {effects.Differs(0, (0,), split=False)}
    assert (twins.answers, twins.copies) == ({0: effects.Again(0)}, [0]), "its gradient was wrong"
    twins.step()
    assert set(twins.answers.values()) == {effects.Decided(1, 0, (0, 1, 2), (0,), stop=False)}


def test_two_survivors_that_differ_decide_nothing():
    twins = Twins(2)
    twins.digests[0] = 8
    twins.step()
    assert set(twins.differs) == {effects.Differs(0, (0, 1), split=True)}
    assert not twins.told(effects.Decided)


def test_joiners_never_outvote_a_survivor():
    assert odd_ones({0: 7, 1: 8, 2: 8}, joiners={1, 2}) == ((1, 2), False)


def test_a_shell_may_not_offer_before_it_has_applied():
    twins = Twins(2)
    twins.each("offer")
    with pytest.raises(ProtocolError, match="out of turn"):
        twins.call(0, "offer")


@pytest.mark.parametrize(("call", "label"), [(("offer",), "dp"), (("leave", False), "leave")])
def test_a_rank_whose_group_failed_during_its_passes_shows_a_wait_and_not_a_stop(call, label):
    twins = Twins(3)
    twins.step()
    twins.call(0, "failed", group_number(0, 0))
    twins.call(0, *call)
    (op,) = twins.drivers[0].pending()
    assert channels.label(op.channel) == label


def test_all_who_would_leave_learn_of_one_that_stays_though_it_is_not_their_neighbour():
    twins = Twins(40)
    twins.each("leave", False, ranks=range(39))
    twins.call(39, "offer")
    assert twins.told(effects.Alone) == list(range(39))
    twins.each("offer", ranks=range(39))
    assert twins.told(effects.Decided) == list(range(40))


def test_a_loop_whose_end_waits_for_a_replica_is_saved_first():
    twins = with_a_replacement(3, admitted=False)
    twins.each("leave", False, None, True, ranks=[0, 1])
    twins.each("resend")
    assert not twins.told(effects.Left)
    assert twins.drivers[1].checkpoint.step == twins.drivers[0].step
