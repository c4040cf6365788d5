"""What a rank keeps of the comparisons that it has lost."""

from tests.rank import test_review


def test_the_first_loss_outlasts_any_number_of_steps_between_two_heartbeats():
    job = test_review.Job(3, lambda by, *_: float("nan") if by == 1 else 1.0)
    for _ in range(9):
        job.train()
    assert [each.step for each in job.losses[1].latest] == [1, 7, 8, 9]
