"""What a real elastic rank pays beside its passes and its messages' delay, each with its source.

The rank is one of a 405-billion-parameter job with 10 s steps. It has 6 GB each of gradients and
weights, 44 GB of state, and a port of 400 Gbit/s. A job with other steps stands for a model in
proportion. Each figure is what the shipped code costs by default, so a change to that code changes
it. journal/what-a-simulated-rank-pays.md has the reasons.
"""

from typing import NamedTuple

STEP_S = 10.0

# Measured: aborting an NCCL group and forming the next took 0.6 to 1.0 s on an H200. A job with
# very short steps stands for a small one, on Gloo, so it pays at most this share of a step.
FORM_S, MAX_FORM_SHARE = 0.7, 0.35
# Estimated from the port's rate: a ring's two passes over the gradients, one over the state, and
# one over the weights, without which a joiner cannot start.
SUM_S, COPY_S, WEIGHTS_S = 0.24, 0.88, 0.12
# Estimated: what a step sends inside its replica, by kind of channel. Its passes' times hold that,
# so only a slow link adds to them.
TRAFFIC_S = {"tp": SUM_S, "pp": 0.05}
# Estimated: an empty spare place holds a step for one of its 32 transfers between two stages.
EMPTY_S = TRAFFIC_S["pp"] / 32
FORWARD_SHARE = 1 / 3  # of a microbatch's time, since its backward pass does twice the arithmetic
# Estimated: a real joiner's weights come by TCP, so all eight ranks' through one port. Goodput is
# charged the difference at each rejoin. Lost time is not.
SHARED_PORT_FACTOR = 8
# Measured on an H200: a step's checks and copies took 19.5 ms for 5.25 GB of gradients.
CHECKS_S = 0.0195 * 6 / 5.25
# Estimated: the writer copies its state to the host at 50 GB/s, and twins twice hash theirs at
# 3 TB/s.
SAVE_S = 44 / 50 + 2 * 44 / 3000

SAVE_STEPS = 100  # the default of `firstfault.torch.join`
# Counted from the code: a patrol begins its step with one more pass, unless shadows have done its
# work. A simulated rank that checks its numbers holds the step instead, which takes two.
PATROL_PASSES, HELD_PASSES = 1, 2


def passes_after_a_save(replicas: int, has_shadows: bool) -> int:
    """Counted from the code: a twin repeats the writer's next batch, unless a shadow has."""
    return 0 if has_shadows or replicas == 1 else 1 if replicas >= 5 else 2


def room_at(microbatches: int, stages: int) -> float:
    """How far through a round of one forward, one backward its first stage comes to a spare place.

    Counted from Megatron's schedule. Later stages come there later, and are given no credit for it.
    """
    done = microbatches if microbatches >= stages else microbatches * FORWARD_SHARE
    return done / (microbatches + stages - 1)


class Costs(NamedTuple):
    form_s: float  # for each new group across replicas, in the background
    sum_s: float  # a part of `step_s`
    checks_s: float  # a part of `step_s` too, which a repeated sum does not pay again
    copy_s: float
    weights_s: float  # the first part of `copy_s`
    save_s: float  # for which a checkpoint holds the job
    empty_s: float  # for each spare place in a round

    def traffic_s(self, kind: str) -> float:
        """A step's, on one channel of this kind."""
        return self.sum_s * (1.0 if kind == "dp" else TRAFFIC_S.get(kind, 0.0) / SUM_S)

    @classmethod
    def of(cls, step_s: float) -> "Costs":
        costs_s = SUM_S, CHECKS_S, COPY_S, WEIGHTS_S, SAVE_S, EMPTY_S
        scaled = (each / STEP_S * step_s for each in costs_s)
        return cls(min(FORM_S, MAX_FORM_SHARE * step_s), *scaled)
