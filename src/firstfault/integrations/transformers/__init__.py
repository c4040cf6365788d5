"""Hugging Face's `Trainer` as an elastic job. docs/transformers.md is its manual.

trainer    its loop over steps, its evaluations and its saves
ranks      what the script and a loss are told of the job's ranks
gathers    what a script gathers through accelerate
loaders    the batches that accelerate would give each rank
progress   what a trainer and its callbacks have counted, as tracked state
settings   what is refused
"""

from firstfault.integrations import collectives, world
from firstfault.integrations.transformers import gathers, ranks
from firstfault.integrations.transformers.trainer import Trainer

__all__ = ["Trainer"]

if world.is_in_a_job():
    world.form()
    collectives.install()
    ranks.install()
    gathers.install()
