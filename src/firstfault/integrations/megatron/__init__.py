"""Megatron-Core as an elastic job. docs/megatron.md is the manual.

settings   what is refused
state      what is tracked, where Megatron's own state_dict would lose some of it
passes     a replica's microbatches, through Megatron's schedules
loop       the steps
"""

from firstfault.integrations.megatron.loop import Result, train

__all__ = ["Result", "train"]
