"""A follower and its donors, with the test carrying their messages."""

from msgspec.structs import replace

from firstfault.job.topology import Topology
from firstfault.job.view import View
from firstfault.rank.agreement import NOTHING, Ballot
from firstfault.rank.donor import MAX_BUFFERED_UPDATES, Donor
from firstfault.rank.fence import Sender
from firstfault.rank.follower import Follower
from firstfault.rank.messages import Accepted, Follow, News, Piece
from firstfault.rank.protocol import StepProtocol
from firstfault.rank.transfer import absorb, make_up
from firstfault.sim.rank.resync import PIECE_BYTES, Weights
from tests.rank.network import make_job

JOB = make_job(tp=1, pp=1, dp=3, ranks_per_host=1)
VIEW = View(number=1, epoch=1, regroup=1, healing=(2,), generations={2: 1})


class Pair:
    """Rank 0 trains, and rank 2 is new."""

    def __init__(self):
        self.holder = StepProtocol(Topology(JOB), Sender(0, 0, 10), VIEW)
        self.holder.restored(0)
        self.holder.open(self.holder.claims())
        self.joiner = StepProtocol(Topology(JOB), Sender(2, 1, 20), VIEW)
        self.donor, self.follower = Donor(self.holder, PIECE_BYTES), Follower(self.joiner, "h2")
        self.theirs, self.ours = Weights(7), Weights(0)

    def train(self, steps):
        for _ in range(steps):
            self.holder.prepare()
            self.holder.commit(Ballot())
            self.donor.applied(2, lambda: b"5")
            self.theirs.replay(b"5")

    def serve(self):
        debt = self.donor.next_debt()
        return self.donor.pay(debt, make_up(debt, self.theirs)) if debt else []

    def hear(self, answers):
        for _, answer in answers:
            self.follower.receive(answer)

    def exchange(self):
        while questions := self.follower.poll(0.0):
            self.hear(self.donor.receive(questions[0][1]) + self.serve())
        transfer = absorb(self.follower.received, self.ours)
        self.follower.took(transfer)
        return transfer


def test_a_copy_then_a_replay_make_it_ready():
    pair = Pair()
    pair.train(3)
    assert pair.exchange().updates is None
    assert not pair.follower.ready
    pair.train(2)
    assert pair.exchange().updates == [b"5", b"5"]
    assert (pair.follower.ready, pair.joiner.step, pair.ours.value) == (True, 5, pair.theirs.value)


def test_a_follower_beyond_the_buffer_gets_a_whole_copy():
    pair = Pair()
    pair.exchange()
    pair.train(MAX_BUFFERED_UPDATES + 1)
    assert pair.exchange().updates is None
    assert pair.ours.value == pair.theirs.value


def test_a_replay_that_misses_the_digest_leaves_no_state():
    pair = Pair()
    pair.exchange()
    pair.train(1)
    pair.ours.value += 1
    assert pair.exchange() is None
    assert (pair.joiner.step, pair.follower.ready) == (NOTHING, False)
    pair.exchange()
    assert pair.ours.value == pair.theirs.value


def test_a_repeated_request_is_answered_once():
    pair = Pair()
    ((_, follow),) = pair.follower.poll(0.0)
    answers = pair.donor.receive(follow) + pair.serve()
    assert [type(answer) for _, answer in answers] == [Accepted, Piece]
    pair.train(1)
    assert pair.donor.receive(follow) + pair.serve() == []
    other = Follow(Sender(1, 0, 11), "h1", follow.ticket + 1, NOTHING, False)
    answers = pair.donor.receive(other) + pair.serve()
    assert [(to, type(answer)) for to, answer in answers] == [
        ((("h1", 1),), Accepted),
        ((("h1", 1),), Piece),
    ]


def test_a_request_is_not_answered_once_its_sender_is_replaced():
    pair = Pair()
    pair.donor.receive(Follow(pair.joiner.sender, "h2", 1, NOTHING, False))
    pair.holder.learn(View(number=2, epoch=2, regroup=1, healing=(2,), generations={2: 2}))
    assert pair.serve() == []


def test_a_donor_is_kept_while_it_is_at_work_and_changed_once_it_is_silent():
    pair, now_s = Pair(), 0.0
    follower, limit_s = pair.follower, JOB.timing.stall_limit_s
    while now_s < 10 * limit_s:
        for _, follow in follower.poll(now_s):
            pair.hear(pair.donor.receive(follow))
        pair.donor.next_debt()  # and is slow to make it up
        assert follower.donor == ("h0", 0)
        now_s = follower.wake_at
    while follower.donor == ("h0", 0):
        follower.poll(now_s := follower.wake_at)
    assert follower.donor == ("h1", 1)
    assert now_s < 11 * limit_s + 1


def test_a_follower_passes_each_view_once_to_a_twin_that_may_hear_no_coordinator():
    pair = Pair()
    pair.follower.poll(0.0)
    to_donor, sender = (pair.follower.donor,), pair.joiner.sender
    assert pair.follower.tell() == [(to_donor, News(sender, VIEW))]
    assert pair.follower.tell() == []
    pair.joiner.learn(admitted := replace(VIEW, number=2, healing=(), admitted=(2,)))
    assert pair.follower.tell() == [(to_donor, News(sender, admitted))]
