"""The toy model. A shard's state is one integer, and every input to a step changes it.

Each microbatch goes forward through the stages, with a sum over the tensor group at each, and
then backward. Gradients are summed over the replicas of the view. So a wrong member, step, stage
or tensor peer gives a wrong state for ever after.

Under a global batch, a replica's gradient is that of the step, times the sum of a random weight for
each batch in its share. So the state does not depend on who computed what, and a batch that is
left out or trained twice changes it.
"""

from collections.abc import Iterable, Sequence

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


def weighted(gradient: int, step: int, places: Iterable[int]) -> int:
    """The gradient of these places among the step's global batches. An odd factor loses no bit."""
    salt = mix(step, 0xBA7C4)
    return reduced((gradient | 1) * sum([mix(salt, place) for place in places]))


def reduced(gradient: int) -> int:
    """All of it that an update depends on."""
    return gradient & _MASK


def initial_states(job: Job) -> list[int]:
    return [initial_state(shard) for shard in range(job.tp * job.cp * job.pp)]


def reference_step(job: Job, states: Sequence[int], step: int, members: Sequence[int]) -> list[int]:
    """Every shard's state after step number `step` (from 0), worked out with no messages."""
    return list(map(mix, states, _gradients(job, states, step, members)))


def reference_global_step(job: Job, states: Sequence[int], step: int, total: int) -> list[int]:
    """The same, for a step that trains each of `total` global batches once."""
    weight = weighted(1, step, range(total))
    gradients = [(each | 1) * weight for each in _gradients(job, states, step, [0])]
    return list(map(mix, states, gradients))


def _gradients(job: Job, states: Sequence[int], step: int, members: Sequence[int]) -> list[int]:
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
    return gradients
