"""What a rank keeps of the comparisons that it has lost."""

from firstfault.job.spec import Job
from firstfault.job.topology import Topology
from firstfault.rank.fence import Sender
from firstfault.rank.numbers.losses import Losses
from tests.rank import test_review


def test_the_first_loss_outlasts_any_number_of_steps_between_two_heartbeats():
    topology = Topology(Job(dp=3, ranks_per_host=1, hosts=("a", "b", "c")))
    losses = Losses(topology, Sender(rank=1, generation=0, process=0))
    job = test_review.Job(3, lambda by, *_: float("nan") if by == 1 else 1.0)
    for step in range(1, 10):
        job.train()
        losses.note(job.review, step, {1: step}, str)
    assert [each.step for each in losses.latest] == [1, 7, 8, 9]
