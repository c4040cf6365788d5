"""Who computes what in the exhaustive model, by the production rules for seats and shares.

A decided step's entry in a state ends with its *work*: each counted replica, with its batches. With
no global batch, those are just the number of the replica whose batch it is.
"""

import copy
from functools import cache

from firstfault.rank import seats
from firstfault.rank.driver.doubt import NO_DOUBT, Doubt
from firstfault.rank.hand import Hand


class Violation(Exception):
    pass


class Batches:
    def __init__(self, job, total, reached, room=False):
        self._job, self._total, self._reached = job, total, reached
        self._room = room
        self.seated = cache(self.seated)

    def seated(self, state):
        """For the next step. A state that a lineage began with has its first seats."""
        if not seats.matter(self._job, self._total):
            return ()
        if not self._members(state, None):
            return seats.first(self._job)
        return seats.after(self._job, self.seated(state[:-1]), self._members(state, None))

    def open(self, hand, replica, state):
        """At the top of a step. Returns the hand, and what the passes compute."""
        step, seated = len(state) - 1, self.seated(state)
        hand = copy.copy(hand) if hand else Hand(self._job, replica, self._total, False, self._room)
        if self._total:
            hand.open(step, self._total, self._members(state, tuple(range(self._job.dp))), seated)
            return hand, hand.share
        hand.step, hand.seated = step, seated
        return hand, (seats.principal(self._job, seated, replica, step),)

    def say(self, hand, members):
        return hand.say(False, hand.replica in hand.shadows(members))

    def reduce(self, hand, order, said, computed):
        """Returns the hand, a doubt, and the work in the sum."""
        hand = copy.copy(hand)
        if self._total and hand.is_due(order) and not hand.compare(said, order.doubt)[0]:
            self._reached.add("dealt anew")
            return hand, Doubt(deals=order.doubt.deals + 1), ()
        counted = [replica for replica, each in said.items() if each.counts]
        if hand.seated and set(counted) - set(hand.seated):
            self._reached.add("covered")
        return hand, NO_DOUBT, tuple((replica, computed[replica]) for replica in sorted(counted))

    def take_dealt(self, hand, computed):
        hand = copy.copy(hand)
        if (gained := hand.take_dealt()) is None:
            self._reached.add("gave up an old share")
            return hand, hand.share
        return hand, computed + gained

    def check(self, state):
        """Its last step has just been decided."""
        job, members, work = self._job, state[-1][1], state[-1][-1]
        if self._total and state[-1][3].left_out.issuperset(members):
            return  # the only gradient was wrong, and no twin is left to take its batches
        trained = sorted(batch for _, batches in work for batch in batches)
        if len(set(trained)) < len(trained) or not trained:
            raise Violation(f"a batch is trained twice, or none is: {work}")
        if self._total and trained != [*range(self._total)]:
            raise Violation(f"the step lacks some of its batches: {work}")
        before = self._members(state[:-1], tuple(range(job.dp)))
        if len(before) < job.seats or not set(before) <= set(members):
            return
        if len(before) < job.dp:
            self._reached.add("whole with one away")
        usual = -(-(self._total or job.seats) // job.seats)
        is_long = max(len(batches) for _, batches in work) > usual and before == members
        if len(trained) != (self._total or job.seats) or (is_long and not state[-1][3].deals):
            raise Violation(f"a step that has lost nobody is short or long: {work}")

    def _members(self, state, at_first):
        return state[-1][1] if len(state[-1]) > 4 else at_first
