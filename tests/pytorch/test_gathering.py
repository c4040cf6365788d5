"""What twins gather stays small in a large job, and loses no replica that a review must see."""

import math

import numpy as np
import pytest
from msgspec.structs import replace

pytest.importorskip("torch")

from firstfault.rank.driver.doubt import NO_DOUBT
from firstfault.rank.numbers.measures import SUMS, Measure, to_bytes
from firstfault.rank.numbers.review import PATROL_STEPS, Memory, Review, Summary
from firstfault.rank.numbers.screen import History
from firstfault.torch.checks import gathering, sums
from firstfault.torch.checks.gathering import SAMPLE, Depth, Gathered, Said

ONES = np.ones(4)
PAST = History(to_bytes(np.concatenate([ONES, ONES / 10])))
MEMORY = Memory(is_calibrated=True, history=PAST, never_usual=())


def say(replica, size=1.0, peak=1.0, common=1.0, weights=7):
    found = Measure(ONES, ONES, np.full((4, SUMS), common * (1 + 1e-7 * (replica % 5))))
    norms = ONES * size * (1 + replica % 3 / 10)
    summary = Summary(to_bytes(norms), to_bytes(norms * peak / 10), 1e-5, common=found.encode())
    return Said(summary, weights, Depth.NONE, MEMORY.finds_notable(replica, summary))


def gather(replicas, odd=None, step=PATROL_STEPS, **how):
    said = (say(r, **how if r == odd else {}) for r in range(replicas))
    level = [Gathered({r: each}, sums.Part(1, 1.0)).encode() for r, each in enumerate(said)]
    while len(level) > 1:
        level = [gathering.merge(step, b"", level[at : at + 3]) for at in range(0, len(level), 3)]
    return gathering.decode(level[0])


def review(gathered):
    twins = {r: each.summary for r, each in sorted(gathered.said.items())}
    return Review(PATROL_STEPS, twins, MEMORY, NO_DOUBT, crowd=gathered.crowd)


def test_a_sound_patrol_of_1024_replicas_is_as_small_as_one_of_eight():
    gathered = gather(1024)
    assert (len(gathered.said), gathered.sum.gradients) == (SAMPLE, 1024)
    assert len(gathered.encode()) < 1.01 * len(gather(8).encode())
    assert (review(gathered).doubt, review(gathered).memory.clean_step) == (NO_DOUBT, PATROL_STEPS)
    assert gather(1024, step=1).said.keys() != gathered.said.keys()


@pytest.mark.parametrize(
    "how", [{"size": 10.0}, {"size": math.nan}, {"peak": 9.0}, {"common": 1.001}], ids=str
)
def test_any_replica_that_stands_out_is_tested(how):
    for odd in range(40):
        assert {each.of for each in review(gather(40, odd, **how)).doubt.repeats} == {odd}


def test_other_weights_show_in_any_replica():
    for odd in range(40):
        assert {each.weights for each in gather(40, odd, weights=8).said.values()} == {7, 8}


def test_the_limits_widen_with_the_replicas_that_go_unheard():
    gathered = gather(1024, 0, size=7.0)
    assert review(gathered).doubt == NO_DOUBT != review(replace(gathered, unheard=0)).doubt


def test_every_shard_takes_a_patrols_batch_from_the_same_replica():
    assert {gather(40, odd, size=6.0).first for odd in range(40)} == {gather(40).first}
