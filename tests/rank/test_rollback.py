"""What a rollback loads and keeps in the folder, and how batches are numbered after it."""

import pytest
from hypothesis import given
from hypothesis import strategies as st

from firstfault.job.rollback import Rollback, count_of, merged, number_of
from firstfault.job.view import Checkpoint
from firstfault.rank.lineages import Unusable
from tests.rank.test_folder import Lineage, kept, restart

ranges = st.lists(st.tuples(st.integers(0, 40), st.integers(0, 40)), max_size=4)


def after(root, epoch, restore, step=20, **view):
    rollback = Rollback(step, epoch=1)
    return Lineage(root, 1, **restart(epoch, restore=restore, rollback=rollback, **view))


def test_it_loads_the_named_checkpoint_and_nothing_from_before_it_is_pruned(tmp_path):
    first = Lineage(tmp_path, 1).save(10, 20, 30).save(40, shards=[0])
    assert first.ranks[0].kept(first.view) == (30, 20, 10)
    before, back = kept(tmp_path), after(tmp_path, 1, Checkpoint(0, 30))
    assert (back.read(), back.ranks[0].correction(back.view)) == (b"1 20", Checkpoint(1, 20))
    back.save(30, 40, 50).prune(Checkpoint(1, 50), keep=1)
    assert kept(tmp_path) == [*before, "lineage-1/step-50"]
    assert back.ranks[0].kept(back.view) == (50, 20, 10)


@pytest.mark.parametrize("recorded", [Checkpoint(0, 30), Checkpoint(1, 20)])
def test_a_restart_half_way_through_does_not_undo_it(tmp_path, recorded):
    Lineage(tmp_path, 1).save(10, 20, 30)
    after(tmp_path, 1, Checkpoint(0, 30))
    assert after(tmp_path, 2, recorded, ended={"h0": 2}).origin == Checkpoint(0, 20)


def test_later_restarts_and_jobs_go_on_from_after_it(tmp_path):
    Lineage(tmp_path, 1).save(10, 20, 30)
    back = after(tmp_path, 1, Checkpoint(0, 30)).claim()
    assert Lineage(tmp_path, 2).origin == Checkpoint(0, 20)
    back.save(21)
    assert after(tmp_path, 2, Checkpoint(1, 21)).origin == Checkpoint(1, 21)


def test_it_can_name_a_checkpoint_of_an_earlier_job(tmp_path):
    Lineage(tmp_path, 7).save(10, 20, 30)
    Lineage(tmp_path, 1).save(40)
    assert after(tmp_path, 1, Checkpoint(0, 40)).read() == b"7 20"


def test_it_loads_no_other_in_place_of_one_that_was_pruned_meanwhile(tmp_path):
    Lineage(tmp_path, 1).save(20, 30, 40).prune(Checkpoint(0, 40), keep=2)
    with pytest.raises(Unusable, match="no longer holds the checkpoint of step 20"):
        after(tmp_path, 1, Checkpoint(0, 40))


@given(ranges)
def test_numbers_are_all_those_outside_the_gaps(skips):
    gaps = merged(skips)
    left = [n for n in range(60) if not any(first <= n <= last for first, last in skips)]
    assert [number_of(count, gaps) for count in range(len(left))] == left
    assert [count_of(number, gaps) for number in left] == list(range(len(left)))


@given(st.lists(st.tuples(ranges, st.sets(st.integers(0, 3), min_size=1)), max_size=6))
def test_each_batch_is_used_once_unless_it_was_skipped_first(steps):
    course = pytest.importorskip("firstfault.torch.loop.course").Course(dealt=(0, 1, 2, 3))
    gone = set()
    for skips, members in [*steps, *[((), {0})] * 50]:
        course.skip(merged(skips))
        gone.update(n for first, last in skips for n in range(first, last + 1))
        used = set(course.use(sorted(members), ()).values())
        assert len(used - gone) == len(members)
        gone |= used
    assert gone == set(range(len(gone)))
