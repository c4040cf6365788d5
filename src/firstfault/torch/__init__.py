"""Partial restart for a PyTorch training loop.

    job = firstfault.torch.join(checkpoints="/shared/run-7")
    job.track(model, optimizer)
    for step in job.steps(1000):
        with step:
            model(data[step.batch]).backward()

Leaving the `with` block averages the gradients, votes, and steps the optimizer. See
docs/pytorch.md.
"""

from firstfault.torch.refusal import RefusalError
from firstfault.torch.runtime import Interrupted
from firstfault.torch.step import Step
from firstfault.torch.training import Training, join

__all__ = ["Interrupted", "RefusalError", "Step", "Training", "join"]
