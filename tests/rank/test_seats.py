from hypothesis import given
from hypothesis import strategies as st

from firstfault.job.spec import Job
from firstfault.rank import seats
from firstfault.rank.driver.doubt import NO_DOUBT
from firstfault.rank.hand import Hand


def job_of(dp, standby):
    replicas = dp + standby
    hosts = tuple(f"h{each}" for each in range(replicas))
    return Job(dp=replicas, standby=standby, ranks_per_host=1, hosts=hosts)


@given(
    st.integers(1, 4),
    st.integers(1, 3),
    st.lists(st.sets(st.integers(0, 6)), min_size=1),
    st.data(),
)
def test_seats_are_kept_and_filled_and_no_work_counts_twice(dp, standby, steps, data):
    job = job_of(dp, standby)
    seated = seats.first(job)
    for step, drawn in enumerate(steps):
        members = {each % job.dp for each in drawn} or {0}
        counted = seats.counted(job, seated, members, step)
        assert counted and counted.keys() <= members
        assert len(set(counted.values())) == len(counted)
        assert set(counted.values()) == {seats.principal(job, seated, r, step) for r in members}
        assert all(counted[each] == each for each in members.intersection(seated))
        unproven = data.draw(st.sets(st.sampled_from(sorted(members))))
        before, seated = seated, seats.after(job, seated, members, unproven)
        assert members.intersection(before) <= set(seated) <= members
        assert len(seated) == min(dp, len(members)) and list(seated) == sorted(seated)
        if (set(seated) - set(before)) & unproven:
            assert members - set(seated) <= unproven


def test_a_joiner_comes_back_as_the_standby():
    job = job_of(3, 1)
    seated = seats.after(job, seats.first(job), [1, 2, 3])
    assert seats.after(job, seated, [0, 1, 2, 3], [0]) == seated == (1, 2, 3)


@given(st.integers(1, 12), st.integers(1, 4), st.integers(0, 99))
def test_shadows_come_to_every_seat_as_soon_as_they_can(dp, standby, start):
    job = job_of(dp, standby)
    seated, steps = tuple(range(standby, job.dp)), range(start, start - (-dp // standby))
    seen = {seats.principal(job, seated, r, step) for r in range(standby) for step in steps}
    assert seen == set(seated)


def test_seats_matter_unless_every_replica_can_have_a_part_and_the_longest_is_then_shorter():
    job = job_of(4, 1)
    assert [seats.matter(job, total) for total in (0, 4, 5, 16, 17)] == [
        True,
        True,
        False,
        True,
        False,
    ]
    assert seats.matter(job, 64, deals_homes=True)
    assert not seats.matter(job_of(4, 0), 0)


def dealt_anew(total, present, witness=None):
    """What each of 4 + 1 replicas gains in step 0. One deal must do."""
    job = job_of(4, 1)
    hands = {replica: Hand(job, replica, total) for replica in present}
    for hand in hands.values():
        hand.open(0, total, (0, 1, 2, 3, 4), seats.first(job))

    def do_fit():
        said = {r: hand.say(r == witness, r in hand.shadows(present)) for r, hand in hands.items()}
        return {hand.compare(said, NO_DOUBT)[0] for hand in hands.values()}

    assert do_fit() == {False}
    gained = {replica: hand.take_dealt() for replica, hand in hands.items()}
    assert do_fit() == {True}
    return gained


def test_a_shadow_takes_its_part_of_a_lost_share_and_begins_again():
    assert dealt_anew(16, (0, 2, 3, 4)) == {0: (5,), 2: (9,), 3: (13,), 4: None}


def test_one_that_is_dealt_just_what_it_has_computed_counts():
    assert set(dealt_anew(4, range(5), witness=0).values()) == {()}
