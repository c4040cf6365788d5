"""What an agent learns of a rank's usual stillness."""

import pytest

from firstfault.agent.core.rhythm import Rhythm
from firstfault.evidence.positions import Op, Pause
from firstfault.job.spec import Job, Timing
from firstfault.rank.progress import Progress

REDUCE = Op("dp@0:4:1", 1, "all_reduce")


class Rank:
    def __init__(self, elastic=True, first_seen="loading"):
        job = Job(hosts=(), elastic=elastic, timing=Timing(10.0, 600.0))
        self.rhythm = Rhythm(job, Progress(0, 0, 0, first_seen, (), {}, 0.0), 0.0)
        self.at, self.elastic = Progress(0, 0, 0, "running", (), {}, 0.0), elastic

    def move(self, after_s, step, pending=()):
        before, now_s = self.at, self.at.moved_at_s + after_s
        self.at = Progress(0, step, len(pending), "running", pending, {}, now_s)
        self.rhythm.moved(before, self.at, after_s)

    def train(self, computes_s, waits_s):
        self.move(computes_s, self.at.step, (REDUCE,))
        self.move(waits_s, self.at.step + self.elastic)

    def usual_s(self):
        waiting = Progress(0, 0, 1, "running", (REDUCE,), {}, 0.0)
        return self.rhythm.usual_s(self.at), self.rhythm.usual_s(waiting)


def test_a_first_step_may_take_as_long_as_the_job_says():
    assert Rank().usual_s() == (10.0, 0.0)


def test_a_long_start_does_not_make_a_round_of_the_first_operation():
    rank = Rank(elastic=False)
    rank.at = Progress(0, 0, 0, "loading", (), {}, 0.0)
    rank.move(30.0, 0)
    rank.train(0.01, 0.01)
    assert rank.usual_s() == (10.0, 0.0)


def test_computing_and_waiting_are_learned_apart():
    rank = Rank()
    for _ in range(3):
        rank.train(1.0, 4.0)
    assert rank.usual_s() == (1.0, 4.0)


def test_a_rare_pause_is_remembered_with_its_point_and_does_not_become_usual():
    rank = Rank()
    for computes_s in (1.0, 1.0, 1.0, 40.0, 1.0):
        rank.train(computes_s, 0.1)
    assert rank.usual_s() == (1.0, 0.1)
    assert rank.rhythm.pauses(rank.at, rank.at.moved_at_s)[-1] == Pause(
        3, 0, 40.0, ago_s=pytest.approx(1.2), usual_s=1.0
    )


def test_a_lasting_change_becomes_usual_with_or_without_steps():
    for rank in (Rank(), Rank(elastic=False)):
        for computes_s in [12.0] * 7 + [30.0] * 4:
            rank.train(computes_s, 0.1)
        assert rank.usual_s()[0] == 30.0


def test_the_end_of_a_step_that_an_agent_took_over_teaches_nothing():
    rank = Rank(first_seen="running")
    rank.train(0.1, 0.1)
    assert rank.usual_s() == (10.0, 0.0)
    rank.train(3.0, 0.5)
    assert rank.usual_s() == (3.0, 0.5)


def test_a_pause_is_kept_for_as_long_as_its_step_lasts():
    rank = Rank()
    rank.move(200.0, 0, (REDUCE,))
    assert rank.rhythm.pauses(rank.at, 900.0) == (Pause(0, 0, 200.0, ago_s=700.0),)
    rank.move(700.0, 1)
    assert 200.0 not in [pause.lasted_s for pause in rank.rhythm.pauses(rank.at, 900.0)]
