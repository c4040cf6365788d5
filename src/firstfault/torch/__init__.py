"""Partial restart for a PyTorch training loop, which trains as it would under DDP.

    job = firstfault.torch.join(checkpoints="/shared/run-7")
    job.track(model, optimizer)
    for step in job.steps(1000, manual=True):
        with step:
            model(data[step.batch]).backward()
            step.reduce()
            optimizer.step()
            optimizer.zero_grad()

docs/pytorch.md is the manual. In reading order:

    training       what the script sees
    loop/          its way to the job's loop, each attempt there, and its way out
    state/         what is tracked, shared or a replica's own, and how that is compared and loaded
    transport/     the shell of `firstfault.rank.driver`: sums, copies and messages between twins
    checkpoints/   when and how the state reaches the folder
    checks/        the mistakes and wrong numbers that equal digests would not show
    skeleton       how state is taken apart; checkpoints name this module
"""

from firstfault.torch.checkpoints.foreign import StartFrom
from firstfault.torch.checks import division
from firstfault.torch.loop.step import Interrupted, Step
from firstfault.torch.refusal import RefusalError
from firstfault.torch.state.counts import Counts
from firstfault.torch.state.streams import Stream
from firstfault.torch.training import Training, join

__all__ = [
    "Counts",
    "Interrupted",
    "RefusalError",
    "StartFrom",
    "Step",
    "Stream",
    "Training",
    "join",
]

division.watch()  # a script may read WORLD_SIZE before it joins
