"""A replica's stages fill the spare places of their round together, or none does."""

from collections import deque

import pytest

from firstfault.job.spec import Job
from firstfault.job.topology import Topology
from firstfault.job.view import View
from firstfault.rank.driver import effects
from firstfault.rank.driver.core import Driver
from firstfault.rank.driver.messages import Part
from firstfault.rank.fence import Sender
from firstfault.rank.hand import Hand

WITHOUT_2 = View(number=1, regroup=1, healing=(2,))
WITHOUT_1_AND_2 = View(number=2, regroup=2, healing=(1, 2))
WITHOUT_0_AND_2 = View(number=2, regroup=2, healing=(0, 2))


class Pipelines:
    """Three replicas of two stages, at the top of a step. The step before had spare places."""

    def __init__(self):
        topology = Topology(Job(hosts=tuple("abcdef"), ranks_per_host=1, dp=3, pp=2))
        self.drivers = [
            Driver(topology, Sender(n, 0, n), View(), "abcdef"[n], 99) for n in range(6)
        ]
        self.misses_deals = set()  # ranks
        self.asked = [[] for _ in self.drivers]
        for call in (lambda d: d.start(6), Driver.come_to_room, Driver.offer, Driver.applied):
            self.call(call, *range(6))
        self.asked = [[] for _ in self.drivers]

    def call(self, call, *ranks):
        to_do = deque((rank, each) for rank in ranks for each in call(self.drivers[rank]))
        while to_do:
            rank, effect = to_do.popleft()
            self.asked[rank].append(effect)
            to_do += self._carry_out(rank, effect)

    def learn(self, view):
        self.call(lambda driver: driver.learn(view), *range(6))

    def filled(self, *ranks):
        return [[e.members for e in self.asked[r] if isinstance(e, effects.Fill)] for r in ranks]

    def _carry_out(self, rank, effect):
        driver = self.drivers[rank]
        match effect:
            case effects.Post(to, message):
                is_a_deal = isinstance(message, Part) and message.channel.startswith("deal")
                ranks = [each for _, each in to if not (is_a_deal and each in self.misses_deals)]
                return [(r, each) for r in ranks for each in self.drivers[r].receive(message)]
            case effects.Form():
                return [(rank, each) for each in driver.introduce(effect.group, b"")]
            case effects.Connect():
                return [(rank, each) for each in driver.formed(effect.group)]
            case effects.Reduce():
                return [(rank, each) for each in driver.reduced(effect.group)]
        return []


def test_a_step_with_no_regroup_waits_for_nobody_and_sends_nothing():
    job = Pipelines()
    job.call(Driver.come_to_room, 1)
    assert job.asked[1] == [effects.Fill(())]


def test_a_replica_fills_them_unless_one_of_its_stages_has_passed_them():
    job = Pipelines()
    job.call(Driver.come_to_room, 0)
    job.learn(WITHOUT_2)
    job.call(Driver.come_to_room, 1, 2, 3)
    assert job.filled(0, 1, 2, 3) == [[()], [()], [(0, 1)], [(0, 1)]]


@pytest.mark.parametrize("view", [WITHOUT_1_AND_2, WITHOUT_0_AND_2], ids=["member", "sits out"])
@pytest.mark.parametrize(("misses", "members"), [(1, (0, 1)), (0, None)], ids=["result", "promise"])
def test_a_stage_waits_for_a_word_that_a_regroup_keeps_from_it(view, misses, members):
    job = Pipelines()
    job.misses_deals = {misses}
    job.learn(WITHOUT_2)
    job.call(Driver.come_to_room, 0, 1)
    assert job.filled(1) == [[]] and job.drivers[1].pending()[0].channel.startswith("deal")
    job.misses_deals = set()
    job.learn(view)
    assert job.filled(0, 1) == [[members or ()]] * 2


def test_a_step_is_guessed_at_in_one_view_only_so_that_no_two_shares_overlap():
    job = Pipelines()
    job.call(Driver.come_to_room, 0)
    job.learn(WITHOUT_2)
    job.learn(View(number=2, regroup=2, healing=(2,)))
    job.call(Driver.come_to_room, 1, 2, 3)
    job.call(lambda driver: driver.offer(has_a_share=True), 0, 1)
    assert job.filled(2, 3) == [[(0, 1)]] * 2
    assert not any(isinstance(each, effects.Foresee) for each in job.asked[0])


def hands(replicas, total, standby=0):
    job = Job(hosts=("h",) * 4 * replicas, ranks_per_host=1, dp=replicas, pp=4, standby=standby)
    found = [Hand(job, replica, total, keeps_room=True) for replica in range(replicas)]
    for hand in found:
        hand.open(0, total, tuple(range(replicas)), tuple(range(job.seats)) if standby else ())
    return found


@pytest.mark.parametrize(("replicas", "total", "standby"), [(9, 72, 0), (9, 64, 1), (4, 14, 0)])
def test_the_places_hold_any_one_share_and_no_shadow_needs_a_round(replicas, total, standby):
    for lost in range(1, replicas - standby):
        rest = [hand for hand in hands(replicas, total, standby) if hand.replica != lost]
        present = tuple(hand.replica for hand in rest)
        gained = [hand.fill(present) for hand in rest]
        seated = rest[: len(rest) - standby]
        assert sorted(place for hand in seated for place in hand.share) == [*range(total)]
        assert max(map(len, gained)) <= rest[0].room and not any(gained[len(seated) :])


def test_a_part_that_they_cannot_hold_is_left_for_another_round():
    hand = hands(9, 72)[0]
    assert hand.fill((0, 1, 2)) == () and len(hand.share) == 8
    assert hand.foresee((0, 1, 2)) and len(hand.take_dealt()) == 16
