"""The toy model. A shard's state is one integer, and every input to a step changes it.

Each microbatch goes forward through the stages, with a sum over the tensor group at each, and
then backward. Gradients are summed over the replicas of the view. So a wrong member, step, stage
or tensor peer gives a wrong state for ever after.
"""

from collections.abc import Sequence

from firstfault.job.spec import Job

MICROBATCHES = 2
_MASK = (1 << 44) - 1  # a sum over a million ranks still fits in 64 bits


def mix(a: int, b: int) -> int:
    x = (a * 0x9E3779B1 + b * 0x85EBCA6B + 1) & _MASK
    return (x ^ x >> 21) * 0xC2B2AE35 & _MASK


def initial_state(shard: int) -> int:
    return mix(shard, 0x5EED)


def sample(step: int, replica: int, microbatch: int) -> int:
    return mix(step, replica * MICROBATCHES + microbatch)


def initial_states(job: Job) -> list[int]:
    return [initial_state(shard) for shard in range(job.tp * job.cp * job.pp)]


def reference_step(job: Job, states: Sequence[int], step: int, members: Sequence[int]) -> list[int]:
    """Every shard's state after step number `step` (from 0), worked out with no messages."""
    width = job.tp * job.cp
    gradients = [0] * len(states)
    pipelines = [
        [range(first, first + job.tp) for first in range(offset, len(states), width)]
        for offset in range(0, width, job.tp)
    ]
    for stages in pipelines:
        for replica in members:
            for microbatch in range(MICROBATCHES):
                signal, outputs = sample(step, replica, microbatch), []
                for shards in stages:
                    signal = sum(mix(states[shard], signal) for shard in shards)
                    outputs.append(signal)
                for shards in reversed(stages):
                    signal = mix(signal, outputs.pop())
                    for shard in shards:
                        gradients[shard] += mix(signal, states[shard])
    return [mix(state, gradient) for state, gradient in zip(states, gradients, strict=True)]
