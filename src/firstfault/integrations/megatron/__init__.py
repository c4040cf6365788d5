"""Megatron-Core and Megatron-LM as an elastic job. docs/megatron.md is the manual.

settings   what is refused
state      what is tracked, where Megatron's own state_dict would lose some of it
weights    how a rank's weights become whole again, when their gather overlaps the passes
experts    what routers count over the whole batch
passes     a replica's microbatches, through Megatron's schedules
loop       the steps, for a script with no loop of Megatron-LM's
lm         Megatron-LM's own loop
"""

from firstfault.integrations.megatron.loop import Result, train

__all__ = ["Result", "train"]
